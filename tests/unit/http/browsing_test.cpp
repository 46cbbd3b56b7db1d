// History never shows what it lacks as "nothing happened".
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "unit/http/site.hpp"

namespace comove::http {
namespace {

using boost::json::parse;
using testing::HasSubstr;

class BrowsingTest : public testing::Test {
 protected:
  boost::json::value get(std::string_view target, unsigned status = 200) {
    const Response response = site.get(target);
    EXPECT_EQ(response.result_int(), status) << target << ": " << response.body();
    return parse(response.body());
  }

  std::string gaps(std::string_view target) {
    std::string out;
    for (const boost::json::value answer = get(target);
         const auto& gap : answer.at("gaps").as_array()) {
      out += fmt::format("{}-{} {}; ", gap.at("from").as_int64(), gap.at("to").as_int64(),
                         gap.at("cause").as_string().c_str());
    }
    return out;
  }

  /// Steps and results from 1000 to 1699, with a group that grows at 1300 and again at 1600.
  void fill_log() {
    for (int version = 1000; version < 1700; ++version) {
      site.log.seal(version);
      const int members = 10 << ((version - 1000) / 300);
      version < 1699 ? site.log.decide(to_version(version), "default", members)
                     : site.publish(to_version(version), members);
    }
  }

  Site site{false};
};

TEST_F(BrowsingTest, EveryKindOfGapIsToldApart) {
  site.log.seal(1000);
  site.publish(to_version(1000));
  wire::Result extras;
  for (const auto& [after, until, view] : {std::tuple{1002, 1005, ""}, {1005, 1008, "default"}}) {
    wire::Gap& gap = *extras.add_gaps();
    gap.set_after(after);
    gap.set_until(until);
    gap.set_absent_view(view);
  }
  site.publish(to_version(1009), 3, extras);
  for (const std::string path : {"/v1/results", "/v1/sizes", "/v1/events"}) {
    EXPECT_EQ(gaps(path + "?from=1000&to=1012"),
              "1001-1002 never computed; 1003-1005 no quotes; 1006-1008 view not in force; "
              "1010-1012 not yet; ");
    EXPECT_EQ(gaps(path + "?from=1002&to=1003"), "1002-1002 never computed; 1003-1003 no quotes; ");
  }
  EXPECT_EQ(get("/v1/results/1001", 404).at("cause"), "never computed");
  EXPECT_EQ(get("/v1/results/1004/groups/1", 404).at("cause"), "no quotes");
  EXPECT_EQ(get("/v1/results/1010?or_later=true", 404).at("cause"), "not yet");
}

TEST_F(BrowsingTest, ASpellEndsAtEveryGapButOneWithoutQuotes) {
  site.log.seal(1000);
  site.publish(to_version(1000));
  wire::Result extras;
  extras.add_gaps()->set_after(1000);
  extras.mutable_gaps(0)->set_until(1002);
  site.publish(to_version(1003), 3, extras);
  site.publish(to_version(1006));
  const std::string search = "/v1/groups?symbol=S0&symbol=S1&from=1000&to=1007";
  EXPECT_EQ(gaps(search), "1001-1002 no quotes; 1004-1005 never computed; 1007-1007 not yet; ");
  EXPECT_EQ(get(search).at("spells"), parse(R"([{"from":1006,"to":1006,"group":1},
                                                 {"from":1000,"to":1003,"group":1}])"));
  EXPECT_EQ(get(search + "&limit=1").at("earlier"), 1003);
  EXPECT_EQ(gaps(search + "&limit=1"), "1004-1005 never computed; 1007-1007 not yet; ");
}

TEST_F(BrowsingTest, ASpellCoversNoGapInWhichItsSearchBeginsOrEnds) {
  site.log.seal(1000);
  for (const int version : {1000, 1001, 1008, 1009}) site.publish(to_version(version));
  const auto spells = [&](const std::string& range) {
    return get("/v1/groups?symbol=S0&symbol=S1&" + range).at("spells");
  };
  EXPECT_EQ(spells("from=1000&to=1004"), parse(R"([{"from":1000,"to":1001,"group":1}])"));
  EXPECT_EQ(spells("from=1004&to=1009"), parse(R"([{"from":1008,"to":1009,"group":1}])"));
  EXPECT_EQ(spells("from=1003&to=1005"), parse("[]"));
}

TEST_F(BrowsingTest, EveryUnavailableLatestIsAStaleMessage) {
  site.publish(to_version(1000));
  wire::Result& ending = site.log.endings.emplace_back();
  ending.set_view("default");
  ending.set_follows(1000);
  ending.set_version(1001);
  site.log.set_views({"other"});
  site.run_until([&] { return site.publisher().outlook().ending("default") != nullptr; });
  site.log.go_away();
  site.run_until([&] { return !site.publisher().outlook().has_quorum(); });
  for (const std::string view : {"default", "other", "never"}) {
    const boost::json::value answer = get("/v1/latest?view=" + view, 503);
    EXPECT_EQ(answer.at("type"), "stale") << view;
    EXPECT_EQ(answer.at("reason"), "no quorum") << view;
  }
  EXPECT_EQ(get("/v1/latest?view=default", 503).at("last_version"), 1000);
  get("/v1/related?view=default&symbol=S0", 503);
}

TEST_F(BrowsingTest, HistoryIsWholeUnlessGroupsAreAskedForOrTheVeryVersion) {
  site.log.seal(1000);
  site.publish(to_version(1000));
  wire::Result early;
  early.set_graph_pending(true);
  for (const int version : {1001, 1002, 1003}) site.publish(to_version(version), 3, early);
  site.log.settle(to_version(1001), true);
  site.log.settle(to_version(1002));
  site.publish(to_version(1004), 3, early);

  EXPECT_EQ(gaps("/v1/results?from=1000&to=1004"), "1001-1001 no graph; 1003-1004 not yet; ");
  EXPECT_EQ(get("/v1/results?from=1000").at("results").as_array().size(), 2);
  EXPECT_EQ(gaps("/v1/results?from=1000&groups_first=true"), "");
  EXPECT_EQ(get("/v1/results?from=1000&groups_first=true").at("results").as_array().size(), 5);
  EXPECT_EQ(gaps("/v1/sizes?from=1000&to=1004"), "");
  EXPECT_EQ(get("/v1/range").at("last"), 1002);
  EXPECT_EQ(get("/v1/range?groups_first=true").at("last"), 1004);
  EXPECT_EQ(get("/v1/results/1001?or_earlier=true").at("version"), 1000);
  EXPECT_EQ(get("/v1/results/1003?or_later=true", 404).at("cause"), "not yet");
  EXPECT_EQ(get("/v1/results/1001").at("graph_missing"), true);
  EXPECT_EQ(get("/v1/results/1004").at("graph_pending"), true);

  const int before = site.log.queries;
  const Handle reporter = site.env.every(1ms, [&, done = false]() mutable {
    if (site.log.queries > before && !std::exchange(done, true)) site.log.settle(to_version(1003));
  });
  EXPECT_EQ(get("/v1/results/1003").at("edges"), 7) << "it waits for the graph";
}

TEST_F(BrowsingTest, TheVersionsBeforeAViewWasRemovedAreNotItsAbsence) {
  site.log.seal(1000);
  site.publish(to_version(1000));
  wire::Result& ending = site.log.endings.emplace_back();
  ending.set_view("default");
  ending.set_follows(1000);
  ending.set_version(1007);
  ending.add_gaps()->set_after(1002);
  ending.mutable_gaps(0)->set_until(1004);
  site.log.set_views({"other"});
  site.run_until([&] { return site.publisher().outlook().ending("default") != nullptr; });
  for (const std::string path : {"/v1/results", "/v1/sizes", "/v1/events"}) {
    EXPECT_EQ(gaps(path + "?view=default&from=1000&to=1009"),
              "1001-1002 never computed; 1003-1004 no quotes; 1005-1006 never computed; "
              "1007-1009 view not in force; ");
  }
  EXPECT_EQ(get("/v1/results/1006?view=default", 404).at("cause"), "never computed");
}

TEST_F(BrowsingTest, AWindowThatIsFillingIsAGapForEventsOnly) {
  site.log.seal(1000);
  wire::Result filling;
  filling.set_warming_up(true);
  for (const int version : {1000, 1001}) site.publish(to_version(version), 3, filling);
  site.publish(to_version(1002));
  EXPECT_EQ(gaps("/v1/events?from=1000"), "1000-1001 warming up; ");
  EXPECT_EQ(gaps("/v1/sizes?from=1000"), "");
}

TEST_F(BrowsingTest, AWholeLogCanBeBrowsedFromItsFirstResult) {
  EXPECT_TRUE(get("/v1/range").at("first").is_null());
  EXPECT_EQ(gaps("/v1/events"), "0-0 not yet; ");
  fill_log();
  EXPECT_EQ(get("/v1/range"), parse(R"({"view":"default","first":1000,"first_detail":1000,
      "last":1699,"deleted_before":false,"in_force":true,"live":false})"));
  EXPECT_EQ(get("/v1/events?from=1000").at("events").as_array().size(), 2);
}

TEST_F(BrowsingTest, TheFirstResultIsReadAgainOnlyOnceItsStepIsDeleted) {
  fill_log();
  get("/v1/range");
  const auto next_first = [&] {
    const auto later = std::chrono::steady_clock::now() + 1050ms;  // Answers are reused for 1 s.
    site.run_until([&] { return std::chrono::steady_clock::now() > later; });
    return get("/v1/range").at("first").as_int64();
  };
  const std::vector<wire::Step> steps = site.log.steps;
  site.log.delete_before(1001);
  site.log.steps = steps;  // Only the result is out of reach.
  EXPECT_EQ(next_first(), 1000);
  site.log.delete_before(1001);
  EXPECT_EQ(next_first(), 1001);
}

TEST_F(BrowsingTest, TheRangeAndRecentEventsOutlastTheArchivesStore) {
  fill_log();
  const auto range_once = [&](const auto& is_wanted) {
    boost::json::value range;
    for (int tries = 0; tries < 60 && !is_wanted(range = get("/v1/range")); ++tries) {
      const auto later = std::chrono::steady_clock::now() + 250ms;
      site.run_until([&] { return std::chrono::steady_clock::now() > later; });
    }
    return range;
  };
  site.log.unreadable_before = 1010;
  EXPECT_EQ(get("/v1/range"), parse(R"({"view":"default","first":null,"first_detail":null,
      "last":1699,"deleted_before":false,"in_force":true,"live":false,"start_unknown":true})"));
  const boost::json::value events = get("/v1/events?from=1200");
  EXPECT_EQ(gaps("/v1/events?from=1200"), "");

  site.log.unreadable_before = 0;
  const auto whole = range_once([](const auto& range) { return !range.at("first").is_null(); });
  EXPECT_EQ(whole.at("first"), 1000);
  EXPECT_FALSE(whole.as_object().contains("start_unknown"));
  EXPECT_FALSE(events.at("events").as_array().empty());
  EXPECT_EQ(get("/v1/events?from=1200&to=1698").at("events"), events.at("events"));

  site.log.unreadable_before = 1010;
  const int before = site.log.queries;
  EXPECT_EQ(range_once([&](const auto&) { return site.log.queries > before + 3; }), whole);
}

TEST_F(BrowsingTest, TheRangeSaysWhenSealedVersionsAwaitTheirResults) {
  fill_log();
  EXPECT_FALSE(get("/v1/range").as_object().contains("computing"));
  site.log.seal(1710);
  EXPECT_TRUE(get("/v1/range").as_object().contains("computing"));
}

TEST_F(BrowsingTest, WhatRetentionDeletedSaysSoAndRaisesNoEvent) {
  fill_log();
  site.log.delete_before(1100);
  EXPECT_EQ(get("/v1/range"), parse(R"({"view":"default","first":1100,"first_detail":1399,
      "last":1699,"deleted_before":true,"in_force":true,"live":false})"));
  EXPECT_EQ(gaps("/v1/results?from=1090&to=1110"), "1090-1099 deleted; ");
  EXPECT_EQ(gaps("/v1/events?from=1000"), "1000-1398 deleted; ");
  const auto events = get("/v1/events?from=1000").at("events").as_array();
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].at("version"), 1614);
  for (const char* target : {"/v1/results/1050", "/v1/results/1050?or_earlier=true",
                             "/v1/results/1398/groups/1", "/v1/symbols?version=1050"}) {
    const auto error = get(target, 404);
    EXPECT_EQ(error.at("cause"), "deleted");
    EXPECT_THAT(error.at("reason").as_string().c_str(), HasSubstr("retention"));
  }
}

