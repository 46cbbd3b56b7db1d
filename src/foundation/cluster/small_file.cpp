#include "cluster/small_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <fstream>

#include "base/error.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

/// Writes `content`, if any, and syncs.
void write_and_sync(const fs::path& path, int flags, mode_t mode, std::string_view content) {
  const int file = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  bool good = file >= 0;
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

void write_small_file(const fs::path& path, std::string_view content, Readers readers) {
  const fs::path folder = fs::absolute(path).parent_path();
  const fs::path draft = path.string() + ".draft";
  fs::create_directories(folder);
  fs::remove(draft);
  const mode_t mode = readers == Readers::kOwner ? 0600 : 0644;
  write_and_sync(draft, O_WRONLY | O_CREAT | O_EXCL, mode, content);
  fs::rename(draft, path);
  write_and_sync(folder, O_RDONLY | O_DIRECTORY, 0, {});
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
