// `comove gateways found` may end after any gateway of a restored log, and be given again.
#include <gmock/gmock.h>

#include <stdexcept>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

/// The number of replicas, how many the first command reaches, the milliseconds until the next, and
/// whether `comove restore` has made the folder.
class InterruptedRestore : public testing::TestWithParam<std::tuple<int, int, int, bool>> {
 protected:
  InterruptedRestore() {
    cluster.audit_share = 0.02;
    cluster.settle();
    EXPECT_TRUE(cluster.commits(50, 5s));
    cluster.load_period.reset();
    cluster.world().run_for(1s);
    std::vector<LogCluster::Backup> folders(cluster.size());
    folders.back() = cluster.back_up(0);
    cluster.roll_back(folders);
    cluster.load_period = 5ms;
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  /// Returns the log that the first command has begun.
  wire::Lineage interrupt() {
    const auto [replicas, reached, pause_ms, is_joined] = GetParam();
    const auto kill = [left = reached]() mutable {
      if (left-- == 0) throw std::logic_error("killed");
    };
    try {
      is_joined ? void(cluster.join({}, kill)) : cluster.found({}, kill);
    } catch (const std::logic_error&) {
      EXPECT_LT(reached, replicas);
    }
    cluster.world().run_for(pause_ms * 1ms);
    return cluster.log(is_joined ? 0 : replicas - 1).roster().lineage();
  }

  /// The command leaves a log alone that has enough founders to run.
  void finish(const wire::Lineage& begun) {
    if (std::get<1>(GetParam()) <= std::get<0>(GetParam()) / 2) {
      ASSERT_FALSE(cluster.commits(1, 2s));
      cluster.found();
    }
    ASSERT_TRUE(cluster.commits(20, 5s));
    EXPECT_TRUE(cluster.converges(5s));
    EXPECT_EQ(begun.ancestors_size(), 1);
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      EXPECT_EQ(cluster.log(rank).roster().lineage().SerializeAsString(),
                begun.SerializeAsString());
    }
  }

  LogCluster cluster{static_cast<std::uint64_t>(std::get<1>(GetParam()) + std::get<2>(GetParam())),
                     static_cast<std::size_t>(std::get<0>(GetParam()))};
};

TEST_P(InterruptedRestore, EndsInTheSameLogAndLosesNothing) { finish(interrupt()); }

TEST_P(InterruptedRestore, AlsoIfAllLosePowerMeanwhile) {
  const wire::Lineage begun = interrupt();
  cluster.world().run_for(2s);
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) cluster.machine(rank).lose_power();
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) cluster.machine(rank).reboot();
  finish(begun);
}

INSTANTIATE_TEST_SUITE_P(One, InterruptedRestore,
                         testing::Combine(testing::Values(1), testing::Values(1),
                                          testing::Values(0, 1500), testing::Bool()));
INSTANTIATE_TEST_SUITE_P(Three, InterruptedRestore,
                         testing::Combine(testing::Values(3), testing::Range(1, 4),
                                          testing::Values(0, 1500), testing::Bool()));
INSTANTIATE_TEST_SUITE_P(Five, InterruptedRestore,
                         testing::Combine(testing::Values(5), testing::Range(1, 6),
                                          testing::Values(0, 1500), testing::Bool()));

}  // namespace
}  // namespace comove::log