TEST_F(BrowsingTest, WhatRetentionDeletedHasNoSizesThoughThePublisherShowedIt) {
  for (const int version : {1000, 1001, 1002, 1700}) {
    site.log.seal(version);
    site.publish(to_version(version));
  }
  site.log.delete_before(1002);
  for (const std::string path : {"/v1/results", "/v1/sizes"}) {
    EXPECT_EQ(gaps(path + "?from=1000&to=1002"), "1000-1001 deleted; ");
  }
  EXPECT_EQ(get("/v1/sizes?from=1000&to=1002").at("sizes").as_array().size(), 1);
}

TEST_F(BrowsingTest, AResultThatComesJustAfterItsLookupWasNotYetThere) {
  site.log.seal(1000);
  site.publish(to_version(1000));
  std::set<std::uint64_t> lookups;
  site.log.on_query = [&](const wire::Query& query) {
    if (query.from() == 1001 && lookups.insert(query.id()).second && lookups.size() == 2) {
      site.log.decide(to_version(1001));
    }
  };
  EXPECT_EQ(get("/v1/results/1001", 404).at("cause"), "not yet");
  site.log.on_query = nullptr;
  EXPECT_EQ(get("/v1/results/1001").at("version"), 1001);
}

TEST_F(BrowsingTest, DetailsBeginLaterIfWindowsReachOverAClosedMarket) {
  fill_log();
  for (wire::Step& step : site.log.steps) step.set_reaches_from(step.version() - 450);
  site.log.delete_before(1100);
  EXPECT_EQ(get("/v1/range").at("first_detail"), 1550);
}

