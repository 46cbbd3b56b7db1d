#include "log/archive/backup.hpp"
#include "roles/gateway/restore.hpp"
#include "sim/archive/archived.hpp"
#include "sim/world/seeds.hpp"
#include "users/trail_reader.hpp"

namespace comove {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

void strike(Archived& it) {
  Random& random = it.rig.world.random();
  it.rig.store->faults = {.fails = std::array{0.0, 0.0, 0.03, 1.0}[random.below(4)],
                          .garbles = random.chance(0.3) ? 0.2 : 0};
  for (const char* name : kGateways) {
    it.machine(name).conditions.store_delay = random.chance(0.3) ? 40s : 0s;
  }
  // What is damaged is young enough for the gateways to have it, or has a copy.
  const auto names = it.objects(
      std::array{archive::kEntries, archive::kHistory, archive::kIndex}[random.below(3)]);
  if (!names.empty() && random.chance(0.5)) it.rig.store->damage(names.back());
  const std::string victim = kGateways[random.below(3)];
  if (random.chance(0.3)) it.machine(victim).lose_power();
  if (random.chance(0.1)) it.wipe(victim);
  if (random.chance(0.2)) it.machine(victim).pause(30s);
  it.rig.world.run_for(it.rig.world.between(30s, 80s));
  it.machine(victim).reboot();
}

class StoreFaults : public testing::TestWithParam<std::uint64_t> {};

TEST_P(StoreFaults, LoseNothingAndChangeNoAnswer) {
  Archived it(GetParam());
  if (GetParam() % 2 == 0) it.second_url = "second";
  it.start();
  while (it.rig.world.elapsed() < 4 * kSegmentTime) {
    strike(it);
    ASSERT_TRUE(it.await_ready());
    ASSERT_THAT(it.breaches(), IsEmpty());
  }
  it.rig.store->faults = {};
  for (const char* name : kGateways) it.machine(name).conditions = {};
  it.rig.world.run_for(3 * kSegmentTime);
  for (const char* name : kGateways) EXPECT_GT(it.base_of(name), log::kOrigin.index);
  EXPECT_THAT(it.breaches(), IsEmpty());
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
  it.rig.finish({&it.producer});
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreFaults, sim::seeds(4));

TEST(Archive, TheCheckerNoticesAStoreThatLosesWhatItHadConfirmed) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(3 * kSegmentTime);
  ASSERT_THAT(it.breaches(), IsEmpty());
  it.expect_history(it.watcher.steps, it.watcher.results, 30);
  std::string lost;
  archive::Blobs blobs({it.rig.store});
  const auto has_steps = [](const auto& run) { return archive::find_span(run, kStepStream); };
  archive::walk(blobs, it.state().root(), has_steps, [&](const wire::ArchiveRun& leaf) {
    lost = leaf.stem();
    return false;
  });
  it.rig.store->objects.erase(lost + archive::kHistory);
  EXPECT_THAT(it.breaches(), testing::ElementsAre(lost + archive::kHistory));

  it.rig.store->objects.erase(lost + archive::kEntries);
  it.restart();
  EXPECT_FALSE(it.steps()) << "an answer with a hole";
}

TEST(Archive, TheCheckerNoticesAReleaseThatSkipsItsCheck) {
  Archived it(1);
  it.start();
  wire::ArchiveState forged = it.state();
  forged.mutable_plan()->set_local_s(24h / 1s);
  it.write(forged.SerializeAsString());
  it.rig.world.run_for(3 * kSegmentTime);
  const std::string lost = it.objects(archive::kEntries).at(3);
  it.rig.store->damage(lost);
  ASSERT_THAT(it.breaches(), IsEmpty());

  forged = it.state();
  forged.set_released(forged.last());
  it.write(forged.SerializeAsString());
  it.rig.world.run_for(10s);
  EXPECT_THAT(it.breaches(), testing::ElementsAre(lost));
}

TEST(Archive, UploadsAgainWhatAStoreThatIsSetBackHasLost) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(5min);
  const auto earlier = it.rig.store->objects;
  it.rig.world.run_for(70s);
  it.rig.store->objects = earlier;
  it.rig.world.run_for(3 * kSegmentTime);
  EXPECT_GT(it.base_of("g1"), log::kOrigin.index);
  EXPECT_THAT(it.breaches(), IsEmpty());
  it.rig.finish({&it.producer});
}

TEST(Archive, ThatIsLostWholeReleasesNoMoreAndCanBeStartedAnew) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(2 * kSegmentTime);
  it.rig.store->objects.clear();
  const log::Index released = it.state().released();
  it.rig.world.run_for(kSegmentTime);
  EXPECT_EQ(it.state().released(), released);
  EXPECT_THAT(it.status("g1").detail(), HasSubstr("has no restore point"));

  it.write("");
  it.rig.world.run_for(10s);
  const std::vector<wire::Step> left = it.steps().value();
  const log::Index base = it.base_of("g1");
  it.start();
  it.rig.world.run_for(2 * kSegmentTime);
  EXPECT_GT(it.base_of("g1"), base);
  EXPECT_EQ(it.steps().value().at(0).version(), left.at(0).version());
}

