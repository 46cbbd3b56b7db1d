// The farm can make a result better, but never late.
#include <set>

#include "sim/cluster/harness.hpp"
#include "wire/result.hpp"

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
  Duration longest_before{};
  Duration longest_after{};
  for (const wire::Result& result : scenario.history.logs.back().results) {
    const Version version = to_version(result.version());
    if (version < first || version > stalled + 5s) continue;
    SCOPED_TRACE(result.version());
    ++results_with[result.searchers()];
    if (version != stalled + 1s) {
      EXPECT_EQ(result.searchers(), version <= stalled ? all : 0);
    }
    ASSERT_TRUE(wire::is_whole(result));
    // From the seal to the groups and to the graph. Simulated work takes no time but the waits for
    // lanes and the network.
    const std::int64_t done_at_ns = std::max(result.decided_at_ns(), result.whole_at_ns());
    Duration& longest = version <= stalled ? longest_before : longest_after;
    longest = std::max(longest, (done_at_ns - result.sealed_at_ns()) * 1ns);
  }
  EXPECT_LT(longest_after, longest_before + 25ms);
  EXPECT_GE(results_with[all], 4);
  EXPECT_GE(results_with[0], 4);
}

TEST_P(SearchAhead, TheFarmIsHeardInEveryVersionThoughGraphsComeLate) {
  for (const Duration lag : {600ms, 1400ms}) {
    Scenario scenario(GetParam());
    ASSERT_TRUE(scenario.settle(30s)) << scenario.describe();
    std::set<std::string> correlators;
    for (const NodeSpec* node : scenario.deployment.cluster().with_role(RoleKind::kCorrelator))
      correlators.insert(node->name);
    // It grows slowly, so that no link seems dead.
    for (Duration delay = 100ms; delay <= lag; delay += 100ms) {
      scenario.world.network().conditions.distance = [=](const auto& from, const auto& to) {
        const bool is_graph = correlators.contains(from) && !to.starts_with("gateway");
        return is_graph ? delay : 0ns;
      };
      scenario.world.run_for(500ms);
    }
    const Version first = scenario.now() + 3s;
    scenario.world.run_for(10s);
    expect_promises(scenario);
    int results = 0;
    for (const wire::Result& result : scenario.history.logs.back().results) {
      if (to_version(result.version()) < first) continue;
      EXPECT_GT(result.searchers(), 0) << result.version() << " at " << lag / 1ms << " ms";
      ++results;
    }
    EXPECT_GE(results, 5);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SearchAhead, seeds(4));

}  // namespace
}  // namespace comove::sim
