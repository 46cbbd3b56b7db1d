// Feeds as they really come: behind the clock, out of order, silent, in backlogs, and from
// producers that die.

#include <gmock/gmock.h>

#include "sim/cluster/harness.hpp"
#include "sim/cluster/oracle.hpp"
#include "wire/result.hpp"

namespace comove::sim {
namespace {

using testing::HasSubstr;

constexpr Version kStart = World::kStart;

/// Of the last copy of the log.
std::int64_t late_quotes(const History& history) {
  const Oracle oracle(history.logs.back().records);
  std::int64_t all = 0;
  for (const auto& [version, sealed] : oracle.sealed()) {
    for (const auto& [line, late] : sealed.late) all += late;
  }
  return all;
}

const std::string& last_shown(Scenario& scenario) {
  return scenario.history.shown.at("screen-default").messages.back().text;
}

Plan declared(Plan plan) {
  for (std::size_t i = 0; i < plan.lines.size(); ++i)
    plan.settings.add_lines(fmt::format("line-{}", i));
  return plan;
}

class LaggingLines : public Seeded {};
class Backfill : public Seeded {};
class KilledProducers : public Seeded {};
class TwinProducers : public Seeded {};

TEST_P(LaggingLines, GiveTheWindowsOfTheFileAsSoonAsTheSlowestPasses) {
  Random random{mix(GetParam())};
  Plan plan;
  Duration slowest{};
  // Either the producers join a market that is open, or they wait for it to open.
  const bool joins = random.chance(0.5);
  for (auto lines = 1 + random.below(3); lines > 0; --lines) {
    RoughLine& line = plan.lines.emplace_back();
    line.lag = up_to(random, random.chance(0.5) ? 200ms : 1200ms);
    line.jitter = up_to(random, 50ms);
    line.opens = joins ? kStart - line.lag : kStart + 1500ms;
    line.activity = 0.5;
    if (plan.lines.size() > 1 && random.chance(0.5)) {
      const UnixNanos from = kStart + 8s + up_to(random, 5s);
      line.silences = {{from, from + up_to(random, 8s)}};
    }
    slowest = std::max(slowest, line.lag + line.jitter);
  }
  Scenario scenario(GetParam(), plan);
  scenario.world.run_for(32s);

  const Stream& screen = scenario.history.shown["screen-default"];
  const Duration steady = worst_latency(screen, kStart + 24s, kStart + 30s);
  RecordProperty("beyond_slowest_ms", static_cast<int>(to_millis(steady - slowest)));
  EXPECT_LE(to_millis(steady), to_millis(slowest) + 100);
  EXPECT_LE(to_millis(worst_latency(screen, kStart + 4s, kStart + 24s)), 2000);
  expect_recovery_and_promises(scenario, slowest);
  EXPECT_EQ(late_quotes(scenario.history), 0);
}

TEST_P(Backfill, AfterAnOutageIsWaitedFor) {
  const RoughLine line{.opens = kStart, .lag = 20ms, .history = true};
  Scenario scenario(GetParam(), declared({.lines = {line, line}}));
  World& world = scenario.world;
  ASSERT_TRUE(scenario.settle(10s, 100ms)) << scenario.describe();
  const Duration outage = world.between(5s, 60s);
  scenario.faults.inject(Fault::kKill, "producer-0", outage);
  scenario.faults.inject(Fault::kKill, "producer-1", outage + world.between(0s, 3s));
  world.run_for(outage + 4s);
  expect_recovery_and_promises(scenario, 100ms);
  EXPECT_EQ(late_quotes(scenario.history), 0);
}

TEST_P(KilledProducers, StoreEachQuoteOfTheirSourcesOnce) {
  const RoughLine line{.opens = kStart, .lag = 50ms, .churns = true};
  Scenario scenario(GetParam(), {.lines = {line, line}});
  World& world = scenario.world;
  for (int kills = 0; kills < 100; ++kills) {
    world.run_for(world.between(0s, 400ms));
    const Fault fault = world.random().chance(0.5) ? Fault::kKill : Fault::kPowerLoss;
    scenario.faults.inject(fault, fmt::format("producer-{}", kills % 2), world.between(0s, 100ms));
    if (world.random().chance(0.1))
      scenario.faults.inject(fault, scenario.deployment.leader(), 50ms);
  }
  expect_recovery_and_promises(scenario, 1s);
  for (const auto& [name, source] : scenario.history.sources) {
    EXPECT_GT(source.arrivals[source.acked].at, scenario.history.ended_at - 1s) << name;
  }
}

TEST_P(TwinProducers, HideTheLossOfEither) {
  const RoughLine line{.opens = kStart, .lag = 10ms, .activity = 0.5, .has_twins = true};
  Scenario scenario(GetParam(), {.lines = {line, line}});
  World& world = scenario.world;
  world.run_for(10s);
  for (int strike = 0; strike < 20; ++strike) {
    const std::array faults{Fault::kKill, Fault::kPause, Fault::kPowerLoss, Fault::kIsolate};
    const std::string host =
        fmt::format("producer-{}{}", world.random().below(2), strike % 2 == 0 ? "" : "-twin");
    world.run_for(1s - world.elapsed() % 1s - world.between(0ms, 20ms));
    scenario.faults.inject(faults.at(world.random().below(4)), host, world.between(0s, 1s));
    world.run_for(2500ms);
  }
  const Stream& screen = scenario.history.shown["screen-default"];
  EXPECT_LE(to_millis(worst_latency(screen, kStart + 10s, scenario.now() - 1s)), 100);
  expect_recovery_and_promises(scenario, 100ms);
  EXPECT_EQ(late_quotes(scenario.history), 0);
}

TEST_P(TwinProducers, BreakNoPromiseUnderAnyFaults) {
  const RoughLine line{
      .opens = kStart, .lag = 50ms, .disorder = 30ms, .churns = true, .has_twins = true};
  Scenario scenario(GetParam(), {.lines = {line, line}});
  while (scenario.world.elapsed() < 30s) {
    scenario.world.run_for(scenario.world.between(0s, 1s));
    scenario.faults.inject_any();
  }
  expect_recovery_and_promises(scenario, 1s);
  for (const auto& [name, source] : scenario.history.sources) {
    EXPECT_GT(source.arrivals[source.acked].at, scenario.history.ended_at - 1s) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, TwinProducers, seeds(8), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, LaggingLines, seeds(20), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, Backfill, seeds(6), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, KilledProducers, seeds(6), testing::PrintToStringParamName());

TEST(DelayedFeed, GivesTheWindowsOfTheFileMarkedLate) {
  const RoughLine line{.opens = kStart - 15min, .lag = 15min, .jitter = 30ms};
  RoughLine slower = line;
  slower.lag += 400ms;
  Scenario scenario(1, {.lines = {line, slower}});
  scenario.world.run_for(20s);
  EXPECT_THAT(last_shown(scenario), AllOf(HasSubstr(R"("late":true)"), HasSubstr("members")));
  expect_recovery_and_promises(scenario, slower.lag + 100ms);
  EXPECT_EQ(late_quotes(scenario.history), 0);
}

TEST(DelayedLine, IsLeftBehindAndNamedWhileAnotherIsTimely) {
  Scenario scenario(1, {.lines = {{.opens = kStart, .lag = 20ms}, {.opens = kStart, .lag = 3s}}});
  scenario.world.run_for(20s);
  EXPECT_THAT(last_shown(scenario), AllOf(HasSubstr(R"("missing_lines":["line-1"])"),
                                          HasSubstr(R"("late_quotes":{"line-1":)")));
  expect_recovery_and_promises(scenario, 100ms);
}

TEST(SilentSource, IsNamedAndThenMakesScreensStaleOnceAllAreSilent) {
  Scenario scenario(1, {.lines = {{.opens = kStart, .silences = {{kStart + 20s, kStart + 40s}}},
                                  {.opens = kStart, .silences = {{kStart + 10s, kStart + 40s}}}}});
  scenario.world.run_for(18s);
  EXPECT_THAT(last_shown(scenario), HasSubstr(R"("silent_lines":["line-1"])"));
  scenario.world.run_for(20s);
  const auto& written = scenario.history.polled.back().text;
  EXPECT_THAT(written, AllOf(HasSubstr("stale"), HasSubstr("no quotes")));
  EXPECT_THAT(last_shown(scenario), AllOf(HasSubstr("stale"), HasSubstr("no quotes")));
  scenario.world.run_for(10s);
  EXPECT_THAT(last_shown(scenario), HasSubstr(R"("silent_lines":[])"));
  expect_recovery_and_promises(scenario, 100ms);
  EXPECT_EQ(late_quotes(scenario.history), 0);
}

class BrowsableHistory : public Seeded {};

TEST_P(BrowsableHistory, HasAResultForEveryVersion) {
  const RoughLine line{.opens = kStart - 160s,
                       .closes = kStart - 10s,
                       .silences = {{kStart - 100s, kStart - 70s}},
                       .churns = true,
                       .history = true,
                       .every_version = true};
  Scenario scenario(GetParam(), declared({.lines = {line, line}}));
  World& world = scenario.world;
  // Nodes that fail meanwhile, even all of one role, may cost time but no version.
  world.run_for(world.between(0s, 600ms));
  const auto role = static_cast<RoleKind>(GetParam() % 6);
  const bool all = world.random().chance(0.5);
  for (const NodeSpec* node : scenario.deployment.cluster().with_role(role)) {
    if (all || world.random().chance(0.4))
      scenario.faults.inject(Fault::kKill, node->name, world.between(0s, 2s));
  }
  world.run_for(20s);
  expect_promises(scenario);
  if (HasFatalFailure()) return;

  // Both views have each of the 150 versions, but for the 30 of the silence.
  EXPECT_EQ(std::ranges::count_if(scenario.history.logs.back().results, wire::is_whole), 2 * 120)
      << scenario.faults.diary();
  EXPECT_EQ(late_quotes(scenario.history), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, BrowsableHistory, seeds(12), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::sim
