#include <gmock/gmock.h>

#include <set>

#include "log/storage/history_file.hpp"
#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

/// Replica 0 keeps the fewest whole segments, and the others more and more.
class Thinning : public testing::Test {
 protected:
  void start(std::size_t replicas, const std::function<void(Config&)>& adjust = {}) {
    cluster.emplace(seed, replicas, LogCluster::small_config(), [adjust](Config& config) {
      config.retention.unmarked.max_bytes = 10'000 + config.rank * 15'000;
      config.history_file_bytes = 1'500 + config.rank * 700;
      if (adjust) adjust(config);
    });
    cluster->audit_share = 0.02;
    cluster->settle();
    ASSERT_TRUE(cluster->commits(1000, 10s));
  }
  void TearDown() override { EXPECT_EQ(cluster->violation(), ""); }
  void run_for(Duration duration) { cluster->world().run_for(duration); }

  void expect_whole_history(std::size_t rank) {
    EXPECT_TRUE(cluster->converges(5s));
    EXPECT_TRUE(cluster->reads_every_mark(rank)) << rank;
    EXPECT_TRUE(cluster->reads_everything(rank)) << rank;
    EXPECT_FALSE(cluster->status(rank).copying_history) << rank;
    EXPECT_EQ(cluster->status(rank).damaged_segments, 0U) << rank;
  }

  std::uint64_t size_of(std::size_t rank, const std::string& name) {
    return cluster->disk(rank).open(name)->size();
  }

  /// Damages the block of a marked entry in the oldest segment, which the scrub has not reached.
  void damage_a_marked_entry(std::size_t rank) {
    const std::string name = cluster->sealed_segments(rank).front();
    const std::string content = cluster->disk(rank).open(name)->read(0, size_of(rank, name));
    cluster->disk(rank).flip_bit(name, content.find("even", content.size() / 3) * 8);
  }

  /// The keys that reads of one key each can find, among the first `count` even ones.
  std::size_t count_readable(std::size_t rank, std::int64_t count) {
    std::size_t found = 0;
    for (std::int64_t key = 0; key < 2 * count; key += 2) {
      bool done = false;
      const Handle read =
          cluster->log(rank).read_marked("even", key, key, 1, [&](const auto& result) {
            EXPECT_NE(result.records.size() == 1, !result.error.empty()) << key;
            found += result.records.size();
            done = true;
          });
      cluster->world().run_until([&] { return done; }, 1s);
    }
    return found;
  }

  std::uint64_t seed = 1;
  std::optional<LogCluster> cluster;
};

TEST_F(Thinning, BoundsTheSegmentsAndKeepsEveryMarkInFewFiles) {
  start(3);
  std::set<Index> starts;
  for (std::size_t rank = 0; rank < 3; ++rank) {
    const Status status = cluster->status(rank);
    EXPECT_LT(status.disk_bytes - status.history_bytes, 18'000 + rank * 15'000);
    EXPECT_EQ(cluster->log(rank).first_key("even"), 0);
    starts.insert(status.first);
    expect_whole_history(rank);
    for (int i = 0; i < 100; ++i, run_for(20ms)) cluster->read_some(rank);
  }
  EXPECT_EQ(starts.size(), 3U);
  const Index segments = cluster->status(2).first / 50;
  EXPECT_LT(cluster->history_files(2).size(), segments / 2);
}

TEST_F(Thinning, GoesByAgeTooAndTheWholeLogHasItsOwnAge) {
  start(3, [](Config& config) {
    config.election_timeout = 1500ms;
    config.retention = {.unmarked = {.max_age = 1min}, .all = {.max_age = 3min}};
    config.segment_age = 5s;
  });
  cluster->load_period.reset();
  EXPECT_TRUE(cluster->status(0).whole);
  run_for(2min);
  EXPECT_THAT(cluster->sealed_segments(0), testing::IsEmpty());
  expect_whole_history(0);

  // A copy keeps the age of its source.
  cluster->replace_disk(0, {});
  cluster->machine(0).reboot();
  run_for(20s);
  expect_whole_history(0);
  run_for(1min);
  for (std::size_t rank = 0; rank < 3; ++rank) {
    EXPECT_EQ(cluster->log(rank).first_key("even"), std::nullopt);
    EXPECT_THAT(cluster->history_files(rank), testing::IsEmpty());
  }
}

