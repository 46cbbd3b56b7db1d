// A replica drops committed entries only under its own limits, or once they are held elsewhere.
#include "base/error.hpp"
#include "log/storage/age_clock.hpp"
#include "log/storage/segment.hpp"
#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

using testing::_;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Not;
using testing::Pair;
using testing::SizeIs;

constexpr Duration kYear = 365 * 24h;

class OnlyCopy : public Keeping {
 protected:
  /// Keeps the replica away until the others have thinned past its end.
  void fall_behind(std::size_t rank) {
    cluster->machine(rank).kill();
    cluster->load_period = 5ms;
    ASSERT_TRUE(cluster->commits(500, 10s));
    rest();
  }

  /// Leaves the open segment with at least ten entries, all of which the checkpoint covers.
  void fill_the_open_segment(std::size_t rank) {
    ASSERT_TRUE(await([&] {
      const std::uint64_t bytes = cluster->disk(rank).open(open_segment(rank))->size();
      return bytes > 3000 && bytes < 4000;
    }));
    rest();
  }
};

TEST_F(OnlyCopy, AReplicaThatFallsBehindTheOthersRetentionKeepsWhatItHad) {
  start(3, one_keeps_all);
  std::map<Index, std::string> had;
  for (int outages = 1; outages <= 2; ++outages) {
    rest();
    had = exported(0);
    fall_behind(0);
    cluster->machine(0).reboot();
    ASSERT_TRUE(await([&] { return is_ready(0); }));
    EXPECT_THAT(exported(0), IsSupersetOf(had));
    EXPECT_THAT(exported(0), Contains(Pair(_, "lost")).Times(outages));
    EXPECT_TRUE(cluster->reads_every_mark(0));
    EXPECT_TRUE(cluster->reads_everything(0));
  }
  restart(0);
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  EXPECT_THAT(exported(0), IsSupersetOf(had));
}

TEST_F(OnlyCopy, NoPowerCutWhileItStartsAfreshLosesThat) {
  start(3, one_keeps_all);
  rest();
  const std::map<Index, std::string> had = exported(0);
  fall_behind(0);
  const sim::DiskImage behind = cluster->disk(0).durable_image();
  for (int calls = 1; calls < 90; ++calls) {
    SCOPED_TRACE(calls);
    cluster->replace_disk(0, behind);
    cluster->disk(0).faults.calls_until_power_cut = calls;
    cluster->machine(0).reboot();
    await([&] { return !cluster->machine(0).is_up(); }, 2s);
    cluster->machine(0).lose_power();
    cluster->machine(0).reboot();
    ASSERT_TRUE(await([&] { return is_ready(0); }));
    const std::map<Index, std::string> kept = exported(0);
    std::string aside;
    for (const std::string& name : files(0, "aside-")) aside += content(0, name);
    for (const auto& [index, payload] : had) {
      ASSERT_TRUE(kept.contains(index) || aside.find(payload) != std::string::npos) << index;
    }
  }
}

TEST_F(OnlyCopy, WhatItHadGoesUnderItsOwnLimits) {
  for (const bool thins : {true, false}) {
    start(3, [thins](Config& config) {
      one_keeps_all(config);
      Retention& own = config.retention;
      if (config.rank == 0) (thins ? own.unmarked : own.all).max_bytes = 200'000;
    });
    fall_behind(0);
    cluster->machine(0).reboot();
    ASSERT_TRUE(await([&] { return is_ready(0); }));
    EXPECT_TRUE(cluster->status(0).keeps_oldest);
    cluster->load_period = 5ms;
    ASSERT_TRUE(cluster->commits(2000, 20s));
    EXPECT_THAT(files(0, "earlier-"), IsEmpty());
    EXPECT_EQ(cluster->reads_every_mark(0), thins);
  }
}

