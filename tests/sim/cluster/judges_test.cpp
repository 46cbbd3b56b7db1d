// A judge that cannot do its job says so, and leaves it to one that can.
#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

TEST(Judges, OneThatIsCutOffFromTheCorrelatorsLetsTheOtherGoFirst) {
  Scenario scenario(1);
  ASSERT_TRUE(scenario.settle(40s));
  Network& network = scenario.world.network();
  network.conditions.extra_delay["judge-2"] = 20ms;
  for (const NodeSpec* correlator :
       scenario.deployment.cluster().with_role(RoleKind::kCorrelator)) {
    network.cut(correlator->name, "judge-1");
  }
  scenario.world.run_for(15s);
  expect_promises(scenario);
  EXPECT_EQ(std::ranges::count_if(scenario.history.logs.back().results, &wire::Result::unaided), 0);
}

TEST(Judges, OneThatHasNoWindowYetIsNotReady) {
  Scenario scenario(1);
  ASSERT_TRUE(scenario.settle(40s));
  scenario.world.network().inspector = [](auto&, const std::string& to, wire::Message& message) {
    return to != "judge-1" || message.archive().page().steps().empty();
  };
  scenario.faults.inject(Fault::kKill, "judge-1", 100ms);
  scenario.world.run_for(2s);
  EXPECT_EQ(scenario.deployment.status("judge-1").state(), "catching up");
  scenario.world.network().inspector = nullptr;
  EXPECT_TRUE(scenario.settle(30s));
}

}  // namespace
}  // namespace comove::sim
