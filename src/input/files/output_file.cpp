#include "files/output_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <random>
#include <tuple>

#include "base/error.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

/// A command writes one output at a time.
std::atomic<const char*> open_draft = nullptr;

void remove_draft_and_end(int signal) {
  if (const char* draft = open_draft) unlink(draft);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

/// A command that handles a signal itself ends in good order, and so removes its draft too.
void remove_draft_at_signals() {
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) {
    struct sigaction present {};
    sigaction(signal, nullptr, &present);
    if (present.sa_handler == SIG_DFL) std::signal(signal, remove_draft_and_end);
  }
}

/// Where the links lead, which need not exist. Empty unless a file can be put there: /dev/stdout
/// leads to a descriptor, even if that is of a file.
fs::path place_for_file(fs::path path) {
  if (path == "-" || (fs::exists(path) && !fs::is_regular_file(path))) return {};
  for (path = fs::absolute(path); fs::is_symlink(path);
       path = path.parent_path() / fs::read_symlink(path)) {
    if (fs::canonical(path.parent_path()).native().starts_with("/proc/")) return {};
  }
  return path;
}

}  // namespace

OutputFile::OutputFile(const fs::path& path)
    : failure_(path.string() + ": cannot be written"), target_(place_for_file(path)) {
  if (target_.empty()) {
    descriptor_ = path == "-" ? fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0)
                              : open(path.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC);
    check(descriptor_ >= 0);
    return;
  }
  struct stat earlier {
    .st_mode = 0666
  };
  check(stat(target_.c_str(), &earlier) != 0 || access(target_.c_str(), W_OK) == 0);
  draft_ = target_.parent_path() / fmt::format(".comove-{:08x}.part", std::random_device{}());
  remove_draft_at_signals();
  descriptor_ =
      open(draft_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, earlier.st_mode & ACCESSPERMS);
  check(descriptor_ >= 0);
  open_draft = draft_.c_str();
}

OutputFile::~OutputFile() {
  close(descriptor_);
  if (!draft_.empty()) unlink(draft_.c_str());
  open_draft = nullptr;
}

void OutputFile::write(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(descriptor_, bytes.data(), bytes.size()));
    check(size >= 0);
    bytes.remove_prefix(size);
  }
}

void OutputFile::publish() {
  if (draft_.empty()) return;
  if (struct stat earlier{}; stat(target_.c_str(), &earlier) == 0) {
    std::ignore = fchown(descriptor_, earlier.st_uid, earlier.st_gid);  // Not every user may.
    check(fchmod(descriptor_, earlier.st_mode & ACCESSPERMS) == 0);
  }
  check(fsync(descriptor_) == 0 && rename(draft_.c_str(), target_.c_str()) == 0);
  open_draft = nullptr;
  draft_.clear();
}

void OutputFile::check(bool succeeded) const {
  if (!succeeded) throw Error("{}: {}", failure_, std::strerror(errno));
}

void refuse_to_replace(const fs::path& input, const fs::path& out) {
  std::error_code absent;
  if (out != "-" && fs::is_regular_file(out, absent) &&
      fs::equivalent(input == "-" ? "/dev/stdin" : input, out, absent)) {
    throw Error("--out {} would replace the input; give another name", out.string());
  }
}

}  // namespace comove
