#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

#include "system/folder_disk.hpp"

namespace fs = std::filesystem;

namespace {
std::vector<fs::path> synced;
}

/// Takes the place of the C library's in this program.
extern "C" int fsync(int file) {
  synced.push_back(fs::read_symlink("/proc/self/fd/" + std::to_string(file)));
  return static_cast<int>(::syscall(SYS_fsync, file));
}

TEST(FolderDisk, SyncsFoldersThatOthersMadeAboveIt) {
  const auto root = fs::canonical(testing::TempDir()) / ("above-" + std::to_string(::getpid()));
  fs::create_directories(root / "cluster" / "node");
  comove::open_folder(root / "cluster" / "node");
  EXPECT_THAT(synced, testing::IsSupersetOf({root.parent_path(), root, root / "cluster"}));
  fs::remove_all(root);
}
