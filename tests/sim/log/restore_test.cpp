// A restore abandons a history. Its backups stay about, and are never taken for the log.
#include <gmock/gmock.h>

#include "log/storage/blocks.hpp"
#include "sim/log/log_cluster.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

using Backup = LogCluster::Backup;
using testing::Contains;
using testing::StartsWith;

void restart_all(LogCluster& cluster) {
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) cluster.machine(rank).lose_power();
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) cluster.machine(rank).reboot();
}

void set_clocks(LogCluster& cluster, Duration error) {
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
    cluster.machine(rank).conditions.clock_error = error;
  }
}

/// Runs until all are level and have saved a checkpoint.
void run(LogCluster& cluster, Duration duration) {
  cluster.settle();
  cluster.world().run_for(duration + 500ms);
  cluster.settle();
}

/// The others go on without the replica, which takes part again once its folder is emptied.
void expect_other_log(LogCluster& cluster, std::size_t rank) {
  cluster.world().run_for(1s);
  EXPECT_TRUE(cluster.commits(20, 5s));
  EXPECT_TRUE(cluster.status(rank).gated);
  cluster.replace_disk(rank, {});
  cluster.machine(rank).reboot();
  run(cluster, 1s);
}

/// Every disk is put back without a word to the log, which so keeps its identity. The second backup
/// has gone much further than the first.
class Restored : public testing::TestWithParam<int> {
 protected:
  void restore_at(Duration error) {
    run(cluster, 0s);
    const Backup first = cluster.back_up(0);
    restart_all(cluster);
    run(cluster, 4s);
    abandoned = cluster.back_up(1);
    set_clocks(cluster, error);
    cluster.roll_back(first);
    run(cluster, 0s);
    unlucky = (cluster.settle() + 1) % 3;
  }

  void expect_refill() {
    run(cluster, 1s);
    EXPECT_THAT(cluster.disk(unlucky).list(), Contains(StartsWith("aside-1-segment")));
    cluster.machine(cluster.settle()).kill();
    EXPECT_TRUE(cluster.commits(20, 5s));
    EXPECT_TRUE(cluster.reads_everything(unlucky));
    EXPECT_EQ(cluster.violation(), "");
  }

  LogCluster cluster{static_cast<std::uint64_t>(GetParam()), 3};
  Backup abandoned;
  std::size_t unlucky = 0;
  const Duration clock_error = GetParam() % 2 == 0 ? 0h : -24h;
};

TEST_P(Restored, ADiskOfTheAbandonedHistoryIsSetAsideAndRefilled) {
  restore_at(clock_error);
  cluster.put_back(abandoned, unlucky);
  cluster.machine(unlucky).reboot();
  expect_refill();
}

TEST_P(Restored, SoItIsWhenAllStartTogether) {
  restore_at(clock_error);
  cluster.put_back(abandoned, unlucky);
  restart_all(cluster);
  expect_refill();
}

TEST_P(Restored, SoItIsThoughThePowerFailsMeanwhile) {
  restore_at(clock_error);
  cluster.put_back(abandoned, unlucky);
  for (int calls = 1; calls < 40; calls += 1 + GetParam()) {
    cluster.machine(unlucky).lose_power();
    cluster.disk(unlucky).faults.calls_until_power_cut = calls;
    cluster.machine(unlucky).reboot();
    cluster.world().run_for(100ms);
  }
  cluster.disk(unlucky).faults = {};
  cluster.machine(unlucky).reboot();
  expect_refill();
}

TEST_P(Restored, APlaceOfTheAbandonedHistoryIsKnownToBeLost) {
  run(cluster, 0s);
  const wire::LogPlace kept = cluster.log(0).place();
  run(cluster, 0s);
  const Backup first = cluster.back_up(0);
  run(cluster, 0s);
  const wire::LogPlace soon = cluster.log(0).place();
  restart_all(cluster);
  run(cluster, 4s);
  const wire::LogPlace late = cluster.log(0).place();
  EXPECT_EQ(cluster.log(1).fate_of(soon), ReplicatedLog::Fate::kKept);
  set_clocks(cluster, clock_error);
  cluster.restore(first, 0);
  run(cluster, 1s);
  ReplicatedLog& log = cluster.log(cluster.settle());
  EXPECT_EQ(log.fate_of(kept), ReplicatedLog::Fate::kKept);
  EXPECT_EQ(log.fate_of(soon), ReplicatedLog::Fate::kLost);
  EXPECT_EQ(log.fate_of(late), ReplicatedLog::Fate::kLost);
}

