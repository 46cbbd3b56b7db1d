// Books and pages of alerts while retention deletes the changes that logged them.
#include <gtest/gtest-spi.h>

#include "log/storage/checkpoints.hpp"
#include "roles/gateway/attachments/files.hpp"
#include "sim/archive/archived.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

/// Has no archive unless it is started.
struct Booked : Archived {
  struct Put {
    std::uint64_t revision = 0;
    std::string positions;
    /// The last version to which it applied.
    std::int64_t until = INT64_MAX;
  };

  explicit Booked(std::uint64_t seed, std::uint32_t format = wire::kFormat8)
      : Archived(seed, 0, format) {}

  wire::CatalogOutcome make(const wire::CatalogChange& change) {
    wire::CatalogOutcome outcome;
    const Handle changing = catalog.change(change, [&](const auto& it) { outcome = it; });
    EXPECT_TRUE(rig.world.run_until([&] { return outcome.revision() != 0; }, 1min));
    EXPECT_EQ(outcome.verdict(), wire::CatalogOutcome::MADE);
    return outcome;
  }

  void put(const std::string& name) {
    wire::CatalogChange change;
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key("book/" + name);
    entry.set_attachment(fmt::format("positions {} of {}", ++puts, name));
    const wire::CatalogOutcome outcome = make(change);
    std::vector<Put>& past = books[entry.key()];
    if (!past.empty()) past.back().until = outcome.sealed();
    past.push_back({outcome.revision(), entry.attachment()});
  }

  void drop(const std::string& name) {
    wire::CatalogChange change;
    change.add_writes()->set_key("book/" + name);
    change.mutable_writes(0)->set_removed(true);
    make(change);
    books.erase("book/" + name);
  }

  /// Restarts the gateways with these limits, and does not wait for them.
  void limit(std::uint64_t all_bytes, std::uint64_t quote_bytes = 0) {
    rig.cluster.tuning.retention_bytes = all_bytes;
    rig.cluster.tuning.retention_quote_bytes = quote_bytes;
    for (const char* name : kGateways) {
      machine(name).kill();
      machine(name).reboot();
    }
  }

  log::Status log_of(const char* name) {
    return rig.gateways.at(name).lock()->gateway.replica().status();
  }

  /// Damage to its files may take what no other gateway has, in its log or beside it.
  void excuse_sole_copies(std::string_view victim) {
    for (const auto& [key, past] : books) {
      for (const Put& each : past) {
        const auto has_it = [&](const char* name) {
          const auto first =
              rig.gateways.at(name).lock()->gateway.replica().first_key(kCatalogStream);
          return name != victim && (std::cmp_less_equal(first.value_or(INT64_MAX), each.revision) ||
                                    std::ranges::count(carried_by(name), each.positions) != 0);
        };
        if (each.until != INT64_MAX && std::ranges::none_of(kGateways, has_it)) {
          excused.insert(each.positions);
        }
      }
    }
  }

  /// Runs until every gateway has deleted all that it has now.
  void outlast() {
    ASSERT_TRUE(await_ready());
    const log::Index end = log_of("g1").applied;
    const auto has_deleted = [&](const char* name) { return log_of(name).first_marked > end; };
    for (int minute = 0; !std::ranges::all_of(kGateways, has_deleted); ++minute) {
      ASSERT_LT(minute, 90) << "retention is held up";
      rig.world.run_for(1min);
    }
  }

  /// The checker: the positions that applied at any step which is kept can be read.
  std::vector<std::string> unreadable() {
    const std::int64_t first = steps().value().at(0).version();
    std::vector<std::string> found;
    for (const auto& [key, past] : books) {
      for (const Put& each : past) {
        if (each.until < first || excused.contains(each.positions)) continue;
        const bool is_present = each.until == INT64_MAX;
        const AttachmentPlace place{
            is_present ? catalog.copy().find(key)->attached_in() : each.revision, key};
        const auto records = rig.query<wire::Record>([&](Archive& log, auto take, auto done) {
          return log.catalog_entries({place}, take, done);
        });
        wire::CatalogChange change;
        if (!records || records->empty() || !change.ParseFromString(records->at(0).catalog()) ||
            change.writes(0).attachment() != each.positions) {
          found.push_back(each.positions);
        }
      }
    }
    return found;
  }

