// Twins that lose different quotes, fall minutes behind, and return after their line was retired.

#include <gmock/gmock.h>

#include "sim/cluster/harness.hpp"
#include "sim/cluster/twin_audit.hpp"

namespace comove::sim {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Version kStart = World::kStart;

class LossyTwinProducers : public Seeded {
 protected:
  static void run_under_faults(double activity, Duration stamp);
};

void LossyTwinProducers::run_under_faults(double activity, Duration stamp) {
  Random random{mix(GetParam())};
  const Duration lag = up_to(random, std::array<Duration, 3>{100ms, 5s, 3min}.at(random.below(3)));
  Plan plan{.lines = {{.opens = kStart - lag,
                       .lag = 50ms,
                       .disorder = 30ms,
                       .activity = activity,
                       .stamp = stamp,
                       .lossy_twins = {{.lag = lag, .catches_up = kStart + up_to(random, 30s)}}}}};
  if (random.chance(0.5)) plan.lines.push_back({.opens = kStart, .lag = 20ms});
  Scenario scenario(GetParam(), plan);
  const Duration longest_gap = random.chance(0.5) ? 1s : 4s;
  while (scenario.world.elapsed() < 30s) {
    scenario.world.run_for(up_to(random, longest_gap));
    if (random.chance(0.1)) scenario.retire("line-0");
    scenario.faults.inject_any();
  }
  scenario.world.run_for(5s);
  expect_recovery_and_promises(scenario, 1s);

  const History& history = scenario.history;
  for (const TwinRun& run : history.twin_runs) {
    EXPECT_THAT(run.refusals, IsEmpty());
    EXPECT_THAT(run.error, AnyOf(IsEmpty(), HasSubstr("fences"), HasSubstr("retire the line")));
  }
  // The slow twin skips nothing that it has, so its receipts show that the feed is whole.
  const std::size_t acked = acknowledged_until(history, "line-0", true);
  EXPECT_GT(history.sources.at("line-0").arrivals[acked].at, history.ended_at - 1s)
      << scenario.faults.diary();
}

TEST_P(LossyTwinProducers, GiveAllThatEitherHasOnceUnderAnyFaults) { run_under_faults(0.1, 1ns); }

TEST_P(LossyTwinProducers, BreakTiesByTheirNumbersUnderAnyFaults) { run_under_faults(0.2, 250ms); }

INSTANTIATE_TEST_SUITE_P(Seed, LossyTwinProducers, seeds(16), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::sim
