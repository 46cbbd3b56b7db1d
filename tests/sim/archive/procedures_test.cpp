// An operator restores, founds and backs up, and makes the ordinary slips. Whatever a place could
// once restore it still can, and it takes `--displaced` only where a loss was accepted.
#include <map>

#include "log/archive/backup.hpp"
#include "log/archive/ownership.hpp"
#include "sim/archive/archived.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

using Store = std::shared_ptr<sim::ObjectStore>;
/// Each entry's bytes, in order.
using Content = std::vector<std::string>;
using Folders = std::vector<sim::DiskImage>;

Content read_all(const Store& place, const archive::Restorable& from) {
  const wire::ArchiveState& state = from.point.state();
  archive::Blobs blobs({place});
  Content content;
  for (log::Selection rest{state.first_whole(), state.last(), 1 << 20}; rest.first <= rest.last;) {
    const auto read = archive::read_some(blobs, *blobs.get<wire::ArchiveRuns>(state.root()), rest);
    for (const log::Entry& entry : read.entries) content.push_back(entry->SerializeAsString());
    if (!read.error.empty()) break;
    rest.first = read.next;
  }
  return content;
}

bool starts_with(const Content& whole, const Content& start) {
  return std::ranges::mismatch(whole, start).in2 == start.end();
}

/// The checker of one place. It goes by the entries' bytes, and by no lineage, era or term.
class Promise {
 public:
  explicit Promise(Store place) : place_(std::move(place)) {}

  /// The operator has been told what the next take-over hides.
  void accept_loss() { hidden_.push_back(newest_); }

  /// What is broken, or nothing.
  std::string check() {
    const auto found = archive::find_newest(*place_, "main");
    const Content now = found ? read_all(place_, *found) : Content{};
    const Content before = std::exchange(newest_, now);
    const auto was_given_up = [&](const Content& lost) { return starts_with(lost, before); };
    if (!starts_with(now, before) && std::ranges::none_of(hidden_, was_given_up)) {
      return "it has gone backwards";
    }
    std::vector<Content> kept{now};
    for (auto number = archive::count_displaced(*place_, "main"); number > 0; --number) {
      kept.push_back(read_all(place_, archive::load_displaced(*place_, "main", number)));
    }
    for (const Content& owed : hidden_) {
      const auto has_it = [&](const Content& each) { return starts_with(each, owed); };
      if (std::ranges::none_of(kept, has_it)) return "a hidden state cannot be restored";
    }
    return {};
  }

 private:
  Store place_;
  Content newest_;
  std::vector<Content> hidden_;
};

class Procedures : public testing::Test {
 protected:
  explicit Procedures(std::uint64_t seed = 1) : it(seed) {
    it.start();
    run_for(40s);
    copy_folders();
    run_for(40s);
  }

  Random& random() { return it.rig.world.random(); }
  sim::ObjectStore& place() const { return *it.rig.store; }

  void run_for(Duration time) {
    for (; time > 0s; time -= 10s) {
      it.rig.world.run_for(10s);
      EXPECT_EQ(of_archive.check(), "");
      EXPECT_EQ(of_backup.check(), "");
    }
  }

  void copy_folders() {
    Folders& copy = copies.emplace_back();
    for (const char* name : kGateways) copy.push_back(it.machine(name).sim_disk().durable_image());
  }

  /// Stops the gateways, and starts them on these folders, or else empty.
  void start_on(const Folders& folders) {
    for (const char* name : kGateways) it.wipe(name);
    for (std::size_t rank = 0; rank < folders.size(); ++rank) {
      it.machine(kGateways[rank]).sim_disk().restore(folders[rank]);
    }
    for (const char* name : kGateways) it.machine(name).reboot();
    it.rig.world.run_for(3s);
  }

  /// As the end of `restore --take-over`. Returns false if that refuses.
  bool take_over(const Restored& restored, sim::Disk& folder, bool accepts_loss) {
    EXPECT_EQ(of_archive.check(), "");
    const archive::Finding found = archive::look_at(place(), *restored.archive, restored.history);
    if (!found.is_clear() && !accepts_loss) return false;
    if (!found.is_clear()) of_archive.accept_loss();
    archive::take_over(place(), "main", restored.history, found.further);
    start_on({folder.durable_image()});
    it.rig.found();
    EXPECT_TRUE(it.await_ready());
    return true;
  }

  Restored write_from(const Folders& folders, sim::Disk& into) {
    sim::Disk old(random());
    old.restore(folders.front());
    return restore_from_folders(into, it.rig.cluster, std::array{log::NamedDisk{"old", &old}},
                                RestoreUse::kTakeOver, random()(), it.rig.world.true_time());
  }

  bool restore_folder(const Folders& folders, bool accepts_loss) {
    sim::Disk into(random());
    return take_over(write_from(folders, into), into, accepts_loss);
  }