TEST_F(BrowsingTest, ARemovedViewKeepsItsHistoryAndIsStale) {
  site.publish(to_version(1000));
  site.log.set_views({"other"});
  while (get("/v1/cluster").at("views").at(0).at("name") != "other") continue;
  EXPECT_EQ(get("/v1/results/1000?view=default").at("version"), 1000);
  EXPECT_EQ(get("/v1/sizes?view=default").at("to"), 1000);
  EXPECT_EQ(get("/v1/range?view=default").at("in_force"), false);
  EXPECT_EQ(get("/v1/results/1001?view=default", 404).at("cause"), "view not in force");
  EXPECT_EQ(get("/v1/latest?view=default", 503).at("reason"), "view not in force");
  EXPECT_EQ(get("/v1/latest?view=never", 404).at("cause"), "no such view");
}

TEST_F(BrowsingTest, APublisherThatHasNotHeardTheLogDeniesNoView) {
  site.stop(0);
  site.log.greets = false;
  site.start(0);
  EXPECT_EQ(get("/v1/cluster", 503).at("cause"), "starting");
  EXPECT_EQ(get("/v1/results/1000?view=added", 503).at("cause"), "starting");
  EXPECT_EQ(get("/v1/latest?view=added", 503).at("type"), "stale");
}

TEST_F(BrowsingTest, ListsTheSymbolsThatAreKnownAndThoseThatAreActive) {
  wire::Step& step = site.log.seal(1000);
  for (const char* holder : {"S1", "", "S0"}) step.add_new_symbols(holder);
  site.publish(to_version(1000));
  EXPECT_EQ(get("/v1/symbols"),
            parse(R"({"version":1000,"symbols":["IDLE","S0","S1"],"active":["S0","S1"]})"));
}

}  // namespace
}  // namespace comove::http
