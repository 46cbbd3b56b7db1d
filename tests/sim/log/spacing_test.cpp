// A leader whose commits take a while ships in fewer, larger messages. A quick one holds nothing.
#include <gmock/gmock.h>

#include "log/raft/spacing.hpp"
#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

/// No entry is urgent, unless the stream that is marked is not the `carried` one.
class Shipments : public testing::Test {
 protected:
  explicit Shipments(const std::string& carried = "even")
      : cluster(1, 3, Config{.carried_stream = carried}) {
    cluster.audit_share = 0.01;
    cluster.network().conditions = {.min_delay = 1500us, .max_delay = 1500us};
    cluster.tamper = [this](std::size_t, std::size_t, wire::LogMessage& message) {
      with_entries += message.append().entries().empty() ? 0 : 1;
      return true;
    };
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  LogCluster cluster;
  int with_entries = 0;
};

TEST_F(Shipments, OfABusyLeaderAreSpacedAndNothingFallsBehind) {
  cluster.load_period = 200us;
  cluster.settle();
  cluster.world().run_for(200ms);
  with_entries = 0;
  const std::size_t before = cluster.committed();
  cluster.world().run_for(1s);
  EXPECT_GT(cluster.committed() - before, 3000U);
  EXPECT_LE(with_entries / 2, 1s / Spacing::kPeriod * 11 / 10);
  cluster.load_period.reset();
  EXPECT_TRUE(cluster.converges(50ms));
}

TEST_F(Shipments, OnlyTheThirdThatIsUncommittedWaitsAndNotForLong) {
  cluster.load_period.reset();
  const std::size_t leader = cluster.settle();
  cluster.world().run_for(1s);
  with_entries = 0;
  for (int entry = 0; entry < 3; ++entry) {
    cluster.append(leader);
    cluster.world().run_for(200us);
  }
  cluster.world().run_for(1500us);
  EXPECT_EQ(with_entries, 4);
  cluster.world().run_for(Spacing::kPeriod);
  EXPECT_EQ(with_entries, 6);
}

class UrgentShipments : public Shipments {
 protected:
  UrgentShipments() : Shipments("") {}
};

TEST_F(UrgentShipments, NeverWaitAndTakeTheOthersAlong) {
  cluster.load_period.reset();
  const std::size_t leader = cluster.settle();
  cluster.world().run_for(1s);
  int entries = 0;
  cluster.tamper = [&](std::size_t, std::size_t, wire::LogMessage& message) {
    entries += message.append().entries_size();
    return true;
  };
  // Every other one is marked.
  for (int entry = 0; entry < 6; ++entry) {
    cluster.append(leader);
    cluster.world().run_for(100us);
  }
  cluster.world().run_for(1500us);
  EXPECT_GE(entries, 2 * 5);
}

TEST(Spacing, HoldsNoNewsOfAnUrgentCommit) {
  Spacing spacing;
  const Instant now{1s};
  spacing.note_urgent(1);
  for (Index last = 1; last <= 2; ++last) EXPECT_FALSE(spacing.hold(now, last, 0));
  spacing.note_urgent(3);
  EXPECT_FALSE(spacing.hold(now, 3, 0));
  EXPECT_TRUE(spacing.hold(now, 4, 0));
  EXPECT_FALSE(spacing.hold(now, 4, 1));
  EXPECT_TRUE(spacing.hold(now, 5, 1));
}

}  // namespace
}  // namespace comove::log
