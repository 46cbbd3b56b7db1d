// A line's time, and what is known of its source, count in any log as they do in one.
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

TEST(SiteLineTime, ALineIsNotSilentEarlyInTheEmptyVersionsThatItsSiteHasPassedOver) {
  SiteWorld sites(1, [](wire::Settings& settings) { settings.set_max_gap(10); });
  sites.produce("home");
  SiteProducer& east = sites.produce("east");
  sites.world.run_for(8s);
  sites.run_to_next_close(300ms);
  east.quoting = false;
  const Version last_quoted = sites.now() + 1s;
  sites.world.run_for(6s);
  for (const char* log : {"", "east"}) {
    for (const std::string& host : sites.hosts(log)) sites.world.machine(host).pause(8s);
  }
  sites.world.run_for(20s);
  const auto steps = sites.steps();
  for (Version version = last_quoted + 5s; version < last_quoted + 20s; version += 1s) {
    const wire::LineReport report = report_of(steps.at(version), "east");
    EXPECT_EQ(report.silent(), version >= last_quoted + 10s) << (version - last_quoted).count();
    EXPECT_EQ(report.overdue(), !report.silent()) << (version - last_quoted).count();
  }
}

/// The parameter is whether the site has ever had a quote.
class DeadBesideIdle : public testing::TestWithParam<bool> {};

TEST_P(DeadBesideIdle, DoesNotHoldUpADelayedFeed) {
  SiteWorld sites(1);
  sites.run({.options = {.line = "home"}, .lag = 60s});
  for (const char* line : {"east", "east-2"}) {
    sites.run({.options = {.line = line}, .lag = 60s}).quoting = GetParam();
  }
  sites.world.run_for(8s);
  for (const char* line : {"east", "east-2"}) sites.kill_producer(line);
  sites.produce("east-2").quoting = false;
  sites.world.run_for(GetParam() ? 20s : 80s);
  const auto [version, step] = *sites.steps().rbegin();
  EXPECT_GE(version, sites.now() - 63s);
  EXPECT_THAT(missing(step), testing::Contains("east"));
  if (GetParam()) {
    EXPECT_THAT(missing(step), testing::ElementsAre("east"));
  }
}

INSTANTIATE_TEST_SUITE_P(Quoted, DeadBesideIdle, testing::Bool());

/// A line of a site beside a feed that is a minute behind.
class BesideADelayedFeed : public testing::Test {
 protected:
  BesideADelayedFeed() {
    sites.run({.options = {.line = "home"}, .lag = 60s});
    sites.world.run_for(8s);
  }

  void expect_followed() { EXPECT_GE(sites.steps().rbegin()->first, sites.now() - 63s); }

  SiteWorld sites{1, [](wire::Settings& settings) { settings.set_max_gap(30); }};
};

TEST_F(BesideADelayedFeed, ASnapshotOfAClosedMarketHoldsUpNothingForLong) {
  SiteProducer& closed = sites.produce("east");
  closed.quoting = false;
  closed.send(sites.now() - 1h, "A");
  sites.world.run_for(20s);
  expect_followed();
}

TEST_F(BesideADelayedFeed, OneThatRestartsInAStallIsNamedThoughItsSiteSealsNothing) {
  SiteProducer& first = sites.run({.options = {.line = "east"}, .lag = 60s});
  sites.world.run_for(10s);
  sites.run_to_next_close(300ms);
  first.quoting = false;
  const Version stalled = sites.now() - 58s;
  sites.world.run_for(1s);
  sites.kill_producer("east");
  sites.produce("east").quoting = false;
  sites.world.run_for(45s);
  const auto steps = sites.steps();
  for (Version version = stalled; version < stalled + 35s; version += 1s) {
    const wire::LineReport report = report_of(steps.at(version), "east");
    EXPECT_EQ(report.silent(), version >= stalled + 29s) << (version - stalled).count();
    EXPECT_EQ(report.overdue(), !report.silent()) << (version - stalled).count();
  }
}

