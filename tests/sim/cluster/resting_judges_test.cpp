// In a very wide market, a judge leaves the costly views of another to it, unless they are late.
#include <map>
#include <set>

#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

/// Every group is large, so both views are costly. The first judge owns the first.
constexpr ArenaLimits kVeryWide{
    .steady_members = 0, .most_products = 0, .least_to_rest = 0, .large = 3};

class RestingJudges : public Seeded {
 protected:
  void SetUp() override {
    scenario.deployment.judge_limits = {kVeryWide};
    for (const char* judge : {"judge-1", "judge-2"})
      scenario.faults.inject(Fault::kKill, judge, 100ms);
    scenario.world.run_for(15s);
    ASSERT_TRUE(scenario.settle(30s)) << scenario.describe();
    // A result then comes well before its graph, as in a wide market.
    for (const NodeSpec* spec : scenario.deployment.cluster().with_role(RoleKind::kCorrelator))
      scenario.world.network().conditions.extra_delay[spec->name] = 200ms;
    scenario.world.run_for(5s);
  }

  /// By judge: how many versions of the first view it proposes in that time.
  std::map<std::string, std::size_t> proposals_in(Duration time) {
    // A version's proposal is repeated for a while, so the count starts well after a close.
    scenario.world.run_for(1s + 900ms - scenario.world.elapsed() % 1s);
    std::set<std::pair<std::string, std::int64_t>> seen;
    scenario.world.network().inspector = [&](const std::string& from, auto&,
                                             wire::Message& message) {
      const wire::Result& result = message.archive().result();
      if (from.starts_with("judge") && result.view() == "default")
        seen.emplace(from, result.version());
      return true;
    };
    scenario.world.run_for(time);
    scenario.world.network().inspector = nullptr;
    std::map<std::string, std::size_t> counts;
    for (const auto& [judge, version] : seen) ++counts[judge];
    return counts;
  }

  /// From the seal, for each of the first view's results after `from` and up to `until`. Only
  /// once the promises have been checked.
  std::vector<Duration> waits_between(Version from, Version until) const {
    std::vector<Duration> waits;
    for (const wire::Result& result : scenario.history.logs.back().results) {
      const Version version = to_version(result.version());
      if (result.view() != "default" || version <= from || version > until) continue;
      waits.push_back((result.decided_at_ns() - result.sealed_at_ns()) * 1ns);
    }
    return waits;
  }

  Scenario scenario{GetParam()};
};

TEST_P(RestingJudges, ChooseNothingOfAViewWhoseOwnJudgeIsWell) {
  auto counts = proposals_in(10s);
  EXPECT_EQ(counts["judge-1"], 10);
  EXPECT_EQ(counts["judge-2"], 0);
  expect_promises(scenario);
}

TEST_P(RestingJudges, DoNotRestInANarrowerMarket) {
  scenario.deployment.judge_limits = {kTinyArenas};
  scenario.faults.inject(Fault::kKill, "judge-2", 100ms);
  scenario.world.run_for(10s);
  EXPECT_GT(proposals_in(10s)["judge-2"], 0);
}

TEST_P(RestingJudges, WaitOnlyOnceForALostJudgeAndRestAgainWhenItIsBack) {
  const Version from = scenario.now();
  scenario.faults.inject(Fault::kPowerLoss, "judge-1", 8s);
  scenario.world.run_for(40s);
  EXPECT_EQ(proposals_in(5s)["judge-2"], 0);
  expect_promises(scenario);
  const std::vector<Duration> waits = waits_between(from, from + 20s);
  ASSERT_EQ(waits.size(), 20);
  EXPECT_LT(std::ranges::max(waits), 500ms);
  EXPECT_LE(std::ranges::count_if(waits, [](Duration wait) { return wait > 150ms; }), 1);
}

TEST_P(RestingJudges, KeepThePromisesWhileEitherFails) {
  const Version from = scenario.now();
  for (int turn = 0; turn < 8; ++turn) {
    const Fault fault =
        std::array{Fault::kKill, Fault::kPause, Fault::kIsolate}[(turn + GetParam()) % 3];
    scenario.faults.inject(fault, turn % 2 == 0 ? "judge-1" : "judge-2", 700ms * (1 + turn % 3));
    scenario.world.run_for(6300ms);
  }
  expect_promises(scenario);
  EXPECT_EQ(waits_between(from, from + 48s).size(), 48);
}

INSTANTIATE_TEST_SUITE_P(Seed, RestingJudges, seeds(3));

}  // namespace
}  // namespace comove::sim
