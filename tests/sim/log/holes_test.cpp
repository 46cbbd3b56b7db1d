// A log with holes keeps every sound entry around them, and each further loss is reported.
#include <set>

#include "base/error.hpp"
#include "comove/archive_files.pb.h"
#include "log/storage/segment.hpp"
#include "sim/log/keeping.hpp"
#include "sim/world/object_store.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

using testing::HasSubstr;

class Holes : public Keeping {
 protected:
  void begin(std::uint64_t seed = 1, std::size_t replicas = 3) {
    cluster.emplace(seed, replicas, LogCluster::small_config(), [this](Config& config) {
      config.retention = retention;
      config.open_store = [this](auto&&...) {
        return std::make_shared<sim::ObjectStore>(cluster->world().random());
      };
    });
    cluster->audit_share = 0.02;
    cluster->settle();
    commit(500);
    owed = exported(0);
    backup = cluster->back_up(0);
    sealed = cluster->sealed_segments(0);
  }

  void commit(std::size_t entries) {
    cluster->load_period = 5ms;
    ASSERT_TRUE(cluster->commits(entries, 300s));
    rest();
  }

  /// Damages the first entry from `index` on that is sound in the backup.
  void spoil(Index index) {
    const auto entry = owed.lower_bound(index);
    for (auto& [name, bytes] : backup.image) {
      const std::size_t at = bytes.find(entry->second);
      if (at != std::string::npos && !name.starts_with("history-")) bytes[at] ^= 1;
    }
    owed.erase(entry);
  }

  void remove(const std::string& name) {
    const std::string bytes = backup.image[name];
    std::erase_if(owed, [&](const auto& it) { return bytes.find(it.second) != std::string::npos; });
    backup.image.erase(name);
  }

  /// Returns whether the restore reports a loss.
  bool restore() {
    joined = cluster->restore(backup, 0);
    commit(50);
    await_all();
    return cluster->roster().lineage().restore().has_lost_entries();
  }

  /// Only such a log has holes in its sealed segments.
  void restore_as_070() {
    cluster->restore_with_holes(backup);
    commit(50);
    await_all();
  }

  void await_all() {
    const auto are_ready = [&] {
      return std::ranges::all_of(cluster->members(), [&](auto rank) { return is_ready(rank); });
    };
    ASSERT_TRUE(await(are_ready, 300s));
  }

  /// The sound entries that are not on the replica's disk just now.
  std::set<Index> lacked_by(std::size_t rank) {
    std::string stored;
    for (const auto& [name, bytes] : cluster->disk(rank).durable_image()) {
      if (name.starts_with("segment-") || name.starts_with("earlier-")) stored += bytes;
    }
    std::set<Index> lacked;
    for (const auto& [index, payload] : owed) {
      if (stored.find(payload) == std::string::npos) lacked.insert(index);
    }
    return lacked;
  }

  void refill_each() {
    for (const std::size_t rank : cluster->members()) {
      wipe(rank);
      ASSERT_TRUE(await([&] { return is_ready(rank); }, 300s));
      ASSERT_THAT(lacked_by(rank), testing::IsEmpty()) << rank;
    }
  }

  void withhold_copies() {
    cluster->tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
      if (message.has_fetch()) message.clear_kind();
      return true;
    };
  }

  Retention retention;
  LogCluster::Backup backup;
  Joined joined;
  std::vector<std::string> sealed;
  std::map<Index, std::string> owed;
};

TEST_F(Holes, SabotageThatHidesWhatAPeerHasBeforeOneIsCaught) {
  begin();
  remove(sealed.at(4));
  restore_as_070();
  cluster->tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.has_answer()) message.mutable_answer()->mutable_holdings()->clear_earlier();
    return true;
  };
  wipe(0);
  await_all();
  EXPECT_THAT(lacked_by(0), testing::Not(testing::IsEmpty()));
}

TEST_F(Holes, WhatAnArchiveHasReleasedOrWaitsToBeRidOfIsNotCopied) {
  for (const bool has_started : {true, false}) {
    begin();
    remove(sealed.at(4));
    restore_as_070();
    ASSERT_THAT(files(1, "earlier-"), testing::Not(testing::IsEmpty()));
    cluster->machine(1).kill();
    for (const std::string& name : files(1, "earlier-")) cluster->disk(1).remove(name);
    cluster->machine(1).reboot();
    wire::ArchiveState state;
    state.mutable_plan()->set_is_read_only(true);
    state.set_last(has_started ? owed.rbegin()->first : 0);
    state.set_released(state.last());
    cluster->log(1).note_archive(state.SerializeAsString());
    // A copy of what is released would be deleted again at once.
    EXPECT_FALSE(await([&] { return !files(1, "earlier-").empty(); }));
    EXPECT_FALSE(cluster->status(1).copying_history && has_started);
  }
}

