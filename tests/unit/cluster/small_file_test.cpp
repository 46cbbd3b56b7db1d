#include "cluster/small_file.hpp"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/error.hpp"

namespace {
thread_local std::vector<std::filesystem::path> synced;
}

/// Takes the place of the C library's.
extern "C" int fsync(int fd) {
  synced.push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)));
  return static_cast<int>(::syscall(SYS_fsync, fd));
}

namespace comove {
namespace {

TEST(SmallFile, KeepsItsOwnerAndModeUnderAnyUmaskUnlessItIsSecret) {
  const std::string path = testing::TempDir() + "small-file-" + std::to_string(::getpid());
  write_small_file(path, "old", Readers::kEveryone);
  const uid_t owner = ::geteuid() == 0 ? 65534 : ::geteuid();
  ASSERT_EQ(::chown(path.c_str(), owner, ::getegid()), 0);
  ASSERT_EQ(::chmod(path.c_str(), 0664), 0);
  const mode_t mask = ::umask(077);
  write_small_file(path, "new", Readers::kEveryone);
  ::umask(mask);
  struct stat now {};
  ASSERT_EQ(::stat(path.c_str(), &now), 0);
  EXPECT_EQ(now.st_uid, owner);
  EXPECT_EQ(now.st_mode & 0777, 0664U);

  write_small_file(path, "secret", Readers::kOwner);
  ASSERT_EQ(::stat(path.c_str(), &now), 0);
  EXPECT_EQ(now.st_mode & 0777, 0600U);
  std::filesystem::remove(path);
}

TEST(SmallFile, EachFolderThatItChangesIsSynced) {
  const auto old = std::filesystem::canonical(testing::TempDir());
  const auto made = old / ("small-folder-" + std::to_string(::getpid()));
  write_small_file(made / "credentials" / "token", "secret", Readers::kOwner);
  EXPECT_THAT(synced, testing::IsSupersetOf({made / "credentials", made, old}));
  std::filesystem::remove_all(made);
}

TEST(SmallFile, AFolderThatCannotBeMadeIsAnErrorThatNamesTheFile) {
  EXPECT_THAT([] { write_small_file("/dev/null/plan/cluster.toml", "", Readers::kEveryone); },
              testing::ThrowsMessage<Error>(
                  testing::StrEq("cannot write /dev/null/plan/cluster.toml: Not a directory")));
}

}  // namespace
}  // namespace comove
