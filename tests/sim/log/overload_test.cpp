// A leader that cannot keep up hands over only if another would do better.
#include <gmock/gmock.h>

#include "sim/log/log_cluster.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

class Overload : public testing::TestWithParam<std::uint64_t> {
 protected:
  Overload() {
    cluster.audit_share = 0;
    cluster.load_period = 20ms;
    leader = cluster.settle();
    world.run_for(world.between(2s, 3s));
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  /// How often the lead moves in that time. `each_turn` is called every 10 ms.
  int moves_within(
      Duration limit, const std::function<void()>& each_turn = [] {}) {
    int moves = 0;
    for (Duration spent{}; spent < limit; spent += 10ms) {
      each_turn();
      world.run_for(10ms);
      if (const std::size_t now = cluster.leader().value_or(leader); now != leader) {
        leader = now;
        ++moves;
      }
    }
    return moves;
  }

  /// Each machine's way out carries this much to each follower.
  void limit_links(double bytes_per_s) {
    for (std::size_t rank = 0; rank < size; ++rank) limit_link(rank, bytes_per_s);
  }
  void limit_link(std::size_t rank, double bytes_per_s) {
    cluster.network().conditions.bytes_per_s[LogCluster::host(rank)] = bytes_per_s * (size - 1);
  }

  /// The leader is offered this much, and takes it until 128 KiB are on their way.
  void offer(double bytes_per_s) {
    cluster.load_period = 5ms;
    cluster.entry_padding = bytes_per_s / 200;
    cluster.max_pending_bytes = 128 << 10;
  }

  /// Leading keeps a loop busy for about that share of the time, if it has a core to itself.
  std::function<void()> leading_takes(double share) {
    if (calls_per_s_ == 0) {
      sim::Machine& machine = cluster.machine(leader);
      machine.conditions.slowness = 1us;
      world.run_for(3s);
      calls_per_s_ = machine.thread_time().running / 3.0us;
    }
    return [this, cost = std::chrono::duration_cast<Duration>(1s * share / calls_per_s_)] {
      for (std::size_t rank = 0; rank < size; ++rank) {
        cluster.machine(rank).conditions.slowness = rank == leader ? cost : cost / 4;
      }
    };
  }

  const std::size_t size = GetParam() % 2 == 0 ? 3 : 5;
  LogCluster cluster{GetParam(), size, Config{}};
  sim::World& world = cluster.world();
  std::size_t leader = 0;

 private:
  double calls_per_s_ = 0;
};

TEST_P(Overload, ALeaderThatFillsItsLinksInACatchUpStays) {
  limit_links(2e6);
  offer(3e6);
  cluster.max_pending_bytes = 256 << 10;
  EXPECT_EQ(moves_within(20s), 0);
}

TEST_P(Overload, LinksThatAreFullForGoodCostOneHandOver) {
  limit_links(0.2e6);
  offer(0.3e6);
  cluster.max_pending_bytes = 20 << 10;
  EXPECT_EQ(moves_within(70s), 1);
}

TEST_P(Overload, ALeaderWhoseOwnLinkBecomesTooThinHandsOver) {
  offer(0.8e6);
  world.run_for(3s);
  limit_link(leader, 0.6e6);
  EXPECT_EQ(moves_within(3s), 1);
  EXPECT_EQ(moves_within(5s), 0);
}

TEST_P(Overload, ALeaderThatBecomesDistantSoonAfterTheMarketOpensHandsOver) {
  offer(2e6);
  cluster.max_pending_bytes = 1 << 20;
  EXPECT_EQ(moves_within(3s), 0);
  Duration& delay = cluster.network().conditions.extra_delay[LogCluster::host(leader)];
  // A sudden step would be a silence, and bring an election.
  EXPECT_EQ(moves_within(2s, [&] { delay = std::min<Duration>(delay + 2ms, 60ms); }), 1);
}

TEST_P(Overload, ALeaderThatLosesMuchOfItsCoreHandsOverOnceItCannotKeepUp) {
  const std::size_t first = leader;
  const auto light_work = leading_takes(0.3);
  cluster.machine(first).conditions.core_lost = 0.4;
  EXPECT_EQ(moves_within(15s, light_work), 0);
  EXPECT_EQ(moves_within(4s, leading_takes(0.65)), 1);
  EXPECT_EQ(moves_within(15s, leading_takes(0.65)), 0);
  EXPECT_NE(leader, first);
}

TEST_P(Overload, ALeaderWhoseLoopIsFullOfWorkStays) {
  EXPECT_EQ(moves_within(20s, leading_takes(0.97)), 0);
}

TEST_P(Overload, CoresThatAreAllCrowdedCostOneHandOverAtMost) {
  const auto work = leading_takes(0.65);
  for (std::size_t rank = 0; rank < size; ++rank) cluster.machine(rank).conditions.core_lost = 0.4;
  EXPECT_LE(moves_within(90s, work), 1);
}

TEST_P(Overload, ALeaderThatIsHeldUpByOneLongJobStays) {
  const std::uint64_t term = cluster.status(leader).term;
  cluster.network().conditions = {.min_delay = 1ms, .max_delay = GetParam() % 4 < 2 ? 2ms : 8ms};
  for (int round = 0; round < 6; ++round) {
    world.run_for(5s);
    cluster.machine(leader).keep_busy(world.between(110ms, 800ms));
  }
  EXPECT_TRUE(cluster.commits(10, 2s));
  EXPECT_EQ(cluster.status(leader).term, term);
}

TEST_P(Overload, ALeaderWhoseFollowersAreHeldUpStays) {
  const std::uint64_t term = cluster.status(leader).term;
  for (int round = 0; round < 6; ++round) {
    for (std::size_t rank = 0; rank < size; ++rank) {
      if (rank != leader) cluster.machine(rank).keep_busy(world.between(110ms, 800ms));
    }
    world.run_for(5s);
  }
  EXPECT_EQ(cluster.status(leader).term, term);
}

/// Every node of a cluster that has restarted asks every gateway for what it has missed.
TEST_P(Overload, ARestartThatKeepsAllBusyCostsOneElection) {
  for (std::size_t rank = 0; rank < size; ++rank) cluster.machine(rank).lose_power();
  for (std::size_t rank = 0; rank < size; ++rank) cluster.machine(rank).reboot();
  const std::uint64_t term = cluster.status(cluster.settle()).term;
  for (int round = 0; round < 15; ++round) {
    for (std::size_t rank = 0; rank < size; ++rank) {
      world.after(world.between(0ms, 100ms),
                  [this, rank] { cluster.machine(rank).keep_busy(world.between(50ms, 300ms)); });
    }
    world.run_for(400ms);
  }
  EXPECT_EQ(cluster.status(cluster.settle()).term, term);
}

TEST_P(Overload, ALeaderWhoseLoopIsStuckIsReplaced) {
  cluster.machine(leader).keep_busy(1h);
  EXPECT_EQ(moves_within(1100ms), 1);
}

TEST_P(Overload, ALeaderThatIsLostAmidALongJobIsReplacedAsSoonAsEver) {
  world.run_for(Config{}.trial);
  cluster.machine(leader).keep_busy(500ms);
  EXPECT_EQ(moves_within(200ms), 0);
  cluster.machine(leader).pause(1h);
  EXPECT_EQ(moves_within(60ms), 1);
}

INSTANTIATE_TEST_SUITE_P(Seed, Overload, sim::seeds(4), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::log
