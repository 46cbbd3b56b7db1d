#include "cluster/small_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <fstream>

#include "base/error.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

/// Whoever could read `old` can read `file` too, whatever this user's umask. Only root may give a
/// file away, and some file systems have no modes, so neither is required.
void take_on_access(int file, const fs::path& old) {
  struct stat was {};
  if (::stat(old.c_str(), &was) != 0) return;
  if (::fchown(file, was.st_uid, was.st_gid) != 0) {
    const bool keeps_group = ::fchown(file, static_cast<uid_t>(-1), was.st_gid) == 0;
    was.st_mode |= keeps_group ? S_IRGRP : S_IRGRP | S_IROTH;
  }
  ::fchmod(file, was.st_mode & 0666);
}

/// Writes `content`, if any, and syncs. `replaced`, if given, passes on its owner and mode.
void write_and_sync(const fs::path& path, int flags, mode_t mode, std::string_view content,
                    const fs::path& replaced = {}) {
  const int file = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  bool good = file >= 0;
  if (good && !replaced.empty()) take_on_access(file, replaced);
  while (good && !content.empty()) {
    const ssize_t written = ::write(file, content.data(), content.size());
    good = written > 0;
    if (good) content.remove_prefix(written);
  }
  good = good && ::fsync(file) == 0;
  const int cause = errno;
  if (file >= 0) ::close(file);
  if (!good) throw Error("cannot write {}: {}", path.string(), std::strerror(cause));
}

}  // namespace

std::string read_small_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content;
  std::array<char, 1 << 14> block{};
  while (file && content.size() <= kMaxSmallFileBytes) {
    file.read(block.data(), block.size());
    content.append(block.data(), file.gcount());
  }
  if (content.size() > kMaxSmallFileBytes) {
    throw Error("{} is longer than {} MiB", path.string(), kMaxSmallFileBytes >> 20);
  }
  if (!file.eof()) throw Error("cannot read {}: {}", path.string(), std::strerror(errno));
  return content;
}

void write_small_file(const fs::path& path, std::string_view content, Readers readers) try {
  const fs::path folder = fs::absolute(path).parent_path();
  const fs::path draft = path.string() + ".draft";
  fs::path existing = folder;
  while (!fs::exists(existing)) existing = existing.parent_path();
  fs::create_directories(folder);
  fs::remove(draft);
  const mode_t mode = readers == Readers::kOwner ? 0600 : 0644;
  write_and_sync(draft, O_WRONLY | O_CREAT | O_EXCL, mode, content,
                 readers == Readers::kEveryone ? path : fs::path{});
  fs::rename(draft, path);
  for (fs::path changed = folder;; changed = changed.parent_path()) {
    write_and_sync(changed, O_RDONLY | O_DIRECTORY, 0, {});
    if (changed == existing) break;
  }
} catch (const fs::filesystem_error& failure) {
  throw Error("cannot write {}: {}", path.string(), failure.code().message());
}

std::shared_ptr<void> lock_folder(const fs::path& folder) {
  fs::create_directories(folder);
  const int file = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (file < 0) throw Error("cannot open {}: {}", folder.string(), std::strerror(errno));
  // Some network file systems cannot lock a folder, and must still be usable.
  ::flock(file, LOCK_EX);
  return {nullptr, [file](void*) { ::close(file); }};
}

}  // namespace comove
