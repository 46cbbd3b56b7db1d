#include "system/folder_disk.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <system_error>
#include <utility>

#include "base/error.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kFreeStepBytes = 2 << 20;

/// Makes a system call, again if a signal interrupts it, and throws if it fails.
template <typename Call>
auto checked(std::string_view verb, const fs::path& path, Call call) {
  for (;;) {
    const auto result = call();
    if (result >= 0) return result;
    if (errno != EINTR) {
      throw Error("cannot {} {}: {}", verb, path.string(), std::generic_category().message(errno));
    }
  }
}

class PosixFile final : public File {
 public:
  PosixFile(fs::path path, int flags)
      : path_(std::move(path)), fd_(checked("open", path_, [&] {
          return ::open(path_.c_str(), flags | O_CLOEXEC, 0640);
        })) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(fd_); }

  int fd() const { return fd_; }

  std::uint64_t size() override { return status().st_size; }

  /// False once it has been removed, unless it has a hard link elsewhere, as in a backup.
  bool has_name() const { return status().st_nlink > 0; }

  std::string read(std::uint64_t offset, std::size_t bytes) override {
    const std::uint64_t end = size();
    std::string data(std::min<std::uint64_t>(bytes, end - std::min(end, offset)), '\0');
    for (std::size_t have = 0; have < data.size();) {
      const auto got = checked("read", path_, [&] {
        return ::pread(fd_, &data[have], data.size() - have, static_cast<off_t>(offset + have));
      });
      have += got;
      if (got == 0) data.resize(have);
    }
    return data;
  }

  void forget_cache() override { ::posix_fadvise(fd_, 0, 0, POSIX_FADV_DONTNEED); }

  void write(std::uint64_t offset, std::string_view data) override {
    while (!data.empty()) {
      const auto written = checked("write", path_, [&] {
        return ::pwrite(fd_, data.data(), data.size(), static_cast<off_t>(offset));
      });
      data.remove_prefix(written);
      offset += written;
    }
  }

  void truncate(std::uint64_t bytes) override {
    checked("truncate", path_, [&] { return ::ftruncate(fd_, static_cast<off_t>(bytes)); });
  }

  void sync() override {
    checked("sync", path_, [&] { return ::fdatasync(fd_); });
  }

  bool is_in_place() override {
    const struct stat own = status();
    struct stat named {};
    return ::stat(path_.c_str(), &named) == 0 && named.st_dev == own.st_dev &&
           named.st_ino == own.st_ino;
  }

  std::int64_t birth_ns() override {
    struct statx found {};
    if (::statx(fd_, "", AT_EMPTY_PATH, STATX_BTIME, &found) != 0) return 0;
    if ((found.stx_mask & STATX_BTIME) == 0) return 0;
    return found.stx_btime.tv_sec * 1'000'000'000 + found.stx_btime.tv_nsec;
  }

 private:
  struct stat status() const {
    struct stat found {};
    checked("measure", path_, [&] { return ::fstat(fd_, &found); });
    return found;
  }

  fs::path path_;
  int fd_;
};

void sync_folder(const fs::path& path) {
  const PosixFile folder(path, O_RDONLY | O_DIRECTORY);
  checked("sync", path, [&] { return ::fsync(folder.fd()); });
}

/// Syncs every folder above it too: whoever made them, such as mkdir, may not have. One that we may
/// not change is the system's, and long since durable.
void create_durably(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) throw Error("cannot create {}: {}", folder.string(), error.message());
  for (fs::path above = fs::canonical(folder); above.has_relative_path();) {
    above = above.parent_path();
    if (::access(above.c_str(), R_OK | W_OK) == 0) sync_folder(above);
  }
}

/// A FolderDraft's files are in the first, and are the folder's once that has the second name.
constexpr const char* kDraft = "draft";
constexpr const char* kPublished = "published";

void move_up_published(const fs::path& folder) {
  const fs::path published = folder / kPublished;
  if (std::error_code missing; !fs::is_directory(published, missing)) return;
  sync_folder(folder);
  const std::vector<fs::path> files(fs::directory_iterator{published}, fs::directory_iterator{});
  for (const fs::path& file : files) {
    const fs::path to = folder / file.filename();
    if (fs::exists(to)) throw Error("{} and {} are of two restores", file.string(), to.string());
    checked("rename", file, [&] { return ::rename(file.c_str(), to.c_str()); });
  }
  sync_folder(folder);
  checked("remove", published, [&] { return ::rmdir(published.c_str()); });
  sync_folder(folder);
}

/// Root's files would be of no use to the service that owns `model`.
void hand_over(const fs::path& folder, const fs::path& model) {
  struct stat owner {};
  checked("inspect", model, [&] { return ::stat(model.c_str(), &owner); });
  if (owner.st_uid == 0) return;
  std::vector<fs::path> paths(fs::recursive_directory_iterator{folder}, {});
  paths.push_back(folder);
  for (const fs::path& path : paths) {
    checked("hand over", path, [&] { return ::lchown(path.c_str(), owner.st_uid, owner.st_gid); });
  }
}

