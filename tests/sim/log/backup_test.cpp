// A restore goes by what the backup records, and not by the limits that it is started with.
#include <gtest/gtest-spi.h>

#include "log/storage/segment.hpp"
#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

class BackupStarts : public Keeping {
 protected:
  void start_with_limits() {
    start(3, [this](Config& config) {
      if (limited[config.rank]) limit(config);
    });
  }
  void set_limits(bool on) {
    for (std::size_t rank = 0; rank < 3; ++rank) {
      limited[rank] = on;
      restart(rank);
      cluster->settle();
      run_for(300ms);
    }
  }
  bool restore_finds_a_loss(const LogCluster::Backup& backup) {
    cluster->restore(backup, 0);
    cluster->settle();
    const wire::Lineage& lineage = cluster->roster().lineage();
    EXPECT_EQ(lineage.restore().has_lost_entries(), lineage.damaged_through() != 0);
    return lineage.damaged_through() != 0;
  }
  LogCluster::Backup without_oldest_segment(std::size_t rank) {
    LogCluster::Backup backup = cluster->back_up(rank);
    backup.image.erase(cluster->sealed_segments(rank).front());
    return backup;
  }

  /// It leaves no history files to tell of it.
  std::function<void(Config&)> limit = [](Config& config) {
    config.retention.all.max_bytes = 30'000;
  };
  std::array<bool, 3> limited{true, true, true};
};

TEST_F(BackupStarts, WhatALimitDroppedIsNoLossOnceItIsLifted) {
  start_with_limits();
  set_limits(false);
  rest();
  ASSERT_FALSE(cluster->status(1).whole);
  EXPECT_FALSE(restore_finds_a_loss(cluster->back_up(1)));
  // Nor is it in those that have copied the restored log.
  rest();
  EXPECT_FALSE(restore_finds_a_loss(cluster->back_up(2)));
}

TEST_F(BackupStarts, NorIsItUnderAFileWithoutThatLimit) {
  start_with_limits();
  rest();
  limited = {};
  EXPECT_FALSE(restore_finds_a_loss(cluster->back_up(1)));
}

TEST_F(BackupStarts, NorInAReplicaWithoutLimitsThatWasRefilledFromOthers) {
  limited[0] = false;
  start_with_limits();
  wipe(0);
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  rest();
  ASSERT_FALSE(cluster->status(0).whole);
  EXPECT_FALSE(restore_finds_a_loss(cluster->back_up(0)));
}

TEST_F(BackupStarts, AFolderWithNoRecordOfItGoesByItsHistory) {
  limit = thin;
  start_with_limits();
  set_limits(false);
  rest();
  LogCluster::Backup backup = cluster->back_up(1);
  backup.image.erase("retained");
  EXPECT_FALSE(restore_finds_a_loss(backup));
}

TEST_F(BackupStarts, OneOf060GoesByWhatEveryVoterHadDeniedHaving) {
  start_with_limits();
  set_limits(false);
  rest();
  cluster->machine(1).kill();
  const Folder folder(cluster->disk(1), "test");
  wire::LogHoldings record;
  ASSERT_TRUE(folder.load("retained", record));
  record.clear_first_owed();
  folder.save("retained", record);
  EXPECT_FALSE(restore_finds_a_loss(cluster->back_up(1)));
}

TEST_F(BackupStarts, ALimitThatIsSetAfterwardsHidesNoLoss) {
  limited = {};
  start_with_limits();
  rest();
  limit = [](Config& config) { config.retention.all.max_bytes = 1 << 30; };
  limited = {true, true, true};
  EXPECT_TRUE(restore_finds_a_loss(without_oldest_segment(1)));
}

TEST_F(BackupStarts, NorDoesOneThatHadKeptTheSegment) {
  start_with_limits();
  rest();
  EXPECT_TRUE(restore_finds_a_loss(without_oldest_segment(1)));
}

