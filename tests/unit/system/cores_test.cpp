#include "base/cores.hpp"

#include <gtest/gtest.h>

#include "base/control_groups.hpp"
#include "cluster/credentials.hpp"
#include "cluster/small_file.hpp"

namespace comove {
namespace {

class Quota : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root); }

  void write(const std::string& file, std::string_view text) const {
    write_small_file(root / file, text, Readers::kOwner);
  }

  std::filesystem::path root = testing::TempDir() + random_hex(8);
};

TEST_F(Quota, TheTightestParentCountsAndIsRoundedUp) {
  write("proc/self/cgroup", "0::/system.slice/comove.service\n");
  write("sys/fs/cgroup/system.slice/comove.service/cpu.max", "max 100000\n");
  EXPECT_EQ(quota_cores(root), std::nullopt);
  write("sys/fs/cgroup/system.slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(quota_cores(root), 3);
  write("sys/fs/cgroup/system.slice/comove.service/cpu.max", "5000 100000\n");
  EXPECT_EQ(quota_cores(root), 1);
}

TEST_F(Quota, AContainerUnderVersionOneSeesItsGroupAtTheTop) {
  write("proc/self/cgroup", "4:cpuset:/other\n3:cpu,cpuacct:/docker/4f1c\n0::/\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(quota_cores(root), std::nullopt);
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "200000\n");
  EXPECT_EQ(quota_cores(root), 2);
}

TEST_F(Quota, MemoryHasTheTightestLimitOfEitherVersion) {
  write("proc/self/cgroup", "5:memory:/docker/4f1c\n0::/pods/one\n");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write("sys/fs/cgroup/pods/one/memory.max", "max\n");
  EXPECT_EQ(memory_limit(root), std::nullopt);
  write("sys/fs/cgroup/pods/memory.max", "4000000000\n");
  EXPECT_EQ(memory_limit(root), 4'000'000'000);
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "2147483648\n");
  EXPECT_EQ(memory_limit(root), 2'147'483'648);
}

}  // namespace
}  // namespace comove
