#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "system/folder_disk.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

class FolderDiskFiles : public testing::Test {
 protected:
  FolderDiskFiles() { fs::create_directories(folder); }
  ~FolderDiskFiles() override { fs::remove_all(folder); }

  const fs::path folder = fs::path(testing::TempDir()) / ("files-" + std::to_string(::getpid()));
};

TEST_F(FolderDiskFiles, OneThatMayNotBeReadIsLeftAlone) {
  std::ofstream(folder / "vote.bak") << "private";
  fs::permissions(folder / "vote.bak", fs::perms::none);
  const auto open_as_a_user = [this] {
    constexpr uid_t kNobody = 65534;
    if (::getuid() == 0 && ::setuid(kNobody) != 0) std::_Exit(0);  // Root can read anything.
    open_folder(folder);
    std::_Exit(0);
  };
  EXPECT_EXIT(open_as_a_user(), testing::ExitedWithCode(0), "");
}

TEST_F(FolderDiskFiles, AnOpenOneKnowsWhenItHasLostItsName) {
  const auto disk = open_folder(folder);
  const auto file = disk->create("a");
  EXPECT_TRUE(file->is_in_place());
  fs::rename(folder / "a", folder / "b");
  EXPECT_FALSE(file->is_in_place());
  fs::copy(folder / "b", folder / "a");
  EXPECT_FALSE(file->is_in_place());
}

}  // namespace
}  // namespace comove
