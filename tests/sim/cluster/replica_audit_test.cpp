#include "sim/cluster/replica_audit.hpp"

#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

TEST(ReplicaSabotage, AGatewayThatRestartsFromAStateOfItsOwn) {
  Scenario scenario(3);
  const Cluster& cluster = scenario.deployment.cluster();
  scenario.world.run_for(8s);
  EXPECT_THAT(audit_replicas(scenario.world, cluster), testing::IsEmpty());

  Machine& machine = scenario.world.machine("gateway-2");
  machine.kill();
  wire::LogCheckpoint checkpoint = ReplicaFiles(scenario.world, cluster, "gateway-2").checkpoint;
  wire::LedgerState state;
  ASSERT_TRUE(state.ParseFromString(checkpoint.state()));
  state.set_settings_serial(state.settings_serial() + 1);
  checkpoint.set_state(state.SerializeAsString());
  log::Folder(machine.sim_disk(), cluster.log_id()).save("checkpoint", checkpoint);
  machine.reboot();
  scenario.world.run_for(8s);
  EXPECT_THAT(audit_replicas(scenario.world, cluster),
              testing::ElementsAre(testing::StartsWith("replicas: gateway-2 has another state")));
}

}  // namespace
}  // namespace comove::sim