TEST_F(Holes, EachReplicaCanBeReplaced) {
  begin();
  remove(sealed.at(4));
  restore_as_070();
  for (const std::size_t seat : {0, 1, 2}) {
    const std::size_t newcomer = cluster->add_machine(seat);
    ASSERT_TRUE(cluster->seat(newcomer, 30s)) << cluster->ask_to_seat(newcomer);
    cluster->scrap(seat);
  }
  await_all();
  EXPECT_THAT(lacked_by(5), testing::IsEmpty());
}

TEST_F(Holes, MoreDamageIsReportedHoweverManyThereAre) {
  for (const std::size_t replicas : {1, 3}) {
    begin(1, replicas);
    for (Index index = 10; index < 130; index += 3) spoil(index);
    EXPECT_TRUE(restore());
    backup = cluster->back_up(0);
    EXPECT_FALSE(restore());
    backup = cluster->back_up(0);
    spoil(125);
    EXPECT_TRUE(restore());
  }
}

TEST_F(Holes, MoreDamageInADamagedSegmentStopsASingleReplica) {
  begin(1, 1);
  spoil(10);
  EXPECT_TRUE(restore());
  cluster->disk(0).flip_bit(sealed.at(0), 8 * content(0, sealed.at(0)).find(owed.at(20)));
  await([&] { return !cluster->status(0).no_log.empty(); }, 30s);
  EXPECT_THAT(cluster->status(0).no_log, HasSubstr("damaged or missing"));
}

TEST_F(Holes, ANearlyFullDiskDoesNotHoldUpTheCheckBeforeARestore) {
  begin();
  spoil(10);
  cluster->roll_back({backup, {}, {}});
  sim::Disk& disk = cluster->disk(0);
  disk.faults.capacity_bytes -= disk.free_bytes() - LogCluster::small_config().reserve_bytes / 2;
  EXPECT_TRUE(await([&] {
    cluster->log(0).check_files();
    return cluster->log(0).report().is_checked();
  }));
}

TEST_F(Holes, WhatEveryLimitDropsBeforeItIsCopiedIsNoLoss) {
  retention.all.max_age = 60s;
  begin();
  remove(sealed.at(4));
  restore_as_070();
  run_for(30s);
  withhold_copies();
  wipe(0);
  ASSERT_TRUE(await([&] { return is_ready(0); }, 60s));
  run_for(1s);
  backup = cluster->back_up(0);
  cluster->tamper = {};
  EXPECT_FALSE(restore());
}

TEST_F(Holes, NorIsADropFromTheShelfThatAPowerCutInterrupts) {
  begin();
  remove(sealed.at(8));
  restore_as_070();
  const sim::DiskImage full = cluster->disk(1).durable_image();
  retention.unmarked.max_bytes = 50'000;
  for (int calls = 1; calls < 60; ++calls) {
    cluster->replace_disk(1, full);
    cluster->disk(1).faults.calls_until_power_cut = calls;
    cluster->machine(1).reboot();
    run_for(300ms);
    cluster->machine(1).lose_power();
    cluster->disk(1).faults = {};
    cluster->machine(1).reboot();
    ASSERT_THAT(cluster->log(1).report().needs_restore(), testing::Not(HasSubstr("segment")))
        << calls;
  }
  EXPECT_FALSE(cluster->status(1).keeps_oldest);
}

TEST_F(Holes, ALeaderWithNoRecordOfItsDropsStillOwesItsShelf) {
  retention.all.max_age = 24h;
  begin();
  remove(sealed.at(4));
  restore_as_070();
  for (const std::size_t rank : {1, 2}) {
    cluster->machine(rank).kill();
    cluster->disk(rank).remove("retained");
    cluster->machine(rank).reboot();
    await_all();
  }
  refill_each();
}

TEST_F(Holes, ASizeLimitDropsTheShelfBeforeTheHistoryThatItNeeds) {
  begin();
  remove(sealed.at(8));
  restore_as_070();
  run_for(6s);
  retention.all.max_bytes = cluster->status(1).disk_bytes - 8000;
  restart(1);
  run_for(2s);
  const Index oldest = list_shelved(cluster->disk(1)).at(0).after.index + 1;
  EXPECT_EQ(exported(1).begin()->first, oldest);
}

class LateHoles : public Holes {
 protected:
  /// Leaves the backup with many sealed entries after its checkpoint, and returns the first.
  Index outrun_the_checkpoint(std::uint64_t seed = 1, std::size_t replicas = 3) {
    begin(seed, replicas);
    const LogCluster::Backup earlier = backup;
    commit(200);
    owed = exported(0);
    backup = cluster->back_up(0);
    sealed = cluster->sealed_segments(0);
    backup.image["checkpoint"] = earlier.image.at("checkpoint");
    backup.truth = earlier.truth;
    return earlier.truth.rbegin()->first + 1;
  }

