// A restore of a log whose newest seals have no results.
#include "wire/group_ids.hpp"
#include "sim/cluster/harness.hpp"
#include "wire/folded.hpp"

namespace comove::sim {
namespace {

using IdsAfterARestore = Seeded;

TEST_P(IdsAfterARestore, AreAboveTheFloorThoughTheirStepsAreOlderThanIt) {
  Scenario scenario(GetParam(), {.gateways = 3});
  World& world = scenario.world;
  const Cluster& cluster = scenario.deployment.cluster();
  ASSERT_TRUE(scenario.settle(10s)) << scenario.describe();
  for (const NodeSpec* judge : cluster.with_role(RoleKind::kJudge)) {
    world.machine(judge->name).kill();
  }
  world.run_for(world.between(3s, 15s));
  // With no quotes there is no seal after the restore.
  for (const char* host : {"producer-0", "producer-1", "producer-2", "producer-3"}) {
    world.machine(host).kill();
  }
  world.run_for(3s);
  const UnixNanos restored_at = world.true_time();
  scenario.deployment.restore();
  for (const NodeSpec* judge : cluster.with_role(RoleKind::kJudge)) {
    world.machine(judge->name).reboot();
  }
  world.run_for(15s);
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
