#include "feeding/followed_input.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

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

}  // namespace

FollowedInput::FollowedInput(const std::filesystem::path& path, std::function<bool()> keep_waiting)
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
}

FollowedInput::~FollowedInput() { close(descriptor_); }

std::optional<std::string_view> FollowedInput::read() {
  for (int timeout_ms = 0;; timeout_ms = kPipeWaitMs) {
    if (is_readable(timeout_ms)) {
      const ssize_t size = ::read(descriptor_, buffer_.data(), buffer_.size());
      if (size < 0 && errno != EINTR && errno != EAGAIN) {
        throw Error("{}: {}", name_, std::strerror(errno));
      }
      if (size > 0 || (size == 0 && !is_file_)) {
        bytes_read_ += size;
        return std::string_view{buffer_}.substr(0, size);
      }
    }
    if (!keep_waiting_()) return std::nullopt;
    if (is_file_) {
      require_same_file();
      std::this_thread::sleep_for(kFilePeriod);
    }
  }
}

bool FollowedInput::is_readable(int timeout_ms) const {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  return poll(&request, 1, timeout_ms) > 0;
}

/// Nothing more would ever come from a file that was rotated, and the line would only fall silent.
void FollowedInput::require_same_file() const {
  struct stat opened {};
  struct stat named {};
  fstat(descriptor_, &opened);
  if (opened.st_size < bytes_read_) {
    throw Error("{}: it was cut short while it was followed; run the command again", name_);
  }
  if (path_ == "-" || opened.st_size > bytes_read_) return;
  if (stat(path_.c_str(), &named) != 0 || named.st_ino != opened.st_ino) {
    throw Error("{}: it was moved or replaced while it was followed; run the command again", name_);
  }
}

}  // namespace comove::feeding
