// A line's producer is told if a log that the line has left loses what its cursor stands for.
#include <array>

#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

/// The log that the line leaves, the one that it goes to, and the one in which it starts last.
using Logs = std::array<std::string, 3>;

class LeftLogs : public testing::Test {
 protected:
  LeftLogs() { sites.produce("home"); }

  /// Runs the line in that log, stores a new cursor, and returns the losses that it was told of.
  std::uint32_t run_at(const std::string& log) {
    SiteProducer& producer =
        sites.run({.options = {.line = "nyse", .history = true}, .stays_past = true, .log = log});
    producer.client().send({}, std::to_string(++runs));
    producer.end();
    sites.world.run_for(8s);
    EXPECT_TRUE(producer.has_ended()) << producer.client().trouble();
    return producer.client().stored_losses();
  }

  void restore(const std::string& log, const SiteWorld::Backup& backup) {
    sites.restore(log, backup);
    sites.world.run_for(10s);
  }

  SiteWorld sites{1};
  int runs = 0;
};

class LeftLog : public LeftLogs, public testing::WithParamInterface<Logs> {
 protected:
  const std::string& left = GetParam()[0];
  const std::string& next = GetParam()[1];
  const std::string& last = GetParam()[2];
};

/// Only a move to or from the main log is checked.
class CheckedLog : public LeftLog {};

TEST_P(CheckedLog, ARestoreThatLosesSomeOfTheLineCountsOnce) {
  run_at(left);
  const SiteWorld::Backup backup = sites.back_up(left);
  run_at(left);
  EXPECT_EQ(run_at(next), 0U);
  restore(left, backup);
  for (const std::string& log : {last, last, left, next}) EXPECT_EQ(run_at(log), 1U) << runs;
}

TEST_P(CheckedLog, SoDoesOneThatLosesAllOfIt) {
  sites.world.run_for(5s);
  const SiteWorld::Backup backup = sites.back_up(left);
  run_at(left);
  run_at(next);
  restore(left, backup);
  EXPECT_EQ(run_at(last), 1U);
}

TEST_P(LeftLog, OneThatLosesOnlyTheMoveDoesNot) {
  run_at(left);
  const SiteWorld::Backup backup = sites.back_up(left);
  run_at(next);
  restore(left, backup);
  for (const std::string& log : {last, last, left, next}) EXPECT_EQ(run_at(log), 0U) << runs;
}

TEST_P(LeftLog, NorDoesARestoreOfTheLogThatItWentTo) {
  run_at(left);
  const SiteWorld::Backup before = sites.back_up(next);
  run_at(next);
  const SiteWorld::Backup after = sites.back_up(next);
  for (const SiteWorld::Backup& backup : {after, before}) {
    run_at(next);
    restore(next, backup);
    EXPECT_EQ(run_at(next), 0U);
  }
}

TEST_P(LeftLog, NorDoesALogThatIsCutOffOrRetired) {
  run_at(left);
  run_at(next);
  sites.cut_off(left.empty() ? next : left);
  EXPECT_EQ(run_at(next), 0U);
  if (left.empty()) return;
  sites.retire(line_of_site(left));
  sites.world.run_for(8s);
  EXPECT_EQ(run_at(next), 0U);
}

TEST_F(LeftLogs, NorDoesANewSiteInPlaceOfOneThatWasRetired) {
  run_at("east");
  run_at("");
  sites.wipe("east");
  sites.retire(line_of_site("east"));
  sites.world.run_for(10s);
  EXPECT_EQ(run_at(""), 0U);
}

TEST_F(LeftLogs, NorDoesASiteThatARestoredMainLogHasYetToHearOf) {
  sites.world.run_for(5s);
  const SiteWorld::Backup backup = sites.back_up("");
  run_at("east");
  run_at("west");
  sites.cut_off("east");
  restore("", backup);
  EXPECT_EQ(run_at("west"), 0U);
}

const auto kWithMain =
    testing::Values(Logs{"", "east", "east"}, Logs{"", "east", ""}, Logs{"", "east", "west"},
                    Logs{"east", "", ""}, Logs{"east", "", "east"}, Logs{"east", "", "west"});
INSTANTIATE_TEST_SUITE_P(Moves, CheckedLog, kWithMain);
INSTANTIATE_TEST_SUITE_P(Moves, LeftLog, kWithMain);
INSTANTIATE_TEST_SUITE_P(BetweenSites, LeftLog,
                         testing::Values(Logs{"east", "west", "west"}, Logs{"east", "west", ""}));

TEST(RandomMoves, AmidCutsAndCrashesCountNoLoss) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SiteWorld sites(seed);
    sites.produce("home");
    Random random(seed);
    const auto any_log = [&] { return SiteWorld::kLogs[random.below(SiteWorld::kLogs.size())]; };
    for (int run = 1; run <= 25; ++run) {
      sites.world.network().heal();
      if (const std::string site = any_log(); !site.empty() && random.chance(0.4)) {
        sites.cut_off(site);
      }
      SiteProducer& producer = sites.run(
          {.options = {.line = "nyse", .history = true}, .stays_past = true, .log = any_log()});
      if (random.chance(0.7)) producer.client().send({}, std::to_string(run));
      if (random.chance(0.5)) producer.end();
      if (const std::string host = sites.leader(any_log()); !host.empty() && random.chance(0.4)) {
        sites.world.machine(host).kill();
        sites.world.machine(host).reboot();
      }
      sites.world.run_for(sites.world.between(10ms, 3s));
      ASSERT_EQ(producer.client().stored_losses(), 0U) << "seed " << seed << ", run " << run;
    }
  }
}

}  // namespace
}  // namespace comove::sim
