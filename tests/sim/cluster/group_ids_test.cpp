// A restore of a log whose newest seals have no results.
#include "wire/group_ids.hpp"
#include "sim/cluster/harness.hpp"
#include "wire/folded.hpp"

namespace comove::sim {
namespace {

using IdsAfterARestore = Seeded;

TEST_P(IdsAfterARestore, AreAboveTheFloorThoughTheirStepsAreOlderThanIt) {
  // The line ends, so there is no seal after the restore.
  const UnixNanos closes = World::kStart + 20s;
  Scenario scenario(GetParam(),
                    {.gateways = 3, .lines = {{.opens = World::kStart, .closes = closes}}});
  World& world = scenario.world;
  const Cluster& cluster = scenario.deployment.cluster();
  ASSERT_TRUE(scenario.settle(10s)) << scenario.describe();
  for (const NodeSpec* judge : cluster.with_role(RoleKind::kJudge)) {
    scenario.faults.inject(Fault::kKill, judge->name, closes + 10s - world.true_time());
  }
  world.run_for(closes + world.between(3s, 10s) - world.true_time());
  const UnixNanos restored_at = world.true_time();
  scenario.deployment.restore();
  world.run_for(20s);
  ASSERT_TRUE(scenario.read_back());

  int late = 0;
  for (const wire::Record& record : scenario.history.logs.back().records) {
    wire::Result result = record.result();
    if (to_time(result.decided_at_ns()) < restored_at) continue;
    ASSERT_TRUE(wire::unfold(result));
    late += static_cast<int>(to_time(result.sealed_at_ns()) < restored_at);
    EXPECT_GE(result.next_group_id(), wire::kGroupIdBlock);
    for (const wire::Group& group : result.groups()) {
      EXPECT_TRUE(group.since() < result.version() || group.id() >= wire::kGroupIdBlock);
    }
  }
  EXPECT_GT(late, 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, IdsAfterARestore, seeds(4));

}  // namespace
}  // namespace comove::sim
