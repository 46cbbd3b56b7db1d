// Windows wait for a site's lines, and results name them, as they do for any others.
#include "market/quote_codec.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::UnorderedElementsAre;

TEST(Sites, GiveTheStepsOfAFileSoonAfterEachClose) {
  SiteWorld sites(1);
  start_lines(sites);
  const Version from = sites.now();
  sites.world.run_for(20s);
  expect_timely(sites, from, sites.now() - 1s, 60ms);
  const wire::Step last = sites.steps().rbegin()->second;
  std::vector<std::string> names;
  for (const wire::LineReport& line : last.lines()) names.push_back(line.name());
  EXPECT_THAT(names, UnorderedElementsAre("home", "east", "west"));
  expect_same_as_file(sites);
}

TEST(Sites, AreNotWaitedForWhileTheyHaveNoLine) {
  SiteWorld sites(2);
  sites.produce("east");
  SiteProducer& west = sites.produce("west");
  sites.world.run_for(8s);
  west.end();
  const Version from = sites.now();
  sites.world.run_for(6s);
  expect_timely(sites, from, sites.now() - 1s, 60ms);
  sites.produce("west");
  sites.world.run_for(6s);
  expect_same_as_file(sites);
}

TEST(Sites, AreNotWaitedForWhileTheirLinesHaveNeverQuoted) {
  SiteWorld sites(3);
  sites.produce("home");
  sites.produce("east").quoting = false;
  sites.run({.options = {.line = "west", .clock_stamped = true}}).quoting = false;
  sites.world.run_for(10s);
  const Version from = sites.now();
  sites.world.run_for(6s);
  expect_timely(sites, from, sites.now() - 1s, 100ms);
  expect_same_as_file(sites);
}

TEST(Sites, AnOceanCostsItsOneWayDelay) {
  SiteWorld sites(4);
  sites.world.network().inspector = [&](const std::string& from, const auto&, wire::Message& sent) {
    const std::int64_t sent_ns = sent.site().pulse().at_ns() + sent.site().prices().part().number();
    return !from.starts_with("east") || sites.world.true_time() >= to_time(sent_ns) + 100ms;
  };
  start_lines(sites);
  const Version from = sites.now();
  sites.world.run_for(20s);
  expect_timely(sites, from, sites.now() - 1s, 180ms);
  for (const SentRun& run : sites.history.runs) EXPECT_LT(run.quotes.size() - run.acked, 10);
  expect_same_as_file(sites);
}

TEST(Sites, ASiteThatWaitsForADeadLineIsWaitedForInTurn) {
  SiteWorld sites(5);
  sites.produce("east-2");
  start_lines(sites);
  sites.run_to_next_close(-50ms);
  const Version hit = sites.now() + 1s;
  sites.world.machine("east-2").pause(8s);
  sites.world.run_for(7s);
  expect_timely(sites, hit, hit + 2s, 1900ms, {"east-2"});
  expect_timely(sites, hit + 3s, hit + 5s, 60ms, {"east-2"});
  sites.world.run_for(3s);
  EXPECT_THAT(expect_promises(sites), testing::Each(Key("east-2")));
}

TEST(Sites, TheOnlyLineOfASiteIsNamedWhenItsProducerDies) {
  SiteWorld sites(6);
  start_lines(sites);
  sites.run_to_next_close(500ms);
  const Version hit = sites.now() + 1s;
  sites.kill_producer("east");
  sites.world.run_for(6s);
  expect_timely(sites, hit, hit + 1s, 600ms, {"east"});
  expect_timely(sites, hit + 2s, hit + 4s, 60ms, {"east"});
  sites.produce("east");
  sites.world.run_for(8s);
  expect_timely(sites, sites.now() - 2s, sites.now() - 1s, 60ms);
  expect_same_as_file(sites);
}

TEST(Sites, TheLastQuotesOfASourceThatFallsSilentCountWhenTheyAreDue) {
  SiteWorld sites(17);
  sites.produce("home");
  SiteProducer& only = sites.produce("east");
  sites.world.run_for(8s);
  sites.run_to_next_close(500ms);
  only.quoting = false;
  sites.world.run_for(10s);
  EXPECT_TRUE(report_of(sites.steps().at(sites.now() - 1s), "east").silent());
  expect_same_as_file(sites);
}

TEST(Sites, DoNotKeepEachOtherSealingWhenEveryProducerIsGone) {
  SiteWorld sites(18);
  start_lines(sites);
  sites.run_to_next_close(500ms);
  const Version last = sites.now() + 1s;
  for (const char* line : {"home", "east", "west"}) sites.kill_producer(line);
  sites.world.run_for(20s);
  EXPECT_LE(sites.steps().rbegin()->first, last);
}

