#include "admission/list_admission.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "wire/settings.hpp"

namespace comove::lists {
namespace {

wire::ListView list_of(const std::string& name, int symbols, const std::string& owner = "") {
  wire::ListView list;
  list.mutable_view()->set_name(name);
  list.set_owner(owner);
  for (int i = 0; i < symbols; ++i) list.add_symbols(fmt::format("S{}", i));
  return list;
}

struct Firm {
  explicit Firm(std::initializer_list<const char*> zones = {}, wire::ListJudge judge = {}) {
    for (const char* zone : zones) {
      judge.set_zone(zone);
      judge.set_cores(1);
      judge.set_memory_bytes(std::uint64_t{64} << 30);
      wire::CatalogChange change;
      change.add_writes()->set_key(fmt::format("judge/{}", catalog.revision()));
      change.mutable_writes(0)->set_value(judge.SerializeAsString());
      make(change);
    }
  }

  bool make(wire::CatalogChange change) {
    change.set_seen(catalog.revision());
    change.set_time_ns(count(now));
    return catalog.apply(change, {}).outcome().verdict() == wire::CatalogOutcome::MADE;
  }

  /// The limit that refuses it, "invalid", or "made".
  std::string put(const wire::ListView& list) {
    const auto decision = admit(list, catalog, settings, now);
    if (const auto* refusal = std::get_if<Refusal>(&decision)) {
      return refusal->limit.empty() ? "invalid" : refusal->limit;
    }
    return make(std::get<wire::CatalogChange>(decision)) ? "made" : "conflict";
  }

  /// How many large views fit before `limit` refuses one.
  int fill(const std::string& limit, const std::string& owner = "") {
    int views = 0;
    std::string outcome;
    while ((outcome = put(list_of(fmt::format("{}{}", owner, views), 2000, owner))) == "made") {
      ++views;
    }
    EXPECT_EQ(outcome, limit);
    return views;
  }