  /// The log must go on from just before `lost`, and say that it leaves out the rest.
  void expect_end_before(Index lost) {
    EXPECT_NE(joined.left_out, "");
    commit(50);
    await_all();
    for (const std::size_t rank : cluster->members()) {
      const std::set<Index> lacked = lacked_by(rank);
      for (const auto& [index, payload] : owed) {
        ASSERT_EQ(lacked.contains(index), index >= lost) << index;
      }
    }
  }
};

TEST_F(LateHoles, OneAfterTheCheckpointDoesNotStopARestore) {
  for (const std::size_t replicas : {1, 3}) {
    const Index lost = outrun_the_checkpoint(1, replicas) + 50;
    spoil(lost);
    EXPECT_FALSE(restore());
    expect_end_before(lost);
    backup = cluster->back_up(0);
    EXPECT_FALSE(restore());
    EXPECT_TRUE(joined.is_whole());
    EXPECT_EQ(cluster->violation(), "");
  }
}

TEST_F(LateHoles, NorDoesASegmentThatIsMissingThere) {
  for (const std::size_t replicas : {1, 3}) {
    outrun_the_checkpoint(1, replicas);
    const std::string missing = sealed.at(sealed.size() - 2);
    remove(missing);
    EXPECT_FALSE(restore());
    expect_end_before(SegmentName::parse(missing)->after.index + 1);
    EXPECT_EQ(cluster->violation(), "");
  }
}

TEST_F(LateHoles, TheLogIsNotCutIfAnotherFolderHasTheEntryOrACheckpointBeyondIt) {
  for (const bool has_entry : {true, false}) {
    const Index lost = outrun_the_checkpoint() + 50;
    LogCluster::Backup other = backup;
    const std::string checkpoint = content(0, "checkpoint");
    const auto truth = cluster->back_up(0).truth;
    spoil(lost);
    if (!has_entry) {
      other = backup;
      other.image["checkpoint"] = checkpoint;
      other.truth = truth;
    }
    cluster->roll_back({backup, other, {}});
    EXPECT_EQ(cluster->join().left_out, "");
    commit(50);
    await_all();
    EXPECT_THAT(lacked_by(2), testing::IsEmpty());
    EXPECT_EQ(cluster->violation(), "");
  }
}

TEST_F(LateHoles, WithNoCheckpointAndNoFirstEntryTheRestoreIsRefused) {
  begin();
  backup.image.erase("checkpoint");
  std::string& bytes = backup.image[sealed.at(0)];
  bytes.at(stated_block_bytes(bytes)) ^= 1;
  EXPECT_THROW(cluster->restore(backup, 0), Error);
}

TEST_F(LateHoles, SoItIsIfTheFirstSegmentIsMissing) {
  begin();
  backup.image.erase("checkpoint");
  remove(sealed.at(0));
  EXPECT_THROW(cluster->restore(backup, 0), Error);
}

TEST_F(LateHoles, OrIfTheCheckpointLiesInMissingSegmentsAtTheStart) {
  const Index first = outrun_the_checkpoint();
  for (const std::string& name : sealed) {
    if (SegmentName::parse(name)->after.index < first + 20) remove(name);
  }
  EXPECT_THROW(cluster->restore(backup, 0), Error);
}

TEST_F(LateHoles, AnOlderFolderThatHasTheEntryOnlyInItsOpenSegmentLeadsPastIt) {
  for (const std::size_t replicas : {3, 5}) {
    begin(1, replicas);
    const LogCluster::Backup earlier = backup;
    const auto hold_the_checkpoint = [&] {
      backup = cluster->back_up(0);
      backup.image["checkpoint"] = earlier.image.at("checkpoint");
      backup.truth = earlier.truth;
    };
    commit(50);
    hold_the_checkpoint();
    std::vector<LogCluster::Backup> folders(replicas);
    folders[1] = backup;
    owed = exported(0);
    const Index last = owed.rbegin()->first;
    ASSERT_THAT(content(0, open_segment(0)), HasSubstr(owed.at(last)));
    commit(100);
    hold_the_checkpoint();
    const auto had = owed = exported(0);
    spoil(last);
    owed = had;
    folders[0] = backup;
    cluster->roll_back(folders);
    EXPECT_TRUE(cluster->join().is_whole());
    commit(50);
    await_all();
    EXPECT_THAT(lacked_by(2), testing::IsEmpty());
    EXPECT_EQ(cluster->violation(), "");
  }
}

