#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace comove::feeding {

/// The bytes of a pipe or of a growing file, as they come. "-" is standard input.
class FollowedInput {
 public:
  /// `keep_waiting` is asked, again and again, while there is nothing to read. Throws Error if the
  /// input cannot be opened.
  FollowedInput(const std::filesystem::path& path, std::function<bool()> keep_waiting);
  FollowedInput(const FollowedInput&) = delete;
  FollowedInput& operator=(const FollowedInput&) = delete;
  ~FollowedInput();

  /// The next bytes, valid until the next call. They are empty once a pipe has been closed, and
  /// absent if the wait was given up. Throws Error if a file is cut short or replaced.
  std::optional<std::string_view> read();

  const std::string& name() const { return name_; }

 private:
  bool is_readable(int timeout_ms) const;
  void require_same_file() const;

  std::filesystem::path path_;
  std::string name_;
  std::function<bool()> keep_waiting_;
  int descriptor_;
  bool is_file_ = false;
  std::int64_t bytes_read_ = 0;
  std::string buffer_;
};

}  // namespace comove::feeding
