// A restore from damaged, older and empty folders keeps all that is sound, and says if any is lost.
#include <set>

#include "base/error.hpp"
#include "log/storage/blocks.hpp"
#include "sim/log/keeping.hpp"
#include "sim/world/seeds.hpp"

namespace comove::log {
namespace {

using Backup = LogCluster::Backup;
using testing::HasSubstr;

class LossyRestore : public Keeping {
 protected:
  void begin(std::uint64_t seed, std::size_t replicas, std::uint64_t segment_bytes = 1 << 20) {
    Config config = LogCluster::small_config();
    config.segment_bytes = segment_bytes;
    cluster.emplace(seed, replicas, config);
    cluster->audit_share = 0.02;
    cluster->accepts_losses = true;
    folders.assign(replicas, {});
    had.clear();
    owed.clear();
    cluster->settle();
  }

  /// Commits some more, and keeps the replica's folder as it is then.
  void back_up(std::size_t rank, std::size_t entries) {
    cluster->load_period = 5ms;
    ASSERT_TRUE(cluster->commits(entries, 10s));
    rest();
    folders[rank] = cluster->back_up(rank);
    had = exported(rank);
  }

  sim::DiskImage::iterator open_file(std::size_t rank) {
    return std::ranges::find_if(folders[rank].image,
                                [](const auto& file) { return file.first.ends_with("-open"); });
  }

  /// Where the payload starts that is `share` of the way through the open segment, if it has any.
  std::optional<std::size_t> find_payload(std::size_t rank, double share) {
    std::vector<std::size_t> starts;
    for (const auto& [index, payload] : had) {
      const std::size_t at = open_file(rank)->second.find(payload);
      if (at != std::string::npos) starts.push_back(at);
    }
    if (starts.empty()) return {};
    return starts[static_cast<std::size_t>(share * static_cast<double>(starts.size()))];
  }

  void spoil(std::size_t rank, double share) {
    if (const auto at = find_payload(rank, share)) open_file(rank)->second[*at] ^= 1;
  }

  /// The restored log must have every entry that is sound in this folder.
  void owe(std::size_t rank) {
    for (const auto& [name, bytes] : folders[rank].image) {
      for (const auto& [index, payload] : had) {
        if (bytes.find(payload) != std::string::npos) owed.insert(index);
      }
    }
  }

  /// Replica 1 has the newest folder with two bad entries, and replica 0 has only the first of
  /// them.
  void mix_folders(std::uint64_t seed, std::size_t replicas) {
    begin(seed, replicas);
    back_up(0, 30);
    back_up(1, 30);
    spoil(1, 0.2);
    spoil(1, 0.8);
    owe(0);
    owe(1);
    cluster->roll_back(folders);
  }

  /// Replica 0 has an older folder with no checkpoint, whose last payload is returned. Its term
  /// ends in what is cut off replica 1's.
  std::string cut_across_terms() {
    begin(1, 3);
    back_up(0, 30);
    folders[0].image.erase("checkpoint");
    std::string newest = had.rbegin()->second;
    restart(cluster->settle());
    cluster->settle();
    back_up(1, 30);
    open_file(1)->second.resize(find_payload(1, 0.1).value());
    return newest;
  }

  /// Replica 1's folder has three terms, a checkpoint within the first, and one bad entry after
  /// that, which is returned. Replica 0's older one ends with the second term.
  Index spoil_after_the_checkpoint(std::size_t which, std::uint64_t seed = 1,
                                   std::size_t replicas = 3) {
    begin(seed, replicas);
    back_up(1, 5);
    const Backup first = folders[1];
    for (const std::size_t rank : {0, 0, 1}) {
      if (!folders[0].image.empty()) restart(cluster->settle());
      cluster->settle();
      back_up(rank, 3);
    }
    folders[1].image["checkpoint"] = first.image.at("checkpoint");
    folders[1].truth = first.truth;
    const Index bad = first.truth.rbegin()->first + 1 + which;
    std::string& bytes = open_file(1)->second;
    std::size_t at = 0;
    for (Index index = 1; index < bad; ++index) at += stated_block_bytes(bytes.substr(at));
    bytes.at(at) ^= 1;
    return bad;
  }

