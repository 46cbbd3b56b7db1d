// A lone replica tells an oldest segment that is missing from one that a limit has dropped.
#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

class LostStart : public Keeping {
 protected:
  void SetUp() override {
    start(1, [this](Config& config) { config.retention = retention; });
    rest();
  }

  void restart_with(const Retention& limits) {
    retention = limits;
    restart(0);
    cluster->load_period = 5ms;
    ASSERT_TRUE(cluster->commits(200, 10s));
    rest();
  }

  /// Returns its name. It is kept as "elsewhere".
  std::string take_the_oldest_away() {
    cluster->machine(0).kill();
    const std::string oldest = cluster->sealed_segments(0).front();
    cluster->disk(0).rename(oldest, "elsewhere");
    return oldest;
  }

  void expect_loss(bool is_lost) {
    const Status status = cluster->status(0);
    EXPECT_EQ(status.has_lost_start, is_lost);
    EXPECT_EQ(status.losses != 0, is_lost);
    EXPECT_EQ(status.damaged_segments, is_lost ? 1U : 0U);
  }

  Retention retention;
};

TEST_F(LostStart, ItIsOneLossUntilTheSegmentIsBack) {
  const std::string oldest = take_the_oldest_away();
  for (int starts = 0; starts < 2; ++starts) {
    restart_with({});
    expect_loss(true);
    EXPECT_EQ(cluster->status(0).losses, 1U);
  }
  cluster->machine(0).kill();
  cluster->disk(0).rename("elsewhere", oldest);
  restart_with({});
  expect_loss(false);
  EXPECT_TRUE(cluster->reads_everything(0));
}

TEST_F(LostStart, ARestartBeforeTheNextCheckpointDoesNotForgetIt) {
  take_the_oldest_away();
  for (int starts = 0; starts < 2; ++starts) {
    restart(0);
    run_for(100ms);
    expect_loss(true);
  }
}

TEST_F(LostStart, WhatALimitHasDroppedIsNoLossOnceThatIsLifted) {
  for (const Retention& limits :
       {Retention{.unmarked = {.max_bytes = 20'000}}, Retention{.all = {.max_bytes = 20'000}}}) {
    restart_with(limits);
    ASSERT_FALSE(cluster->status(0).whole);
    for (int starts = 0; starts < 2; ++starts) {
      restart_with({});
      expect_loss(false);
    }
  }
  take_the_oldest_away();
  restart_with({});
  expect_loss(true);
}

TEST_F(LostStart, AFolderOfAnEarlierReleaseMayStartLate) {
  restart_with({.all = {.max_bytes = 20'000}});
  cluster->machine(0).kill();
  cluster->disk(0).remove("retained");
  for (int starts = 0; starts < 2; ++starts) {
    restart_with({});
    expect_loss(false);
  }
}

}  // namespace
}  // namespace comove::log
