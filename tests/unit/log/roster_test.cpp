#include "wire/roster.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "comove/log_files.pb.h"
#include "log/storage/store.hpp"
#include "sim/world/world.hpp"
#include "wire/frame.hpp"

namespace comove::log {
namespace {

Config three() {
  return {.replicas = {{"a", {"a", 1}}, {"b", {"b", 1}}, {"c", {"c", 1}}},
          .cluster_id = "test",
          .segment_bytes = 1};
}

/// The first change, which adds a seat.
wire::Roster four() {
  const Config config = three();
  wire::Roster roster = wire::with_holder(first_roster(config, 1), 3, make_seat("d", {"d", 1}));
  roster.set_serial(1);
  return roster;
}

Entry make_entry(Index index, Term term, const std::optional<wire::Roster>& roster = {}) {
  wire::LogEntry entry;
  entry.set_index(index);
  entry.set_term(term);
  entry.set_barrier(true);
  if (roster) *entry.mutable_roster() = *roster;
  return share(std::move(entry));
}

TEST(Roster, AStandInOutlastsALaterChangeThatDidNotKnowOfIt) {
  const Config config = three();
  const wire::Roster moved =
      wire::with_holder(first_roster(config, 1), 1, make_seat("b", {"spare", 1}));
  for (const wire::Roster& merged : {wire::merge(moved, four()), wire::merge(four(), moved)}) {
    EXPECT_EQ(merged.seats(1).host(), "spare");
    EXPECT_EQ(merged.serial(), 1U);
    EXPECT_EQ(voters_of(merged), Voters(0b0111));
  }
}

TEST(Roster, AChangeCountsFromWhenItIsAppendedUntilItIsOverwritten) {
  const Config config = three();
  Membership members(config);
  members.learn(four());
  wire::Roster promoted = four();
  promoted.set_serial(2);
  promoted.mutable_seats(3)->set_votes(true);
  members.put(make_entry(5, 2, promoted));
  EXPECT_TRUE(members.votes(3));
  EXPECT_EQ(members.roster().serial(), 1U);
  members.put(make_entry(5, 3));
  members.commit(5);
  EXPECT_FALSE(members.votes(3));
}

TEST(Roster, FitsAHelloAfterAnyNumberOfRestores) {
  wire::SeatReport report;
  *report.mutable_sender() = make_seat("a", {"a", 1});
  *report.mutable_roster() = first_roster(three(), 1);
  for (std::uint64_t lot = 2; lot < 2000; lot += 2) {
    *report.mutable_roster() = wire::plan_founding({&report, 1}, lot);
    ASSERT_TRUE(wire::descends_from(report.roster().lineage(), lot - 1));
  }
  EXPECT_EQ(wire::origin_of(report.roster().lineage()), 1U);
  EXPECT_LT(report.roster().ByteSizeLong(), wire::kMaxHelloBytes / 3);
}

TEST(Roster, NoLogIsFoundedOnAFolderThatNeedsARestoreOrOnSeveral) {
  std::vector<wire::SeatReport> reports(3);
  const wire::Roster old = first_roster(three(), 1);
  for (int rank = 0; rank < 3; ++rank) {
    *reports[rank].mutable_sender() = old.seats(rank);
    *reports[rank].mutable_roster() = old;
    reports[rank].set_is_blank(rank != 1);
  }
  const auto plan = [&] { return wire::plan_founding(reports, 2); };
  EXPECT_EQ(plan().lineage().restore().source(), "b");
  const auto is_refused = testing::ThrowsMessage<Error>(testing::HasSubstr("comove restore"));
  reports[2].set_is_blank(false);
  EXPECT_THAT(plan, is_refused);
  reports[2].set_is_blank(true);
  reports[1].set_needs_restore("it is damaged");
  EXPECT_THAT(plan, is_refused);
}

TEST(Roster, AChangeOfTheLogThatWasRestoredIsVoid) {
  const Config config = three();
  wire::Roster restored = first_roster(config, 3);
  restored.mutable_lineage()->add_ancestors(1);
  Membership members(config);
  members.found(restored, true);
  members.put(make_entry(5, 2, four()));
  EXPECT_FALSE(members.is_changing());
  members.commit(5);
  EXPECT_EQ(members.seats(), 3U);
}

/// Release 0.6.0 raised the serial for each excuse.
TEST(Roster, ALogWhoseSeatsNeverChangedHandsMovesWithItsFileWhateverItsSerial) {
  wire::Roster stored = first_roster(three(), 1);
  stored.set_serial(2);
  Config moved = three();
  for (Replica& replica : moved.replicas) replica.address.port += 100;
  Membership members(moved, {.roster = std::make_shared<const wire::Roster>(stored)});
  EXPECT_TRUE(members.is_seated());
  EXPECT_EQ(members.roster().serial(), 2U);

  stored.set_serial(3);
  members.put(make_entry(5, 2, stored));
  members.commit(5);
  EXPECT_TRUE(members.is_seated());
}

TEST(Roster, OneOfANewerFormatIsRefusedAtStartUp) {
  sim::World world(1);
  sim::Machine& machine = world.machine("a");
  machine.boot([](Env&) { return Handle(); });
  wire::StoredVote vote;
  *vote.mutable_roster() = four();
  vote.mutable_roster()->set_format(wire::kRosterFormat + 1);
  Folder(machine.disk(), "test").save("vote", vote);
  const Config config = three();
  EXPECT_THAT([&] { const Store store(machine, config, nullptr); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("run a newer comove")));
}

TEST(Roster, APowerCutAfterTheCommitNeverLosesAStoredChange) {
  const Config config = three();
  for (int seed = 0; seed < 200; ++seed) {
    sim::World world(seed);
    sim::Machine& machine = world.machine("a");
    Store* store = nullptr;
    machine.boot([&](Env& env) {
      auto opened = std::make_shared<Store>(env, config, [] {});
      store = opened.get();
      return opened;
    });
    store->members().found(first_roster(config, 1), true);
    for (const Entry& entry : {make_entry(2, 1, four()), make_entry(3, 1), make_entry(4, 1)}) {
      store->put(entry);
      store->flush();
      world.run_for(100ms);
    }
    store->commit(4);
    store->flush();
    world.run_for(world.between(0s, 2ms));
    machine.lose_power();
    machine.reboot();
    ASSERT_TRUE(store->members().is_changing() || store->members().seats() == 4) << seed;
  }
}

}  // namespace
}  // namespace comove::log