TEST_F(BackupStarts, WhatOneFolderLacksIsLostOnlyIfNoOtherHasIt) {
  limited = {};
  start_with_limits();
  rest();
  const auto restore_after = [&](const std::function<void()>& harm) {
    for (std::size_t rank = 0; rank < 3; ++rank) cluster->machine(rank).kill();
    harm();
    cluster->replace_disk(2, {});
    // Or they would repair each other first.
    cluster->tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
      if (message.has_fetch() || message.has_fetch_start()) message.Clear();
      return true;
    };
    for (std::size_t rank = 0; rank < 3; ++rank) cluster->machine(rank).reboot();
    cluster->join();
    cluster->tamper = nullptr;
    return cluster->roster().lineage().restore().has_lost_entries();
  };
  const auto rot = [&](std::size_t rank, std::size_t segment) {
    cluster->disk(rank).flip_bit(cluster->sealed_segments(rank).at(segment), 8000);
  };
  EXPECT_FALSE(restore_after([&] {
    rot(0, 2);
    rot(1, 6);
    cluster->disk(1).rename(cluster->sealed_segments(1).front(), "elsewhere");
  }));
  run_for(15s);  // A scrub begins anywhere, and rests before it goes round.
  for (std::size_t rank = 0; rank < 3; ++rank) {
    EXPECT_TRUE(cluster->status(rank).whole && cluster->reads_everything(rank)) << rank;
  }
  EXPECT_TRUE(restore_after([&] {
    rot(0, 4);
    rot(1, 4);
  }));
}

using RestoredRoster = Keeping;

TEST_F(RestoredRoster, IsNotToldByACopyThatIsStartedElsewhere) {
  start(3);
  rest();
  cluster->restore(cluster->back_up(0), 0);
  cluster->settle();
  const std::size_t copy = cluster->add_machine(0);
  cluster->file(copy).resize(1);
  cluster->put_back(cluster->back_up(0), copy);
  cluster->machine(copy).reboot();
  EXPECT_NE(cluster->log(0).changed_roster(), nullptr);
  EXPECT_EQ(cluster->log(copy).changed_roster(), nullptr);
}

TEST_F(RestoredRoster, NorIsAChangedOneByAReplacedFolderUnderAFileOfOneGateway) {
  start(3);
  ASSERT_TRUE(cluster->seat(cluster->add_machine(0)));
  ASSERT_TRUE(await([&] { return !cluster->status(0).seated; }));
  rest();
  restart(0);
  EXPECT_NE(cluster->log(0).changed_roster(), nullptr);
  cluster->file(0).resize(1);
  restart(0);
  EXPECT_EQ(cluster->log(0).changed_roster(), nullptr);
}

using BackupOfAFounder = Keeping;

TEST_F(BackupOfAFounder, TwoNewcomersOnItDoNotTakeTheirFileForAMoveOfTheLog) {
  start(3);
  rest();
  const sim::DiskImage backup = cluster->disk(0).durable_image();
  const std::size_t first = cluster->add_machine(0);
  ASSERT_TRUE(cluster->seat(first));
  const std::array newcomers{cluster->add_machine(1), cluster->add_machine(2)};
  for (const std::size_t rank : newcomers) {
    cluster->file(rank) = {cluster->replica(first), cluster->replica(newcomers[0]),
                           cluster->replica(newcomers[1])};
    cluster->replace_disk(rank, backup);
  }
  for (const std::size_t rank : newcomers) cluster->machine(rank).reboot();
  run_for(3s);
  for (const std::size_t rank : newcomers) ASSERT_FALSE(cluster->status(rank).seated);
  cluster->load_period = 5ms;
  for (const std::size_t rank : newcomers) ASSERT_TRUE(cluster->seat(rank));
  EXPECT_TRUE(cluster->commits(20, 5s));
}

using MovedLog = Keeping;

TEST_F(MovedLog, OneWrongFileDoesNotMakeTheOthersStoreItsRoster) {
  start(3);
  rest();
  std::vector<std::size_t> moved;
  std::vector<Replica> right;
  for (std::size_t seat = 0; seat < 3; ++seat) {
    right.push_back(cluster->replica(moved.emplace_back(cluster->add_machine(seat))));
    cluster->machine(seat).kill();
    cluster->replace_disk(moved[seat], cluster->disk(seat).durable_image());
  }
  for (const std::size_t rank : moved) cluster->file(rank) = right;
  cluster->file(moved[2])[1].address.host = "nowhere";
  for (const std::size_t rank : moved) cluster->machine(rank).reboot();
  run_for(3s);
  cluster->file(moved[2]) = right;
  for (const std::size_t rank : moved) restart(rank);
  const auto has_rejoined = [&](std::size_t rank) {
    return cluster->status(rank).seated && !cluster->status(rank).gated;
  };
  EXPECT_TRUE(await([&] { return std::ranges::all_of(moved, has_rejoined); }));
}

