#include "feeding/followed_input.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "base/time.hpp"

namespace comove::feeding {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;
/// A pipe wakes its reader at once, so this only bounds the time to notice a stop.
constexpr int kPipeWaitMs = 50;
/// A file wakes nobody, and inotify misses writers on other machines, so it is read this often.
constexpr Duration kFilePeriod = 1ms;
constexpr std::size_t kKnownBytes = 4 << 10;
/// A writer may fill in a file out of order, as one on another machine seems to.
constexpr Duration kHolePatience = 2s;

}  // namespace

FollowedInput::FollowedInput(const std::filesystem::path& path, KeepWaiting keep_waiting)
    : path_(path),
      name_(path == "-" ? "standard input" : path.string()),
      keep_waiting_(std::move(keep_waiting)),
      // Without O_NONBLOCK, opening a named pipe would wait for its writer.
      descriptor_(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_NONBLOCK)),
      buffer_(kReadBytes, '\0') {
  struct stat status {};
  if (descriptor_ < 0 || fstat(descriptor_, &status) != 0) {
    throw Error("{}: {}", name_, std::strerror(errno));
  }
  is_file_ = S_ISREG(status.st_mode);
  if (is_file_) start_ = offset_ = lseek(descriptor_, 0, SEEK_CUR);
}

FollowedInput::~FollowedInput() { close(descriptor_); }

std::optional<std::string_view> FollowedInput::read() {
  return is_file_ ? read_file() : read_pipe();
}

std::optional<std::string_view> FollowedInput::read_pipe() {
  for (int timeout_ms = 0;; timeout_ms = kPipeWaitMs) {
    if (is_readable(timeout_ms)) {
      const ssize_t size = ::read(descriptor_, buffer_.data(), buffer_.size());
      if (size >= 0) return std::string_view{buffer_}.substr(0, size);
      if (errno != EINTR && errno != EAGAIN) throw Error("{}: {}", name_, std::strerror(errno));
    }
    if (!keep_waiting_(false)) return std::nullopt;
  }
}

std::optional<std::string_view> FollowedInput::read_file() {
  for (;; std::this_thread::sleep_for(kFilePeriod)) {
    const std::string_view bytes = written_part(read_at(offset_, buffer_));
    // This comes second, so that it vouches for the file that those bytes are of.
    require_same_contents();
    if (!bytes.empty()) {
      offset_ += std::ssize(bytes);
      head_ += bytes.substr(0, kKnownBytes - head_.size());
      tail_ += bytes.substr(bytes.size() - std::min(bytes.size(), kKnownBytes));
      tail_.erase(0, tail_.size() - std::min(tail_.size(), kKnownBytes));
      return bytes;
    }
    if (!keep_waiting_(hole_since_.has_value())) return std::nullopt;
    if (!is_named() && !hole_since_ && written_part(read_at(offset_, buffer_)).empty()) {
      throw Error("{}: it was moved or replaced while it was followed; run the command again",
                  name_);
    }
  }
}

std::string_view FollowedInput::read_at(std::int64_t offset, std::string& buffer) const {
  const ssize_t size = pread(descriptor_, buffer.data(), buffer.size(), offset);
  if (size < 0) throw Error("{}: {}", name_, std::strerror(errno));
  return std::string_view{buffer}.substr(0, size);
}

/// Zero bytes are room that a writer has yet to fill. Those that it has left behind for good are
/// passed on, to be judged with their row.
std::string_view FollowedInput::written_part(std::string_view bytes) {
  if (!bytes.starts_with('\0')) {
    if (!bytes.empty()) hole_since_.reset();
    return bytes.substr(0, bytes.find('\0'));
  }
  std::size_t size = bytes.find_last_not_of('\0') + 1;
  if (struct stat status{}; size == 0 && fstat(descriptor_, &status) == 0 && status.st_size > 0) {
    std::string last(1, '\0');
    if (read_at(status.st_size - 1, last).find_first_not_of('\0') == 0) size = bytes.size();
  }
  if (size == 0) {
    hole_since_.reset();
    return {};
  }
  const Instant now = std::chrono::steady_clock::now();
  hole_since_ = hole_since_.value_or(now);
  return now - *hole_since_ < kHolePatience ? "" : bytes.substr(0, size);
}

bool FollowedInput::is_readable(int timeout_ms) const {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  return poll(&request, 1, timeout_ms) > 0;
}

/// Its size does not tell, since a file that is written anew is soon as long as it was.
void FollowedInput::require_same_contents() const {
  std::string again(head_.size(), '\0');
  if (read_at(start_, again) != head_ || read_at(offset_ - std::ssize(tail_), again) != tail_) {
    throw Error("{}: it was cut short or overwritten while it was followed; run the command again",
                name_);
  }
}

/// Nothing more would ever come from a file that was rotated, and the line would only fall silent.
bool FollowedInput::is_named() const {
  struct stat opened {};
  struct stat named {};
  fstat(descriptor_, &opened);
  return path_ == "-" || (stat(path_.c_str(), &named) == 0 && named.st_ino == opened.st_ino);
}

}  // namespace comove::feeding
