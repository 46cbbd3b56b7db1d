// What a line or a site once was does not count against it when it is back or has caught up.
#include "sim/sites/expectations.hpp"
#include "sim/world/seeds.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;

/// At a step of 10 s, the site has missed the version before `next`, and is long back.
class ReturnedSite : public testing::Test {
 protected:
  ReturnedSite() {
    sites.produce("home");
    sites.run({.options = {.line = "east"}, .lag = 200ms});
    run_to(next - 11s);
    sites.cut_off("east");
    sites.world.run_for(4s);
    sites.world.network().heal();
    run_to(next - 2s);
  }

  void run_to(UnixNanos time) { sites.world.run_for(time - sites.world.true_time()); }

  void expect_waited_for() {
    sites.world.run_for(8s);
    const auto steps = sites.steps();
    EXPECT_THAT(missing(steps.at(next - 10s)), Contains("east"));
    EXPECT_THAT(missing(steps.at(next)), IsEmpty());
  }

  SiteWorld sites{6, [](wire::Settings& settings) { settings.set_step_s(10); }};
  Version next = first_version(sites.now() + 30s, {}, 10s);
};

TEST_F(ReturnedSite, IsWaitedForWhileItsSealIsSlowToCommit) {
  sites.world.network().inspector = [&](const auto&, const auto&, wire::Message& message) {
    const UnixNanos now = sites.world.true_time();
    // Its pulses come as they would if they had overtaken the part.
    if (message.site().pulse().at_ns() != 0 && now > next + 100ms && now < next + 150ms) {
      message.mutable_site()->mutable_pulse()->set_after(count(now));
    }
    return true;
  };
  expect_waited_for();
}

TEST_F(ReturnedSite, IsWaitedForByANewLeader) {
  for (const std::string& host : sites.hosts("east")) {
    sites.world.network().conditions.extra_delay[host] = 10ms;
  }
  run_to(next - 20ms);
  sites.world.machine(sites.leader("")).kill();
  expect_waited_for();
}

class DeposedLeader : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DeposedLeader, GivesNoWordForATimeAtWhichAnotherLed) {
  SiteWorld sites(GetParam());
  sites.produce("home");
  sites.produce("east").end();
  sites.world.run_for(8s);
  const std::string old = sites.leader("east");
  sites.world.machine(old).pause(400ms);
  for (const std::string& host : sites.hosts("east")) sites.world.network().cut(host, old);
  const UnixNanos paused_at = sites.world.true_time();
  UnixNanos last_word;
  sites.world.network().inspector = [&](const std::string& from, const auto&, auto& message) {
    if (from == old) last_word = std::max(last_word, to_time(message.site().pulse().at_ns()));
    return true;
  };
  sites.world.run_for(2s);
  ASSERT_NE(sites.leader("east"), old);
  EXPECT_LE(last_word, paused_at);
}

INSTANTIATE_TEST_SUITE_P(Seed, DeposedLeader, seeds(3));

/// The parameters are the line that sends a backlog, and the one beside it.
class AfterABacklog : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  SiteProducer& send_backlog() {
    SiteProducer& thin =
        sites.run({.options = {.line = GetParam().first, .history = true}, .stays_past = true});
    for (const Duration age : {90s, 60s, 30s}) thin.send(sites.world.true_time() - age, "THIN");
    thin.client().go_live();
    return thin;
  }

  SiteWorld sites{1};
};

TEST_P(AfterABacklog, AnIdleLineIsNotMissingBesideATimelyOne) {
  send_backlog();
  sites.produce(GetParam().second);
  sites.world.run_for(8s);
  const Version from = sites.now();
  sites.world.run_for(10s);
  expect_timely(sites, from, from + 8s, 400ms);
}

TEST_P(AfterABacklog, NorDoesOneThatIsOnlyALittleOldHoldResultsBack) {
  for (const Duration age : {600ms, 1300ms}) {
    SiteWorld patient{1, [](wire::Settings& settings) { settings.set_max_gap(20); }};
    SiteProducer& thin =
        patient.run({.options = {.line = GetParam().first, .history = true}, .stays_past = true});
    patient.world.run_for(2s);
    thin.send(patient.world.true_time() - age, "THIN");
    thin.client().go_live();
    patient.produce(GetParam().second);
    patient.world.run_for(8s);
    const Version from = patient.now();
    patient.world.run_for(6s);
    expect_timely(patient, from, from + 4s, 400ms);
    EXPECT_TRUE(report_of(patient.steps().rbegin()->second, GetParam().first).overdue());
  }
}

TEST_P(AfterABacklog, ItIsOverdueUntilItHasShownThatItIsTimely) {
  SiteWorld patient{1, [](wire::Settings& settings) { settings.set_max_gap(20); }};
  SiteProducer& thin =
      patient.run({.options = {.line = GetParam().first, .history = true}, .stays_past = true});
  thin.send(patient.world.true_time() - 3s, "THIN");
  thin.client().go_live();
  patient.produce(GetParam().second);
  const auto newest_report = [&] {
    return report_of(patient.steps().rbegin()->second, GetParam().first);
  };
  patient.world.run_for(9s);
  EXPECT_TRUE(newest_report().overdue());
  // One quote may be an outlier.
  for (const bool is_in_doubt : {true, false}) {
    thin.send(patient.world.true_time(), "THIN");
    patient.world.run_for(4s);
    EXPECT_EQ(newest_report().overdue(), is_in_doubt);
  }
  EXPECT_FALSE(newest_report().silent());
}

TEST_P(AfterABacklog, ItIsMissingOnceItsQuotesShowThatItIsDelayed) {
  SiteProducer& delayed = send_backlog();
  sites.produce(GetParam().second);
  for (int bar = 0; bar < 4; ++bar) {
    sites.world.run_for(10s);
    delayed.send(sites.world.true_time() - 30s, "THIN");
  }
  const Version from = sites.now() + 1s;
  sites.world.run_for(12s);
  expect_timely(sites, from, from + 8s, 2s, {GetParam().first});
}

TEST_P(AfterABacklog, ByItselfItDoesNotBringTheVersionsUpToThePresent) {
  SiteProducer& delayed = send_backlog();
  sites.world.run_for(20s);
  delayed.send(sites.world.true_time() - 30s, "THIN");
  expect_same_as_file(sites);
}

INSTANTIATE_TEST_SUITE_P(Logs, AfterABacklog,
                         testing::Values(std::pair{"thin", "home"}, std::pair{"east", "home"},
                                         std::pair{"thin", "east"}, std::pair{"east", "west"}));

}  // namespace
}  // namespace comove::sim