class PartedUnder040 : public Keeping {
 protected:
  void TearDown() override {}  // The cluster's own checkers know only one history.

  LogCluster::Backup folder_of(const char* history, Index last, Position after = kOrigin) {
    sim::Disk disk(cluster->world().random());
    Entries entries;
    for (Index index = after.index + 1; index <= last; ++index) {
      wire::LogEntry entry;
      entry.set_index(index);
      entry.set_term(2);
      entry.set_payload(fmt::format("<{}{}>", history, index));
      entries.push_back(share(std::move(entry)));
    }
    write_sealed_segment(Folder(disk, "test"), {after, Position{2, last}}, entries, "x.new", {});
    wire::StoredVote vote;
    vote.set_term(2);
    Folder(disk, "test").save("vote", vote);
    return {.image = disk.durable_image(), .roster = cluster->roster()};
  }

  /// Runs a log of 20 entries, and starts replica 0 on a folder with the first ten of `history`.
  void join(const char* history, bool have_peers_dropped_them = false) {
    start(3);
    rest();
    cluster->roll_back(folder_of("kept", 20));
    run_for(2s);
    ASSERT_TRUE(cluster->leader().has_value());
    for (std::size_t rank = 1; have_peers_dropped_them && rank < 3; ++rank) {
      cluster->machine(rank).kill();
      cluster->disk(rank).remove(cluster->sealed_segments(rank).at(0));
      const auto [name, bytes] = *folder_of("kept", 20, {2, 10}).image.begin();
      cluster->disk(rank).create(name)->write(0, bytes);
    }
    cluster->put_back(folder_of(history, 10), 0);
    cluster->machine(0).reboot();
    for (std::size_t rank = 1; have_peers_dropped_them && rank < 3; ++rank) restart(rank);
    run_for(5s);
    ASSERT_TRUE(is_ready(0));
  }
};

TEST_F(PartedUnder040, TheShorterHistoryIsNotJoinedToTheLonger) {
  join("abandoned");
  EXPECT_EQ(exported(0), exported(1));
  EXPECT_EQ(exported(0).at(10), "<kept10>");
  EXPECT_THAT(files(1, "aside-"), testing::IsEmpty());
}

TEST_F(PartedUnder040, AnOlderFolderOfTheSameHistoryIsKept) {
  join("kept");
  EXPECT_EQ(exported(0), exported(1));
  EXPECT_THAT(files(0, "aside-"), testing::IsEmpty());
}

TEST_F(PartedUnder040, NorIsTheShorterJoinedOnceThePeersHaveDroppedItsEntries) {
  join("abandoned", true);
  ASSERT_EQ(exported(0).at(11), "<kept11>");
  // Expected to fail, as the README's known issues say: nothing is left to compare.
  const bool is_apart = exported(0)[10] != "<abandoned10>";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_apart), "is_apart");
}

class SecondRestore : public Keeping {
 protected:
  void SetUp() override {
    start(3, [this](Config& config) { config.retention = retention; });
    rest();
    sealed = cluster->sealed_segments(0);
  }

  /// Restores the log from one folder, without the file `lost`. Returns whether cursors are voided.
  bool voids(std::size_t rank, const std::string& lost = {}) {
    const Index before = cluster->roster().lineage().damaged_through();
    LogCluster::Backup backup = cluster->back_up(rank);
    backup.image.erase(lost);
    cluster->restore(backup, 0);
    return has_voided(before);
  }

  /// The same as release 0.7.0 did it, which left the others only what followed the hole.
  bool voids_with_hole(const std::string& lost) {
    LogCluster::Backup backup = cluster->back_up(0);
    backup.image.erase(lost);
    cluster->restore_with_holes(backup);
    return has_voided(0);
  }

  bool all_folders_void() {
    const wire::Lineage before = cluster->roster().lineage();
    cluster->roll_back(std::vector{cluster->back_up(0), cluster->back_up(1), cluster->back_up(2)});
    cluster->join();
    EXPECT_NE(cluster->roster().lineage().identity(), before.identity());
    return has_voided(before.damaged_through());
  }