TEST(Archive, ANewViewAndTheOldestResultNeedNoStore) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(3 * kSegmentTime);
  for (const char* name : kGateways) it.machine(name).conditions.store_delay = 20min;
  const auto first_of = [&](const char* view) {
    return it.rig.query<wire::Result>(
        [&](Archive& log, auto each, auto done) { return log.first_result(view, {}, each, done); });
  };
  EXPECT_EQ(first_of("default").value().at(0).version(), it.watcher.results.at(0).version());

  std::optional<log::ReadResult> read;
  const Handle reading = it.rig.gateways.at("g1").lock()->gateway.replica().read_marked(
      "result/new", 0, INT64_MAX, 1, [&](const log::ReadResult& result) { read = result; });
  ASSERT_TRUE(it.rig.world.run_until([&] { return read.has_value(); }, 1s));
  EXPECT_EQ(read->error, "");
}

TEST(Archive, PassesOverAnEntryThatNoGatewayHasOnlyOnceTheLogIsFoundedWithoutIt) {
  Archived it(1);
  it.rig.world.run_for(2 * kSegmentTime);
  it.rig.finish({&it.producer});
  for (const char* name : kGateways) {
    it.machine(name).kill();
    auto& disk = it.machine(name).sim_disk();
    disk.flip_bit(log::list_segments(disk).front().text(), 8 * 2000);
  }
  for (const char* name : kGateways) it.machine(name).reboot();
  ASSERT_TRUE(it.await_ready());
  it.start();
  it.rig.world.run_for(2min);
  EXPECT_EQ(it.state().last(), 0U);
  EXPECT_THAT(it.status("g1").detail(), HasSubstr("comove restore"));

  it.rig.restore();
  it.rig.world.run_for(2min);
  EXPECT_TRUE(archive::find_newest(*it.rig.store, "main"));
}

TEST(Archive, LeavesNoGapInTheAuditTrail) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(3min);
  ASSERT_NE(it.state().point(), 0U);
  const auto changes = it.rig.query<wire::Record>(
      [](Archive& log, auto each, auto done) { return log.catalog_changes(each, done); });
  users::TrailReader trail;
  for (const wire::Record& change : changes.value()) trail.take(change);
  EXPECT_THAT(trail.gaps(), IsEmpty());
}

TEST(Archive, HasRoomInAFullCatalog) {
  Catalog catalog;
  wire::CatalogChange filling;
  filling.add_writes()->set_key("book/k");
  filling.mutable_writes(0)->set_value(std::string(Catalog::kMaxBytes - 100, 'x'));
  for (const auto& change : {filling, change_of_archive(catalog, std::string(200, 'x'))}) {
    EXPECT_EQ(catalog.apply(change, {}).outcome().verdict(), wire::CatalogOutcome::MADE);
  }
}

TEST(Archive, AStoreThatIsDownOrHangsDelaysNothingAndNothingIsDeleted) {
  Archived it(1, 1);
  it.rig.store->faults.fails = 1;
  it.machine("g3").conditions.store_delay = 20min;
  it.start();
  it.rig.world.run_for(3 * kSegmentTime);
  for (const char* name : kGateways) EXPECT_EQ(it.base_of(name), log::kOrigin.index);
  EXPECT_THAT(it.status("g1").detail(), HasSubstr("archive: the store is down"));
  EXPECT_GE(it.watcher.results.size(), 30U);
  EXPECT_LT(it.watcher.worst_delay, 1s);

  it.rig.store->faults = {};
  it.rig.world.run_for(5min);
  for (const char* name : kGateways) EXPECT_GT(it.base_of(name), log::kOrigin.index);
  it.rig.store->faults.fails = 1;
  it.wipe("g1");
  it.machine("g1").reboot();
  EXPECT_TRUE(it.await_ready());
  EXPECT_GT(it.base_of("g1"), log::kOrigin.index) << "a refill copies what has been released";
  const Watcher& late = it.rig.watch("late");
  EXPECT_TRUE(it.rig.world.run_until([&] { return late.is_current; }, 2s));
}

TEST(Archive, TakesOverHistoryThatTheGatewaysHadThinned) {
  Archived it(1, 1);
  it.rig.world.run_for(3 * kSegmentTime);
  ASSERT_THAT(log::list_history(it.machine("g1").sim_disk()), testing::Not(IsEmpty()));
  it.start();
  it.rig.world.run_for(5min);
  EXPECT_THAT(log::list_history(it.machine("g1").sim_disk()), IsEmpty());
  it.expect_history(it.watcher.steps, it.watcher.results, 35);
}

TEST(Archive, QuotesExpireBeforeHistoryAndTheirObjectsGo) {
  Archived it(1);
  it.start(20min, 40min);
  it.rig.world.run_for(5min);
  const std::string first_quotes = it.objects(archive::kEntries).front();
  const std::string first_history = it.objects(archive::kHistory).front();
  it.rig.world.run_for(30min);
  EXPECT_FALSE(it.rig.store->objects.contains(first_quotes));
  it.expect_history(it.watcher.steps, it.watcher.results, 30);
  it.rig.world.run_for(30min);
  EXPECT_FALSE(it.rig.store->objects.contains(first_history));
  EXPECT_NEAR(it.steps().value().size(), 41, 2);
  EXPECT_THAT(it.breaches(), IsEmpty());
}