  /// What the restored log does wrong, or nothing.
  std::string check() {
    cluster->load_period = 5ms;
    if (!cluster->commits(20, 20s)) return "it takes no entries";
    rest();
    if (!cluster->converges(20s)) return "a replica stays behind";
    for (const std::size_t rank : cluster->members()) {
      // A checkpoint may have put it ahead of its log.
      await([&] { return cluster->status(rank).committed >= cluster->status(rank).applied; });
    }
    const std::map<Index, std::string> kept = exported(0);
    for (const std::size_t rank : cluster->members()) {
      if (cluster->status(rank).damaged_segments != 0) return "a replica has damage";
    }
    for (const auto& [index, payload] : had) {
      const auto found = kept.find(index);
      if (found != kept.end() && found->second == payload) continue;
      if (owed.contains(index)) return fmt::format("sound entry {} is dropped", index);
      if (found == kept.end() || found->second != "lost" ||
          !cluster->roster().lineage().restore().has_lost_entries()) {
        return fmt::format("the loss of entry {} is hidden", index);
      }
    }
    for (const std::size_t rank : cluster->members()) {
      if (exported(rank) != kept) return "the replicas differ";
    }
    return {};
  }

  std::vector<Backup> folders;
  std::map<Index, std::string> had;
  std::set<Index> owed;
};

TEST_F(LossyRestore, AnOlderFolderGivesWhatTheNewestHasLost) {
  mix_folders(1, 5);
  cluster->join();
  EXPECT_EQ(check(), "");
  EXPECT_EQ(owed.size(), had.size() - 1);
}

TEST_F(LossyRestore, NoLossIsReportedIfTheFoldersHaveEveryEntryBetweenThem) {
  begin(1, 3);
  back_up(0, 30);
  folders[1] = folders[0];
  spoil(0, 0.2);
  spoil(1, 0.5);
  owe(0);
  owe(1);
  ASSERT_EQ(owed.size(), had.size());
  cluster->roll_back(folders);
  cluster->join();
  EXPECT_EQ(check(), "");
  EXPECT_FALSE(cluster->roster().lineage().restore().has_lost_entries());
}

TEST_F(LossyRestore, AnOlderFolderDoesNotGoOnBesideADamagedOneBeforeTheCommandComes) {
  mix_folders(1, 3);
  run_for(3s);
  for (const std::size_t rank : {0, 1, 2}) {
    EXPECT_THAT(cluster->status(rank).no_log, HasSubstr("damaged or missing"));
  }
  EXPECT_THROW(cluster->found(), Error);
  cluster->join();
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, EmptyFoldersDoNotGoOnWithoutTheSourceWhileASlowCommandTellsThem) {
  for (const bool is_damaged : {true, false}) {
    begin(1, 3);
    back_up(0, 30);
    folders[2] = folders[0];
    back_up(1, 30);
    if (is_damaged) spoil(1, 0.8);
    owe(1);
    cluster->roll_back(folders);
    // A long copy would not have ended either.
    cluster->tamper = [](std::size_t from, std::size_t, wire::LogMessage& message) {
      if (from == 0 && message.has_append()) message.mutable_append()->clear_entries();
      return true;
    };
    cluster->join({}, [this] { run_for(3s); });
    cluster->tamper = {};
    ASSERT_EQ(check() + cluster->violation(), "") << is_damaged;
  }
}

TEST_F(LossyRestore, AFolderThatHasHadNoRoomToSetItsDamageAsideLosesNoMore) {
  begin(1, 3);
  back_up(0, 30);
  const Index older_end = had.rbegin()->first;
  back_up(1, 30);
  std::string& bytes = open_file(1)->second;
  bytes.at(bytes.find(had.at(older_end + 1))) ^= 1;
  owe(1);
  cluster->roll_back(folders);
  cluster->disk(1).faults.capacity_bytes -= cluster->disk(1).free_bytes();
  run_for(1s);
  cluster->join({}, [this] { cluster->disk(1).faults = {}; });
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, TheSourceMayLosePowerAtAnyOfItsWrites) {
  for (int calls = 1; calls < 40; ++calls) {
    begin(calls, 3);
    back_up(0, 30);
    spoil(0, 0.3);
    owe(0);
    cluster->roll_back(folders);
    bool is_founded = false;
    cluster->tamper = [&](std::size_t, std::size_t, wire::LogMessage& message) {
      if (!is_founded) message.clear_kind();
      return true;
    };
    cluster->join();
    is_founded = true;
    cluster->disk(0).faults.calls_until_power_cut = calls;
    run_for(3s);  // The others may elect one of themselves.
    cluster->machine(0).lose_power();
    cluster->disk(0).faults = {};
    cluster->machine(0).reboot();
    ASSERT_EQ(check() + cluster->violation(), "") << calls;
  }
}

TEST_F(LossyRestore, SoundEntriesAfterTheCheckpointAreKeptToo) {
  begin(1, 3);
  back_up(0, 30);
  const Backup earlier = folders[0];
  back_up(0, 30);
  folders[0].image["checkpoint"] = earlier.image.at("checkpoint");
  spoil(0, 0.2);
  owe(0);
  cluster->roll_back(folders);
  cluster->join();
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, DamageAfterTheCheckpointIsReportedWhereverItLies) {
  for (const std::size_t replicas : {1, 3}) {
    for (std::size_t which = 0; spoil_after_the_checkpoint(which) < had.rbegin()->first; ++which) {
      cluster->file(0).resize(replicas);
      cluster->roll_back({folders[1], {}, {}});
      for (std::size_t rank = replicas; rank < 3; ++rank) cluster->scrap(rank);
      run_for(1s);
      restart(0);
      const auto founders = replicas == 1 ? std::vector<std::size_t>{0} : cluster->members();
      EXPECT_THROW(cluster->found(founders), Error) << which;
      EXPECT_EQ(cluster->join(founders).left_out, "r0") << which;
      back_up(0, 5);
      EXPECT_TRUE(cluster->join().is_whole()) << which;
      EXPECT_EQ(cluster->violation(), "");
    }
  }
}

TEST_F(LossyRestore, AlsoIfMostFoldersHaveGoneOnBeforeTheCommandComes) {
  for (const bool are_older : {false, true}) {
    for (const Duration wait : {0ms, 100ms, 200ms, 3000ms}) {
      spoil_after_the_checkpoint(1);
      if (!are_older) folders[0] = folders[1];
      folders[2] = folders[0];
      cluster->roll_back(folders);
      run_for(wait);
      if (wait > 1s) std::ranges::for_each(cluster->members(), [&](auto rank) { restart(rank); });
      if (cluster->join().is_whole()) {
        EXPECT_TRUE(are_older && wait < 1s);
        owe(1);
        EXPECT_EQ(check(), "");
      }
      back_up(0, 5);
      EXPECT_TRUE(cluster->join().is_whole());
      EXPECT_EQ(cluster->violation(), "");
    }
  }
}

TEST_F(LossyRestore, WithNoCheckpointAndABadFirstEntryNoEmptyLogIsFounded) {
  begin(1, 3);
  back_up(0, 30);
  folders[0].image.erase("checkpoint");
  std::string& bytes = open_file(0)->second;
  bytes.at(stated_block_bytes(bytes)) ^= 1;
  cluster->roll_back(folders);
  EXPECT_THROW(cluster->found(), Error);
  EXPECT_THROW(cluster->join(), Error);
}

TEST_F(LossyRestore, NothingIsLeftOutIfEachCopyLeadsPastTheDamageInTheOther) {
  for (const std::size_t first : {0, 1}) {
    spoil_after_the_checkpoint(2, 1, 5);
    const Backup one = folders[1];
    spoil_after_the_checkpoint(6, 1, 5);
    folders[0] = one;
    std::swap(folders[0], folders[first]);
    owe(0);
    owe(1);
    cluster->roll_back(folders);
    EXPECT_TRUE(cluster->join().is_whole());
    EXPECT_EQ(check() + cluster->violation(), "");
  }
}

TEST_F(LossyRestore, ALaterBackupOfItsLogEndsAtTheLossWithoutACheckpoint) {
  for (const bool has_checkpoint : {true, false}) {
    mix_folders(1, 3);
    const Index lost = lower(cluster->join().lost) + 1;
    ASSERT_EQ(check(), "");
    LogCluster::Backup backup = cluster->back_up(0);
    if (!has_checkpoint) {
      for (const char* name : {"checkpoint", "checkpoint-spare"}) backup.image.erase(name);
      backup.truth.clear();
    }
    const Joined joined = cluster->restore(backup, 0);
    EXPECT_EQ(joined.is_whole(), has_checkpoint);
    EXPECT_EQ(joined.last.index + 1 == lost, !has_checkpoint);
    cluster->load_period = 5ms;
    EXPECT_TRUE(cluster->commits(100, 10s));
  }
}

TEST_F(LossyRestore, ButNotDamageThatTheLeaderHasMadeGood) {
  begin(1, 3);
  back_up(0, 30);
  spoil(0, 0.5);
  cluster->replace_disk(0, folders[0].image);
  cluster->machine(0).reboot();
  cluster->settle();
  ASSERT_THAT(files(0, "aside-"), testing::SizeIs(1));
  for (const std::size_t rank : cluster->members()) restart(rank);
  cluster->settle();
  EXPECT_TRUE(cluster->join().is_whole());
}

TEST_F(LossyRestore, UnlessAnOlderFolderLeadsPastItToTheRest) {
  for (std::size_t which = 0;; ++which) {
    const Index bad = spoil_after_the_checkpoint(which);
    folders[2] = folders[0];
    owe(0);
    owe(1);
    cluster->roll_back(folders);
    const bool is_whole = cluster->join().is_whole();
    if (bad > folders[0].truth.rbegin()->first) {
      EXPECT_FALSE(is_whole);
      break;
    }
    EXPECT_TRUE(is_whole) << which;
    EXPECT_EQ(check() + cluster->violation(), "") << which;
  }
}

TEST_F(LossyRestore, ASourceWithOnlyItsCheckpointTakesALongLogFromAnOlderFolder) {
  begin(1, 3, 100 << 10);
  for (int part = 0; part < 4; ++part) back_up(0, 1500);
  back_up(1, 30);
  std::erase_if(folders[1].image,
                [](const auto& file) { return file.first.starts_with("segment-"); });
  std::string& sealed = folders[0].image.lower_bound("segment-")->second;
  sealed.at(sealed.find(had.at(100))) ^= 1;
  owe(0);
  cluster->roll_back(folders);
  cluster->join();
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, ASourceThatHasAlsoLostItsIdentityIsRebuilt) {
  begin(1, 3);
  back_up(1, 30);
  spoil(1, 0.5);
  for (const char* name : {"vote", "roster"}) folders[1].image.erase(name);
  owe(1);
  cluster->roll_back(folders);
  cluster->join({}, [this] { run_for(1s); });
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, OneOfNamelessFoldersGoesOnAfterAnInterruption) {
  begin(1, 3);
  back_up(0, 30);
  for (const char* name : {"vote", "roster"}) folders[0].image.erase(name);
  owe(0);
  cluster->roll_back(folders[0]);
  int told = 0;
  const auto interrupt = [&] {
    if (told++ == 1) throw std::logic_error("killed");
  };
  EXPECT_THROW(cluster->join({}, interrupt), std::logic_error);
  run_for(1s);
  cluster->found();
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, TheCheckpointShowsThatEntriesOfAnEndedTermWereCommitted) {
  cut_across_terms();
  owe(0);
  cluster->roll_back(folders);
  cluster->join();
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, EntriesThatALaterLeaderUndidAreNotTaken) {
  // There are more of them than the later leader wrote, so some lie beyond the checkpoint.
  for (const bool has_hole : {false, true}) {
    begin(1, 3);
    give_the_lead_to(0);
    back_up(0, 30);
    cluster->tamper = [](std::size_t from, std::size_t, wire::LogMessage& message) {
      if (from == 0) message.clear_kind();
      return true;
    };
    const std::size_t committed_bytes = open_file(0)->second.size();
    for (int i = 0; i < 100; ++i) cluster->append(0);
    run_for(50ms);
    folders[0] = cluster->back_up(0);
    ASSERT_GT(open_file(0)->second.size(), committed_bytes);
    folders[0].image.erase("checkpoint");
    if (has_hole) spoil(0, 0.5);
    restart(0);
    run_for(2s);
    cluster->tamper = {};
    cluster->settle();
    back_up(1, 30);
    folders[1].image.erase(open_file(1));
    owe(0);
    cluster->roll_back(folders);
    cluster->join();
    EXPECT_EQ(check() + cluster->violation(), "") << has_hole;
  }
}

TEST_F(LossyRestore, EntriesThatNothingShowsToBeCommittedAreCalledLost) {
  cut_across_terms();
  // The checkpoint is as 0.6.0 wrote it.
  std::string& file = folders[1].image.at("checkpoint");
  const std::size_t header_bytes = stated_block_bytes(file);
  std::string_view block = std::string_view(file).substr(header_bytes);
  wire::LogCheckpoint checkpoint;
  ASSERT_TRUE(take_block(block, checkpoint, "checkpoint"));
  checkpoint.clear_term_ends();
  file.resize(header_bytes);
  put_block(file, checkpoint, "checkpoint");
  cluster->roll_back(folders);
  // A later leader might have undone them.
  EXPECT_FALSE(cluster->join().is_whole());
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, ACopyWithOnlyItsCheckpointTakesAllThatIsSoundInADamagedCopy) {
  for (const std::size_t bare : {0, 1}) {
    for (const auto& [is_cut, has_hole] : {std::pair(true, false), {false, true}, {true, true}}) {
      begin(1, 3);
      const std::size_t other = 1 - bare;
      std::string checkpoint;
      for (int term = 0; term < 3; ++term) {
        back_up(other, 30);
        if (term == 1) checkpoint = folders[other].image.at("checkpoint");
        back_up(other, 30);
        restart(cluster->settle());
        cluster->settle();
      }
      // Nothing would tell of what is cut off after the checkpoint.
      if (!is_cut) folders[other].image["checkpoint"] = checkpoint;
      folders[bare] = folders[other];
      folders[bare].image.erase(open_file(bare));
      if (has_hole) spoil(other, 0.1);
      if (is_cut) open_file(other)->second.resize(find_payload(other, 0.2).value());
      owe(other);
      cluster->roll_back(folders);
      cluster->join();
      EXPECT_EQ(check() + cluster->violation(), "") << bare << is_cut << has_hole;
    }
  }
}

TEST_F(LossyRestore, ASourceThatGoesOnAloneIsRebuilt) {
  begin(1, 3);
  back_up(0, 30);
  spoil(0, 0.5);
  owe(0);
  cluster->file(0).resize(1);
  cluster->roll_back(folders);
  for (const std::size_t rank : {1, 2}) cluster->scrap(rank);
  cluster->join({0});
  EXPECT_EQ(check(), "");
}

TEST_F(LossyRestore, SabotageThatWithholdsAnotherFoldersEntriesIsCaught) {
  mix_folders(1, 5);
  cluster->replace_disk(0, {});
  cluster->join();
  EXPECT_THAT(check(), HasSubstr("is dropped"));
}

TEST_F(LossyRestore, FoldersOfTwoHistoriesAreRefused) {
  for (const std::size_t further : {20, 90}) {
    begin(1, 3);
    back_up(0, 30);
    const Backup common = folders[0];
    back_up(1, 40);
    cluster->roll_back(common);
    cluster->settle();
    back_up(0, further);
    cluster->roll_back(folders);
    EXPECT_THAT([&] { cluster->join(); },
                testing::ThrowsMessage<Error>(HasSubstr("two histories")));
    begin(1, 3);  // The cluster's own checkers know only one history.
  }
}

TEST_F(LossyRestore, SoAreThoseOfTwoLogs) {
  begin(1, 3);
  back_up(0, 30);
  cluster->join();
  back_up(1, 30);
  cluster->roll_back(folders);
  EXPECT_THAT([&] { cluster->join(); }, testing::ThrowsMessage<Error>(HasSubstr("two logs")));
}

TEST_F(LossyRestore, ItWritesNothingToTheOldFolders) {
  begin(1, 3, 6 << 10);
  back_up(0, 200);
  spoil(0, 0.5);
  sim::Disk old(cluster->world().random());
  sim::Disk into(cluster->world().random());
  old.restore(folders[0].image);
  old.faults.calls_until_power_cut = 1;
  EXPECT_FALSE(cluster->write_restored(into, std::array{NamedDisk{"old", &old}}).is_whole());
  EXPECT_EQ(old.faults.calls_until_power_cut, 1);
}

TEST_F(LossyRestore, SabotageThatHidesHowFarTheDamagedFolderWentIsCaught) {
  mix_folders(1, 3);
  cluster->tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.has_answer()) message.mutable_answer()->clear_checkpoint();
    return true;
  };
  cluster->load_period = 5ms;
  run_for(3s);
  cluster->tamper = {};
  EXPECT_NE(check(), "");
  begin(1, 3);  // The cluster's own checkers have had cause to complain too.
}