  bool has_voided(Index before) {
    cluster->settle();
    const wire::Lineage lineage = cluster->roster().lineage();
    EXPECT_EQ(lineage.restore().has_lost_entries(), lineage.damaged_through() > before);
    cluster->load_period = 5ms;
    EXPECT_TRUE(cluster->commits(100, 10s));
    rest();
    return lineage.damaged_through() > before;
  }

  Retention retention;
  std::vector<std::string> sealed;
};

TEST_F(SecondRestore, ReportsEachMissingSegmentOnce) {
  for (const std::size_t segment : {4, 2, 5, 0}) {
    EXPECT_TRUE(voids(0, sealed.at(segment))) << segment;
    EXPECT_FALSE(voids(0)) << segment;
  }
  EXPECT_FALSE(all_folders_void());
}

TEST_F(SecondRestore, ReportsThatTheRestOfADamagedSegmentIsGone) {
  for (const std::size_t rank : {1, 2}) cluster->machine(rank).kill();
  cluster->disk(0).flip_bit(sealed.at(4), 8000);
  EXPECT_TRUE(voids(0));
  EXPECT_FALSE(all_folders_void());
  EXPECT_FALSE(voids(0));
  EXPECT_TRUE(voids(0, sealed.at(4)));
}

TEST_F(SecondRestore, ReportsMoreDamageInADamagedSegment) {
  for (const std::size_t rank : {1, 2}) cluster->machine(rank).kill();
  cluster->disk(0).flip_bit(sealed.at(4), 8000);
  EXPECT_TRUE(voids(0));
  cluster->disk(0).flip_bit(sealed.at(4), 24'000);
  EXPECT_TRUE(voids(0));
  for (const std::size_t rank : {0, 1}) EXPECT_FALSE(voids(rank));
}

TEST_F(SecondRestore, FromAFolderThatWasFilledPastTheLossReportsNone) {
  EXPECT_TRUE(voids_with_hole(sealed.at(4)));
  EXPECT_FALSE(voids(1));
}

TEST_F(SecondRestore, FromSuchAFolderReportsDamageBeforeTheLoss) {
  EXPECT_TRUE(voids_with_hole(sealed.at(8)));
  // The history file has the marked entries too, so the bit is in one that names no stream.
  const std::string name = files(1, "earlier-").at(6);
  const std::string bytes = cluster->disk(1).durable_image().at(name);
  std::size_t payload = bytes.find(">.", 1000);
  while (bytes.substr(payload - 20, 20).find("even") != std::string::npos) {
    payload = bytes.find(">.", payload + 1);
  }
  cluster->disk(1).flip_bit(name, 8 * payload);
  EXPECT_TRUE(voids(1));
}

TEST_F(SecondRestore, ButNotWhatALimitHasDroppedThere) {
  EXPECT_TRUE(voids_with_hole(sealed.at(4)));
  retention.unmarked.max_bytes = 3000;
  for (const std::string& name : files(1, "segment-")) {
    retention.unmarked.max_bytes += content(1, name).size();
  }
  const std::size_t shelved = files(1, "earlier-").size();
  restart(1);
  ASSERT_TRUE(await([&] { return files(1, "earlier-").size() < shelved; }));
  rest();
  retention = {};
  EXPECT_FALSE(voids(1));
}

TEST_F(SecondRestore, NorADamagedSegmentThatALimitHasDropped) {
  for (const std::size_t rank : {1, 2}) cluster->machine(rank).kill();
  cluster->disk(0).flip_bit(sealed.at(4), 8000);
  EXPECT_TRUE(voids(0));
  retention.unmarked.max_bytes = 10'000;
  restart(0);
  cluster->load_period = 5ms;
  ASSERT_TRUE(await([&] { return files(0, sealed.at(4)).empty(); }));
  rest();
  EXPECT_FALSE(all_folders_void());
}

TEST_F(SecondRestore, IsNotNeededToKeepWhatCameBeforeTheLossThroughRefills) {
  EXPECT_TRUE(voids(0, sealed.at(4)));
  const auto first = *exported(1).begin();
  for (const std::size_t rank : {0, 1, 2}) {
    wipe(rank);
    ASSERT_TRUE(await([&] { return is_ready(rank); }));
    run_for(5s);
  }
  EXPECT_EQ(*exported(1).begin(), first);
}

}  // namespace
}  // namespace comove::log
