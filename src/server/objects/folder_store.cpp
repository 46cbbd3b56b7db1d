#include "objects/folder_store.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <random>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "cluster/small_file.hpp"

namespace comove::objects {
namespace {

namespace fs = std::filesystem;

constexpr int kReadsOfDamage = 3;

bool sync_folder(const fs::path& folder) {
  const int file = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const bool is_synced = file >= 0 && ::fsync(file) == 0;
  if (file >= 0) ::close(file);
  return is_synced;
}

/// Several gateways may write one name at once, so each has a draft of its own.
void write(const fs::path& path, std::string_view content,
           int (*publish)(const char* draft, const char* path)) {
  const std::string draft = fmt::format("{}.{:08x}", path.string(), std::random_device{}());
  const std::shared_ptr<void> removal(nullptr, [&](void*) {
    ::unlink(draft.c_str());
    ::unlink((draft + ".draft").c_str());
  });
  write_small_file(draft, content, Readers::kOwner);
  // What root writes must stay readable to the gateways whose folder this is.
  struct stat folder {};
  const bool is_handed_over =
      ::geteuid() != 0 || (::stat(path.parent_path().c_str(), &folder) == 0 &&
                           (folder.st_uid == 0 || ::lchown(draft.c_str(), folder.st_uid, -1) == 0));
  if (!is_handed_over || publish(draft.c_str(), path.c_str()) != 0 ||
      !sync_folder(path.parent_path())) {
    throw Error("cannot write {}: {}", path.string(), std::generic_category().message(errno));
  }
}

/// Returns 0, or an errno and leaves `content` as it is.
int read(const fs::path& path, std::uint64_t offset, std::uint64_t bytes, std::string& content) {
  // The size is that of the open file, since another may take its name at any time.
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  if (!file) return errno;
  const std::uint64_t end = std::max<std::streamoff>(file.tellg(), 0);
  std::string part(std::min(bytes, end - std::min(end, offset)), '\0');
  errno = ENODATA;
  if (!file.seekg(static_cast<std::streamoff>(offset)).read(part.data(), std::ssize(part))) {
    return errno;
  }
  content = std::move(part);
  return 0;
}

/// As a bad sector gives, or a file system that checks its own sums.
bool is_of_damage(int error) { return error == EIO || error == EBADMSG || error == EUCLEAN; }

class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(fs::path folder) : folder_(std::move(folder)) {}

  void put(const std::string& name, std::string_view content) override {
    write(path_of(name), content, ::rename);
  }

  void create(const std::string& name, std::string_view content) override {
    write(path_of(name), content, [](const char* draft, const char* path) {
      if (::link(draft, path) == 0 || errno == EEXIST) return 0;
      return ::rename(draft, path);  // Some file systems have no links.
    });
  }

  std::optional<std::uint64_t> size(const std::string& name) override {
    std::uint64_t bytes = 0;
    const bool exists = read_or_give_up(name, [&](const fs::path& path) {
      struct stat file {};
      if (::stat(path.c_str(), &file) != 0) return errno;
      bytes = file.st_size;
      return 0;
    });
    return exists ? std::optional(bytes) : std::nullopt;
  }

  std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                 std::uint64_t bytes) override {
    std::string content;
    const bool exists = read_or_give_up(
        name, [&](const fs::path& path) { return read(path, offset, bytes, content); });
    return exists ? std::optional(std::move(content)) : std::nullopt;
  }

  void remove(const std::string& name) override {
    std::error_code error;
    fs::remove(path_of(name), error);
    if (error) throw Error("cannot remove {}: {}", (folder_ / name).string(), error.message());
  }

 private:
  /// Returns whether the object exists. `attempt` gives 0 or an errno, and keeps failing only for
  /// an object that is damaged.
  bool read_or_give_up(const std::string& name, const auto& attempt) const {
    const fs::path path = path_of(name);
    for (int left = kReadsOfDamage; left > 0; --left) {
      const int error = attempt(path);
      if (error == 0 || error == ENOENT) return error == 0;
      // No cache knows of a new name, so only a file system that works says that there is none.
      const std::string absent = fmt::format("{}.{:08x}", path.string(), std::random_device{}());
      if (!is_of_damage(error) || ::access(absent.c_str(), F_OK) == 0 || errno != ENOENT) {
        throw Error("cannot read {}: {}", path.string(), std::generic_category().message(error));
      }
    }
    return true;
  }

  /// The folder is never made here, as it may be missing only because it is not mounted.
  fs::path path_of(const std::string& name) const {
    if (std::error_code ignored; !fs::is_directory(folder_, ignored)) {
      throw Error("there is no folder {}: make it, or mount it", folder_.string());
    }
    return folder_ / name;
  }

  fs::path folder_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_folder_store(fs::path folder) {
  return std::make_shared<FolderStore>(std::move(folder));
}

}  // namespace comove::objects