TEST_F(Thinning, TheLimitOnTheWholeLogDeletesHistoryAndNothingFetchesItBack) {
  start(3, [](Config& config) {
    if (config.rank == 0) config.retention.all.max_bytes = 16'000;
  });
  run_for(5s);
  cluster->load_period.reset();
  run_for(2s);
  const Status status = cluster->status(0);
  EXPECT_LE(status.disk_bytes, 16'000U);
  EXPECT_FALSE(status.all_marks);
  EXPECT_LT(status.first_marked, status.first);
  cluster->tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
    EXPECT_FALSE(message.has_history_fetch());
    return true;
  };
  run_for(20s);
}

TEST_F(Thinning, EachReplicaInTurnIsWipedAndCopiesTheHistoryBeforeItSaysSo) {
  start(3);
  for (std::size_t rank = 0; rank < 3; ++rank) {
    cluster->replace_disk(rank, {});
    cluster->machine(rank).reboot();
    ASSERT_TRUE(cluster->world().run_until(
        [&] { return !cluster->status(rank).gated && !cluster->status(rank).copying_history; },
        10s));
    EXPECT_TRUE(cluster->status(rank).all_marks);
    expect_whole_history(rank);
  }
}

TEST_F(Thinning, AReplicaThatDoesNotThinStillGetsTheHistoryBeforeItSaysSo) {
  // It gets history files from peers that thin, and whole segments from one that does not.
  for (const std::size_t first_keeper : {2, 1}) {
    start(3, [first_keeper](Config& config) {
      if (config.rank >= first_keeper) config.retention = {};
    });
    while (cluster->settle() != 0) {
      cluster->log(cluster->settle()).hand_over();
      run_for(300ms);
    }
    cluster->replace_disk(2, {});
    cluster->machine(2).reboot();
    ASSERT_TRUE(cluster->world().run_until(
        [&] { return !cluster->status(2).gated && !cluster->status(2).copying_history; }, 10s));
    EXPECT_TRUE(cluster->status(2).all_marks) << first_keeper;
    expect_whole_history(2);
    EXPECT_EQ(cluster->violation(), "");
  }
}

TEST_F(Thinning, ALaggingReplicaKeepsItsHistoryAndFetchesOnlyWhatItMissed) {
  start(3);
  const std::string oldest = cluster->history_files(1).front();
  const Index had = cluster->status(1).applied;
  cluster->machine(1).kill();
  ASSERT_TRUE(cluster->commits(1000, 10s));
  Index first_asked = ~Index{0};
  cluster->tamper = [&](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.has_history_fetch()) {
      first_asked = std::min(first_asked, message.history_fetch().first());
    }
    return true;
  };
  cluster->machine(1).reboot();
  run_for(3s);
  cluster->tamper = nullptr;
  EXPECT_THAT(first_asked, testing::AllOf(testing::Ge(had - 5), testing::Lt(had + 10)));
  EXPECT_EQ(cluster->history_files(1).front(), oldest);
  expect_whole_history(1);
}

TEST_F(Thinning, AHoleIsAnErrorAndNeverAnEmptyAnswer) {
  start(3);
  cluster->tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.has_history_fetched()) message.Clear();
    return true;
  };
  cluster->machine(0).kill();
  const std::vector<std::string> files = cluster->history_files(0);
  cluster->disk(0).remove(files[1]);
  cluster->disk(0).remove(files.back());
  cluster->machine(0).reboot();
  run_for(3s);
  EXPECT_TRUE(cluster->status(0).copying_history);
  EXPECT_THAT(count_readable(0, 600), testing::AllOf(testing::Gt(300U), testing::Lt(600U)));
  cluster->tamper = nullptr;
  run_for(5s);
  expect_whole_history(0);
}

TEST_F(Thinning, TheScrubFindsDamageAnywhereInAHistoryFileAndPeersRepairIt) {
  start(3);
  cluster->load_period.reset();
  run_for(1s);
  // The others hold the newest of these entries in whole segments, and the oldest as history.
  for (const std::string& name :
       {cluster->history_files(0).front(), cluster->history_files(0).back()}) {
    // The header, a piece's head, a chunk, and from the end the table, the summary and its offset.
    for (const int at : {3, 35, 100, -70, -20, -8}) {
      cluster->disk(0).flip_bit(name, (at > 0 ? at : size_of(0, name) + at) * 8);
      const std::string damaged = cluster->disk(0).durable_image().at(name);
      run_for(12s);
      EXPECT_NE(cluster->disk(0).durable_image().at(name), damaged) << at;
      expect_whole_history(0);
    }
  }
}

