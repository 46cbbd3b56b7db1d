#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace comove {

/// A command's output, which appears whole or not at all. It is written under a hidden name beside
/// its path, and a failure or an interrupt leaves what was there before. A device, a pipe and "-",
/// which is standard output, are written as they are. Calls throw Error.
class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  /// Starts a message about a failure to write.
  const std::string& failure() const { return failure_; }
  int descriptor() const { return descriptor_; }
  void write(std::string_view bytes) const;

  /// Gives it its name, once it is on the disk. A file that it replaces passes on its permissions.
  void publish();

 private:
  void check(bool succeeded) const;

  std::string failure_;
  std::filesystem::path target_;
  /// Empty if there is nothing to rename.
  std::string draft_;
  int descriptor_ = -1;
};

/// Throws Error if writing `out` would replace `input`, which may be "-" or empty.
void refuse_to_replace(const std::filesystem::path& input, const std::filesystem::path& out);

}  // namespace comove
