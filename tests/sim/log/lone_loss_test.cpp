// A single replica stops at any loss until it is founded anew. What a limit drops is no loss.
#include "sim/log/keeping.hpp"
#include "sim/world/founding.hpp"

namespace comove::log {
namespace {

class LoneLoss : public Keeping {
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

  void expect_halt() {
    cluster->load_period = 5ms;
    for (int starts = 0; starts < 2; ++starts) {
      restart(0);
      EXPECT_FALSE(cluster->commits(1, 3s));
      EXPECT_THAT(cluster->status(0).no_log, testing::HasSubstr("damaged or missing"));
    }
  }

  /// Founds the log anew, and returns whether it is known to have lost more than before.
  bool found_anew() {
    const Index before = cluster->roster().lineage().damaged_through();
    const bool is_sound =
        sim::check_folders(
            cluster->world(), 1, [&](auto) -> auto& { return cluster->log(0); })[0]
            .needs_restore()
            .empty();
    is_sound ? cluster->found() : void(cluster->join());
    for (int starts = 0; starts < 2; ++starts) restart_with(retention);
    return cluster->roster().lineage().damaged_through() > before;
  }

  Retention retention;
};

TEST_F(LoneLoss, OfTheOldestSegmentStopsItUnderAnyLimits) {
  for (const Retention& limits : {Retention{}, Retention{.unmarked = {.max_bytes = 40'000}},
                                  Retention{.all = {.max_bytes = 40'000}}}) {
    restart_with(limits);
    take_the_oldest_away();
    expect_halt();
    EXPECT_TRUE(cluster->status(0).has_lost_start);
    EXPECT_TRUE(found_anew());
  }
}

TEST_F(LoneLoss, IsUndoneByPuttingTheSegmentBack) {
  const std::string oldest = take_the_oldest_away();
  expect_halt();
  cluster->machine(0).kill();
  cluster->disk(0).rename("elsewhere", oldest);
  expect_halt();
  EXPECT_FALSE(found_anew());
  EXPECT_TRUE(cluster->reads_everything(0));
}

TEST_F(LoneLoss, InTheOpenSegmentStopsIt) {
  cluster->load_period = 5ms;
  ASSERT_TRUE(await([&] { return content(0, open_segment(0)).size() / 1000 == 3; }));
  rest();
  cluster->machine(0).kill();
  cluster->disk(0).flip_bit(open_segment(0), 8000);
  expect_halt();
  EXPECT_TRUE(found_anew());
}

TEST_F(LoneLoss, ThatTheScrubFindsStopsIt) {
  cluster->disk(0).flip_bit(cluster->sealed_segments(0).front(), 8000);
  ASSERT_TRUE(await([&] { return !cluster->status(0).no_log.empty(); }, 20s));
  expect_halt();
  EXPECT_TRUE(found_anew());
  run_for(20s);
  EXPECT_EQ(cluster->status(0).no_log, "");
}

TEST_F(LoneLoss, BeforeTheEndOfAnEarlierRestoreStopsItAgain) {
  const std::vector<std::string> sealed = cluster->sealed_segments(0);
  const auto expect_loss = [&] {
    restart(0);
    ASSERT_TRUE(await([&] { return !cluster->status(0).no_log.empty(); }, 30s));
    expect_halt();
    EXPECT_TRUE(found_anew());
  };
  for (const std::size_t segment : {6, 2}) {
    cluster->disk(0).flip_bit(sealed.at(segment), 8000);
    expect_loss();
  }
  for (const std::size_t segment : {4, 3, 6, 0}) {
    cluster->machine(0).kill();
    cluster->disk(0).remove(sealed.at(segment));
    expect_loss();
  }
  run_for(30s);
  EXPECT_EQ(cluster->status(0).no_log, "");
}

TEST_F(LoneLoss, IsNotWhatALimitHasDropped) {
  for (const Retention& limits :
       {Retention{.unmarked = {.max_bytes = 20'000}}, Retention{.all = {.max_bytes = 20'000}}}) {
    restart_with(limits);
    ASSERT_FALSE(cluster->status(0).whole);
    for (int starts = 0; starts < 2; ++starts) restart_with({});
    EXPECT_FALSE(cluster->status(0).has_lost_start);
  }
  take_the_oldest_away();
  expect_halt();
}

TEST_F(LoneLoss, IsNotADropThatAPowerCutInterrupts) {
  const sim::DiskImage full = cluster->disk(0).durable_image();
  retention.all.max_bytes = 20'000;
  for (int calls = 1; calls < 120; ++calls) {
    cluster->replace_disk(0, full);
    cluster->disk(0).faults.calls_until_power_cut = calls;
    cluster->machine(0).reboot();
    run_for(500ms);
    cluster->machine(0).lose_power();
    cluster->machine(0).reboot();
    ASSERT_FALSE(cluster->status(0).has_lost_start) << calls;
  }
}

TEST_F(LoneLoss, IsNotTheLateStartOfAFolderOfAnEarlierRelease) {
  restart_with({.all = {.max_bytes = 20'000}});
  cluster->machine(0).kill();
  cluster->disk(0).remove("retained");
  for (int starts = 0; starts < 2; ++starts) restart_with({});
  EXPECT_FALSE(cluster->status(0).has_lost_start);
}

}  // namespace
}  // namespace comove::log
