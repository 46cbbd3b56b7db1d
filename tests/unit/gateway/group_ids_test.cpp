#include "roles/gateway/group_ids.hpp"

#include <gmock/gmock.h>

#include "catalog/active_format.hpp"
#include "wire/format.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr UnixNanos kNow{1'700'000'000s};

struct Floor : testing::Test {
  Floor() {
    wire::Record record;
    *record.mutable_settings() = wire::default_settings();
    record.mutable_settings()->set_groups(wire::kMaxGroups);
    apply(record);
    wire::CatalogChange founding;
    founding.add_writes()->set_key(std::string(kFormatKey));
    founding.mutable_writes(0)->set_value(std::to_string(wire::kFirstActiveFormat));
    founding.set_time_ns(count(kNow));
    make(founding);
  }

  void apply(wire::Record record) {
    record.set_format(wire::kFirstActiveFormat);
    ledger.apply(record);
  }

  void make(wire::CatalogChange change) {
    change.set_id(++changes);
    change.set_seen(ledger.catalog().revision());
    wire::Record record;
    record.set_catalog(change.SerializeAsString());
    apply(record);
  }

  /// The floor of a restore of the ledger at that time.
  std::uint64_t restore(GroupIds& ids, UnixNanos now) const {
    ids.set_restored(count(now));
    return std::stoull(ids.raise_floor(ledger, now).value().writes(0).value());
  }

  /// How many ids the seals that are allowed between these times can give.
  std::uint64_t seal_at_full_speed(GroupIds& ids, UnixNanos now, UnixNanos until) const {
    std::uint64_t given = 0;
    for (; (now += ids.wait(now).value_or(0s)) <= until; given += wire::kMaxGroups) {
      ids.note_seal(ledger.settings(), now);
    }
    return given;
  }

  Ledger ledger;
  std::uint64_t changes = 0;
};

TEST_F(Floor, IsAboveAllThatTheFastestBackfillCanHaveGiven) {
  for (const Duration lost : {Duration{1ms}, Duration{3s}, Duration{1min}}) {
    GroupIds first;
    GroupIds restored;
    EXPECT_GT(restore(restored, kNow + lost), seal_at_full_speed(first, kNow, kNow + lost));
  }
}

TEST_F(Floor, IsAboveAllThatAnEarlierRestoreOfTheSameBackupHasGiven) {
  for (Duration later = 1ms; later < 1s; later += 7ms) {
    GroupIds first;
    GroupIds second;
    const std::uint64_t floor = restore(first, kNow + 1h);
    if (const std::uint64_t given = seal_at_full_speed(first, kNow + 1h, kNow + 1h + later)) {
      EXPECT_GE(restore(second, kNow + 1h + later), floor + given);
    }
  }
}

TEST_F(Floor, LiftsTheNewGroupsOfAResultAndNoOthers) {
  wire::Result result;
  result.set_version(100);
  result.set_next_group_id(5);
  for (const auto& [id, since] : {std::pair{3, 100}, {1, 90}, {4, 100}}) {
    wire::Group& group = *result.add_groups();
    group.set_id(id);
    group.set_since(since);
  }
  EXPECT_FALSE(lift_ids(result, 3));
  EXPECT_TRUE(lift_ids(result, 10'000));
  const auto has_id = [](std::uint64_t id) { return testing::Property(&wire::Group::id, id); };
  EXPECT_THAT(result.groups(), testing::ElementsAre(has_id(10'000), has_id(1), has_id(10'001)));
  EXPECT_EQ(result.next_group_id(), 10'002);
}

TEST_F(Floor, IsRaisedOnceForARestore) {
  GroupIds ids;
  EXPECT_FALSE(ids.raise_floor(ledger, kNow));
  ids.set_restored(7);
  EXPECT_TRUE(ids.awaits_floor(ledger));
  make(ids.raise_floor(ledger, kNow + 1s).value());
  EXPECT_FALSE(ids.awaits_floor(ledger));
  EXPECT_GT(ledger.lists().first_id(), 100'000);
  EXPECT_FALSE(ids.raise_floor(ledger, kNow + 2s));
}

}  // namespace
}  // namespace comove