TEST_F(BesideADelayedFeed, AProducerThatKeepsDyingHoldsUpNothingForLong) {
  for (int run = 0; run < 10; ++run) {
    sites.kill_producer("east");
    sites.produce("east").quoting = false;
    sites.world.run_for(2s);
  }
  expect_followed();
}

TEST(SiteLineTime, AClockThatWasFastForAWhileDoesNotStopTheMainLog) {
  SiteWorld sites(1, [](wire::Settings& settings) { settings.add_lines("ended"); });
  sites.produce("home");
  sites.produce("ended").end();
  sites.world.run_for(8s);
  for (const Duration error : {1h, 0h}) {
    for (const std::string& host : sites.hosts("east")) {
      sites.world.machine(host).kill();
      sites.world.machine(host).conditions.clock_error = error;
    }
    for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
    sites.world.run_for(4s);
    SiteProducer& east = sites.run({.options = {.line = "east"}, .stays_past = true});
    east.send(sites.world.true_time(), "A");
    east.end();
    sites.world.run_for(4s);
    sites.kill_producer("east");
  }
  for (const std::string& host : sites.hosts("")) sites.world.machine(host).kill();
  sites.world.run_for(4s);
  for (const std::string& host : sites.hosts("")) sites.world.machine(host).reboot();
  sites.world.run_for(12s);
  EXPECT_GE(sites.steps().rbegin()->first, sites.now() - 3s);
}

class Stall : public testing::TestWithParam<std::tuple<std::string, bool>> {};

INSTANTIATE_TEST_SUITE_P(Restarts, Stall,
                         testing::Combine(testing::Values("nyse", "east"), testing::Bool()));

TEST_P(Stall, ItsLineIsNamedInEveryStep) {
  const auto& [line, restarts] = GetParam();
  SiteWorld sites(1, [](wire::Settings& settings) { settings.set_max_gap(10); });
  sites.produce("home");
  SiteProducer& first = sites.produce(line);
  sites.world.run_for(8s);
  first.quoting = false;
  const Version stalled = sites.now() + 2s;
  sites.world.run_for(1s);
  if (restarts) {
    sites.kill_producer(line);
    sites.run({.options = {.line = line}, .stays_past = true});
  }
  sites.world.run_for(15s);
  for (const auto& [version, step] : sites.steps()) {
    const wire::LineReport report = report_of(step, line);
    const bool is_named = !missing(step).empty() || report.overdue() || report.silent();
    EXPECT_TRUE(is_named || version < stalled) << count(version);
  }
}

class LongWait : public testing::TestWithParam<std::tuple<std::string, int>> {};

INSTANTIATE_TEST_SUITE_P(Lulls, LongWait,
                         testing::Combine(testing::Values("nyse", "east"),
                                          testing::Range(4000, 7000, 700)));

TEST_P(LongWait, ALineThatRestartsInALullAndResumesOnTimeIsNotLate) {
  const std::string line = std::get<0>(GetParam());
  SiteWorld sites(1, [](wire::Settings& settings) {
    settings.set_max_wait_ms(3000);
    settings.set_max_gap(10);
  });
  sites.produce("home");
  SiteProducer& first = sites.produce(line);
  sites.world.run_for(8s);
  sites.run_to_next_close(500ms);
  first.quoting = false;
  const UnixNanos stopped = sites.world.true_time();
  sites.world.run_for(20ms);
  sites.kill_producer(line);
  sites.world.run_for(2s);
  SiteProducer& second = sites.run({.options = {.line = line}, .stays_past = true});
  for (Duration time = 0s; time < 300ms; time += 20ms) second.send(stopped + time, "A");
  sites.world.run_for(std::get<1>(GetParam()) * 1ms);
  second.quoting = true;
  sites.world.run_for(6s);
  expect_same_as_file(sites);
}

}  // namespace
}  // namespace comove::sim
