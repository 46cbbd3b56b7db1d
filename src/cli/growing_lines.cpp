#include "cli/growing_lines.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "base/time.hpp"

namespace comove::cli {
namespace {

constexpr std::chrono::milliseconds kPause = 10ms;
constexpr std::size_t kFirstBytes = 1 << 20;
constexpr std::size_t kLastBytes = 4096;
/// A pipe that is never empty is left after this much.
constexpr std::size_t kMostPipeBytes = 4 << 20;

[[noreturn]] void fail(const std::string& path) {
  throw Error("cannot read {}: {}", path, std::generic_category().message(errno));
}

}  // namespace

GrowingLines::GrowingLines(std::string path, bool ends)
    : path_(std::move(path)), ends_(ends || path_ == "-") {
  open();
}

GrowingLines::~GrowingLines() { ::close(file_); }

void GrowingLines::open() {
  const int file = path_ == "-" ? ::dup(STDIN_FILENO) : ::open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  struct stat status {};
  if (file < 0 || ::fstat(file, &status) != 0) fail(path_);
  if (file_ >= 0) ::close(file_);
  file_ = file;
  is_regular_ = S_ISREG(status.st_mode);
  if (!rest_.empty())
    spdlog::warn("left out the last line of the former {}, which had no end", path_);
  rest_.clear();
  first_.clear();
  last_.clear();
  offset_ = 0;
  lines_ = 0;
}

bool GrowingLines::still_has(const std::string& bytes, off_t offset) const {
  std::string found(bytes.size(), '\0');
  return ::pread(file_, found.data(), found.size(), offset) == std::ssize(bytes) && found == bytes;
}

bool GrowingLines::is_rewritten() const {
  return !still_has(last_, offset_ - std::ssize(last_)) || !still_has(first_, 0);
}

bool GrowingLines::is_replaced() const {
  struct stat named {};
  struct stat own {};
  // Until its successor has bytes, a file that has been moved away may still be written to.
  return ::stat(path_.c_str(), &named) == 0 && named.st_size > 0 && ::fstat(file_, &own) == 0 &&
         own.st_size == offset_ && (own.st_ino != named.st_ino || own.st_dev != named.st_dev);
}

bool GrowingLines::read(const std::function<void(std::string_view, std::size_t)>& take) {
  if (is_regular_ && !ends_ && is_rewritten()) {
    spdlog::warn(
        "{} was emptied or rewritten after line {}, and is read from its start. Any later line "
        "that it had is left out",
        path_, lines_);
    open();
  } else if (is_regular_ && !ends_ && is_replaced()) {
    open();
  }
  std::array<char, 64 << 10> buffer{};
  for (std::size_t total = 0; is_regular_ || total < kMostPipeBytes;) {
    pollfd wanted{.fd = file_, .events = POLLIN};
    if (::poll(&wanted, 1, total == 0 ? static_cast<int>(kPause.count()) : 0) <= 0) break;
    const ssize_t size = ::read(file_, buffer.data(), buffer.size());
    if (size < 0) fail(path_);
    if (size == 0 && (ends_ || !is_regular_)) return false;
    if (size == 0 && total == 0) std::this_thread::sleep_for(kPause);
    if (size == 0) break;
    const std::string_view bytes(buffer.data(), size);
    total += bytes.size();
    offset_ += size;
    first_ += bytes.substr(0, kFirstBytes - first_.size());
    last_ += bytes;
    last_.erase(0, last_.size() - std::min(last_.size(), kLastBytes));
    rest_ += bytes;
    std::size_t start = 0;
    for (std::size_t end = 0; (end = rest_.find('\n', start)) != std::string::npos;) {
      take(std::string_view{rest_}.substr(start, end - start), ++lines_);
      start = end + 1;
    }
    rest_.erase(0, start);
    if (rest_.size() <= kLongestLine) continue;
    if (lines_ == 0) throw Error("line 1 of {} has no end", path_);
    rest_.resize(kLongestLine + 1);
  }
  return true;
}

}  // namespace comove::cli