class RandomLossyRestores : public LossyRestore, public testing::WithParamInterface<std::uint64_t> {
 protected:
  Random& random() { return cluster->world().random(); }

  void harm(std::size_t rank) {
    for (auto bits = random().below(4); bits > 0; --bits) spoil(rank, random().unit());
    const auto cut = random().chance(0.3) ? find_payload(rank, random().unit()) : std::nullopt;
    if (cut && random().chance(0.3)) {
      folders[rank].image.erase(open_file(rank));
    } else if (cut) {
      open_file(rank)->second.resize(*cut);
    }
    owe(rank);
  }

  /// Kills, power cuts within a write, and outages long enough for an election.
  void disturb() {
    for (auto faults = random().below(8); faults > 0; --faults) {
      const std::size_t any = random().below(cluster->size());
      const std::size_t rank = random().chance(0.5) ? any : cluster->leader().value_or(newest);
      const bool loses_power = random().chance(0.5);
      if (loses_power) cluster->disk(rank).faults.calls_until_power_cut = 1 + random().below(12);
      run_for(cluster->world().between(0ms, random().chance(0.5) ? 10ms : 200ms));
      loses_power ? cluster->machine(rank).lose_power() : cluster->machine(rank).kill();
      if (random().chance(0.3)) run_for(1s);
      cluster->disk(rank).faults = {};
      cluster->machine(rank).reboot();
    }
  }

