// Followers that no commit needs put off their syncs, and catch up as soon as one does.
#include <gtest/gtest.h>

#include <algorithm>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

constexpr Duration kSpacing = 4ms;

class SpareFollowers : public testing::TestWithParam<std::size_t> {
 protected:
  SpareFollowers() : cluster(1, GetParam(), Config{}) {
    cluster.urgent_every = ~std::uint64_t{0};
    cluster.marks = false;
    cluster.load_period.reset();
    cluster.tamper = [this](std::size_t from, std::size_t to, wire::LogMessage& message) {
      if (!message.append().entries().empty()) is_spare[to] = message.append().spare();
      if (message.has_appended()) stored[from] = message.appended().last().index();
      return true;
    };
    leader = cluster.settle();
    cluster.network().conditions = {.min_delay = 10us, .max_delay = 20us};
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      cluster.machine(rank).conditions.lane_delay = 100us;
    }
    feed(1000);
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  void feed(int batches) {
    while (batches-- > 0) {
      cluster.world().run_for(kSpacing);
      last = cluster.append(leader);
    }
  }

  /// Feeds on until a follower holds the last entries back, and returns that one.
  std::size_t await_a_spare() {
    for (int tries = 0; tries < 1000; ++tries) {
      last = cluster.append(leader);
      cluster.world().run_for(kSpacing - 100us);
      for (const auto& [rank, spare] : is_spare) {
        if (spare && stored[rank] + 1 < last && cluster.status(leader).applied == last) return rank;
      }
    }
    throw std::runtime_error("no follower became a spare");
  }

  std::uint64_t syncs() {
    std::uint64_t all = 0;
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) all += cluster.disk(rank).syncs();
    return all;
  }

  bool all_store(Index index, Duration limit) {
    const auto is_level = [&](const auto& each) {
      return each.first == leader || each.second >= index;
    };
    return cluster.world().run_until([&] { return std::ranges::all_of(stored, is_level); }, limit);
  }

  LogCluster cluster;
  std::size_t leader = 0;
  Index last = 0;
  std::map<std::size_t, bool> is_spare;
  std::map<std::size_t, Index> stored;
};

TEST_P(SpareFollowers, LeaveMostSyncsToAMajority) {
  const std::uint64_t before = syncs();
  feed(1000);
  const std::size_t spares = GetParam() / 2;
  EXPECT_LT(syncs() - before, 1000 * (GetParam() - spares) + 500 * spares);
}

TEST_P(SpareFollowers, SyncAnUrgentEntryAtOnce) {
  await_a_spare();
  cluster.urgent_every = 1;
  EXPECT_TRUE(all_store(cluster.append(leader), kSpacing));
}

TEST_P(SpareFollowers, SyncWhenTheEntriesPause) {
  await_a_spare();
  EXPECT_TRUE(all_store(last, 6ms));
}

TEST_P(SpareFollowers, StepInWithinABeatForOneThatStalls) {
  await_a_spare();
  const auto prompt = std::ranges::find_if(
      is_spare, [&](const auto& each) { return each.first != leader && !each.second; });
  cluster.machine(prompt->first).pause(1s);
  const Index waiting = cluster.append(leader);
  EXPECT_TRUE(
      cluster.world().run_until([&] { return cluster.status(leader).applied >= waiting; }, 9ms));
}

TEST_P(SpareFollowers, HaveSyncedBeforeASilentLeaderIsReplaced) {
  const std::size_t spare = await_a_spare();
  const std::uint64_t before = cluster.disk(spare).syncs();
  const std::uint64_t term = cluster.status(spare).term;
  cluster.machine(leader).pause(1s);
  EXPECT_TRUE(
      cluster.world().run_until([&] { return cluster.disk(spare).syncs() > before; }, 10ms));
  EXPECT_EQ(cluster.status(spare).term, term);
}

INSTANTIATE_TEST_SUITE_P(Replicas, SpareFollowers, testing::Values(3, 5));

}  // namespace
}  // namespace comove::log
