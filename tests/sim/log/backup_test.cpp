// A restore goes by what the backup records, and not by the limits that it is started with.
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
    cluster->found();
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

}  // namespace
}  // namespace comove::log