  std::vector<std::string> carried_by(const char* name) {
    Random random(1);
    sim::Disk copy(random);
    copy.restore(machine(name).sim_disk().durable_image());
    AttachmentFiles files({copy, rig.cluster.log_id()});
    std::vector<std::string> found;
    for (const AttachmentPlace& place : files.list()) found.push_back(files.read(place).value());
    return found;
  }

  /// Flips a bit in each of its files of attachments.
  void damage(const char* name, bool in_last_block = true) {
    sim::Disk& disk = machine(name).sim_disk();
    for (const auto& [file, content] : disk.durable_image()) {
      if (!file.starts_with("attachments-")) continue;
      const std::uint64_t bits = 8 * content.size();
      disk.flip_bit(file, in_last_block ? bits - 1 : rig.world.random()() % bits);
    }
  }

  void refill(const char* name) {
    wipe(name);
    machine(name).reboot();
    ASSERT_TRUE(await_ready());
  }

  int puts = 0;
  std::set<std::string> excused;
  std::map<std::string, std::vector<Put>> books;
};

class FullDisks : public testing::TestWithParam<std::tuple<std::uint32_t, bool>> {};

TEST_P(FullDisks, RecoverOnceALimitIsSetThoughTheOldestFileHasABook) {
  const auto [format, thins] = GetParam();
  Booked it(1, format);
  it.put("alpha");
  it.rig.world.run_for(5 * kSegmentTime);
  for (const char* name : kGateways) {
    it.machine(name).sim_disk().faults.capacity_bytes =
        log::Config{}.reserve_bytes + it.log_of(name).disk_bytes;
  }
  it.rig.world.run_for(1min);
  ASSERT_EQ(it.status("g1").state(), "disk error");
  thins ? it.limit(0, 1) : it.limit(1);
  it.rig.world.run_for(20s);
  ASSERT_TRUE(it.await_ready());
  it.put("beta");
  EXPECT_THAT(it.unreadable(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Formats, FullDisks,
                         testing::Combine(testing::Values(7U, 8U), testing::Bool()));

TEST(Carrying, TakesLessRoomThanTheSegmentThatItFrees) {
  Booked it(1);
  wire::CatalogChange change;
  change.add_writes()->set_key("book/wide");
  for (int number = 0; number < 30'000; ++number) {
    *change.mutable_writes(0)->mutable_attachment() += fmt::format("SYMBOL{}\n", number);
  }
  it.make(change);
  it.limit(1);
  it.outlast();
  EXPECT_THAT(it.carried_by("g1"), ElementsAre(change.writes(0).attachment()));
  for (const auto& [file, content] : it.machine("g1").sim_disk().durable_image()) {
    EXPECT_LT(content.size(), change.ByteSizeLong() / 2) << file;
  }
}

TEST(Carrying, NeedsNoEntryAndForgetsWhatIsDroppedOrSuperseded) {
  Booked it(1);
  it.limit(1);
  for (const char* name : {"alpha", "beta", "gamma", "alpha"}) it.put(name);
  const std::uint64_t revision = it.catalog.copy().find("book/alpha")->attached_in();
  it.outlast();
  EXPECT_EQ(it.catalog.copy().find("book/alpha")->attached_in(), revision);
  EXPECT_THAT(it.unreadable(), IsEmpty());
  it.drop("beta");
  it.rig.world.run_for(30s);
  EXPECT_THAT(it.carried_by("g2"), ElementsAre("positions 3 of gamma", "positions 4 of alpha"));
}

TEST(Carrying, InFormat7ThousandsOfBooksAreLoggedAgainInAFewChanges) {
  Booked it(1, 7);
  for (int number = 0; number < 2000; ++number) it.put(std::to_string(number));
  const std::uint64_t last = it.catalog.copy().find("book/1999")->attached_in();
  it.limit(1 << 30);
  it.rig.world.run_for(70s);
  EXPECT_GT(it.catalog.copy().attached().begin()->first, last);
  EXPECT_LT(it.catalog.copy().revision(), last + 10);
  EXPECT_FALSE(AttachmentFiles::are_in(it.machine("g1").sim_disk()));
}

/// The log starts after `alpha` and `beta` were put, and before `alpha` was put again.
class Carried : public testing::Test {
 protected:
  Carried() {
    it.put("alpha");
    it.put("beta");
    it.rig.world.run_for(4 * kSegmentTime);
    it.limit(it.log_of("g1").disk_bytes / 2);
    it.put("alpha");
    it.rig.world.run_for(1min);
    for (const char* name : kGateways) {
      EXPECT_THAT(it.carried_by(name), ElementsAre("positions 1 of alpha", "positions 2 of beta"));
    }
  }

  Booked it{1};
};

TEST_F(Carried, PastLastsAsLongAsItsStepsAndNoLonger) {
  EXPECT_THAT(it.unreadable(), IsEmpty());
  it.outlast();
  EXPECT_THAT(it.unreadable(), IsEmpty());
  EXPECT_THAT(it.carried_by("g1"), ElementsAre("positions 2 of beta", "positions 3 of alpha"));
}

TEST_F(Carried, OutlivesEveryDiskIfEachWaitsUntilTheLastIsReady) {
  for (const char* name : kGateways) it.refill(name);
  EXPECT_THAT(it.unreadable(), IsEmpty());
}

TEST_F(Carried, IsReadFromAnotherGatewayAndMendedIfDamaged) {
  it.damage("g1");
  it.damage("g2");
  for (int attempt = 0; attempt < 6; ++attempt) {
    it.rig.read_from(fmt::format("reader-{}", attempt));
    EXPECT_THAT(it.unreadable(), IsEmpty());
  }
  it.rig.world.run_for(30s);
  EXPECT_EQ(it.carried_by("g1"), it.carried_by("g3"));
  EXPECT_EQ(it.carried_by("g2"), it.carried_by("g3"));
}

TEST_F(Carried, IsNotCalledLostWhileAGatewayThatMayHaveItIsDown) {
  it.damage("g1");
  it.damage("g2");
  it.machine("g3").kill();
  it.rig.world.run_for(30s);
  const AttachmentPlace place{it.books.at("book/beta").back().revision, "book/beta"};
  EXPECT_EQ(it.rig
                .query<wire::Record>([&](Archive& log, auto take, auto done) {
                  return log.catalog_entries({place}, take, done);
                })
                .has_value(),
            false);
  EXPECT_EQ(it.status("g1").state(), "copying history");
  it.machine("g3").reboot();
  EXPECT_TRUE(it.await_ready());
  EXPECT_THAT(it.unreadable(), IsEmpty());
}

TEST_F(Carried, ComesThroughARestoreFromAnyFolderThatHasItSound) {
  for (const char* name : kGateways) it.machine(name).kill();
  it.damage("g1");
  it.damage("g3");
  it.rig.restore();
  ASSERT_TRUE(it.await_ready());
  it.rig.read_from("later");
  EXPECT_THAT(it.unreadable(), IsEmpty());
}

TEST_F(Carried, ThatNoFolderHasIsALossToAccept) {
  it.machine("g1").kill();
  it.damage("g1");
  sim::Disk into(it.rig.world.random());
  const std::array from{log::NamedDisk{"g1", &it.machine("g1").sim_disk()}};
  const log::Joined joined =
      restore_from_folders(into, it.rig.cluster, from, RestoreUse::kTakeOver, 1, {}).joined;
  EXPECT_THAT(joined.lost_attachments, ElementsAre("book/beta"));
  EXPECT_FALSE(joined.is_whole());
}

TEST_F(Carried, IsInTheFirstRestorePointOfAnArchive) {
  const auto first_carried = static_cast<std::int64_t>(it.books.at("book/beta").back().revision);
  it.start();
  ASSERT_TRUE(it.rig.world.run_until([&] { return it.state().point() != 0; }, 5min));
  for (const log::Mark& mark :
       log::kept_marks(archive::load_newest(*it.rig.store, "main").checkpoint)) {
    EXPECT_TRUE(mark.stream != kCatalogStream || mark.key > first_carried);
  }
}

TEST_F(Carried, PastOutlastsTheStartOfAnArchiveAndEveryDisk) {
  it.start();
  it.rig.world.run_for(5 * kSegmentTime);
  ASSERT_GT(it.log_of("g1").first_marked, log::kOrigin.index + 1);
  for (const char* name : kGateways) it.refill(name);
  EXPECT_THAT(it.unreadable(), IsEmpty());
}

TEST_F(Carried, SabotageThatSpoilsEveryCopyIsNoticedAndStopsNoGateway) {
  for (const char* name : kGateways) it.damage(name);
  EXPECT_THAT(it.unreadable(), ElementsAre("positions 2 of beta"));
  it.rig.world.run_for(30s);
  EXPECT_TRUE(it.await_ready());
}

TEST(Expiry, IsYetToKeepABooksPastForAsLongAsItsSteps) {
  Booked it(1);
  it.start(20min, 20min);
  it.rig.world.run_for(3min);
  it.put("alpha");
  const log::Index first_put = it.log_of("g1").applied;
  it.rig.world.run_for(10min);
  it.put("alpha");
  it.put("beta");
  std::vector<std::string> unreadable;
  for (int minute = 0; minute < 40 && unreadable.empty(); ++minute) {
    it.rig.world.run_for(1min);
    if (it.state().first_marked() > first_put) unreadable = it.unreadable();
  }
  // Expected to fail, as the README's known issues say.
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(unreadable, IsEmpty()), "positions 1 of alpha");
}

class CarryingAmidFaults : public testing::TestWithParam<std::uint64_t> {};

TEST_P(CarryingAmidFaults, KeepsEveryBookForAsLongAsItsSteps) {
  Booked it(GetParam());
  sim::World& world = it.rig.world;
  const auto draw = [&](std::uint64_t ways) { return world.random()() % ways; };
  it.put("first");
  world.run_for(2 * kSegmentTime);
  const std::uint64_t bytes = it.log_of("g1").disk_bytes;
  it.limit(1 + draw(bytes), draw(2));
  for (int round = 0; round < 12; ++round) {
    const std::string book = std::to_string(draw(4));
    draw(5) == 0 ? it.drop(book) : it.put(book);
    const char* victim = kGateways.at(draw(3));
    sim::Machine& machine = it.machine(victim);
    switch (draw(4)) {
      case 0:
        it.refill(victim);
        break;
      case 1:
        it.excuse_sole_copies(victim);
        it.damage(victim, false);
        break;
      case 2:
        machine.lose_power();
        world.run_for(world.between(0s, 2 * kSegmentTime));
        machine.reboot();
        break;
      default:
        machine.sim_disk().faults.calls_until_power_cut = draw(2000);
    }
    world.run_for(world.between(30s, 8min));
    machine.sim_disk().faults.calls_until_power_cut.reset();
    if (it.rig.gateways.at(victim).expired()) machine.reboot();
    ASSERT_TRUE(it.await_ready());
    ASSERT_THAT(it.unreadable(), IsEmpty()) << "in round " << round;
  }
  EXPECT_THAT(it.carried_by("g1"), Not(IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CarryingAmidFaults, sim::seeds(6));

}  // namespace
}  // namespace comove
