#include <gmock/gmock.h>

#include "sim/cluster/harness.hpp"
#include "sim/cluster/promises.hpp"
#include "sim/cluster/scenario.hpp"

namespace comove::sim {
namespace {

using testing::Contains;

class MixedFaults : public Seeded {};
class OneFault : public Seeded {};

TEST_P(MixedFaults, BreakNoPromise) {
  Scenario scenario(GetParam());
  World& world = scenario.world;
  Random& random = world.random();
  if (random.chance(0.5)) make_liar(world, random.chance(0.8) ? "searcher-1" : "relay-1");
  const Duration longest_gap = random.chance(0.5) ? 1s : 4s;
  while (world.elapsed() < 30s) {
    world.run_for(world.between(0s, longest_gap));
    scenario.faults.inject_any();
    if (random.chance(0.05)) scenario.change_threshold(3000 + random.below(4000));
  }
  world.run_for(5s);
  expect_recovery_and_promises(scenario);
}

TEST_P(OneFault, SkipsNoVersionAndDelaysNoneASecond) {
  Scenario scenario(GetParam());
  World& world = scenario.world;
  ASSERT_TRUE(scenario.settle(10s)) << scenario.describe();
  const auto& nodes = scenario.deployment.cluster().nodes;
  const auto fault = static_cast<Fault>(GetParam() % static_cast<int>(Fault::kCount));
  const std::string host = world.random().chance(0.5)
                               ? scenario.deployment.leader()
                               : nodes[world.random().below(nodes.size())].name;
  // Half the faults strike while a version is on its way.
  world.run_for(world.between(0s, world.random().chance(0.5) ? 50ms : 1s));
  const Version from = scenario.now();
  scenario.faults.inject(fault, host, world.between(100ms, 5s));
  world.run_for(9s);

  for (const char* screen : {"screen-default", "screen-neutral"}) {
    const Duration worst = worst_latency(scenario.history.shown[screen], from, scenario.now() - 1s);
    RecordProperty(std::string(to_string(fault)) + "_" + screen,
                   static_cast<int>(to_millis(worst)));
    EXPECT_LE(to_millis(worst), 1000) << screen << "\n" << scenario.describe();
  }
  expect_recovery_and_promises(scenario);
}

INSTANTIATE_TEST_SUITE_P(Seed, MixedFaults, seeds(100), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, OneFault, seeds(108), testing::PrintToStringParamName());

TEST(SilentFeed, MakesScreensStaleAndIsAnnouncedAsSkipped) {
  Scenario scenario(1);
  ASSERT_TRUE(scenario.settle(10s));
  for (const auto& [id, run] : scenario.history.runs) {
    scenario.faults.inject(Fault::kPause, fmt::format("producer-{}", id), 1min);
  }
  scenario.world.run_for(1min);
  const auto& messages = scenario.history.shown["screen-default"].messages;
  EXPECT_THAT(messages.back().text, testing::HasSubstr("stale"));
  // The screen stays stale until the first window that has quotes again has closed.
  scenario.world.run_for(1200ms);
  EXPECT_THAT(messages, Contains(testing::Field(&Sighting::text, testing::HasSubstr("skipped"))));
  expect_recovery_and_promises(scenario);
}

TEST(Simulation, DoesNotSettleOnResultsFromBeforeTheLastFault) {
  Scenario scenario(1, {.lines = {{.opens = World::kStart}}});
  ASSERT_TRUE(scenario.settle(10s, 1s));
  scenario.faults.inject(Fault::kPause, "producer-0", 1min);
  EXPECT_FALSE(scenario.settle(10s, 1s));
}

TEST(Simulation, RepeatsFromItsSeed) {
  const auto trace = [] {
    Scenario scenario(7);
    for (int i = 0; i < 20; ++i) {
      scenario.world.run_for(1s);
      scenario.faults.inject_any();
    }
    std::string text = scenario.faults.diary();
    for (const Sighting& sighting : scenario.history.polled) text += sighting.text;
    return text;
  };
  EXPECT_EQ(trace(), trace());
}

}  // namespace
}  // namespace comove::sim
