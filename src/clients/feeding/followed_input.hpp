#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace comove::feeding {

/// The bytes of a pipe or of a growing file, as they come. "-" is standard input.
class FollowedInput {
 public:
  /// Is asked, again and again, while there is nothing to read. With `has_more`, the file goes on
  /// beyond some zero bytes that may yet be filled in.
  using KeepWaiting = std::function<bool(bool has_more)>;

  /// Throws Error if the input cannot be opened.
  FollowedInput(const std::filesystem::path& path, KeepWaiting keep_waiting);
  FollowedInput(const FollowedInput&) = delete;
  FollowedInput& operator=(const FollowedInput&) = delete;
  ~FollowedInput();

  /// The next bytes, valid until the next call. They are empty once a pipe has been closed, and
  /// absent if the wait was given up. Throws Error if a file is cut short, overwritten or replaced.
  std::optional<std::string_view> read();

  const std::string& name() const { return name_; }

 private:
  bool is_readable(int timeout_ms) const;
  std::optional<std::string_view> read_pipe();
  std::optional<std::string_view> read_file();
  std::string_view read_at(std::int64_t offset, std::string& buffer) const;
  std::string_view written_part(std::string_view bytes);
  void require_same_contents() const;
  bool is_named() const;

  std::filesystem::path path_;
  std::string name_;
  KeepWaiting keep_waiting_;
  int descriptor_;
  bool is_file_ = false;
  std::string buffer_;

  // A file's.
  std::int64_t start_ = 0;
  std::int64_t offset_ = 0;
  /// The first and the last bytes that were read, by which it is known again.
  std::string head_;
  std::string tail_;
  /// Since when the zero bytes that are next have had other bytes after them.
  std::optional<Instant> hole_since_;
};

}  // namespace comove::feeding
