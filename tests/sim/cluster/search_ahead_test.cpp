// The farm can make a result better, but never late.
#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

class SearchAhead : public Seeded {};

TEST_P(SearchAhead, AStalledFarmDelaysNoResultAndIsNotCounted) {
  Scenario scenario(GetParam());
  ASSERT_TRUE(scenario.settle(30s)) << scenario.describe();
  const Version first = scenario.now() + 1s;
  scenario.world.run_for(4s);
  const Version stalled = scenario.now();
  for (const NodeSpec* relay : scenario.deployment.cluster().with_role(RoleKind::kRelay)) {
    scenario.world.machine(relay->name).pause(10s);
  }
  scenario.world.run_for(6s);
  expect_promises(scenario);

  const std::size_t all = scenario.deployment.cluster().with_role(RoleKind::kSearcher).size();
  std::map<std::uint32_t, int> results_with;
  for (const wire::Result& result : scenario.history.logs.back().results) {
    const Version version = to_version(result.version());
    if (version < first || version > stalled + 5s) continue;
    SCOPED_TRACE(result.version());
    ++results_with[result.searchers()];
    if (version != stalled + 1s) {
      EXPECT_EQ(result.searchers(), version <= stalled ? all : 0);
    }
    // Simulated work takes no time but the wait for a lane.
    EXPECT_LT((result.chosen_at_ns() - result.graph_at_ns()) * 1ns, 25ms);
  }
  EXPECT_GE(results_with[all], 4);
  EXPECT_GE(results_with[0], 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SearchAhead, seeds(4));

}  // namespace
}  // namespace comove::sim