  bool restore_point(archive::Restorable from, bool accepts_loss) {
    sim::Disk into(random());
    return take_over(restore_from_archive(into, it.rig.cluster, std::move(from), {it.url},
                                          RestoreUse::kTakeOver, random()()),
                     into, accepts_loss);
  }

  void restore_newest() { EXPECT_TRUE(restore_point(newest(), false)); }
  archive::Restorable newest() const { return archive::load_newest(place(), "main"); }

  /// Returns the refusal, if any.
  std::string back_up(const archive::Restorable& from) try {
    archive::back_up({it.rig.store}, from, wire::own_formats().newest, backup);
    return {};
  } catch (const Error& refusal) {
    return refusal.what();
  }

  /// A later backup runs while this one is held at that one of its calls.
  void overlap_backups(int call) {
    const archive::Restorable earlier = newest();
    run_for(40s);
    backup->before_call = [this, &call](const std::string&) {
      if (call-- != 0) return;
      back_up(newest());
      EXPECT_EQ(of_backup.check(), "");
    };
    back_up(earlier);
    backup->before_call = nullptr;
    EXPECT_EQ(of_backup.check(), "");
  }

  std::string back_up_into_cold_storage() {
    for (const auto& [name, content] : backup->objects) backup->cold.insert(name);
    const std::string refusal = back_up(newest());
    backup->cold.clear();
    return refusal;
  }

  Archived it;
  Store backup = std::make_shared<sim::ObjectStore>(it.rig.world.random());
  Promise of_archive{it.rig.store};
  Promise of_backup{backup};
  /// The gateways' folders at some times, also of logs that are gone.
  std::vector<Folders> copies;
};

TEST_F(Procedures, AStaleFolderIsNotFoundedOn) {
  start_on({copies[0][0]});
  EXPECT_THAT([&] { it.rig.found(); }, ThrowsMessage<Error>(HasSubstr("goes further")));
  place().faults.fails = 1;
  it.rig.world.run_for(2s);
  EXPECT_THAT([&] { it.rig.found(); }, ThrowsMessage<Error>(HasSubstr("cannot be read")));
}

TEST_F(Procedures, AFolderThatHasAllIsFoundedOnAndGoesOnWithTheArchive) {
  copy_folders();
  const archive::Restorable before = newest();
  start_on({copies.back()[0]});
  it.rig.found();
  run_for(1min);
  EXPECT_TRUE(wire::descends_from(newest().point.lineage(), before.point.lineage().identity()));
}

TEST_F(Procedures, DisksThatWereAllPutBackAddNothing) {
  const auto before = place().objects;
  start_on(copies[0]);
  run_for(2min);
  EXPECT_EQ(place().objects, before);
  EXPECT_THAT(it.status("g1").detail(), HasSubstr("has entries that this log lacks"));
}

TEST_F(Procedures, AFormerClustersFoldersAreALossThoughTheirTermIsHigher) {
  const archive::Restorable early = newest();
  for (int restarts = 0; restarts < 3; ++restarts) {
    copy_folders();
    start_on(copies.back());
  }
  run_for(10s);
  copy_folders();
  ASSERT_TRUE(restore_point(early, true));
  run_for(1min);
  EXPECT_FALSE(restore_folder(copies.back(), false));
}

TEST_F(Procedures, SoIsTheFolderOfALeaderThatWasCutOffThoughItsLogIsLonger) {
  const std::string leader = it.rig.leader();
  it.rig.world.network().isolate(leader);
  for (int changes = 0; changes < 100; ++changes) {
    it.rig.gateways.at(leader).lock()->gateway.replica().append(wire::Record{}.SerializeAsString(),
                                                                {});
  }
  it.rig.world.run_for(1s);
  it.machine(leader).kill();
  const Folders folder{it.machine(leader).sim_disk().durable_image()};
  const log::Index before = newest().point.state().last();
  run_for(90s);
  ASSERT_GT(newest().point.state().last(), before + 8);
  it.rig.world.network().heal();
  sim::Disk into(random());
  ASSERT_GT(write_from(folder, into).history.last, newest().point.state().last());
  EXPECT_FALSE(restore_folder(folder, false));
  start_on(folder);
  EXPECT_THAT([&] { it.rig.found(); }, ThrowsMessage<Error>(HasSubstr("goes further")));
}

TEST_F(Procedures, AnAcceptedLossCanBeTakenBack) {
  const Content before = read_all(it.rig.store, newest());
  ASSERT_FALSE(restore_folder(copies[0], false));
  ASSERT_TRUE(restore_folder(copies[0], true));
  run_for(3min);
  EXPECT_FALSE(starts_with(read_all(it.rig.store, newest()), before));
  ASSERT_TRUE(restore_point(archive::load_displaced(place(), "main", 1), true));
  run_for(1min);
  EXPECT_TRUE(starts_with(read_all(it.rig.store, newest()), before));
}