TEST_F(OnlyCopy, SoItDoesIfTheDiskIsTooFullToStartAfresh) {
  for (const bool thins : {true, false}) {
    for (const std::uint64_t room : {20'000, 1500}) {
      std::uint64_t limit = 1 << 30;
      start(3, [&](Config& config) {
        one_keeps_all(config);
        Retention& own = config.retention;
        if (config.rank == 0) (thins ? own.unmarked : own.all).max_bytes = limit;
        config.history_file_bytes = 1000;  // As ever, a small part of the reserve.
      });
      ASSERT_TRUE(cluster->commits(1500, 20s));
      fill_the_open_segment(0);
      fall_behind(0);
      sim::Disk& disk = cluster->disk(0);
      // Until then, what it has is kept as if for a window.
      disk.remove("checkpoint-spare");
      disk.faults.refuses_name = [](const auto& name) { return name == "checkpoint-spare"; };
      disk.faults.capacity_bytes -= disk.free_bytes() - room - (thins ? 1500 : 0);
      limit = 10'000;
      cluster->machine(0).reboot();
      ASSERT_TRUE(await([&] { return !cluster->status(0).whole; }));
      disk.faults.refuses_name = {};
      EXPECT_TRUE(await([&] { return is_ready(0); }, 30s)) << thins << " " << room;
    }
  }
}

TEST_F(OnlyCopy, WhatTheOthersDeletedDuringAnOutageIsAGapAndNoDamage) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  rest();
  const Index had = cluster->status(0).applied;
  fall_behind(0);
  for (int starts = 0; starts < 2; ++starts) {
    starts == 0 ? cluster->machine(0).reboot() : restart(0);
    ASSERT_TRUE(await([&] { return is_ready(0); }));
    run_for(1s);
    EXPECT_EQ(cluster->status(0).damaged_segments, 0U);
    const auto read_from = [&](std::int64_t key) {
      std::optional<ReadResult> result;
      const Handle read = cluster->log(0).read_marked("even", key, 1 << 30, 1 << 20,
                                                      [&](ReadResult r) { result = std::move(r); });
      await([&] { return result.has_value(); });
      return result.value();
    };
    const ReadResult before = read_from(0);
    ASSERT_TRUE(before.more);
    EXPECT_GE(before.records.back().index + 3, had);
    const ReadResult after = read_from(before.records.back().key + 1);
    ASSERT_EQ(after.error, "");
    EXPECT_FALSE(after.more);
    EXPECT_LE(after.records.at(0).index, cluster->status(0).first + 1);
  }
}

TEST_F(OnlyCopy, ItIsNotReadyUntilWhatItHadCanBeRead) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  rest();
  const std::map<Index, std::string> had = exported(0);
  fall_behind(0);
  cluster->disk(0).faults.refuses_name = [](auto& name) { return name.starts_with("earlier-"); };
  cluster->machine(0).reboot();
  run_for(2s);
  cluster->disk(0).faults = {};
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  EXPECT_EQ(*exported(0).begin(), *had.begin());
}

TEST_F(OnlyCopy, NorIfItsOldestSegmentIsCutShort) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  rest();
  fall_behind(0);
  const auto oldest = cluster->disk(0).open(cluster->sealed_segments(0).at(0));
  oldest->truncate(oldest->size() / 2);
  cluster->disk(0).faults.refuses_name = [](auto& name) { return name.starts_with("earlier-"); };
  cluster->machine(0).reboot();
  run_for(2s);
  cluster->disk(0).faults = {};
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  EXPECT_TRUE(cluster->status(0).keeps_oldest);
}

TEST_F(OnlyCopy, UntilThenItDoesNotSayWhereItsQuotesStart) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  rest();
  fall_behind(0);
  cluster->disk(0).faults.refuses_name = [](auto& name) { return name.starts_with("history-"); };
  cluster->machine(0).reboot();
  const auto hides_them = [&] {
    return !cluster->status(0).keeps_oldest && !cluster->status(0).awaits_shelf;
  };
  EXPECT_FALSE(await(hides_them, 3s));
  EXPECT_TRUE(cluster->status(0).awaits_shelf);
  cluster->disk(0).faults = {};
  EXPECT_FALSE(await(hides_them, 3s));
  EXPECT_FALSE(cluster->status(0).awaits_shelf);
}

TEST_F(OnlyCopy, ASegmentThatItHadLostIsNotTakenForPartOfTheGap) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  rest();
  fall_behind(0);
  const std::string name = cluster->sealed_segments(0).at(2);
  const SegmentName lost = SegmentName::parse(name).value();
  cluster->disk(0).remove(name);
  for (int starts = 0; starts < 2; ++starts) {
    starts == 0 ? cluster->machine(0).reboot() : restart(0);
    ASSERT_TRUE(await([&] { return is_ready(0); }));
    std::optional<ReadResult> result;
    const Handle read = cluster->log(0).read(
        lost.after.index + 1, lost.last->index, 5000, [&](ReadResult r) { result = std::move(r); },
        ReplicatedLog::Losses::kReport);
    ASSERT_TRUE(await([&] { return result.has_value(); }));
    EXPECT_EQ(result->damage_ends, lost.last->index + 1);
  }
}

