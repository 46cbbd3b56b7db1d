// What the gateways do about an archive that is damaged, full, too weak or taken over.
#include "log/archive/ownership.hpp"
#include "log/storage/checkpoints.hpp"
#include "sim/archive/archived.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

/// Loses every object of the upload that has this index.
void lose_upload(sim::ObjectStore& store, const std::string& index) {
  const std::string stem = index.substr(0, index.rfind('.'));
  std::erase_if(store.objects, [&](const auto& each) { return each.first.starts_with(stem); });
}

TEST(Upkeep, OneFolderReleasesOnlyWhatHasExpired) {
  Archived it(1);
  it.url = "folder";
  it.start({}, 40min);
  it.rig.world.run_for(3 * kSegmentTime);
  EXPECT_EQ(it.state().released(), 0U);
  for (const char* name : kGateways) EXPECT_EQ(it.base_of(name), log::kOrigin.index);
  it.rig.world.run_for(2 * kSegmentTime);
  EXPECT_GT(it.base_of("g1"), log::kOrigin.index);
  EXPECT_LT(it.base_of("g1"), it.state().first_whole() + 20);
}

TEST(Upkeep, TwoFoldersMendEachOtherLongAfterTheGatewaysHaveLetGo) {
  Archived it(1);
  it.url = "folder";
  it.second_url = "second";
  it.start();
  it.rig.world.run_for(2 * kSegmentTime);
  ASSERT_GT(it.base_of("g1"), log::kOrigin.index);
  const auto indexes = it.objects(archive::kIndex);
  for (const std::size_t upload : {2, 3, 4, 31}) lose_upload(*it.rig.store, indexes.at(upload));
  it.rig.second_store->damage(it.objects(archive::kEntries).at(8));
  it.restart();
  it.expect_history(it.watcher.steps, it.watcher.results, 20);
  ASSERT_THAT(it.damage_in(it.rig.store), Not(IsEmpty()));
  it.rig.world.run_for(6min);
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
  EXPECT_THAT(it.damage_in(it.rig.second_store), IsEmpty());
  EXPECT_THAT(it.status("g1").detail(), Not(HasSubstr("archive")));
}

TEST(Upkeep, ASecondPlaceThatIsEmptiedIsNotTakenForSound) {
  Archived it(1);
  it.second_url = "second";
  it.start();
  it.rig.world.run_for(5min);
  it.rig.second_store->objects.clear();
  const log::Index released = it.state().released();
  it.rig.world.run_for(5min);
  EXPECT_EQ(it.state().released(), released);
  EXPECT_THAT(it.status("g1").detail(), HasSubstr("second has no restore point"));
}

TEST(Upkeep, HistoryIsReadAndMadeAgainFromTheEntries) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(2 * kSegmentTime);
  ASSERT_GT(it.base_of("g1"), log::kOrigin.index);
  const auto copy = std::make_shared<sim::ObjectStore>(*it.rig.store);
  for (const std::string& name : it.objects(archive::kHistory)) copy->objects.erase(name);
  const archive::Restorable newest = archive::load_newest(*copy, "main");
  EXPECT_THAT(archive::find_lost_state(copy, newest), IsEmpty());
  for (const std::string& name : it.objects(archive::kEntries)) copy->objects.erase(name);
  EXPECT_THAT(archive::find_lost_state(copy, newest), Not(IsEmpty()));

  for (const std::string& name : it.objects(archive::kHistory)) it.rig.store->damage(name);
  it.restart();
  it.expect_history(it.watcher.steps, it.watcher.results, 20);
  it.rig.world.run_for(2 * kSegmentTime);
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
}

class PlaceThatIsDown : public testing::TestWithParam<bool> {};

