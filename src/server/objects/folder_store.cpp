#include "objects/folder_store.hpp"

#include <fcntl.h>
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
  if (publish(draft.c_str(), path.c_str()) != 0 || !sync_folder(path.parent_path())) {
    throw Error("cannot write {}: {}", path.string(), std::generic_category().message(errno));
  }
}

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
    const fs::path path = path_of(name);
    std::error_code error;
    const std::uint64_t bytes = fs::file_size(path, error);
    if (error == std::errc::no_such_file_or_directory) return {};
    if (error) throw Error("cannot read {}: {}", path.string(), error.message());
    return bytes;
  }

  std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                 std::uint64_t bytes) override {
    const fs::path path = path_of(name);
    // The size is that of the open file, since another may take its name at any time.
    std::ifstream file(path, std::ios::binary | std::ios::ate);
    if (!file && errno == ENOENT) return {};
    const std::uint64_t end = std::max<std::streamoff>(file.tellg(), 0);
    std::string content(std::min(bytes, end - std::min(end, offset)), '\0');
    if (!file.seekg(static_cast<std::streamoff>(offset))
             .read(content.data(), std::ssize(content))) {
      throw Error("cannot read {}: {}", path.string(), std::generic_category().message(errno));
    }
    return content;
  }

  void remove(const std::string& name) override {
    std::error_code error;
    fs::remove(path_of(name), error);
    if (error) throw Error("cannot remove {}: {}", (folder_ / name).string(), error.message());
  }

 private:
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
