// A quick suspicion must not unsettle a slow place, and a false one must do no harm.
#include <gmock/gmock.h>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

class Patience : public testing::TestWithParam<std::size_t> {
 protected:
  Patience() : cluster(1, GetParam(), Config{}) {
    cluster.audit_share = 0.01;
    cluster.load_period = 20ms;
    cluster.tamper = [this](std::size_t, std::size_t, wire::LogMessage& message) {
      if (!message.has_append()) return true;
      ++appends;
      announced = Duration(message.append().patience_ns());
      if (forged) message.mutable_append()->set_patience_ns(forged->count());
      return true;
    };
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  std::uint64_t term() { return cluster.status(cluster.settle()).term; }

  /// Leading holds a replica up for up to `longest`, several times a second.
  void stall_the_leader(Duration longest, Duration duration) {
    for (Duration spent{}; spent < duration; spent += 300ms) {
      if (const auto leader = cluster.leader()) {
        cluster.machine(*leader).keep_busy(cluster.world().between(longest / 2, longest));
      }
      cluster.world().run_for(300ms);
    }
  }

  /// All replicas but the one spared wait for a core for about half of the time.
  void overload(Duration duration, std::optional<std::size_t> spared = {}) {
    for (Duration spent{}; spent < duration; spent += 60ms) {
      for (std::size_t rank = 0; rank < GetParam(); ++rank) {
        if (rank == spared || !cluster.is_running(rank)) continue;
        cluster.machine(rank).pause(cluster.world().between(20ms, 50ms));
      }
      cluster.world().run_for(60ms);
    }
  }

  LogCluster cluster;
  Duration announced{};
  std::size_t appends = 0;
  std::optional<Duration> forged;
};

TEST_P(Patience, GatewaysThatAreFarApartKeepTheirLeaderAndStillReplaceItQuickly) {
  cluster.network().conditions = {.min_delay = 10ms, .max_delay = 13ms};
  const std::uint64_t before = term();
  cluster.world().run_for(30s);
  EXPECT_EQ(term(), before);
  EXPECT_THAT(announced, testing::AllOf(testing::Ge(15ms), testing::Le(30ms)));
  cluster.machine(cluster.settle()).lose_power();
  cluster.world().run_for(20ms);
  EXPECT_TRUE(cluster.commits(1, 200ms));
}

TEST_P(Patience, GrowsWhereLeadersStallOftenAndShrinksAgain) {
  const std::uint64_t before = term();
  stall_the_leader(50ms, 30s);
  EXPECT_EQ(term(), before);
  EXPECT_GE(announced, 50ms);
  cluster.world().run_for(35s);
  EXPECT_EQ(announced, 15ms);
}

TEST_P(Patience, StallsThatBeginSuddenlyCostOneElection) {
  const std::uint64_t before = term();
  cluster.world().run_for(5s);
  for (int round = 0; round < 100; ++round) {
    const Duration stall = cluster.world().between(25ms, 50ms);
    // The machines are all alike, so that a hand-over would gain nothing.
    for (std::size_t rank = 0; rank < GetParam(); ++rank) {
      cluster.world().after(rank * 55ms, [=, this] { cluster.machine(rank).pause(stall); });
    }
    cluster.world().run_for(300ms);
  }
  EXPECT_LE(term(), before + 1);
}

TEST_P(Patience, WorkThatBeginsSuddenlyCostsNone) {
  const std::uint64_t before = term();
  cluster.world().run_for(5s);
  stall_the_leader(50ms, 30s);
  EXPECT_EQ(term(), before);
}

TEST_P(Patience, AnOverloadedClusterKeepsItsLeaderThroughLongStalls) {
  const std::uint64_t before = term();
  const std::size_t leader = cluster.settle();
  for (int round = 0; round < 8; ++round) {
    overload(2s);
    cluster.machine(leader).pause(100ms + round * 30ms);
  }
  overload(1s);
  EXPECT_EQ(term(), before);
}

TEST_P(Patience, AnOverloadedClusterStillReplacesALeaderThatHasFailed) {
  const std::uint64_t before = term();
  const std::size_t leader = cluster.settle();
  overload(5s);
  cluster.machine(leader).lose_power();
  overload(900ms);
  EXPECT_GT(cluster.status((leader + 1) % GetParam()).term, before);
}

TEST_P(Patience, OverloadDoesNotDelayTheElectionOnceTheLeaderHasEnded) {
  const std::size_t leader = cluster.settle();
  overload(5s);
  cluster.machine(leader).kill();
  EXPECT_TRUE(cluster.world().run_until([&] { return cluster.leader().has_value(); }, 150ms));
}

TEST_P(Patience, AGatewayThatIsNotOverloadedTakesOverAsSoonAsEver) {
  const std::size_t leader = cluster.settle();
  const std::size_t spared = (leader + 2) % GetParam();
  overload(3s, spared);
  // Its links stay open. Once one closes, any gateway may take over.
  cluster.machine(leader).pause(10s);
  EXPECT_TRUE(cluster.world().run_until([&] { return cluster.leader() == spared; }, 250ms));
}

TEST_P(Patience, OneEpisodeIsSoonForgotten) {
  stall_the_leader(50ms, 2s);
  cluster.world().run_for(6s);
  EXPECT_EQ(announced, 15ms);
}

TEST_P(Patience, OneSlowFollowerDoesNotChangeIt) {
  const std::size_t leader = cluster.settle();
  for (int round = 0; round < 30; ++round) {
    cluster.machine((leader + 1) % GetParam()).pause(60ms);
    cluster.world().run_for(200ms);
  }
  EXPECT_EQ(cluster.leader(), leader);
  EXPECT_EQ(announced, 15ms);
}

TEST_P(Patience, AnIdleLeaderWithdrawsItAndBeatsSlowly) {
  const std::uint64_t before = term();
  cluster.world().run_for(3s);
  cluster.load_period.reset();
  cluster.world().run_for(4s);
  appends = 0;
  cluster.world().run_for(3s);
  EXPECT_EQ(announced, 0ms);
  EXPECT_LE(appends, 101 * (GetParam() - 1));
  EXPECT_EQ(term(), before);
}

/// Followers are told to wait for no more than one beat, so they suspect every leader all the time.
TEST_P(Patience, IsWithdrawnWhileASurgeIsNewAndReturnsIfItLasts) {
  cluster.world().run_for(5s);
  const std::uint64_t before = term();
  const std::size_t leader = cluster.settle();
  ASSERT_GT(announced, 0ms);
  cluster.load_period = 300us;
  cluster.world().run_for(900ms);
  cluster.machine(leader).pause(60ms);
  cluster.world().run_for(5s);
  EXPECT_EQ(term(), before);
  EXPECT_GT(announced, 0ms);
}

TEST_P(Patience, EndlessFalseSuspicionLosesNothing) {
  cluster.audit_share = 1;
  cluster.network().conditions.max_delay = 8ms;
  const std::uint64_t before = term();
  forged = 1ns;
  EXPECT_TRUE(cluster.commits(300, 60s));
  EXPECT_TRUE(cluster.world().run_until([&] { return cluster.status(0).term > before + 3; }, 60s));
  EXPECT_TRUE(cluster.commits(10, 60s));
  forged.reset();
  EXPECT_TRUE(cluster.converges(2s));
}

INSTANTIATE_TEST_SUITE_P(Replicas, Patience, testing::Values(3, 5),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::log
