#include "cluster/small_file.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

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

}  // namespace
}  // namespace comove