TEST_F(OnlyCopy, NorIsItsFirstSegmentTakenForWhatRetentionDropped) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  rest();
  fall_behind(0);
  cluster->disk(0).remove(cluster->sealed_segments(0).front());
  for (int starts = 0; starts < 2; ++starts) {
    starts == 0 ? cluster->machine(0).reboot() : restart(0);
    ASSERT_TRUE(await([&] { return is_ready(0); }));
    const Status status = cluster->status(0);
    EXPECT_TRUE(status.keeps_oldest || status.first_kept > status.first_owed);
    EXPECT_NE(status.damaged_segments, 0U);
  }
}

TEST_F(OnlyCopy, ItKeepsItsLastEntriesThoughTheirTermHasEnded) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  give_the_lead_to(0);
  fill_the_open_segment(0);
  const std::map<Index, std::string> had = exported(0);
  fall_behind(0);
  cluster->disk(0).remove("checkpoint");
  cluster->machine(0).reboot();
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  EXPECT_THAT(exported(0), testing::Contains(*had.rbegin()));
}

TEST_F(OnlyCopy, AGapIsNoDamageAfterARestore) {
  start(3, [](Config& config) {
    if (config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  rest();
  fall_behind(0);
  cluster->machine(0).reboot();
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  run_for(1s);
  ASSERT_EQ(cluster->status(0).damaged_segments, 0U);
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).kill();
  cluster->file(0).resize(1);
  cluster->machine(0).reboot();
  cluster->found({0});
  run_for(3s);
  EXPECT_EQ(cluster->status(0).damaged_segments, 0U);
}

TEST_F(OnlyCopy, NorIsItForThoseThatCopyTheRestoredLog) {
  bool has_limits = true;
  start(3, [&](Config& config) {
    if (has_limits && config.rank > 0) config.retention.all.max_bytes = 10'000;
  });
  rest();
  fall_behind(0);
  cluster->machine(0).reboot();
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  run_for(1s);
  has_limits = false;
  cluster->restore(cluster->back_up(0), 0);
  run_for(10s);
  wipe(1);
  run_for(10s);
  for (const std::size_t rank : {0, 1, 2}) {
    EXPECT_TRUE(is_ready(rank)) << rank;
    EXPECT_EQ(cluster->status(rank).damaged_segments, 0U) << rank;
  }
}

TEST_F(OnlyCopy, ARestartDoesNotWaitForWhatALimitHasDeleted) {
  start(5, [](Config& config) { config.retention.all.max_bytes = 10'000; });
  rest();
  wipe(0);  // It has deleted nothing itself, but has heard that nobody has more.
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  run_for(1s);
  cluster->machine(4).kill();
  for (const std::size_t rank : {0, 1, 2, 3}) {
    restart(rank);
    EXPECT_TRUE(await([&] { return is_ready(rank); })) << rank;
  }
}

TEST_F(OnlyCopy, WhatALimitHasDeletedIsFetchedAgainOnlyOnceItIsLoosened) {
  std::uint64_t limit = 10'000;
  start(3, [&](Config& config) {
    if (config.rank > 0) return thin(config);
    config.retention.all.max_bytes = limit;
  });
  rest();
  int fetches = 0;
  cluster->tamper = [&](std::size_t from, std::size_t, wire::LogMessage& message) {
    fetches += from == 0 && message.has_history_fetch() ? 1 : 0;
    return true;
  };
  restart(0);
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  EXPECT_EQ(fetches, 0);
  limit = 1 << 30;
  restart(0);
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  EXPECT_TRUE(cluster->reads_every_mark(0));
}

TEST_F(OnlyCopy, WhatItHadIsNotKeptTwiceOnceAPeerHasFilledTheGap) {
  start(3, [](Config& config) {
    if (config.rank == 2) thin(config);
  });
  give_the_lead_to(2);
  fall_behind(0);
  cluster->machine(0).reboot();
  ASSERT_TRUE(await([&] { return !files(0, "earlier-").empty(); }));
  EXPECT_TRUE(await([&] { return cluster->status(0).whole && files(0, "earlier-").empty(); }, 30s));
  EXPECT_EQ(exported(0), exported(1));
}

TEST_F(OnlyCopy, AMissingSegmentTakesNoOtherWithIt) {
  start(1);
  fill_the_open_segment(0);
  const std::map<Index, std::string> had = exported(0);
  const std::string newest = cluster->sealed_segments(0).back();
  cluster->machine(0).kill();
  cluster->disk(0).rename(newest, "elsewhere");
  cluster->machine(0).reboot();
  EXPECT_THROW(cluster->found(), Error);
  run_for(5s);
  cluster->machine(0).kill();
  cluster->disk(0).rename("elsewhere", newest);
  cluster->machine(0).reboot();
  cluster->found();
  cluster->settle();
  EXPECT_THAT(exported(0), IsSupersetOf(had));
  EXPECT_TRUE(cluster->reads_everything(0));
}

TEST_F(OnlyCopy, ABadBitInALoneOpenSegmentCostsOneEntryAtMost) {
  start(1);
  fill_the_open_segment(0);
  const std::map<Index, std::string> had = exported(0);
  const sim::DiskImage sound = cluster->disk(0).durable_image();
  const std::string name = open_segment(0);
  for (std::size_t at = 0; at < 2500; at += 7) {
    SCOPED_TRACE(at);
    cluster->replace_disk(0, sound);
    cluster->disk(0).flip_bit(name, at * 8 + at % 8);
    cluster->disk(0).faults.calls_until_power_cut = 1 + at % 20;
    cluster->machine(0).reboot();
    run_for(100ms);
    cluster->machine(0).lose_power();
    cluster->machine(0).reboot();
    run_for(100ms);
    ASSERT_THAT(files(0, "aside-"), Not(IsEmpty()));
    cluster->join();
    cluster->settle();
    const std::map<Index, std::string> kept = exported(0);
    ASSERT_LE(
        std::ranges::count_if(had, [&](const auto& it) { return kept.at(it.first) != it.second; }),
        1);
  }
}

TEST_F(OnlyCopy, EntriesBeyondDamageThatCannotBeUsedAreSetAside) {
  start(3);
  fill_the_open_segment(0);
  const std::string name = open_segment(0);
  const std::string end = content(0, name).substr(2000);
  cluster->disk(0).flip_bit(name, 8000);
  cluster->replace_disk(0, cluster->disk(0).durable_image());
  cluster->machine(0).reboot();
  cluster->settle();
  ASSERT_THAT(files(0, "aside-"), SizeIs(1));
  EXPECT_TRUE(content(0, files(0, "aside-")[0]).ends_with(end));
  EXPECT_TRUE(cluster->reads_everything(0));
}

TEST_F(OnlyCopy, ABadBitInTheOpenSegmentOfABackupCostsOneEntry) {
  start(3);
  fill_the_open_segment(0);
  const std::map<Index, std::string> had = exported(0);
  cluster->disk(0).flip_bit(open_segment(0), 8000);
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).lose_power();
  for (const std::size_t rank : {1, 2}) cluster->disk(rank).restore({});
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).reboot();
  cluster->join();
  run_for(3s);
  for (const std::size_t rank : {0, 1, 2}) {
    const std::map<Index, std::string> kept = exported(rank);
    EXPECT_EQ(std::ranges::count_if(had, [&](auto& it) { return kept.at(it.first) != it.second; }),
              1);
  }
}

TEST_F(OnlyCopy, ABadBitInEveryOpenSegmentStopsTheLogUntilARestoreRecordsTheLoss) {
  start(3);
  fill_the_open_segment(0);
  cluster->disk(0).flip_bit(open_segment(0), 8000);
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).lose_power();
  const sim::DiskImage backup = cluster->disk(0).durable_image();
  for (const std::size_t rank : {1, 2}) cluster->disk(rank).restore(backup);
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).reboot();
  run_for(5s);
  for (const std::size_t rank : {0, 1, 2}) {
    EXPECT_FALSE(cluster->status(rank).leading);
    EXPECT_THAT(cluster->status(rank).no_log, testing::HasSubstr("damaged or missing"));
  }
  cluster->join();
  EXPECT_TRUE(cluster->log(0).roster().lineage().restore().has_lost_entries());
  EXPECT_TRUE(await([&] { return cluster->leader().has_value(); }));
}