class FolderDisk final : public Disk {
 public:
  FolderDisk(fs::path path, int access)
      : path_(std::move(path)), access_(access), lock_(path_, O_RDONLY | O_DIRECTORY) {
    if (::flock(lock_.fd(), LOCK_EX | LOCK_NB) != 0) {
      throw Error("the data folder {} is in use by another process", path_.string());
    }
  }

  std::vector<std::string> list() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error), end; entry != end; entry.increment(error)) {
      if (std::error_code gone; entry->is_regular_file(gone))
        names.push_back(entry->path().filename());
    }
    if (error) throw Error("cannot list {}: {}", path_.string(), error.message());
    std::ranges::sort(names);
    return names;
  }

  std::unique_ptr<File> open(const std::string& name) override {
    return std::make_unique<PosixFile>(path_ / name, access_);
  }

  std::unique_ptr<File> create(const std::string& name) override {
    return std::make_unique<PosixFile>(path_ / name, O_RDWR | O_CREAT | O_TRUNC);
  }

  void rename(const std::string& from, const std::string& to) override {
    checked("rename", path_ / from,
            [&] { return ::renameat(lock_.fd(), from.c_str(), lock_.fd(), to.c_str()); });
  }

  void remove(const std::string& name) override {
    const fs::path path = path_ / name;
    std::optional<PosixFile> file;
    if (::access(path.c_str(), R_OK | W_OK) == 0) file.emplace(path, O_RDWR);
    checked("remove", path, [&] { return ::unlinkat(lock_.fd(), name.c_str(), 0); });
    if (!file || file->size() <= kFreeStepBytes || file->has_name()) return;
    // Freeing a large file at once holds up every sync on its file system, so it is shrunk in
    // steps. Its name must be gone for good first.
    sync_names();
    for (std::uint64_t left = file->size(); left > kFreeStepBytes;) {
      file->truncate(left -= kFreeStepBytes);
      file->sync();
    }
  }

  void sync_names() override { sync_folder(path_); }

  std::uint64_t free_bytes() override {
    struct statvfs status {};
    checked("measure", path_, [&] { return ::fstatvfs(lock_.fd(), &status); });
    return std::uint64_t{status.f_bavail} * status.f_frsize;
  }

 private:
  fs::path path_;
  int access_;
  PosixFile lock_;
};

}  // namespace

std::unique_ptr<Disk> open_folder(const fs::path& folder) {
  const fs::path path = fs::absolute(folder);
  create_durably(path);
  auto disk = std::make_unique<FolderDisk>(path, O_RDWR);
  move_up_published(path);
  // A killed process, or a copy from a backup, leaves data that reads back but is not yet durable.
  for (const std::string& name : disk->list()) {
    // Nothing can rest on a file that we may not read.
    if (::access((path / name).c_str(), R_OK) == 0) PosixFile(path / name, O_RDONLY).sync();
  }
  disk->sync_names();
  return disk;
}

std::unique_ptr<Disk> open_folder_to_read(const fs::path& folder) {
  if (fs::exists(folder / kPublished)) {
    throw Error("{} is of a restore that was interrupted at its very end; start its gateway once",
                folder.string());
  }
  return std::make_unique<FolderDisk>(fs::absolute(folder), O_RDONLY);
}

bool has_files(const fs::path& folder) {
  const auto is_file = [](const fs::directory_entry& entry) { return entry.is_regular_file(); };
  return fs::exists(folder / kPublished) ||
         (fs::exists(folder) && std::ranges::any_of(fs::directory_iterator(folder), is_file));
}

bool is_folder_in_use(const fs::path& folder) {
  return ::flock(PosixFile(folder, O_RDONLY | O_DIRECTORY).fd(), LOCK_EX | LOCK_NB) != 0;
}

void move_up_folder(const fs::path& folder) {
  const fs::path published = folder.parent_path() / kPublished;
  checked("rename", folder, [&] { return ::rename(folder.c_str(), published.c_str()); });
  move_up_published(folder.parent_path());
}

FolderDraft::FolderDraft(fs::path folder)
    : folder_(std::move(folder)),
      is_new_(!fs::exists(folder_)),
      lock_(open_folder(folder_)),
      disk_(open_folder(folder_ / kDraft)) {
  for (const std::string& left : disk_->list()) disk_->remove(left);
}

FolderDraft::~FolderDraft() {
  if (!disk_) return;
  std::error_code ignored;
  fs::remove_all(folder_ / kDraft, ignored);
  if (is_new_) fs::remove(folder_, ignored);
}

void FolderDraft::publish() {
  const fs::path draft = folder_ / kDraft;
  const fs::path published = folder_ / kPublished;
  if (::geteuid() == 0) hand_over(folder_, is_new_ ? folder_.parent_path() : folder_);
  checked("rename", draft, [&] { return ::rename(draft.c_str(), published.c_str()); });
  disk_.reset();
  move_up_published(folder_);
}

}  // namespace comove
