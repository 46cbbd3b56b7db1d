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
  EXPECT_EQ(moves_within(150s), 1);
}

TEST_P(Overload, ALeaderWhoseOwnLinkBecomesTooThinHandsOver) {
  offer(0.8e6);
  world.run_for(3s);
  limit_link(leader, 0.6e6);
  EXPECT_EQ(moves_within(3s), 1);
  EXPECT_EQ(moves_within(5s), 0);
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

INSTANTIATE_TEST_SUITE_P(Seed, Overload, sim::seeds(4), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::log
