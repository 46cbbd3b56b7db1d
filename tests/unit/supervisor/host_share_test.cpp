#include "supervisor/host_share.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace comove {
namespace {

namespace fs = std::filesystem;

/// As a user to whom a file without permissions is closed, which root is not.
bool is_run_apart_for_a_service(const fs::path& folder) {
  const uid_t own = ::geteuid();
  EXPECT_EQ(::seteuid(own == 0 ? 65534 : own), 0);
  bool answer = false;
  EXPECT_NO_THROW(answer = is_run_apart(folder / "cluster.toml", folder, "host", "east"));
  EXPECT_EQ(::seteuid(own), 0);
  return answer;
}

TEST(HostShare, ASiteThatAnotherUserRunsIsLeftAlone) {
  const fs::path folder = "/tmp/host-share-" + std::to_string(::getpid());
  fs::create_directories(folder);
  fs::permissions(folder, fs::perms::others_read | fs::perms::others_exec, fs::perm_options::add);
  EXPECT_FALSE(is_run_apart_for_a_service(folder));
  for (const char* name : {"up-host-east.data", "up-host-east.lock"}) {
    std::ofstream(folder / name) << folder.string();
    fs::permissions(folder / name, fs::perms::none);
    EXPECT_TRUE(is_run_apart_for_a_service(folder)) << name;
    fs::remove(folder / name);
  }
  fs::remove(folder);
}

}  // namespace
}  // namespace comove