TEST(Sites, ASiteThatIsCutOffGoesOnAndRejoins) {
  SiteWorld sites(7);
  start_lines(sites);
  sites.run_to_next_close(-30ms);
  const Version hit = sites.now() + 1s;
  sites.cut_off("east");
  sites.world.run_for(60s);
  for (const SentRun& run : sites.history.runs) EXPECT_LT(run.quotes.size() - run.acked, 20);
  EXPECT_THAT(sites.status(sites.leader("east")).detail(), testing::HasSubstr("CUT OFF"));
  expect_timely(sites, hit, hit, 1s, {"east", "site.east"});
  expect_timely(sites, hit + 1s, hit + 58s, 60ms, {"east", "site.east"});
  EXPECT_GT(report_of(sites.steps().at(hit + 50s), "east").lag_ms(), 50'000);

  sites.world.network().heal();
  sites.world.run_for(8s);
  expect_timely(sites, sites.now() - 3s, sites.now() - 1s, 60ms);
  const auto late = expect_promises(sites);
  ASSERT_THAT(late, ElementsAre(Key("east")));
  std::size_t reported = 0;
  for (const auto& [version, step] : sites.steps()) {
    reported += report_of(step, "east").late_quotes();
  }
  EXPECT_EQ(reported, late.at("east"));
}

TEST(Sites, ASiteThatReachesOnlyFollowersIsNamedAndLosesNothing) {
  SiteWorld sites(7);
  start_lines(sites);
  sites.run_to_next_close(-30ms);
  const Version hit = sites.now() + 1s;
  const std::string leader = sites.leader("");
  for (const std::string& host : sites.hosts("east")) {
    sites.world.network().cut(host, leader);
    sites.world.network().cut(leader, host);
  }
  sites.world.run_for(20s);
  EXPECT_THAT(sites.status(sites.leader("east")).detail(), testing::HasSubstr("CUT OFF"));
  expect_timely(sites, hit, hit + 18s, 1s, {"east", "site.east"});

  sites.world.machine(leader).kill();
  sites.world.run_for(8s);
  expect_timely(sites, sites.now() - 3s, sites.now() - 1s, 1s);
  sites.world.machine(leader).reboot();
  EXPECT_THAT(expect_promises(sites), ElementsAre(Key("east")));
}

TEST(Sites, SilentAndLateLinesAreNamed) {
  SiteWorld sites(8);
  SiteProducer& quiet = sites.produce("east-2");
  SiteProducer& straggler = sites.produce("west-2");
  start_lines(sites);
  quiet.quoting = false;
  sites.world.run_for(12s);
  sites.run_to_next_close(500ms);
  const Version counted = sites.now() + 1s;
  straggler.send(sites.world.true_time() - 5s, "straggler");
  sites.world.run_for(2s);
  const wire::Step step = sites.steps().at(counted);
  EXPECT_TRUE(report_of(step, "east-2").silent());
  EXPECT_FALSE(report_of(step, "east").silent());
  EXPECT_EQ(report_of(step, "west-2").late_quotes(), 1);
  EXPECT_THAT(missing(step), IsEmpty());
  EXPECT_THAT(expect_promises(sites), ElementsAre(testing::Pair("west-2", 1)));
}

TEST(Sites, ALineThatLagsALittleHoldsWindowsAndLosesNothing) {
  SiteWorld sites(9);
  sites.run({.options = {.line = "west-2"}, .lag = 1200ms});
  start_lines(sites);
  sites.world.run_for(10s);
  EXPECT_NEAR(report_of(sites.steps().at(sites.now() - 3s), "west-2").lag_ms(), 1200, 50);
  EXPECT_LT(expect_promises(sites)["west-2"], 1);
}

TEST(Sites, ASiteWhoseOnlyLineLagsFarIsNamedAndNotWaitedFor) {
  SiteWorld sites(10);
  sites.produce("home");
  sites.world.run_for(5s);
  sites.run({.options = {.line = "east"}, .lag = 15min});
  sites.world.run_for(15s);
  expect_timely(sites, sites.now() - 5s, sites.now() - 1s, 60ms, {"east"});
  EXPECT_NEAR(report_of(sites.steps().at(sites.now() - 1s), "east").lag_ms(), 900'000, 2000);
  EXPECT_THAT(expect_promises(sites), ElementsAre(Key("east")));
}

TEST(Sites, DelayedFeedsAtTwoSitesGiveTheStepsOfAFile) {
  SiteWorld sites(11, [](wire::Settings& settings) {
    settings.add_lines("east");
    settings.add_lines("west");
  });
  sites.run({.options = {.line = "east"}, .lag = 900s});
  sites.run({.options = {.line = "west"}, .lag = 910s});
  sites.world.run_for(30s);
  EXPECT_GT(sites.steps().rbegin()->first, sites.now() - 915s);
  expect_same_as_file(sites);
}

TEST(Sites, DeclaredHistoryWaitsForEverySite) {
  SiteWorld sites(12, [](wire::Settings& settings) {
    for (const char* line : {"home", "east", "east-2", "west"}) settings.add_lines(line);
  });
  const Instant first = sites.world.machine("operator").now();
  for (const char* line : {"east", "home", "east-2", "west"}) {
    const Duration later = sites.world.machine("operator").now() - first;
    sites.run({.options = {.line = line, .history = true}, .history = 100s + later});
    sites.world.run_for(1200ms);
  }
  sites.world.run_for(15s);
  EXPECT_GT(sites.steps().size(), 110);
  expect_timely(sites, sites.now() - 3s, sites.now() - 1s, 60ms);
  expect_same_as_file(sites);
}

TEST(Sites, ADeclaredLineThatNeverConnectsIsNamed) {
  SiteWorld sites(13, [](wire::Settings& settings) { settings.add_lines("west-2"); });
  start_lines(sites);
  sites.world.run_for(4s);
  expect_timely(sites, sites.now() - 3s, sites.now() - 1s, 60ms, {"west-2"});
  expect_same_as_file(sites);
}

TEST(Sites, TakeTheirSettingsFromTheMainLog) {
  SiteWorld sites(14);
  start_lines(sites);
  sites.cut_off("west");
  wire::Settings settings = sites.cluster.settings;
  settings.set_max_spread_e4(100);
  settings.set_grace_ms(200);
  settings.add_lines("east");
  sites.propose(settings);
  sites.world.run_for(5s);
  sites.world.network().heal();
  sites.world.run_for(5s);
  expect_promises(sites);
  for (const char* site : {"east", "west"}) {
    const std::vector<wire::Record>& log = sites.history.logs.at(site);
    const auto last = std::find_if(log.rbegin(), log.rend(), std::mem_fn(&wire::Record::has_seal));
    EXPECT_EQ(last->seal().settings().SerializeAsString(),
              sites.cluster.at_site(site).own_settings(settings).SerializeAsString());
  }
}

TEST(Sites, AVersionOfManyPartsSurvivesTheLossOfItsLeader) {
  SiteWorld sites(15);
  SiteProducer& wide = sites.produce("east-2");
  start_lines(sites);
  for (int round = 0; round < 3; ++round) {
    sites.run_to_next_close(-500ms);
    for (std::size_t i = 0; i < kMaxPackedNames * 5 / 2; ++i) {
      wide.send(sites.world.true_time(), std::to_string(i));
    }
    // The leader dies as the first part reaches the main log.
    const std::string leader = sites.leader(round == 1 ? "" : "east");
    bool has_come = false;
    sites.world.network().inspector = [&](const auto&, const auto&, wire::Message& message) {
      has_come |= message.site().prices().packed().size() > kMaxPackedNames;
      return true;
    };
    ASSERT_TRUE(sites.world.run_until([&] { return has_come; }, 2s));
    sites.world.network().inspector = nullptr;
    sites.world.machine(leader).lose_power();
    sites.world.run_for(1s);
    sites.world.machine(leader).reboot();
    sites.world.run_for(3s);
  }
  expect_same_as_file(sites);
}

TEST(Sites, ASiteThatIsGoneForGoodCanBeRetired) {
  SiteWorld sites(16);
  start_lines(sites);
  sites.cut_off("east");
  sites.world.run_for(4s);
  SiteProducer& impostor = sites.produce("site.east");
  sites.world.run_for(1s);
  EXPECT_THAT(impostor.client().trouble(), testing::HasSubstr("stands for a site"));
  sites.run({.options = {.line = "site.east", .history = true, .existing = true}}).end();
  sites.world.run_for(4s);
  expect_timely(sites, sites.now() - 2s, sites.now() - 1s, 60ms);
  // If it does come back, it goes on where it was.
  sites.world.network().heal();
  sites.world.run_for(5s);
  EXPECT_THAT(expect_promises(sites), ElementsAre(Key("east")));
}

}  // namespace
}  // namespace comove::sim