class RandomCutRestores : public LateHoles, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(RandomCutRestores, KeepAllBeforeTheLostEntryThroughAnyFault) {
  const Index first = outrun_the_checkpoint(GetParam(), GetParam() % 3 * 2 + 1);
  Random& random = cluster->world().random();
  const Index lost = first + random.below(120);
  const bool has_earlier_hole = random.chance(0.3);
  if (has_earlier_hole) spoil(random.below(300));
  spoil(lost);
  if (random.chance(0.3)) spoil(lost + random.below(30));
  std::vector<LogCluster::Backup> folders(cluster->size());
  for (LogCluster::Backup& folder : folders) {
    if (random.chance(0.4)) folder = backup;
  }
  const std::size_t holder = random.below(folders.size());
  folders[holder] = backup;
  cluster->roll_back(folders);
  const auto disturb = [&] {
    for (auto faults = random.below(4); faults > 0; --faults) {
      const std::size_t rank = random.chance(0.5) ? holder : random.below(cluster->size());
      run_for(cluster->world().between(0ms, random.chance(0.5) ? 10ms : 1500ms));
      cluster->machine(rank).lose_power();
      cluster->disk(rank).faults.calls_until_power_cut = 1 + random.below(40);
      cluster->machine(rank).reboot();
      cluster->machine(rank).lose_power();
      cluster->disk(rank).faults = {};
      cluster->machine(rank).reboot();
    }
  };
  joined = cluster->join({}, disturb);
  disturb();
  EXPECT_EQ(cluster->roster().lineage().restore().has_lost_entries(), has_earlier_hole);
  expect_end_before(lost);
}

TEST_F(LateHoles, ThePowerMayFailAtAnyWriteOfTheFirstStart) {
  for (int calls = 1; calls < 40; ++calls) {
    const Index lost = outrun_the_checkpoint(calls) + 50;
    spoil(lost);
    cluster->roll_back({backup, {}, {}});
    std::size_t told = 0;
    const auto before_the_last = [&] {
      if (++told < cluster->size()) return;
      cluster->disk(0).faults.calls_until_power_cut = calls;
      run_for(1s);
      cluster->machine(0).lose_power();
      cluster->disk(0).faults = {};
      cluster->machine(0).reboot();
    };
    joined = cluster->join({}, before_the_last);
    expect_end_before(lost);
    ASSERT_EQ(cluster->violation(), "") << calls;
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomCutRestores, sim::seeds(24));

class RandomHoles : public Holes, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(RandomHoles, EverySoundEntryOutlastsRefillsAndFaults) {
  if (GetParam() % 3 == 1) retention.unmarked.max_age = 24h;
  if (GetParam() % 3 == 2) retention.all.max_bytes = 1 << 30;
  begin(GetParam(), GetParam() % 4 == 0 ? 5 : 3);
  Random& random = cluster->world().random();
  for (auto holes = 1 + random.below(4); holes > 0; --holes) {
    random.chance(0.6) ? spoil(random.below(300)) : remove(sealed.at(random.below(8)));
  }
  restore_as_070();
  for (const std::size_t emptied : cluster->members()) {
    wipe(emptied);
    for (auto faults = random.below(4); faults > 0; --faults) {
      const std::size_t rank = random.chance(0.5) ? emptied : random.below(cluster->size());
      cluster->disk(rank).faults.calls_until_power_cut = 1 + random.below(100);
      run_for(cluster->world().between(0ms, 1500ms));
      cluster->machine(rank).lose_power();
      if (random.chance(0.3)) run_for(3s);
      cluster->disk(rank).faults = {};
      cluster->machine(rank).reboot();
    }
    ASSERT_TRUE(await([&] { return is_ready(emptied); }, 300s));
    ASSERT_THAT(lacked_by(emptied), testing::IsEmpty()) << emptied;
    await_all();
  }
  refill_each();
  commit(20);
  for (const std::size_t rank : cluster->members()) {
    std::map<Index, std::string> kept = exported(rank);
    std::erase_if(kept, [&](const auto& it) {
      return it.second == "lost" || it.first > owed.rbegin()->first;
    });
    EXPECT_TRUE(kept == owed) << rank;
  }
  backup = cluster->back_up(1);
  EXPECT_FALSE(restore());
  backup = cluster->back_up(random.below(2));
  const auto [index, payload] = *owed.lower_bound(random.below(300));
  spoil(index);
  // A history file may have it too.
  const bool has_lost = restore();
  EXPECT_EQ(exported(0).at(index), has_lost ? "lost" : payload);
  refill_each();
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomHoles, sim::seeds(24));

}  // namespace
}  // namespace comove::log
