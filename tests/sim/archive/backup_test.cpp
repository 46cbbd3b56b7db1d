// Backups, and `verify` on them and on the archive.
#include "log/archive/backup.hpp"

#include <deque>

#include "log/storage/eras.hpp"
#include "sim/archive/archived.hpp"

namespace comove {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class Backups : public testing::Test {
 protected:
  archive::Restorable newest() const { return archive::load_newest(*it.rig.store, "main"); }

  archive::Tally back_up(std::uint32_t format = wire::own_formats().newest) {
    return archive::back_up({it.rig.store}, newest(), format, backup);
  }

  void expect_refused(const archive::Restorable& from, const char* reason) {
    const auto before = backup->objects;
    EXPECT_THAT([&] { archive::back_up({it.rig.store}, from, 7, backup); },
                ThrowsMessage<Error>(HasSubstr(reason)));
    EXPECT_EQ(backup->objects, before);
  }

  /// Expects every entry from the log's first on, each once.
  void expect_whole() {
    EXPECT_THAT(it.damage_in(backup), IsEmpty());
    const wire::ArchiveState state = archive::load_newest(*backup, "main").point.state();
    EXPECT_EQ(state.last(), it.state().last());
    ASSERT_EQ(state.first_whole(), log::kOrigin.index + 1);
    archive::Blobs blobs({backup});
    log::Selection rest{state.first_whole(), state.last(), 1 << 20};
    while (rest.first <= rest.last) {
      const auto read =
          archive::read_some(blobs, *blobs.get<wire::ArchiveRuns>(state.root()), rest);
      ASSERT_EQ(read.error, "");
      for (const log::Entry& entry : read.entries) ASSERT_EQ(entry->index(), rest.first++);
      ASSERT_EQ(rest.first, read.next);
    }
  }

  void run_for(Duration time) { it.rig.world.run_for(time); }

  Archived it{1};
  std::shared_ptr<sim::ObjectStore> backup =
      std::make_shared<sim::ObjectStore>(it.rig.world.random());
};

TEST_F(Backups, KeepWhatTheArchiveLetsExpire) {
  it.start(6min, 8min);
  for (int i = 0; i < 8; ++i) {
    run_for(4min);
    EXPECT_THAT(back_up().damaged, IsEmpty());
  }
  ASSERT_GT(it.state().first_marked(), 100U);
  expect_whole();
}

TEST_F(Backups, KeepWhatALostArchiveHad) {
  it.start();
  run_for(2 * kSegmentTime);
  back_up();
  it.rig.store->objects.clear();
  it.write("");
  run_for(1min);
  it.start();
  run_for(2min);
  ASSERT_GT(it.state().first_marked(), log::kOrigin.index + 1);
  back_up();
  expect_whole();
}

TEST_F(Backups, RefuseAnArchiveThatNoLongerReachesThem) {
  it.start(15min, 20min);
  run_for(2min);
  back_up();
  run_for(18min);
  expect_refused(newest(), "no longer has the quotes");
  run_for(7min);
  expect_refused(newest(), "no longer has the history");
}

TEST_F(Backups, RefuseADrillAndALogThatWentBackButNotOneThatTookOver) {
  it.start();
  run_for(2min);
  const archive::Restorable early = newest();
  run_for(2min);
  back_up();
  run_for(2min);
  const auto restored = [](archive::Restorable from, const std::string& url) {
    wire::Lineage& log = *from.point.mutable_lineage();
    log.add_ancestors(log.identity());
    log.set_identity(1);
    from.point.mutable_state()->mutable_plan()->set_url(url);
    return from;
  };
  expect_refused(restored(newest(), "its own"), "is of log");
  expect_refused(restored(early, it.url), "entries that the log lacks");
  archive::Restorable diverged = restored(newest(), it.url);
  log::note_era(*diverged.checkpoint.mutable_eras(), early.checkpoint.index() + 1, 77);
  expect_refused(diverged, "entries that the log lacks");
  archive::back_up({it.rig.store}, restored(newest(), it.url), 7, backup);
  expect_refused(newest(), "is of log");
}

TEST_F(Backups, KeepTheWayBackFromAnUpgrade) {
  it.start();
  run_for(2min);
  const log::Index before = newest().checkpoint.index();
  back_up();
  for (int i = 0; i < 3; ++i) {
    run_for(1min);
    back_up(wire::own_formats().newest + 1);
  }
  const archive::Restorable found = archive::load_newest(*backup, "main");
  EXPECT_EQ(found.checkpoint.index(), before);
  EXPECT_EQ(found.passed_over, "");
  EXPECT_EQ(found.later_format, wire::own_formats().newest + 1);
  EXPECT_THROW(it.damage_in(backup), Error);
}

TEST_F(Backups, ReadNoEarlierQuotesAndPutBackThoseThatAreMissing) {
  it.start();
  run_for(3min);
  back_up();
  const auto quotes = it.objects(archive::kEntries);
  backup->cold = {quotes.begin() + 1, quotes.end()};
  backup->objects.erase(quotes.front());
  run_for(1min);
  backup->before_call = [&](const std::string& name) { EXPECT_FALSE(backup->cold.contains(name)); };
  back_up();
  backup->before_call = nullptr;
  EXPECT_EQ(archive::verify(backup, "main").tally.cold, quotes.size() - 1);
  backup->cold.clear();
  expect_whole();
}

TEST_F(Backups, HaveAllElseIfTheArchiveHasLostAnIndex) {
  it.start();
  run_for(20min);
  const std::string index = it.objects(archive::kIndex).at(31);
  for (const std::string& name : {index, archive::copy_of(index)})
    it.rig.store->objects.erase(name);
  EXPECT_EQ(back_up().damaged.at(0).object(), index);
  EXPECT_THAT(it.damage_in(backup), ElementsAre(index, archive::copy_of(index)));
}

TEST_F(Backups, MendAnIndexOfAnArchiveThatHasExpired) {
  it.start();
  ASSERT_TRUE(it.rig.world.run_until([&] { return it.objects(archive::kIndex).size() > 66; }, 1h));
  archive::Restorable expired = newest();
  archive::Blobs blobs({it.rig.store});
  const auto first = archive::locate(blobs, it.state().root(), it.state().first_marked());
  expired.point.mutable_state()->set_first_marked(first.run->last() + 1);
  expired.point.mutable_state()->set_first_whole(first.run->last() + 1);
  archive::back_up({it.rig.store}, expired, 7, backup);
  const std::string index = it.objects(archive::kIndex).at(63);
  for (const std::string& name : {index, archive::copy_of(index)})
    it.rig.store->objects.erase(name);
  EXPECT_THAT(it.damage_in(it.rig.store), Contains(index));
  EXPECT_THAT(it.damage_in(it.rig.store, backup), IsEmpty());
  EXPECT_THAT(it.damage_in(it.rig.store), IsEmpty());
}

/// Plays the archive's later objects to a slow reader, as of a minute later at every 20th call.
class ExpiringArchive : public Backups {
 protected:
  ExpiringArchive() {
    it.start(20min, 21min);
    run_for(23min);
    replayed->objects = it.rig.store->objects;
    for (int i = 0; i < 5; ++i) {
      run_for(1min);
      later.push_back(it.rig.store->objects);
    }
    replayed->before_call = [this, calls = 0](const std::string&) mutable {
      if (++calls % 20 != 0 || later.empty()) return;
      replayed->objects = later.front();
      later.pop_front();
    };
  }