TEST_P(PlaceThatIsDown, StopsNoUploadAndCatchesUpBeforeAnyRelease) {
  Archived it(1);
  it.second_url = "second";
  const auto down = GetParam() ? it.rig.store : it.rig.second_store;
  const auto other = GetParam() ? it.rig.second_store : it.rig.store;
  const auto reach_of = [](ObjectStore& place) {
    return archive::load_newest(place, "main").point.state().last();
  };
  it.start(15min);
  it.rig.world.run_for(5min);
  const wire::ArchiveState before = it.state();
  down->faults.fails = 1;
  it.rig.world.run_for(3 * kSegmentTime);
  EXPECT_GT(reach_of(*other), before.last() + 300);
  EXPECT_THAT(it.damage_in(other), IsEmpty());
  EXPECT_EQ(it.state().released(), before.released());
  EXPECT_THAT(it.status("g1").detail(), HasSubstr("uploads go only to"));

  // Whichever a restore finds must be whole at every moment.
  down->faults = {};
  const log::Index missed = it.state().last();
  for (int turn = 0; turn < 40; ++turn) {
    EXPECT_THAT(it.damage_in(down), IsEmpty());
    EXPECT_THAT(it.breaches(), IsEmpty());
    it.rig.world.run_for(20s);
  }
  EXPECT_GT(reach_of(*down), missed);
  EXPECT_GT(it.state().released(), missed);
  EXPECT_THAT(it.status("g1").detail(), Not(HasSubstr("archive")));
}

TEST_P(PlaceThatIsDown, InTurnsWithTheOtherLosesNothing) {
  Archived it(GetParam() ? 2 : 3);
  it.second_url = "second";
  it.start();
  it.rig.world.run_for(2min);
  const std::array places{it.rig.store, it.rig.second_store};
  Random& random = it.rig.world.random();
  for (int round = 0; round < 30; ++round) {
    for (const auto& place : places)
      place->faults.fails = std::array{0., 0., 0.05, 1.}[random.below(4)];
    it.rig.world.run_for(it.rig.world.between(10s, 3min));
    for (const auto& place : places) place->faults = {};
    for (const auto& place : places) ASSERT_THAT(it.damage_in(place), IsEmpty());
    ASSERT_THAT(it.breaches(), IsEmpty());
  }
  it.rig.world.run_for(kSegmentTime);
  EXPECT_FALSE(it.state().has_lag());
  EXPECT_GT(it.base_of("g1"), log::kOrigin.index);
}

INSTANTIATE_TEST_SUITE_P(Either, PlaceThatIsDown, testing::Bool());

/// The parameter says whether it is the first of the two.
class PlaceThatIsFull : public testing::TestWithParam<bool> {
 protected:
  PlaceThatIsFull() {
    it.second_url = "second";
    it.start();
    it.rig.world.run_for(30min);
  }

  static log::Index reach_of(ObjectStore& place) {
    return archive::load_newest(place, "main").point.state().last();
  }

  /// Whichever place a restore finds must be whole at every moment.
  void run_and_check(int turns) {
    while (turns-- > 0) {
      it.rig.world.run_for(20s);
      for (const auto& place : {full, other}) ASSERT_THAT(it.damage_in(place), IsEmpty());
    }
  }

  void expect_to_heal() {
    full->faults = other->faults = {};
    const log::Index missed = it.state().last();
    it.rig.world.run_for(1min);
    run_and_check(30);
    EXPECT_FALSE(it.state().has_lag());
    EXPECT_GT(std::min(reach_of(*full), reach_of(*other)), missed);
    EXPECT_THAT(it.breaches(), IsEmpty());
  }

  Archived it{1};
  std::shared_ptr<sim::ObjectStore> full = GetParam() ? it.rig.store : it.rig.second_store;
  std::shared_ptr<sim::ObjectStore> other = GetParam() ? it.rig.second_store : it.rig.store;
};

TEST_P(PlaceThatIsFull, StopsNoUploadToTheOtherAndNothingIsReleased) {
  full->faults.is_full = true;
  const wire::ArchiveState before = it.state();
  run_and_check(30);
  EXPECT_GT(reach_of(*other), before.last() + 100);
  EXPECT_EQ(it.state().released(), before.released());
  EXPECT_THAT(it.status("g1").detail(), HasSubstr("the store is full"));
  expect_to_heal();
}

TEST_P(PlaceThatIsFull, WhileItCatchesUpIsEmptiedOfWhatItsRestorePointDoesNotNeed) {
  full->faults.fails = 1;
  it.rig.world.run_for(5min);
  full->faults = {.is_full = true};
  const std::size_t before = full->objects.size();
  wire::ArchiveState lowered = it.state();
  ASSERT_TRUE(lowered.has_lag());
  lowered.mutable_plan()->set_history_s(60);
  it.write(lowered.SerializeAsString());
  it.rig.world.run_for(20min);
  EXPECT_LT(full->objects.size(), before / 2);
  EXPECT_THAT(archive::find_lost_state(full, archive::load_newest(*full, "main")), IsEmpty());
  EXPECT_THAT(it.damage_in(other), IsEmpty());
  expect_to_heal();
}

