// A read passes over a hole in the history only if no replica can have its entries.
#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

class Gaps : public Keeping {
 protected:
  void go_on_without(std::size_t rank, std::size_t entries) {
    cluster->machine(rank).kill();
    cluster->load_period = 5ms;
    ASSERT_TRUE(cluster->commits(entries, 20s));
  }
  void bring_back(std::size_t rank) {
    cluster->machine(rank).reboot();
    ASSERT_TRUE(await([&] { return is_ready(rank); }));
  }
  ReadResult read_from(std::size_t rank, Index from) {
    std::optional<ReadResult> result;
    const Handle read = cluster->log(rank).read_marked(
        "even", 0, 1 << 30, 1 << 20, [&](ReadResult r) { result = std::move(r); }, from);
    await([&] { return result.has_value(); });
    return result.value();
  }
};

TEST_F(Gaps, WhatAReplicaStoredBetweenTwoOutagesIsNoPartOfThem) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  go_on_without(0, 400);
  bring_back(0);
  const Index between = cluster->status(0).applied;
  ASSERT_TRUE(cluster->commits(100, 10s));
  go_on_without(0, 400);
  rest();
  bring_back(0);
  run_for(1s);
  const ReadResult result = read_from(0, between);
  ASSERT_EQ(result.error, "");
  EXPECT_LE(result.records.at(0).index, between + 3);
  EXPECT_EQ(cluster->status(0).damaged_segments, 0U);
}

TEST_F(Gaps, WhatAnAbsentReplicaStillHasIsNotCalledDeleted) {
  start(5, [](Config& config) { config.retention.all.max_bytes = config.rank == 0 ? 0 : 40'000; });
  rest();
  const Index missed = cluster->status(0).applied + 10;
  go_on_without(0, 100);
  go_on_without(1, 600);
  rest();
  bring_back(0);
  run_for(1s);
  EXPECT_NE(read_from(0, missed).error, "");
  EXPECT_EQ(cluster->status(0).damaged_segments, 0U);

  bring_back(1);
  run_for(7s);
  EXPECT_EQ(read_from(0, missed).error, "");
}

}  // namespace
}  // namespace comove::log