  std::shared_ptr<sim::ObjectStore> replayed =
      std::make_shared<sim::ObjectStore>(it.rig.world.random());
  std::deque<std::map<std::string, std::string>> later;
};

TEST_F(ExpiringArchive, IsNotCalledDamaged) {
  EXPECT_THAT(it.damage_in(replayed), IsEmpty());
  EXPECT_THAT(later, IsEmpty());
}

TEST_F(ExpiringArchive, GetsAFirstBackup) {
  const archive::Restorable from = archive::load_newest(*replayed, "main");
  EXPECT_THAT(archive::back_up({replayed}, from, 7, backup).damaged, IsEmpty());
  EXPECT_THAT(it.damage_in(backup), IsEmpty());
  EXPECT_GT(archive::load_newest(*backup, "main").point.state().first_marked(),
            from.point.state().first_marked());
}

TEST_F(Backups, AnyDamageIsNamedAndIsMendedFromTheOtherPlace) {
  it.start();
  run_for(2min);
  back_up();
  run_for(1min);
  back_up();
  const auto sound = backup->objects;
  for (const auto& [name, content] : sound) {
    if (name.starts_with("main/backup-")) continue;  // A ticket holds nothing.
    for (const char harm : {'f', 'c', 'a', 'm'}) {
      if (name == "main/restore-0" && harm == 'm') continue;  // The second backup has outdone it.
      backup->objects = sound;
      if (harm == 'f') backup->damage(name);
      if (harm == 'c') backup->objects[name].pop_back();
      if (harm == 'a') backup->objects[name].push_back('x');
      if (harm == 'm') backup->objects.erase(name);
      EXPECT_THAT(it.damage_in(backup), ElementsAre(name)) << harm;
      EXPECT_EQ(archive::load_newest(*backup, "main").checkpoint.index(), it.state().last());
      EXPECT_THAT(it.damage_in(backup, it.rig.store), IsEmpty()) << name << harm;
      EXPECT_THAT(it.damage_in(backup), IsEmpty()) << name << harm;
    }
  }
}

TEST_F(Backups, AnArchiveThatHasLostItsNewestPointSaysSo) {
  it.start();
  run_for(3min);
  const archive::Restorable lost = newest();
  it.rig.store->objects.erase(lost.point.checkpoint().object());
  EXPECT_THAT(it.damage_in(it.rig.store), Contains(lost.point.checkpoint().object()));
  EXPECT_THAT(newest().passed_over, HasSubstr(lost.point.checkpoint().object()));
  EXPECT_LT(newest().checkpoint.index(), lost.checkpoint.index());
}

}  // namespace
}  // namespace comove