  void join_beyond_late_damage() {
    spoil_after_the_checkpoint(GetParam() % 6, GetParam(), 5);
    owe(0);
    owe(1);
    cluster->roll_back(folders);
    disturb();
    cluster->join({}, [this] { disturb(); });
    disturb();
  }

  std::size_t newest = 0;
};

TEST_P(RandomLossyRestores, KeepWhatIsSoundThroughAnyFault) {
  begin(GetParam(), GetParam() % 2 == 0 ? 3 : 5, GetParam() % 3 == 0 ? 6 << 10 : 1 << 20);
  newest = random().below(cluster->size());
  back_up(newest, 20);
  for (auto more = random().below(cluster->size()); more > 0; --more) {
    if (random().chance(0.4)) restart(cluster->settle());
    cluster->settle();
    newest = (newest + 1) % cluster->size();
    back_up(newest, 1 + random().below(40));
    if (random().chance(0.2)) folders[random().below(cluster->size())] = folders[newest];
  }
  for (std::size_t rank = 0; rank < cluster->size(); ++rank) {
    if (!folders[rank].image.empty()) harm(rank);
  }
  cluster->roll_back(folders);
  disturb();
  cluster->join({}, [this] { disturb(); });
  disturb();
  EXPECT_EQ(check(), "");
}

TEST_P(RandomLossyRestores, JoinWhatLiesBeyondLateDamageThroughAnyFault) {
  join_beyond_late_damage();
  EXPECT_EQ(check(), "");
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomLossyRestores, sim::seeds(60));

using UnluckyFounding = RandomLossyRestores;

TEST_P(UnluckyFounding, StartsTheLogWithoutASecondRestore) {
  join_beyond_late_damage();
  cluster->load_period = 5ms;
  EXPECT_TRUE(cluster->commits(20, 20s));
  EXPECT_EQ(check(), "");
}

INSTANTIATE_TEST_SUITE_P(Known, UnluckyFounding, testing::Values(812'219, 814'869));

}  // namespace
}  // namespace comove::log