  Catalog catalog;
  wire::Settings settings = wire::default_settings();
  UnixNanos now = to_version(1'800'000'000);
};

TEST(Admission, CountsTheRoomThatIsLeftAfterLosingAZone) {
  const int one_judge = Firm({"a"}).fill("room");
  EXPECT_GT(one_judge, 5);
  EXPECT_EQ(Firm({"a", "a", "a", "b"}).fill("room"), one_judge);
  EXPECT_NEAR(Firm({"a", "b", "c"}).fill("room"), 2 * one_judge, 1);
  EXPECT_NEAR(Firm({"a", "a", "b", "b", "c", "c"}).fill("room"), 4 * one_judge, 3);
  EXPECT_NEAR(Firm({"a", "a", "a", "a", "a"}).fill("room"), 4 * one_judge, 3);
}

TEST(Admission, GoesByWhatTheViewsHaveBeenMeasuredToCost) {
  const int by_estimates = Firm({"a"}).fill("room");
  wire::ListJudge seen;
  seen.set_cost_percent(50);
  EXPECT_NEAR(Firm({"a"}, seen).fill("room"), 2 * by_estimates, 1);
  seen.set_cost_percent(200);
  EXPECT_EQ(Firm({"a"}, seen).fill("room"), by_estimates / 2);
  seen.set_is_overloaded(true);
  EXPECT_EQ(Firm({"a"}, seen).fill("room"), 0);
}

TEST(Admission, CountsWhatTheViewsInheritFromTheSettings) {
  Firm firm({"a"});
  const wire::Settings longer = firm.settings;
  const int fit_the_longer = Firm({"a"}).fill("room");
  firm.settings.set_window(30);
  ASSERT_GT(firm.fill("room"), fit_the_longer + 1);
  EXPECT_THROW(require_room(firm.catalog, firm.settings, longer), Error);
  EXPECT_NO_THROW(require_room(firm.catalog, longer, longer));
  EXPECT_NO_THROW(require_room(firm.catalog, longer, firm.settings));

  for (int view = fit_the_longer; firm.catalog.find(fmt::format("view/{}", view)); ++view) {
    ASSERT_TRUE(firm.make(drop(std::to_string(view), firm.catalog)));
  }
  EXPECT_NO_THROW(require_room(firm.catalog, firm.settings, longer));
  firm.settings = longer;
  EXPECT_EQ(firm.put(list_of("one more", 2000)), "room");
}

TEST(Admission, SettingsGiveNoOwnerMoreThanTheirShare) {
  Firm firm({"a"});
  const wire::Settings longer = firm.settings;
  const int share = Firm({"a"}).fill("owner_cost", "ann");
  firm.settings.set_window(30);
  for (int view = 0; view <= share; ++view) {
    EXPECT_NO_THROW(require_room(firm.catalog, firm.settings, longer));
    ASSERT_EQ(firm.put(list_of(std::to_string(view), 2000, "ann")), "made");
  }
  EXPECT_THAT([&] { require_room(firm.catalog, firm.settings, longer); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("one owner's share")));
}

TEST(Admission, AChangeThatWasHeldUpDoesNotUndoALaterOne) {
  Firm firm;
  const auto fenced = [&](wire::CatalogChange change) {
    fence(change, "v", firm.catalog, firm.settings);
    return change;
  };
  const auto creation = [&] {
    return fenced(std::get<0>(admit(list_of("v", 3), firm.catalog, firm.settings, firm.now)));
  };
  wire::CatalogChange held_up = creation();
  ASSERT_TRUE(firm.make(creation()));
  ASSERT_TRUE(firm.make(fenced(drop("v", firm.catalog))));
  EXPECT_FALSE(firm.make(held_up));

  held_up = creation();
  ASSERT_TRUE(firm.make(fenced({})));
  EXPECT_FALSE(firm.make(held_up));

  EXPECT_FALSE(is_outdated(held_up, firm.settings));
  firm.settings.set_window(3000);
  EXPECT_TRUE(is_outdated(held_up, firm.settings));
}

TEST(Admission, LeavesRoomForOtherOwnersAndAlwaysLetsAViewShrink) {
  Firm firm({"a", "b", "c", "d"});
  firm.fill("owner_cost", "ann");
  EXPECT_EQ(firm.put(list_of("his", 2000, "bob")), "made");
  firm.fill("room");
  wire::CatalogChange loss;
  loss.add_writes()->set_key("judge/0");
  loss.mutable_writes(0)->set_removed(true);
  firm.make(loss);
  EXPECT_EQ(firm.put(list_of("more", 20, "bob")), "room");
  EXPECT_EQ(firm.put(list_of("his", 1000, "bob")), "made");
}

TEST(Admission, TwoPublishersCannotBothGiveAwayTheSameRoom) {
  Firm firm;
  const auto second = admit(list_of("b", 10), firm.catalog, firm.settings, firm.now);
  EXPECT_EQ(firm.put(list_of("a", 10)), "made");
  EXPECT_FALSE(firm.make(std::get<wire::CatalogChange>(second)));
}

/// How many of these changes are made, if all are decided at once and the leader then has its say.
int make_at_once(Firm& firm, int views, int size, const std::string& owner) {
  std::vector<wire::CatalogChange> changes;
  changes.reserve(views);
  for (int view = 0; view < views; ++view) {
    const wire::ListView list = list_of(fmt::format("{}{}", owner, view), size, owner);
    changes.push_back(std::get<0>(admit(list, firm.catalog, firm.settings, firm.now)));
  }
  Census census;
  int made = 0;
  for (wire::CatalogChange& change : changes) {
    change.set_time_ns(count(firm.now));
    admit_again(change, firm.catalog, firm.settings, census);
    made += firm.make(change) ? 1 : 0;
  }
  return made;
}

TEST(Admission, TheLeaderLetsChangesPassEachOtherUpToTheSameLimits) {
  for (const auto& [owner, limit] : {std::pair{"", "room"}, {"ann", "owner_cost"}}) {
    Firm firm({"a"});
    const int fitting = Firm({"a"}).fill(limit, owner);
    EXPECT_EQ(make_at_once(firm, fitting + 10, 2000, owner), fitting);
  }
  Firm firm;
  EXPECT_EQ(make_at_once(firm, 150, 10, "ann"), 120);
}

TEST(Admission, AKeptCensusIsAsAFreshOne) {
  Firm firm;
  Census kept;
  const auto figures = [&](Census& census) {
    std::vector<std::tuple<std::string, std::string, double, std::size_t>> all;
    for (const Census::View& view : census.take(firm.catalog, firm.settings)) {
      all.emplace_back(view.key, view.owner, view.load.time_us, view.bytes);
    }
    return all;
  };
  for (int turn = 0; turn < 60; ++turn) {
    const std::string name = fmt::format("v{}", turn * 7 % 11);
    turn % 4 == 3 ? void(firm.make(drop(name, firm.catalog)))
                  : void(firm.put(list_of(name, 10 + turn, turn % 2 == 0 ? "ann" : "")));
    if (turn % 20 == 10) firm.settings.set_window(100 + turn);
    Census fresh;
    EXPECT_EQ(figures(kept), figures(fresh));
  }
  EXPECT_GT(figures(kept).size(), 5);
}

TEST(Admission, BoundsEachOwnersRateOfChange) {
  Firm firm;
  int changes = 0;
  while (firm.put(list_of("hers", 10 + changes % 2, "ann")) == "made") ++changes;
  EXPECT_EQ(changes, 120);
  EXPECT_EQ(firm.put(list_of("hers", 12, "ann")), "owner_rate");
  EXPECT_EQ(firm.put(list_of("his", 12, "bob")), "made");
  firm.now += 1s;
  EXPECT_EQ(firm.put(list_of("hers", 12, "ann")), "made");
}

TEST(Admission, ALowBoundOnTheTimeCostsAnOwnerNoChanges) {
  Firm firm;
  firm.now += 240h;
  ASSERT_EQ(firm.put(list_of("hers", 10, "ann")), "made");
  const auto next = admit(list_of("hers", 11, "ann"), firm.catalog, firm.settings, firm.now - 240h);
  EXPECT_TRUE(std::holds_alternative<wire::CatalogChange>(next));
}

TEST(Admission, SharingKeepsTheDefinitionAndARepeatWritesNothing) {
  Firm firm;
  wire::ListView list = list_of("a", 10);
  firm.put(list);
  const std::uint64_t definition = find_view(firm.catalog, "a")->definition();
  list.add_shares("everyone");
  firm.put(list);
  EXPECT_EQ(find_view(firm.catalog, "a")->definition(), definition);
  list.add_symbols("S0");
  EXPECT_EQ(std::get<0>(admit(list, firm.catalog, firm.settings, firm.now)).writes_size(), 0);
  list.add_symbols("NEW");
  firm.put(list);
  EXPECT_GT(find_view(firm.catalog, "a")->definition(), definition);
}

TEST(Admission, RefusesWhatCannotBeComputed) {
  Firm firm;
  EXPECT_EQ(firm.put(list_of("default", 10)), "invalid");
  EXPECT_EQ(firm.put(list_of("empty", 0)), "invalid");
  EXPECT_EQ(firm.put(list_of("huge", 10'001)), "symbols");
  wire::ListView list = list_of("long", 10);
  list.mutable_view()->set_window(1800);
  EXPECT_EQ(firm.put(list), "invalid");
  firm.settings.set_list_reach(1800);
  EXPECT_EQ(firm.put(list), "made");
}

TEST(ListShares, OfTheLastReleaseCountFromTheLatestDateThatTheyCanHave) {
  wire::ListView list = list_of("old", 3, "user:ann");
  list.set_defined_after(200);
  for (const std::int64_t date : {100, 200}) {
    list.add_shares(fmt::format("user:{}", date));
    list.add_shared_after(date);
  }
  wire::CatalogEntry entry;
  entry.set_key(kViewPrefix + "old");
  entry.set_value(list.SerializeAsString());
  entry.set_sealed(300);
  const Definition read = definition_in(&entry);
  EXPECT_THAT(read->shared_after(), testing::ElementsAre(200, 300, 0));

  // Once it has been stored again, the dates stay.
  entry.set_value(read->SerializeAsString());
  entry.set_sealed(400);
  EXPECT_THAT(definition_in(&entry)->shared_after(), testing::ElementsAre(200, 300, 0));
}

}  // namespace
}  // namespace comove::lists