TEST_P(Restored, SabotageThatHidesTheErasIsCaught) {
  restore_at(-24h);
  cluster.tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.has_append()) message.mutable_append()->clear_eras();
    if (message.has_answer()) message.mutable_answer()->clear_eras();
    return true;
  };
  cluster.put_back(abandoned, unlucky);
  cluster.machine(unlucky).reboot();
  cluster.world().run_until([&] { return !cluster.violation().empty(); }, 5s);
  EXPECT_THAT(cluster.violation(), testing::ContainsRegex("(abandoned|different) history"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Restored, testing::Range(1, 5));

/// The seed also says whether the change is a stand-in, whether the backup's checkpoint has reached
/// it, and whether all start together. From 16 on the clocks were set back at the restore.
class UndoneChange : public testing::TestWithParam<int> {};

TEST_P(UndoneChange, OfGatewaysIsNotBroughtBackByAnAbandonedBackup) {
  LogCluster cluster(GetParam(), 3);
  run(cluster, 0s);
  cluster.load_period.reset();
  run(cluster, 0s);
  const Backup first = cluster.back_up(0);
  if (GetParam() >= 16) {
    set_clocks(cluster, 24h);
    restart_all(cluster);
    run(cluster, 0s);
  }
  const std::size_t newcomer = cluster.add_machine(2);
  if (GetParam() % 2 == 0) {
    cluster.machine(2).kill();
    cluster.log(0).stand_in(cluster.make_stand_in(newcomer));
  } else {
    ASSERT_TRUE(cluster.seat(newcomer));
  }
  if (GetParam() / 2 % 2 == 0) cluster.load_period = 5ms;
  run(cluster, 0s);
  const Backup abandoned = cluster.back_up(0);
  cluster.scrap(newcomer);
  set_clocks(cluster, 0h);
  cluster.restore(first, 0);
  cluster.load_period = 5ms;
  run(cluster, 0s);

  cluster.put_back(abandoned, 0);
  if (GetParam() / 4 % 2 == 0) restart_all(cluster);
  cluster.machine(0).reboot();
  expect_other_log(cluster, 0);
  EXPECT_THAT(cluster.members(), testing::ElementsAre(0, 1, 2));
  cluster.machine(1).kill();
  EXPECT_TRUE(cluster.commits(20, 5s));
  EXPECT_TRUE(cluster.reads_everything(0));
  EXPECT_EQ(cluster.violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, UndoneChange, testing::Range(0, 24));

TEST(Backups, FromBetweenARestoreAndItsUndoingAreRefused) {
  LogCluster cluster(1, 3);
  const auto replace = [&](std::size_t seat) {
    cluster.machine(seat).kill();
    const std::size_t newcomer = cluster.add_machine(seat);
    EXPECT_TRUE(cluster.seat(newcomer));
    run(cluster, 0s);
    return newcomer;
  };
  run(cluster, 0s);
  const Backup first = cluster.back_up(0);
  run(cluster, 0s);
  const std::size_t kept = replace(0);
  const Backup second = cluster.back_up(kept);
  cluster.restore(first, 0);
  cluster.machine(kept).kill();
  run(cluster, 0s);
  const std::size_t undone = replace(1);
  const Backup between = cluster.back_up(undone);
  cluster.scrap(undone);
  cluster.scrap(0);
  cluster.restore(second, kept);
  run(cluster, 0s);

  cluster.put_back(between, 1);
  cluster.machine(1).reboot();
  expect_other_log(cluster, 1);
  EXPECT_TRUE(cluster.reads_everything(1));
  EXPECT_EQ(cluster.violation(), "");
}

TEST(Backups, OfAReplicaThatCannotStoreClaimNoMoreThanTheyHold) {
  LogCluster cluster(1, 3);
  run(cluster, 0s);
  const std::size_t full = (cluster.settle() + 1) % 3;
  sim::Disk& disk = cluster.disk(full);
  disk.faults.capacity_bytes -= disk.free_bytes() - LogCluster::small_config().reserve_bytes / 2;
  cluster.world().run_for(2s);
  const Backup backup = cluster.back_up(full);
  disk.faults = {};
  cluster.restore(backup, full);
  run(cluster, 0s);
  for (std::size_t rank = 0; rank < 3; ++rank) EXPECT_TRUE(cluster.reads_everything(rank));
  EXPECT_EQ(cluster.violation(), "");
}

TEST(Backups, OfAReplicaThatHadNoVoteRestoreTheLog) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    LogCluster cluster(seed, 3);
    run(cluster, 0s);
    wire::Roster changing = cluster.roster();
    changing.set_serial(1);
    changing.mutable_seats(1)->set_votes(false);
    changing.mutable_seats(1)->set_generation(1);
    cluster.machine(1).kill();
    cluster.store_roster(1, &changing);
    cluster.restore(cluster.back_up(1), 1);
    run(cluster, 0s);
    EXPECT_TRUE(cluster.commits(20, 5s));
    for (std::size_t rank = 0; rank < 3; ++rank) EXPECT_TRUE(cluster.reads_everything(rank));
    EXPECT_EQ(cluster.violation(), "") << "seed " << seed;
  }
}

