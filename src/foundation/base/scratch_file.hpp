#pragma once

#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <span>
#include <string>

namespace comove {

/// A file with no name in the temporary folder, for what does not fit in memory. Calls throw Error.
class ScratchFile {
 public:
  /// For messages: `purpose` is a verb such as "sort", and `remedy` follows the advice on TMPDIR.
  explicit ScratchFile(std::string purpose, std::string remedy = "");

  std::uint64_t size() const { return size_; }

  /// All appends come before the first read.
  void append(std::span<const std::byte> bytes);
  void read(std::uint64_t offset, std::span<std::byte> bytes);
  /// Another descriptor of the file, which the caller closes.
  int share();

 private:
  void check(bool succeeded) const;

  std::string purpose_;
  std::string remedy_;
  std::filesystem::path folder_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, &std::fclose};
  std::uint64_t size_ = 0;
};

}  // namespace comove
