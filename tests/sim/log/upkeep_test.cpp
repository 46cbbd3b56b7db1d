// The scrub reaches every file, and the disk's reserve holds what has to be written.
#include <set>

#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

using testing::IsEmpty;
using testing::Not;

using Upkeep = Keeping;

TEST_F(Upkeep, TheScrubKeepsUpWithALogThatGrowsFasterThanItsRate) {
  start(1, [](Config& config) { config.scrub_bytes_per_s = 5'000; });
  run_for(20s);
  cluster->disk(0).flip_bit(cluster->sealed_segments(0).back(), 40'000);
  // The log grows by over 20,000 bytes a second.
  EXPECT_TRUE(await([&] { return cluster->status(0).damaged_segments > 0; }, 30s));
}

TEST_F(Upkeep, DamageFromBeforeAGapIsFoundAndRepairedFromAPeersShelf) {
  start(5, [](Config& config) {
    if (config.rank > 1) thin(config);
  });
  cluster->machine(0).kill();
  cluster->machine(1).kill();
  ASSERT_TRUE(cluster->commits(500, 10s));
  rest();
  cluster->machine(0).reboot();
  cluster->machine(1).reboot();
  ASSERT_TRUE(await([&] { return is_ready(0) && is_ready(1); }));
  ASSERT_THAT(files(0, "earlier-"), Not(IsEmpty()));
  const std::map<Index, std::string> had = exported(0);

  cluster->machine(1).kill();
  cluster->disk(0).flip_bit(files(0, "earlier-").front(), 8000);
  EXPECT_TRUE(await([&] { return cluster->status(0).damaged_segments == 1; }));
  cluster->machine(1).reboot();
  EXPECT_TRUE(await([&] { return cluster->status(0).damaged_segments == 0; }));
  EXPECT_EQ(exported(0), had);
}

TEST_F(Upkeep, AFullDiskHasRoomLeftForALargeCheckpoint) {
  cluster.emplace(1, 1, LogCluster::small_config(),
                  [](Config& config) { config.retention.all.max_age = 20s; });
  cluster->audit_share = 0;
  cluster->state_padding = 3 * LogCluster::small_config().reserve_bytes;
  cluster->disk(0).faults.capacity_bytes = 500'000;
  cluster->settle();
  run_for(19s);
  EXPECT_THAT(cluster->status(0).disk_error, testing::StartsWith("the disk is full"));
  EXPECT_EQ(cluster->back_up(0).truth.size(), cluster->committed()) << "the checkpoint is old";
  EXPECT_TRUE(cluster->commits(3000, 120s));
}

TEST_F(Upkeep, AFullDiskIsFreedByALimitThatThePeersWereGivenFirst) {
  std::set<std::size_t> limited{1, 2};
  start(3, [&](Config& config) {
    config.history_file_bytes = 3'000;
    if (limited.contains(config.rank)) thin(config);
  });
  ASSERT_TRUE(cluster->commits(1000, 20s));
  give_the_lead_to(1);
  sim::Disk& disk = cluster->disk(0);
  disk.faults.capacity_bytes -= disk.free_bytes() - LogCluster::small_config().reserve_bytes;
  ASSERT_TRUE(cluster->commits(500, 10s));
  restart(0);
  ASSERT_TRUE(await([&] { return !files(0, "earlier-").empty(); }));
  limited.insert(0);
  restart(0);
  EXPECT_TRUE(await([&] { return is_ready(0) && files(0, "earlier-").empty(); }, 30s));
}

TEST_F(Upkeep, ANewcomerWaitsForWhatTheLimitHasDeletedOnlyIfAnAbsentVoterKeepsMore) {
  for (const bool keeps_more : {false, true}) {
    start(5, [keeps_more](Config& config) {
      if (config.rank != 4 || !keeps_more) config.retention.all.max_bytes = 40'000;
    });
    rest();
    cluster->scrap(3);
    cluster->scrap(4);
    const std::size_t newcomer = cluster->add_machine(3);
    ASSERT_TRUE(cluster->seat(newcomer));
    ASSERT_FALSE(cluster->status(0).all_marks);
    EXPECT_EQ(await([&] { return is_ready(newcomer); }), !keeps_more);
  }
}

}  // namespace
}  // namespace comove::log