TEST_F(OnlyCopy, ARestoreOutlastsTheLossOfTheLeaderThatFillsItsGap) {
  start(3);
  fill_the_open_segment(0);
  cluster->disk(0).flip_bit(open_segment(0), 8000);
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).lose_power();
  for (const std::size_t rank : {1, 2}) cluster->disk(rank).restore({});
  // The others get the first entry that stands for a lost one, but no more, and no checkpoint.
  Index first_lost = 0;
  cluster->tamper = [&](std::size_t from, std::size_t, wire::LogMessage& message) {
    bool is_dropped = message.has_fetch_checkpoint();
    for (const wire::LogEntry& entry : message.append().entries()) {
      if (first_lost == 0 && entry.barrier() && entry.key() != 0) first_lost = entry.index();
      is_dropped = is_dropped || (from == 0 && first_lost != 0 && entry.index() > first_lost);
    }
    if (is_dropped) message.Clear();
    return true;
  };
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).reboot();
  cluster->join();
  run_for(2s);
  cluster->machine(0).kill();
  run_for(10s);
  cluster->tamper = {};
  cluster->machine(0).reboot();
  EXPECT_TRUE(await([&] { return cluster->leader().has_value(); }));
  EXPECT_TRUE(cluster->converges(5s));
  EXPECT_THAT(files(0, "-checkpoint"), testing::IsEmpty());
}

