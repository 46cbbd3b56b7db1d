// No result hides a missing line, whatever became of its site.
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

class SiteAbsence : public testing::Test {
 protected:
  /// Lets things settle, and then has three versions name just these lines.
  void expect_missing(const std::vector<std::string>& lines) {
    sites.world.run_for(10s);
    expect_timely(sites, sites.now() - 3s, sites.now() - 1s, 60ms, lines);
  }

  /// The line runs for a while, and ends cleanly.
  void run_a_day(const std::string& line) {
    SiteProducer& day = sites.produce(line);
    sites.world.run_for(4s);
    day.end();
    sites.world.run_for(4s);
  }

  std::size_t acked() const { return sites.history.runs.back().acked; }

  SiteWorld sites{1, [](wire::Settings& settings) { settings.add_lines("east"); }};
  SiteProducer& home = sites.produce("home");
};

TEST_F(SiteAbsence, ADeclaredLineThatRestartsBehindACutIsNamed) {
  run_a_day("east");
  expect_missing({});
  sites.run_to_next_close(-60ms);
  const Version hit = sites.now() + 1s;
  sites.cut_off("east");
  sites.produce("east");
  expect_missing({"east", "site.east"});
  expect_timely(sites, hit, hit, 1s, {"east", "site.east"});
  EXPECT_GT(acked(), 1000);
  sites.world.network().heal();
  expect_missing({});
  EXPECT_THAT(expect_promises(sites), ElementsAre(Key("east")));
}

TEST_F(SiteAbsence, ASiteStandsForTheLinesThatTheMainLogCannotKnowOf) {
  run_a_day("east");
  sites.cut_off("west");
  sites.produce("west-new");
  expect_missing({"site.west"});
  sites.world.network().heal();
  expect_missing({});
  EXPECT_GT(acked(), 1000);
  EXPECT_THAT(expect_promises(sites), ElementsAre(Key("west-new")));
}

TEST_F(SiteAbsence, ALineThatHadEndedIsNamedBesideOneThatRuns) {
  sites.produce("east-2");
  run_a_day("east");
  sites.cut_off("east");
  sites.produce("east");
  expect_missing({"east", "east-2", "site.east"});
}

TEST_F(SiteAbsence, ABacklogForSealedVersionsDoesNotWaitAtItsSite) {
  sites.world.run_for(5s);
  // The declared line never comes. A site that waited for it would hold the live quotes too.
  sites.run({.options = {.line = "east-2", .history = true}, .history = 10s});
  sites.world.run_for(4s);
  expect_timely(sites, sites.now() - 1s, sites.now() - 1s, 400ms, {"east"});
  sites.world.run_for(5s);
  EXPECT_THAT(expect_promises(sites), ElementsAre(Key("east-2")));
}

TEST_F(SiteAbsence, ANewLeaderOfTheMainLogNamesItToo) {
  run_a_day("east");
  sites.cut_off("east");
  sites.world.run_for(3s);
  sites.world.machine(sites.leader("")).kill();
  expect_missing({"east", "site.east"});
}

TEST_F(SiteAbsence, AnElectionAtAnIdleSiteNamesNothing) {
  run_a_day("east");
  sites.run_to_next_close(-20ms);
  const Version hit = sites.now() + 1s;
  sites.world.machine(sites.leader("east")).lose_power();
  expect_missing({});
  expect_timely(sites, hit, hit + 1s, 1500ms);
}

TEST(SiteAbsenceInThePast, ADelayedFeedsWindowsNameASiteThatIsCutOff) {
  SiteWorld sites(2);
  sites.run({.options = {.line = "home"}, .lag = 15min});
  sites.world.run_for(8s);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), ElementsAre());
  sites.cut_off("east");
  sites.world.run_for(4s);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), ElementsAre("site.east"));
}

TEST_F(SiteAbsence, ASiteThatIsRemovedIsNamedUntilItIsRetired) {
  run_a_day("east");
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  expect_missing({"east", "site.east"});
  EXPECT_THAT(sites.status(sites.leader("")).detail(), HasSubstr("site.east (missing)"));
  sites.retire("site.east");
  expect_missing({});
  // Once it has been back, it is expected again.
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
  expect_missing({});
  sites.cut_off("east");
  expect_missing({"east", "site.east"});
}

