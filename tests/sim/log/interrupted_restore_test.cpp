// `comove gateways found --restore` may end after any gateway, and be given again.
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

/// The number of replicas, how many the first command reaches, and the milliseconds until the next.
class InterruptedRestore : public testing::TestWithParam<std::tuple<int, int, int>> {
 protected:
  InterruptedRestore() {
    cluster.audit_share = 0.02;
    cluster.settle();
    EXPECT_TRUE(cluster.commits(50, 5s));
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  wire::Roster plan() {
    std::vector<wire::SeatReport> reports(cluster.size());
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      reports[rank] = cluster.log(rank).report();
    }
    return wire::plan_founding(reports, cluster.world().random()());
  }

  wire::Roster interrupt() {
    const wire::Roster roster = plan();
    for (int rank = 0; rank < std::get<1>(GetParam()); ++rank) {
      cluster.log(rank).found(roster);
      EXPECT_TRUE(cluster.world().run_until(
          [&] { return cluster.is_running(rank) && cluster.log(rank).report().awaits_leader(); },
          5s));
    }
    cluster.world().run_for(std::get<2>(GetParam()) * 1ms);
    return roster;
  }

  void restart_all() {
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) cluster.machine(rank).lose_power();
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) cluster.machine(rank).reboot();
  }

  LogCluster cluster{static_cast<std::uint64_t>(std::get<1>(GetParam()) + std::get<2>(GetParam())),
                     static_cast<std::size_t>(std::get<0>(GetParam()))};
};

TEST_P(InterruptedRestore, EndsInTheSameLogAndLosesNothing) {
  const wire::Roster begun = interrupt();
  cluster.found();
  EXPECT_EQ(cluster.roster().lineage().SerializeAsString(), begun.lineage().SerializeAsString());
  cluster.settle();
  EXPECT_TRUE(cluster.commits(20, 5s));
  EXPECT_TRUE(cluster.converges(5s));

  // Copies may have been put back while they were stopped.
  restart_all();
  EXPECT_EQ(plan().lineage().ancestors_size(), 2);
}

TEST_P(InterruptedRestore, AfterARestartOnlyALogThatHasHadNoLeaderIsJoinedWithItsParent) {
  const wire::Roster begun = interrupt();
  cluster.world().run_for(2s);
  restart_all();
  const int reached = std::get<1>(GetParam());
  if (reached <= begun.seats_size() / 2) {
    EXPECT_EQ(plan().lineage().identity(), begun.lineage().identity());
  } else if (reached < begun.seats_size()) {
    EXPECT_THROW(plan(), Error);
  }
}

INSTANTIATE_TEST_SUITE_P(One, InterruptedRestore,
                         testing::Combine(testing::Values(1), testing::Values(1),
                                          testing::Values(0, 1500)));
INSTANTIATE_TEST_SUITE_P(Three, InterruptedRestore,
                         testing::Combine(testing::Values(3), testing::Range(1, 4),
                                          testing::Values(0, 1500)));
INSTANTIATE_TEST_SUITE_P(Five, InterruptedRestore,
                         testing::Combine(testing::Values(5), testing::Range(1, 6),
                                          testing::Values(0, 1500)));

}  // namespace
}  // namespace comove::log