TEST_P(PlaceThatIsFull, LetsTheOtherCatchUpAndTakeTheUploads) {
  other->faults.fails = 1;
  it.rig.world.run_for(40min);
  other->faults = {};
  full->faults.is_full = true;
  const log::Index before = it.state().last();
  run_and_check(15);
  EXPECT_GT(reach_of(*other), before);
  expect_to_heal();
}

INSTANTIATE_TEST_SUITE_P(Either, PlaceThatIsFull, testing::Bool());

class PlacesThatFillUp : public testing::TestWithParam<std::uint64_t> {};

TEST_P(PlacesThatFillUp, AndFailInTurnsWhileThingsExpireCanAlwaysBeRestoredFrom) {
  Archived it(GetParam());
  it.second_url = "second";
  it.start(5min, 10min);
  it.rig.world.run_for(2min);
  const std::array places{it.rig.store, it.rig.second_store};
  Random& random = it.rig.world.random();
  for (int round = 0; round < 20; ++round) {
    for (const auto& place : places) {
      place->faults = {.fails = std::array{0., 0., 0., 0.05, 1.}[random.below(5)],
                       .is_full = random.chance(0.3)};
    }
    it.rig.world.run_for(it.rig.world.between(10s, 5min));
    for (const auto& place : places) place->faults = {};
    for (const auto& place : places) {
      ASSERT_THAT(archive::find_lost_state(place, archive::load_newest(*place, "main")), IsEmpty());
    }
  }
  it.rig.world.run_for(kSegmentTime);
  EXPECT_FALSE(it.state().has_lag());
  EXPECT_GT(it.state().first_marked(), log::kOrigin.index + 1);
  for (const auto& place : places) EXPECT_THAT(it.damage_in(place), IsEmpty());
  EXPECT_THAT(it.breaches(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlacesThatFillUp, sim::seeds(4));

/// After a restore, only the archive has the positions of two books.
class ArchivedBook : public testing::Test {
 protected:
  ArchivedBook() {
    it.start();
    it.rig.world.run_for(1min);
    for (const char* key : {"book/lost", "book/sound"}) {
      wire::CatalogChange change;
      change.add_writes()->set_key(key);
      change.mutable_writes(0)->set_attachment(key);
      const Handle changing = it.catalog.change(change, [](const auto&) {});
      it.rig.world.run_for(1min);
      if (uploads.empty()) uploads = it.objects(archive::kIndex);
      places.emplace_back(it.catalog.copy().find(key)->attached_in(), key);
    }
    for (const char* name : kGateways) it.wipe(name);
    restore_from_archive(it.machine("g1").sim_disk(), it.rig.cluster,
                         archive::load_newest(*it.rig.store, "main"), {it.url},
                         RestoreUse::kReadOnly, 2);
    for (const char* name : kGateways) it.machine(name).reboot();
    it.rig.found();
    EXPECT_TRUE(it.await_ready());
    it.rig.read_from("later");
  }

  /// As a publisher does. Nothing if the query fails.
  std::optional<std::vector<std::string>> read_both() {
    const auto records = it.rig.query<wire::Record>([&](Archive& log, auto each, auto done) {
      return log.catalog_entries(places, each, done);
    });
    if (!records) return {};
    std::vector<std::string> found;
    for (const wire::Record& record : *records) {
      wire::CatalogChange change;
      change.ParseFromString(record.catalog());
      found.push_back(change.writes(0).attachment());
    }
    return found;
  }

  Archived it{1};
  /// The indexes of those up to the first book's.
  std::vector<std::string> uploads;
  std::vector<std::pair<std::uint64_t, std::string>> places;
};

TEST_F(ArchivedBook, WhoseObjectsAreLostIsLeftOutUntilTheyAreBack) {
  const auto sound = it.rig.store->objects;
  for (const std::string& index : uploads) {
    for (const char* kind : {archive::kEntries, archive::kHistory}) {
      it.rig.store->objects.erase(index.substr(0, index.rfind('.')) + kind);
    }
  }
  EXPECT_THAT(read_both(), testing::Optional(testing::ElementsAre("book/sound")));
  it.rig.store->objects.insert(sound.begin(), sound.end());
  EXPECT_THAT(read_both(), testing::Optional(testing::ElementsAre("book/lost", "book/sound")));
}

TEST_F(ArchivedBook, IsNotCalledLostWhileItsPlaceIsDownOrEmpty) {
  it.rig.store->faults.fails = 1;
  EXPECT_EQ(read_both(), std::nullopt);
  it.rig.store->faults = {};
  const auto sound = std::exchange(it.rig.store->objects, {});
  EXPECT_EQ(read_both(), std::nullopt);
  it.rig.store->objects = sound;
  EXPECT_THAT(read_both(), testing::Optional(testing::SizeIs(2)));
}

TEST(Upkeep, DamageThatNoCopyMendsIsShownByEveryGatewayUntilItIsPutRight) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(10min);
  const std::string name = it.objects(archive::kEntries).at(2);
  const std::string sound = it.rig.store->objects.at(name);
  it.rig.store->damage(name);
  it.rig.world.run_for(3min);
  it.restart();
  for (const char* gateway : kGateways) EXPECT_THAT(it.status(gateway).detail(), HasSubstr(name));
  it.rig.store->objects[name] = sound;
  it.rig.world.run_for(1min);
  EXPECT_THAT(it.status("g1").detail(), Not(HasSubstr("archive")));
}

/// The place, the first and last upload that it loses, and whether the gateways' caches go too.
using Loss = std::tuple<const char*, std::pair<std::size_t, std::size_t>, bool>;
class LostUploads : public testing::TestWithParam<Loss> {};

TEST_P(LostUploads, AreMadeAgainWithTheirIndexes) {
  const auto [url, uploads, restarts] = GetParam();
  Archived it(1);
  it.url = url;
  it.start();
  it.rig.world.run_until([&] { return it.objects(archive::kIndex).size() == 34; }, 30min);
  it.rig.world.run_for(1s);
  const auto indexes = it.objects(archive::kIndex);
  for (auto i = uploads.first; i <= uploads.second; ++i) lose_upload(*it.rig.store, indexes.at(i));
  if (restarts) it.restart();
  it.rig.world.run_for(8min);
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
  EXPECT_THAT(it.status("g1").detail(), Not(HasSubstr("archive")));
  EXPECT_THAT(it.breaches(), IsEmpty());
  it.restart();
  it.rig.finish({&it.producer});
}

INSTANTIATE_TEST_SUITE_P(Upkeep, LostUploads,
                         testing::Values(Loss{"https://bucket", {31, 31}, false},
                                         Loss{"https://bucket", {31, 31}, true},
                                         Loss{"https://bucket", {30, 33}, true},
                                         Loss{"folder", {31, 31}, true},
                                         Loss{"folder", {0, 33}, true}));

TEST(Upkeep, AFullStoreIsEmptiedOfWhatExpires) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(30min);
  it.rig.store->faults.is_full = true;
  const std::size_t before = it.objects(archive::kEntries).size();
  wire::ArchiveState lowered = it.state();
  lowered.mutable_plan()->set_history_s(60);
  it.write(lowered.SerializeAsString());
  it.rig.world.run_for(10min);
  EXPECT_LT(it.objects(archive::kEntries).size(), before / 4);
  // The restore point is stuck, and still has its window.
  const archive::Restorable stuck = archive::load_newest(*it.rig.store, "main");
  archive::Blobs blobs({it.rig.store});
  const auto is_kept = [&](const wire::ArchiveRun& run) {
    return archive::is_kept(run, log::kept_marks(stuck.checkpoint));
  };
  archive::walk(blobs, stuck.point.state().root(), is_kept, [&](const wire::ArchiveRun& leaf) {
    EXPECT_TRUE(it.rig.store->objects.contains(leaf.stem() + archive::kHistory));
    return true;
  });
  it.rig.store->faults = {};
  it.rig.world.run_for(2min);
  EXPECT_GT(it.state().point(), stuck.checkpoint.index());
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
}