TEST_F(OnlyCopy, TheSoundEndOfADamagedBackupOutlastsRestartsBeforeTheFirstElection) {
  start(3);
  fill_the_open_segment(0);
  const std::map<Index, std::string> had = exported(0);
  cluster->disk(0).flip_bit(open_segment(0), 8000);
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).lose_power();
  for (const std::size_t rank : {1, 2}) cluster->disk(rank).restore({});
  for (int starts = 0; starts < 2; ++starts) {
    cluster->machine(0).reboot();
    run_for(1s);
    cluster->machine(0).lose_power();
  }
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).reboot();
  cluster->join();
  run_for(3s);
  const std::map<Index, std::string> kept = exported(1);
  EXPECT_EQ(std::ranges::count_if(had, [&](auto& it) { return kept.at(it.first) != it.second; }),
            1);
}

TEST_F(OnlyCopy, AnOpenSegmentThatIsRemovedOrCutShortIsWrittenAgain) {
  for (const bool is_idle : {false, true}) {
    for (const bool removes : {true, false}) {
      start(1);
      fill_the_open_segment(0);
      sim::Disk& disk = cluster->disk(0);
      removes ? disk.remove(open_segment(0)) : disk.open(open_segment(0))->truncate(100);
      if (!is_idle) cluster->append(0);
      is_idle ? run_for(6s) : void(cluster->commits(1, 1s));
      cluster->machine(0).lose_power();
      cluster->machine(0).reboot();
      cluster->settle();
      EXPECT_THAT(exported(0), SizeIs(cluster->committed()));
      EXPECT_TRUE(cluster->reads_everything(0));
      EXPECT_EQ(cluster->violation(), "");
    }
  }
}

TEST_F(OnlyCopy, AClockThatJumpsByAYearDeletesNothing) {
  for (const std::size_t replicas : {1, 3}) {
    for (const Duration jump : {kYear, -kYear}) {
      for (const bool restarts : {false, true}) {
        start(replicas, [](Config& config) { config.retention.all.max_age = 72h; });
        cluster->machine(0).conditions.clock_error = jump;
        if (restarts) restart(0);
        run_for(2s);
        cluster->machine(0).conditions.clock_error = {};
        run_for(2s);
        EXPECT_TRUE(cluster->status(0).whole);
      }
    }
  }
}

TEST(AgeClock, FollowsTheClusterAndBelievesAJumpOnceItHasLasted) {
  sim::World world(1);
  sim::Machine& machine = world.machine("a");
  const sim::Machine& others = world.machine("b");
  Duration jump{};
  const Config config{.cluster_time = [&] { return others.wall_clock() + jump; }};
  machine.conditions.clock_error = kYear;
  AgeClock clock(machine, config, others.wall_clock());
  EXPECT_EQ(clock.earliest(), others.wall_clock());
  EXPECT_EQ(clock.stamp(), others.wall_clock());
  jump = kYear;
  EXPECT_EQ(clock.earliest(), others.wall_clock());
  world.run_for(AgeClock::kProbation);
  EXPECT_EQ(clock.earliest(), others.wall_clock() + kYear);
}