TEST_F(Procedures, ASlowerBackupUndoesNothingWhereverItIsHeld) {
  const archive::Restorable earlier = newest();
  run_for(40s);
  const Content later = read_all(it.rig.store, newest());
  for (int held_at = 0;; ++held_at) {
    backup->objects.clear();
    int call = 0;
    backup->before_call = [&](const std::string&) {
      if (call++ != held_at) return;
      EXPECT_EQ(back_up(newest()), "");
    };
    EXPECT_EQ(back_up(earlier), "");
    backup->before_call = nullptr;
    if (call <= held_at) break;
    ASSERT_EQ(read_all(backup, archive::load_newest(*backup, "main")), later) << held_at;
    ASSERT_THAT(it.damage_in(backup), IsEmpty()) << held_at;
  }
}

TEST_F(Procedures, NorDoesItUndoTheBackupOfARestoredLog) {
  const archive::Restorable earlier = newest();
  restore_newest();
  run_for(1min);
  const wire::LogIdentity heir = newest().point.lineage().identity();
  for (int held_at = 0; held_at < 60; ++held_at) {
    backup->objects.clear();
    backup->before_call = [&, call = 0](const std::string&) mutable {
      if (call++ != held_at) return;
      EXPECT_EQ(back_up(newest()), "");
    };
    back_up(earlier);
    backup->before_call = nullptr;
    ASSERT_EQ(archive::load_newest(*backup, "main").point.lineage().identity(), heir) << held_at;
  }
}

TEST_F(Procedures, ABackupInColdStorageIsNotStartedAnew) {
  EXPECT_EQ(back_up(newest()), "");
  run_for(40s);
  const auto before = backup->objects;
  EXPECT_THAT(back_up_into_cold_storage(), HasSubstr("cold storage"));
  EXPECT_EQ(backup->objects, before);
}

TEST_F(Procedures, AnOlderPointIsNotTakenForOneInColdStorage) {
  place().cold = {"main/newest", newest().point.checkpoint().object()};
  EXPECT_THROW(newest(), ColdObject);
}

TEST_F(Procedures, NothingExpiresInABackupThatIsTakenOver) {
  EXPECT_EQ(back_up(newest()), "");
  archive::Restorable from = archive::load_newest(*backup, "main");
  from.point.mutable_state()->mutable_plan()->set_quotes_s(1);
  from.point.mutable_state()->mutable_plan()->set_history_s(1);
  for (const std::string& url : {std::string("backup"), it.url}) {
    const wire::ArchivePlan plan = archive::inherit(from, {url}, false).plan();
    EXPECT_EQ(plan.quotes_s() + plan.history_s(), 0U);
  }
  from.point.clear_log_format();
  EXPECT_EQ(archive::inherit(from, {it.url}, false).plan().quotes_s(), 1U);
}

TEST_F(Procedures, SabotageThatTakesAPlaceOverWithNoLookIsCaught) {
  sim::Disk into(random());
  archive::write_owner(place(), "main", write_from(copies[0], into).history.lineage);
  start_on({into.durable_image()});
  it.rig.found();
  it.rig.world.run_for(1min);
  EXPECT_EQ(of_archive.check(), "it has gone backwards");
}

TEST_F(Procedures, SabotageThatDropsTheHiddenStateIsCaught) {
  ASSERT_TRUE(restore_folder(copies[0], true));
  place().objects.erase("main/displaced-1");
  it.rig.world.run_for(1min);
  EXPECT_THAT(of_archive.check(), HasSubstr("cannot be restored"));
}

class RandomProcedures : public Procedures, public testing::WithParamInterface<std::uint64_t> {
 protected:
  RandomProcedures() : Procedures(GetParam()) {}

  void slip() {
    const Folders folders = copies[random().below(copies.size())];
    const std::size_t displaced = archive::count_displaced(place(), "main");
    switch (random().below(7)) {
      case 0:
        start_on({folders[0]});
        try {
          it.rig.found();
        } catch (const Error&) {
          restore_newest();
        }
        break;
      case 1:
        start_on(folders);
        run_for(1min);
        return restore_newest();
      case 2:
        restore_folder(folders, random().chance(0.6));
        break;
      case 3:
        if (displaced == 0) return restore_newest();
        restore_point(archive::load_displaced(place(), "main", 1 + random().below(displaced)),
                      random().chance(0.7));
        break;
      case 4:
        return overlap_backups(static_cast<int>(random().below(80)));
      case 5:
        back_up_into_cold_storage();
        break;
      default:
        back_up(newest());
    }
  }
};

TEST_P(RandomProcedures, LeaveEachPlaceAllThatItHad) {
  for (int slips = 0; slips < 6; ++slips) {
    slip();
    run_for(random().chance(0.3) ? 10s : 50s);
    if (!archive::find_newest(place(), "main")) run_for(1min);
    if (random().chance(0.5)) copy_folders();
  }
  const archive::Restorable last = newest();
  restore_newest();
  run_for(1min);
  EXPECT_TRUE(archive::is_newer(newest().point, last.point));
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomProcedures, sim::seeds(8));

}  // namespace
}  // namespace comove