TEST(Upkeep, AnUploadThatIsCutShortLeavesNothing) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(2min);
  std::string orphan;
  it.rig.store->before_call = [&](const std::string& name) {
    if (!orphan.empty() || !name.ends_with(archive::kEntries) ||
        it.rig.store->objects.contains(name)) {
      return;
    }
    orphan = name.substr(0, name.rfind('.')) + archive::kHistory;
    it.rig.store->faults.fails = 1;
  };
  it.rig.world.run_for(1min);
  ASSERT_TRUE(it.rig.store->objects.contains(orphan));
  it.restart();
  it.rig.store->faults = {};
  it.rig.world.run_for(3min);
  EXPECT_FALSE(it.rig.store->objects.contains(orphan));
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
}

TEST(Upkeep, AGatewayWithRoomIsReadyWhileMostAreFull) {
  Archived it(1);
  for (const char* name : kGateways) it.machine(name).sim_disk().faults.capacity_bytes = 1 << 20;
  it.rig.world.run_for(1min);
  EXPECT_FALSE(it.status("g3").follows_log());
  it.machine("g3").kill();
  it.machine("g3").sim_disk().faults = {};
  it.machine("g3").reboot();
  it.rig.world.run_for(20s);
  EXPECT_EQ(it.status("g3").state(), "disk error");
  EXPECT_TRUE(it.status("g3").follows_log());
}