TEST(Backups, ThatHaveLostTheirFirstEntryStillRestoreTheLog) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    LogCluster cluster(seed, 3, Config{});
    run(cluster, 0s);
    Backup backup = cluster.back_up(seed % 3);
    const auto open = backup.image.lower_bound("segment-");
    open->second[Folder(cluster.disk(0), "test").header().size() + 1] ^= 1;
    cluster.restore(backup, seed % 3);
    const std::size_t leader = cluster.settle();
    EXPECT_GE(cluster.status(leader).applied, backup.truth.rbegin()->first) << "seed " << seed;
    // All three disks have lost data, so the checkers' count of copies does not apply.
    EXPECT_EQ(leader, 0U) << "seed " << seed;
  }
}

TEST(Backups, AreLedWithinAFewElectionTimeouts) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    LogCluster cluster(seed, seed % 2 == 0 ? 3 : 5);
    run(cluster, 0s);
    cluster.restore(cluster.back_up(0), 0);
    const auto is_led = [&] { return cluster.status(0).leader.has_value(); };
    EXPECT_TRUE(cluster.world().run_until(is_led, 5 * Config{}.election_timeout))
        << "seed " << seed;
  }
}

class RandomRestores : public testing::TestWithParam<std::uint64_t> {};

/// Any backup that was ever taken restores the log, or is put on one replica, at any clock.
TEST_P(RandomRestores, NeverJoinTwoHistories) {
  Random random(GetParam());
  Config config = LogCluster::small_config();
  config.retention.unmarked.max_bytes = random.chance(0.5) ? 0 : 20 << 10;
  config.max_replay_entries = random.chance(0.5) ? 100 : 100'000;
  LogCluster cluster(GetParam(), random.chance(0.5) ? 3 : 5, config);
  cluster.audit_share = 0.02;
  std::vector<Backup> backups;
  for (int turn = 0; turn < 12 && cluster.violation().empty(); ++turn) {
    run(cluster, cluster.world().between(0s, 1s));
    backups.push_back(cluster.back_up(random.below(cluster.size())));
    if (random.chance(0.2)) set_clocks(cluster, cluster.world().between(0h, 48h) - 24h);
    const std::size_t rank = random.below(cluster.size());
    const Backup& backup = backups[random.below(backups.size())];
    if (random.chance(0.4)) {
      random.chance(0.7) ? void(cluster.restore(backup, rank)) : cluster.roll_back(backup);
      continue;
    }
    cluster.put_back(backup, rank);
    if (random.chance(0.4)) restart_all(cluster);
    cluster.machine(rank).reboot();
    if (backup.roster.lineage().identity() != cluster.roster().lineage().identity()) {
      expect_other_log(cluster, rank);
    }
  }
  run(cluster, 1s);
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
    const auto is_whole = [&] { return cluster.status(rank).all_marks; };
    EXPECT_TRUE(cluster.world().run_until(is_whole, 20s) && cluster.reads_every_mark(rank));
  }
  EXPECT_EQ(cluster.violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomRestores, sim::seeds(24));

}  // namespace
}  // namespace comove::log
