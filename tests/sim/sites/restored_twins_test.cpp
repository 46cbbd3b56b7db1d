// A quote that twins have lost stays named, whichever log is restored and whenever they return.
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

class RestoredTwins : public testing::Test {
 protected:
  RestoredTwins() {
    sites.produce("west");
    sites.produce("east-early").end();
    sites.world.run_for(5s);
  }

  /// A twin that starts now, and sends those numbers with the present time.
  FeedClient& twin(const std::string& line, const std::vector<std::uint64_t>& numbers) {
    sites.kill_producer(line);
    FeedClient& client =
        sites.run({.options = {.line = line, .twin = "today"}, .stays_past = true}).client();
    client.go_live();
    std::uint64_t last = 0;
    for (const std::uint64_t number : numbers) {
      if (std::exchange(last, number) + 1 != number) client.note_gap();
      const Quote quote{sites.world.true_time(), client.symbol("A"), {Price::kOne}, {Price::kOne}};
      client.send_numbered({&quote, 1}, {&number, 1});
      sites.world.run_for(1s);
    }
    sites.world.run_for(2s);
    return client;
  }

  /// In each version from that one until ten seconds from now.
  void expect_named(const std::string& line, Version from) {
    sites.world.run_for(10s);
    const auto steps = sites.steps();
    ASSERT_GT(steps.rbegin()->first, sites.now() - 3s);
    for (auto step = steps.lower_bound(from); step != steps.end(); ++step) {
      ASSERT_THAT(missing(step->second), testing::Contains(line)) << (step->first - from) / 1s;
    }
  }

  SiteWorld sites{1, [](wire::Settings& settings) { settings.set_window(60); }};
};

TEST_F(RestoredTwins, AHoleOfALineThatHasEndedOutlastsTheRestoreOfItsSite) {
  const SiteWorld::Backup backup = sites.back_up("east");
  twin("east", {1, 2, 4, 5}).end();
  sites.world.run_for(2s);
  const Version from = sites.now();
  sites.restore("east", backup);
  expect_named("east", from);
  sites.world.run_for(60s);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), testing::IsEmpty());
}

TEST_F(RestoredTwins, SoDoesOneWhoseTwinReturnsAfterIt) {
  const SiteWorld::Backup backup = sites.back_up("east");
  twin("east", {1, 2, 4, 5});
  const Version from = sites.now();
  sites.restore("east", backup);
  sites.world.run_for(8s);
  twin("east", {6, 7});
  expect_named("east", from);
}

TEST_F(RestoredTwins, AHoleOutlastsASiteThatStartsEmpty) {
  twin("east", {1, 2, 4, 5}).end();
  sites.world.run_for(2s);
  const Version from = sites.now();
  sites.wipe("east");
  sites.retire("site.east");
  expect_named("east", from);
}

TEST_F(RestoredTwins, AHoleOutlastsTheRestoreOfTheMainLog) {
  const SiteWorld::Backup backup = sites.back_up("");
  twin("east", {1, 2, 4, 5}).end();
  const Version from = sites.now() - 2s;
  sites.restore("", backup);
  expect_named("east", from);
}

TEST_F(RestoredTwins, WhatLiesBetweenTheBackupAndAReturningTwinIsAHole) {
  for (const std::string log : {"", "east"}) {
    const std::string line = log.empty() ? "home" : log;
    twin(line, {1, 2});
    const SiteWorld::Backup backup = sites.back_up(log);
    twin(line, {3, 4});
    sites.restore(log, backup);
    sites.world.run_for(3s);
    twin(line, {6, 7});
    expect_named(line, sites.now() - 3s);
  }
}

TEST_F(RestoredTwins, NumbersThatPassWhileTheSiteIsRestoredAreAHoleThoughItsBackupLacksTheRun) {
  const SiteWorld::Backup backup = sites.back_up("east");
  twin("east", {1, 2, 3});
  const Version from = sites.now() + 2s;
  sites.restore("east", backup);
  sites.world.run_for(8s);
  twin("east", {6, 7});
  expect_named("east", from);
}

TEST_F(RestoredTwins, SoIsWhatATwinHasMissedSinceItLeft) {
  for (const std::string line : {"home", "east"}) {
    twin(line, {1, 2}).end();
    sites.world.run_for(3s);
    twin(line, {6, 7});
    expect_named(line, sites.now() - 3s);
  }
}

}  // namespace
}  // namespace comove::sim