TEST_F(OnlyCopy, ASegmentWithAStampFromTheFutureDoesNotStopRetention) {
  start(1, [](Config& config) { config.retention.all.max_age = 10s; });
  cluster->machine(0).conditions.clock_error = kYear;
  run_for(1s);
  const Index stamped = cluster->status(0).applied;
  cluster->machine(0).conditions.clock_error = {};
  run_for(15s);
  EXPECT_GT(cluster->status(0).first, stamped);
}

TEST_F(OnlyCopy, RetentionKeepsEachMarkThatACheckpointNames) {
  const Mark early{"even", 0};
  const Mark late{"other", 1};
  for (const std::vector<Mark>& marks :
       std::vector<std::vector<Mark>>{{early, late}, {late, early}, {late}}) {
    start(1, [](Config& config) { config.retention.all.max_bytes = 200'000; });
    rest();
    const Index marked = cluster->log(0).append("<other>", late);
    ASSERT_TRUE(cluster->commits(1, 1s));
    cluster->log(0).save_checkpoint(cluster->status(0).applied, "", marks);
    cluster->load_period = 5ms;
    ASSERT_TRUE(cluster->commits(2000, 20s));
    EXPECT_EQ(cluster->status(0).whole, marks.size() == 2);
    EXPECT_LE(cluster->status(0).first, marked);
  }
}

TEST_F(OnlyCopy, ADamagedCheckpointDoesNotLockAThinnedLogAway) {
  start(1, thin);
  for (int round = 0; round < 10; ++round) {
    cluster->machine(0).lose_power();
    cluster->disk(0).flip_bit("checkpoint", 300);
    cluster->machine(0).reboot();
    ASSERT_TRUE(cluster->commits(77, 5s));
  }
  EXPECT_TRUE(cluster->reads_every_mark(0));
}

TEST_F(OnlyCopy, AReplicaThatRestartsOftenStillFindsDamageInItsNewestSegment) {
  start(1, [](Config& config) { config.scrub_bytes_per_s = 10'000; });
  rest();
  const std::string newest = cluster->sealed_segments(0).back();
  cluster->disk(0).flip_bit(newest, 40'000);
  bool is_found = false;
  for (int starts = 0; starts < 60 && !is_found; ++starts) {
    restart(0);
    is_found = await([&] { return cluster->status(0).damaged_segments > 0; }, 3s);
  }
  EXPECT_TRUE(is_found);
}

class Replacing : public Keeping {
 protected:
  /// Replicas 1 and 2 start empty, and get the log from replica 0, but not its history.
  void leave_the_history_to_one() {
    start(3, thin);
    rest();
    cluster->tamper = [this](std::size_t, std::size_t, wire::LogMessage& message) {
      if (withholds_history && message.history_fetched().entries_size() > 0) message.Clear();
      return true;
    };
    wipe(1);
    cluster->settle();
    wipe(2);
    cluster->settle();
  }

  bool withholds_history = true;
};

TEST_F(Replacing, TheOnlyHolderOfTheHistoryStaysUntilTheOthersHaveIt) {
  leave_the_history_to_one();
  const std::size_t newcomer = cluster->add_machine(0);
  EXPECT_FALSE(cluster->seat(newcomer));
  EXPECT_THAT(cluster->ask_to_seat(newcomer), HasSubstr("is copying history"));
  withholds_history = false;
  ASSERT_TRUE(cluster->seat(newcomer));
  EXPECT_TRUE(cluster->reads_every_mark(1));
}

TEST_F(Replacing, NobodyIsReadyWithoutHistoryThatAnAbsentReplicaMayHave) {
  leave_the_history_to_one();
  cluster->machine(0).kill();
  EXPECT_FALSE(await([&] { return is_ready(1) || is_ready(2); }, 20s));
  EXPECT_FALSE(cluster->seat(cluster->add_machine(0)));
  withholds_history = false;
  cluster->machine(0).reboot();
  ASSERT_TRUE(await([&] { return is_ready(1); }));
  EXPECT_TRUE(cluster->reads_every_mark(1));
}

TEST_F(Replacing, AReplicaWithOnlyALimitOnTheWholeLogFetchesTheHistoryToo) {
  bool thins = true;
  start(3, [&](Config& config) {
    config.retention.all.max_age = kYear;
    if (thins) thin(config);
  });
  thins = false;
  for (const std::size_t rank : {0, 1, 2}) {
    wipe(rank);
    ASSERT_TRUE(await([&] { return is_ready(rank); }));
    EXPECT_TRUE(cluster->reads_every_mark(rank));
  }
}

TEST_F(Replacing, AReplicaThatIsCopyingSendsReadersToPeersWithTheSameLimit) {
  start(3, [](Config& config) {
    thin(config);
    config.retention.all.max_age = kYear;
  });
  rest();
  wipe(0);
  cluster->disk(0).faults.refuses_name = [](auto& name) { return name.starts_with("history-"); };
  run_for(2s);
  ASSERT_TRUE(cluster->status(0).copying_history);
  EXPECT_THAT(cluster->log(0).keepers(true), testing::ElementsAre(1, 2));

  // It cannot tell what one has that it has not heard since it started.
  cluster->machine(1).kill();
  restart(0);
  run_for(2s);
  EXPECT_THAT(cluster->log(0).keepers(true), testing::ElementsAre(1, 2));
}

TEST_F(Replacing, AReplicaThatCannotStoreItsHistorySaysSo) {
  start(3, thin);
  rest();
  wipe(0);
  cluster->disk(0).faults.refuses_name = [](auto& name) { return name.starts_with("history-"); };
  EXPECT_FALSE(await([&] { return is_ready(0); }));
  EXPECT_TRUE(cluster->status(0).copying_history);
  EXPECT_THAT(cluster->status(0).disk_error, HasSubstr("cannot store history-"));
  cluster->disk(0).faults = {};
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  EXPECT_TRUE(cluster->reads_every_mark(0));
}

TEST_F(Replacing, AReplicaThatCannotSaveOrSealCanBeReplaced) {
  for (const bool leads : {true, false}) {
    start(3);
    const std::size_t unfit = (cluster->settle() + (leads ? 0 : 1)) % 3;
    cluster->disk(unfit).faults.refuses_name = [](const std::string& name) {
      return name.starts_with("checkpoint") || name.starts_with("segment-");
    };
    ASSERT_TRUE(await([&] { return !cluster->status(unfit).disk_error.empty(); }));
    EXPECT_TRUE(cluster->seat(cluster->add_machine(unfit))) << leads;
  }
}

TEST_F(Replacing, TheOnlyReplicaThatKeepsEverythingStaysEvenIfItFallsSilent) {
  start(3, one_keeps_all);
  const std::size_t newcomer = cluster->add_machine(0);
  EXPECT_FALSE(cluster->seat(newcomer));
  EXPECT_THAT(cluster->ask_to_seat(newcomer), HasSubstr("r0 keeps older quotes"));
  cluster->machine(0).pause(4s);
  EXPECT_FALSE(cluster->seat(newcomer));
  EXPECT_TRUE(cluster->seat(cluster->add_machine(1)));
}

TEST_F(Replacing, APeerWithTheSameLimitsIsNoCopyOfWhatItWasNeverGiven) {
  start(3, [](Config& config) {
    config.retention.unmarked.max_bytes = config.rank == 2 ? 10'000 : 1 << 30;
  });
  give_the_lead_to(2);
  wipe(1);
  ASSERT_TRUE(await([&] { return is_ready(1); }));
  EXPECT_FALSE(cluster->seat(cluster->add_machine(0)));
}

TEST_F(Replacing, TheOnlyReplicaThatThinsStaysForTheResultsThatItHadRoomFor) {
  start(3, [](Config& config) {
    config.retention.all.max_bytes = 60'000;
    if (config.rank == 0) thin(config);
  });
  const std::size_t newcomer = cluster->add_machine(0);
  EXPECT_FALSE(cluster->seat(newcomer));
  EXPECT_THAT(cluster->ask_to_seat(newcomer), HasSubstr("r0 keeps older results"));
}

TEST_F(Replacing, AReplicaStaysUntilTheOthersHaveCheckedAndRepairedTheirFiles) {
  start(3, [](Config& config) { config.scrub_bytes_per_s = 1; });
  rest();
  // The leaver has the only sound copy of one entry, and nobody knows.
  for (const std::size_t rank : {0, 1}) {
    cluster->disk(rank).flip_bit(cluster->sealed_segments(rank)[5], 20'000);
  }
  const std::size_t newcomer = cluster->add_machine(2);
  ASSERT_TRUE(cluster->seat(newcomer));
  for (const std::size_t rank : cluster->members()) EXPECT_TRUE(cluster->reads_everything(rank));
  EXPECT_TRUE(cluster->status(newcomer).whole);
}

}  // namespace
}  // namespace comove::log