TEST(Archive, AnAttachmentHoldsUpDeletionForHalfAnHourAndOutlivesItsEntry) {
  Archived it(1);
  it.start(5min, 5min);
  it.rig.world.run_for(3min);
  wire::CatalogChange change;
  change.add_writes()->set_key("book/kept");
  change.mutable_writes(0)->set_attachment("positions");
  const Handle changing = it.catalog.change(change, [](const auto&) {});
  it.rig.world.run_for(1min);
  const log::Index after_it = it.state().last();
  it.rig.world.run_for(35min);
  EXPECT_GT(it.state().first_marked(), after_it);
  for (const char* name : kGateways) EXPECT_GT(it.base_of(name), after_it);

  it.rig.store->faults.fails = 1;
  std::optional<log::ReadResult> read;
  const auto revision =
      static_cast<std::int64_t>(it.catalog.copy().find("book/kept")->attached_in());
  const Handle reading = it.rig.gateways.at("g1").lock()->gateway.replica().read_marked(
      kCatalogStream, revision, revision, 1000,
      [&](const log::ReadResult& result) { read = result; });
  ASSERT_TRUE(it.rig.world.run_until([&] { return read.has_value(); }, 1s));
  EXPECT_THAT(read->records.at(0).payload, HasSubstr("positions"));
}

TEST(Archive, ARangeStartsNearItsVersionButBeforeAnyQuoteThatCountsForIt) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(4 * kSegmentTime);
  const auto summary = it.rig.query<wire::Summary>(
      [](Archive& log, auto each, auto done) { return log.summary(each, done); });
  for (const std::size_t minute : {5, 15, 25, 35, 42}) {
    const Version version = to_version(it.watcher.steps.at(minute).version());
    const auto from = it.rig.query<std::int64_t>([&](Archive& log, auto each, auto done) {
      return log.position(
          version, [each](std::int64_t found) { each(found); }, done);
    });
    const auto records = it.rig.query<wire::Record>([&](Archive& log, auto each, auto done) {
      return log.records(summary->at(0), each, done, nullptr, true, nullptr, from.value().at(0));
    });
    std::vector<UnixNanos> times;
    std::vector<Quote> quotes;
    for (const wire::Record& record : records.value()) {
      unpack_quotes(record.quotes().packed(), kMaxSymbols, quotes);
      for (const Quote& quote : quotes) times.push_back(quote.time);
    }
    EXPECT_LE(times.at(0), version - 55s);
    EXPECT_GE(times.at(0), version - (minute < 30 ? 2min : 12min));
  }
}

TEST(Archive, IsLeftAloneByAnotherLog) {
  Archived owner(1);
  owner.start();
  owner.rig.world.run_for(1min);
  Archived other(2);
  other.rig.store->objects = owner.rig.store->objects;
  other.start();
  other.rig.world.run_for(1min);
  EXPECT_EQ(other.rig.store->objects, owner.rig.store->objects);
  EXPECT_THAT(other.status("g1").detail(), HasSubstr("belongs to log"));
}

TEST(Archive, ABackupOutlivesEveryMachineAndTheArchive) {
  Archived it(1);
  it.start();
  it.rig.world.run_for(20min);
  const Rig::Stored before = it.rig.finish({&it.producer});
  const auto live_steps = it.watcher.steps;
  const auto live_results = it.watcher.results;
  it.rig.world.run_for(1min);

  const auto backup = std::make_shared<sim::ObjectStore>(it.rig.world.random());
  const archive::Restorable newest = archive::load_newest(*it.rig.store, "main");
  EXPECT_GT(archive::back_up({it.rig.store}, newest, 7, backup).objects, 40U);
  EXPECT_EQ(archive::back_up({it.rig.store}, newest, 7, backup).objects, 0U);
  for (const char* name : kGateways) it.wipe(name);
  it.rig.store->objects = backup->objects;
  const wire::ArchivePlan& plan = newest.point.state().plan();
  restore_from_archive(it.machine("g1").sim_disk(), it.rig.cluster,
                       archive::load_newest(*backup, "main"), {plan.url(), plan.region()},
                       RestoreUse::kTakeOver, 2);
  for (const char* name : kGateways) it.machine(name).reboot();
  it.rig.world.run_for(10s);
  EXPECT_EQ(it.status("g1").state(), "no log");
  it.rig.found();
  ASSERT_TRUE(it.await_ready());

  it.rig.read_from("later");
  EXPECT_EQ(it.rig.read_log().bids, before.bids);
  it.expect_history(live_steps, live_results, 19);
  it.rig.world.run_for(2min);
  const wire::RestorePoint next = archive::load_newest(*it.rig.store, "main").point;
  EXPECT_TRUE(wire::descends_from(next.lineage(), newest.point.lineage().identity()));
}

}  // namespace
}  // namespace comove