TEST_F(Thinning, AnEntryThatIsDamagedWhenItsSegmentIsThinnedComesFromAPeersHistory) {
  start(3);
  damage_a_marked_entry(2);
  run_for(5s);
  expect_whole_history(2);
}

TEST_F(Thinning, ALeaderWhoseDamageNoPeerCanRepairLetsAnotherRefillAFollower) {
  start(3, [](Config& config) {
    config.retention.unmarked.max_bytes = config.rank == 2 ? 1 << 30 : 1;
  });
  while (cluster->settle() != 2) {
    cluster->machine(cluster->settle()).pause(1s);
    run_for(2s);
  }
  damage_a_marked_entry(2);
  cluster->replace_disk(0, {});
  cluster->machine(0).reboot();
  run_for(10s);
  EXPECT_FALSE(cluster->status(0).gated);
  expect_whole_history(0);
}

TEST_F(Thinning, ALoneReplicaLosesOnlyTheDamagedEntryAndGoesOnThinning) {
  start(1, [](Config& config) { config.retention.unmarked.max_bytes = 30'000; });
  damage_a_marked_entry(0);
  run_for(5s);
  const Status status = cluster->status(0);
  EXPECT_LT(status.disk_bytes - status.history_bytes, 38'000U);
  EXPECT_EQ(status.damaged_segments, 1U);
  EXPECT_EQ(count_readable(0, 800), 799U);
}

TEST_F(Thinning, ALoneReplicaReadsAHistoryFileWhoseTableIsDamaged) {
  start(1);
  const std::string name = cluster->history_files(0).front();
  cluster->machine(0).kill();
  cluster->disk(0).flip_bit(name, (size_of(0, name) - 12) * 8);
  cluster->machine(0).reboot();
  EXPECT_EQ(cluster->status(0).damaged_segments, 1U);
  run_for(2s);
  expect_whole_history(0);
}

TEST_F(Thinning, AFailingDiskDelaysItAndLosesNothing) {
  start(1);
  for (int i = 0; i < 40; ++i) {
    cluster->disk(0).faults.syncs_fail = true;
    run_for(cluster->world().between(0s, 300ms));
    cluster->disk(0).faults.syncs_fail = false;
    run_for(cluster->world().between(0s, 300ms));
  }
  cluster->machine(0).kill();
  cluster->machine(0).reboot();
  cluster->settle();
  expect_whole_history(0);
}

/// A lone replica has no second copy to hide a mistake. Its log is written without thinning, as a
/// release without history files wrote it, and then opened with a limit.
TEST_F(Thinning, LosesNothingWhenThePowerFailsBeforeAnyOneDiskCall) {
  bool thins = false;
  start(1, [&](Config& config) {
    config.retention.unmarked.max_bytes = thins ? 1 : 0;
    config.history_file_bytes = 3'000;
  });
  cluster->load_period.reset();
  run_for(1s);
  const sim::DiskImage whole = cluster->disk(0).durable_image();
  thins = true;
  int calls = 0;
  int overlaps = 0;
  for (bool was_cut = true; was_cut;) {
    cluster->replace_disk(0, whole);
    cluster->disk(0).faults.calls_until_power_cut = ++calls;
    cluster->machine(0).reboot();
    was_cut = cluster->world().run_until([&] { return !cluster->machine(0).is_up(); }, 3s);
    cluster->machine(0).lose_power();
    const std::vector<Range> left = list_history(cluster->disk(0));
    overlaps += std::ranges::adjacent_find(left, {}, &Range::first) != left.end() ? 1 : 0;
    cluster->machine(0).reboot();
    run_for(3s);
    SCOPED_TRACE(calls);
    ASSERT_TRUE(cluster->reads_every_mark(0));
    ASSERT_THAT(cluster->sealed_segments(0), testing::IsEmpty());
    std::uint64_t bytes = 0;
    for (const std::string& name : cluster->history_files(0)) bytes += size_of(0, name);
    ASSERT_EQ(cluster->status(0).history_bytes, bytes) << "a replaced file was left behind";
  }
  EXPECT_GT(calls, 100);
  EXPECT_GT(overlaps, 0);
}

}  // namespace
}  // namespace comove::log