TEST_F(SiteAbsence, ASiteThatTheMainLogHasNeverHeardTakesNoQuotes) {
  sites.cut_off("west");
  sites.wipe("west");
  SiteProducer& west = sites.produce("west");
  sites.world.run_for(5s);
  EXPECT_EQ(acked(), 0);
  EXPECT_THAT(west.client().trouble(), HasSubstr("once the main log knows of it"));
  EXPECT_FALSE(sites.status(sites.leader("west")).ready());
}

TEST_F(SiteAbsence, AMainLogThatStartsEmptyNamesTheSitesOfItsFile) {
  sites.produce("west");
  sites.world.run_for(4s);
  sites.cut_off("west");
  sites.wipe("");
  sites.list_sites();
  sites.produce("home");
  sites.world.run_for(10s);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), testing::Contains("site.west"));
}

TEST_F(SiteAbsence, AMainLogNamesTheSitesOfItsFileFromItsFirstSeal) {
  sites.cut_off("west");
  sites.wipe("");
  sites.list_sites();
  sites.run({.options = {.line = "home", .history = true}, .history = 5s});
  sites.world.run_for(15s);
  const auto steps = sites.steps();
  ASSERT_GT(steps.size(), 10);
  for (const auto& [version, step] : steps)
    EXPECT_THAT(missing(step), testing::Contains("site.west"));
}

TEST_F(SiteAbsence, ASiteThatStartsEmptyIsRefusedUntilItIsRetired) {
  sites.produce("east");
  sites.produce("east-2");
  sites.world.run_for(5s);
  sites.wipe("east");
  SiteProducer& again = sites.produce("east-2");
  expect_missing({"east", "east-2", "site.east"});
  EXPECT_EQ(acked(), 0);
  EXPECT_THAT(again.client().trouble(), HasSubstr("started empty"));
  EXPECT_THAT(sites.status(sites.leader("east")).detail(), HasSubstr("retire site.east"));

  sites.retire("site.east");
  expect_missing({"east"});
  sites.produce("east");
  expect_missing({});
  expect_promises(sites);
}

TEST_F(SiteAbsence, ASiteThatStartsEmptyGoesOnWhenItHasItsDisksBack) {
  run_a_day("east");
  const SiteWorld::Backup disks = sites.back_up("east");
  sites.wipe("east");
  expect_missing({"east", "site.east"});
  sites.restore("east", disks);
  sites.produce("east");
  expect_missing({});
  expect_same_as_file(sites);
}

TEST_F(SiteAbsence, ARestoredSiteMissesTheLinesThatWereRunning) {
  run_a_day("east-ended");
  const SiteWorld::Backup night = sites.back_up("east");
  for (const char* line : {"east", "east-ended", "east-new"}) sites.produce(line);
  sites.world.run_for(5s);
  sites.restore("east", night);
  const Version hit = sites.now() + 2s;
  expect_missing({"east", "east-ended", "east-new"});
  for (const auto& [version, step] : sites.steps()) {
    if (version < hit) continue;
    EXPECT_THAT(missing(step), testing::IsSupersetOf({"east-ended", "east-new"}));
  }
  sites.retire("east-new");
  expect_missing({"east", "east-ended"});
  sites.produce("east");
  sites.produce("east-ended");
  expect_missing({});
}

TEST_F(SiteAbsence, AProducerThatOutlivesARestoreIsNotToldOfANewerRun) {
  run_a_day("east");
  const SiteWorld::Backup night = sites.back_up("east");
  SiteProducer& survivor = sites.run({.options = {.line = "east"}, .machine = "survivor"});
  sites.world.run_for(5s);
  sites.restore("east", night);
  expect_missing({"east"});
  EXPECT_THAT(survivor.client().trouble(), HasSubstr("restore"));
}

}  // namespace
}  // namespace comove::sim
