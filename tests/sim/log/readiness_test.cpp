// A replica that cannot seal, ship, save or keep up says so, and holds nobody up.
#include "log/storage/store.hpp"
#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

using testing::HasSubstr;

using Readiness = Keeping;

TEST_F(Readiness, ALeaderThatCannotSealOrSaveSaysWhyAndHandsOver) {
  for (const auto& [prefix, reason] : {std::pair{"segment-", "cannot seal"},
                                       std::pair{"checkpoint", "cannot save a checkpoint"}}) {
    start(3);
    const std::size_t leader = cluster->settle();
    cluster->disk(leader).faults.refuses_name = [start = prefix](const std::string& name) {
      return name.starts_with(start);
    };
    run_for(2s);
    EXPECT_THAT(cluster->status(leader).disk_error, HasSubstr(reason));
    EXPECT_NE(cluster->settle(), leader);
    cluster->disk(leader).faults = {};
    EXPECT_TRUE(await([&] { return is_ready(leader); }, 2s));
  }
}

TEST_F(Readiness, ASegmentThatIsRemovedWhileItWaitsForItsSealIsWrittenAgain) {
  start(1);
  sim::Disk& disk = cluster->disk(0);
  disk.faults.refuses_name = [](auto& name) { return name.starts_with("segment-"); };
  ASSERT_TRUE(await([&] { return !is_ready(0); }));
  disk.remove(files(0, "-open").front());
  disk.faults = {};
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  restart(0);
  cluster->settle();
  EXPECT_TRUE(cluster->reads_everything(0));
}

TEST(WriteLag, GrowsOnADiskThatIsSlowerThanTheLoadThoughEachWriteIsQuick) {
  sim::World world(1);
  sim::Machine& machine = world.machine("a");
  machine.boot([](Env&) { return Handle(); });
  const Config config;
  Store store(machine, config, [] {});
  // Entries come without a pause, and the disk takes one batch in each half second.
  for (int round = 0; round < 4; ++round) {
    machine.conditions.lanes_stalled = true;
    for (int i = 0; i < 4; ++i, world.run_for(125ms)) {
      wire::LogEntry entry;
      entry.set_index(store.last().index + 1);
      entry.set_term(2);
      entry.set_payload(std::string(TailFiles::kMaxBatchBytes, '.'));
      store.put(share(std::move(entry)));
      store.flush();
    }
    machine.conditions.lanes_stalled = false;
    const Position before = store.stored();
    ASSERT_TRUE(world.run_until([&] { return store.stored() != before; }, 1s));
  }
  EXPECT_GT(store.write_lag(), 1s);
  world.run_for(1s);
  EXPECT_EQ(store.write_lag(), 0s);
}

TEST_F(Readiness, DamageThatNobodyCanRepairKeepsNoFollowerFromRejoining) {
  start(3, one_keeps_all);
  give_the_lead_to(0);
  cluster->disk(0).flip_bit(cluster->sealed_segments(0).front(), 20'000);
  wipe(1);
  EXPECT_TRUE(await([&] { return is_ready(1); }, 15s));
  EXPECT_TRUE(cluster->reads_every_mark(1));
}

TEST_F(Readiness, ABackupWithABadBitStillRestoresACluster) {
  start(3);
  rest();
  cluster->disk(0).flip_bit(cluster->sealed_segments(0)[2], 20'000);
  cluster->replace_disk(0, cluster->disk(0).durable_image());
  for (const std::size_t rank : {1, 2}) cluster->replace_disk(rank, {});
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).reboot();
  cluster->join();
  EXPECT_NE(cluster->roster().lineage().damaged_through(), 0U);
  cluster->load_period = 5ms;
  EXPECT_TRUE(cluster->commits(10, 10s));
  EXPECT_TRUE(await([&] { return is_ready(1) && is_ready(2); }, 30s));
  EXPECT_EQ(cluster->status(0).damaged_segments, 0U);
  for (const std::size_t rank : {0, 1, 2}) {
    const auto is_lost = [](const auto& entry) { return entry.second == "lost"; };
    EXPECT_EQ(std::ranges::count_if(exported(rank), is_lost), 1);
  }
}

TEST_F(Readiness, AReplicaStartsOnAFullDiskAndSaysSo) {
  start(3, [](Config& config) { config.segment_age = 1s; });
  rest();
  run_for(2s);
  cluster->machine(0).kill();
  cluster->disk(0).faults.capacity_bytes = 0;
  cluster->machine(0).reboot();
  cluster->load_period = 5ms;
  run_for(1s);
  ASSERT_EQ(cluster->machine(0).last_error(), "");
  EXPECT_NE(cluster->status(0).disk_error, "");
  cluster->disk(0).faults = {};
  EXPECT_TRUE(await([&] { return is_ready(0); }));
}

TEST_F(Readiness, ASectorOfTheOpenSegmentThatCannotBeReadIsFetchedAgain) {
  start(3);
  rest();
  cluster->replace_disk(0, cluster->disk(0).durable_image());
  cluster->disk(0).make_unreadable(open_segment(0), 10);
  cluster->machine(0).reboot();
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  cluster->load_period = 5ms;
  ASSERT_TRUE(cluster->commits(200, 5s));
  EXPECT_TRUE(cluster->reads_everything(0));
  EXPECT_EQ(cluster->status(0).damaged_segments, 0U);
}

}  // namespace
}  // namespace comove::log