TEST(Upkeep, ALosersUploadIsDeleted) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(2min);
  for (const char* name : kGateways) it.machine(name).conditions.store_delay = 15s;
  it.rig.world.run_for(3min);
  const auto count_unused = [&] {
    std::size_t unused = it.objects(archive::kEntries).size();
    archive::Blobs blobs({it.rig.store});
    archive::walk(blobs, it.state().root(), archive::reaching(0),
                  [&](const wire::ArchiveRun&) { return --unused, true; });
    return unused;
  };
  for (const char* name : kGateways) it.machine(name).conditions.store_delay = {};
  EXPECT_TRUE(it.rig.world.run_until([&] { return count_unused() == 0; }, 5min));
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
}

archive::History heir_of(const archive::Restorable& from, wire::LogIdentity identity) {
  archive::History heir = archive::history_of(from);
  heir.lineage.add_ancestors(heir.lineage.identity());
  heir.lineage.set_identity(identity);
  return heir;
}

/// The fence comes at the old cluster's call of that number, in a turn that also deletes.
class TakeOver : public testing::TestWithParam<int> {};

TEST_P(TakeOver, LeavesTheOldClusterNothingToAddOrDelete) {
  Archived it(1);
  it.start(3min, 3min);
  ASSERT_TRUE(it.rig.world.run_until([&] { return it.state().first_marked() > 150; }, 30min));
  ASSERT_THAT(it.state().doomed(), Not(IsEmpty()));
  sim::ObjectStore& store = *it.rig.store;
  archive::Restorable from = archive::load_newest(store, "main");
  int calls = 0;
  store.before_call = [&](const std::string&) {
    if (calls++ != GetParam()) return;
    try {
      archive::take_over(store, "main", heir_of(from, 1));
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("run this again"));
      from = archive::load_newest(store, "main");
      archive::take_over(store, "main", heir_of(from, 2));
    }
  };
  it.rig.world.run_for(2min);
  const auto fenced = store.objects;
  it.rig.world.run_for(3min);
  EXPECT_EQ(store.objects, fenced);
  EXPECT_THAT(it.status("g1").detail(), HasSubstr("has taken it over"));
  archive::Blobs blobs({it.rig.store});
  archive::Inspection inspection(blobs, blobs.stores(), archive::Inspection::Mode::kRead);
  inspection.check(from.point.state(), {0, from.checkpoint.index()});
  EXPECT_THAT(inspection.tally.damaged, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Upkeep, TakeOver, testing::Range(0, 30, 5));

TEST(Upkeep, OfTwoLogsThatFindAPlaceFreeOnlyOneGetsIt) {
  Random random(1);
  sim::ObjectStore store(random);
  wire::Lineage first;
  wire::Lineage second;
  first.set_identity(1);
  second.set_identity(2);
  bool has_come = false;
  store.before_call = [&](const std::string& name) {
    if (name == "main/restore-0" && !std::exchange(has_come, true)) {
      archive::claim(store, "main", {second});
    }
  };
  EXPECT_THROW(archive::claim(store, "main", {first}), Error);
  EXPECT_EQ(archive::read_owner(store, "main")->identity(), 2U);
}

}  // namespace
}  // namespace comove
