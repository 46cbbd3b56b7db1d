// A commit is dear, so usual entries share one. An urgent entry waits for nothing.
#include <gtest/gtest.h>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

class Batching : public testing::Test {
 protected:
  Batching() : cluster(1, 3, Config{}) {
    cluster.audit_share = 0.01;
    cluster.urgent_every = ~std::uint64_t{0};
    cluster.tamper = [this](std::size_t, std::size_t to, wire::LogMessage& message) {
      if (!message.has_append()) return true;
      const Index committed = message.append().committed();
      const bool has_news = std::exchange(told[to], committed) != committed;
      batches += message.append().entries().empty() ? 0 : 1;
      beats += message.append().entries().empty() && !has_news ? 1 : 0;
      return true;
    };
    leader = cluster.settle();
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  /// Counts what is sent in a second of that load.
  void load(Duration period) {
    cluster.load_period = period;
    cluster.world().run_for(1s);
    beats = batches = 0;
    cluster.world().run_for(1s);
  }

  /// With no load, appends an entry and gives its batch the time to leave.
  void send_a_batch() {
    cluster.load_period.reset();
    cluster.world().run_for(100ms);
    cluster.network().conditions = {.min_delay = 10us, .max_delay = 10us};
    batches = 0;
    cluster.append(leader);
    cluster.world().run_for(500us);
  }

  LogCluster cluster;
  std::size_t leader = 0;
  std::map<std::size_t, Index> told;
  std::size_t beats = 0;
  std::size_t batches = 0;
};

TEST_F(Batching, ManyEntriesMakeFewBatchesWhichAlsoDoForBeats) {
  const std::size_t before = cluster.committed();
  load(200us);
  EXPECT_GT(cluster.committed() - before, 5000U);
  EXPECT_LE(batches, 2 * 501U);
  EXPECT_LT(beats, 2 * 20U);
}

TEST_F(Batching, AnEntryAfterAPauseLeavesAtOnceAndTheNextAfterTheSpacing) {
  send_a_batch();
  EXPECT_EQ(batches, 2U);
  cluster.append(leader);
  cluster.world().run_for(1ms);
  EXPECT_EQ(batches, 2U);
  cluster.world().run_for(1ms);
  EXPECT_EQ(batches, 4U);
}

TEST_F(Batching, AnUrgentEntryLeavesAtOnceWithThoseThatWait) {
  send_a_batch();
  cluster.append(leader);
  cluster.urgent_every = 1;
  const Index urgent = cluster.append(leader);
  cluster.world().run_for(100us);
  EXPECT_EQ(batches, 4U);
  EXPECT_TRUE(
      cluster.world().run_until([&] { return cluster.status(leader).applied >= urgent; }, 50ms));
}

}  // namespace
}  // namespace comove::log
