// Five gateways and every other role in three zones, with delays between them.
#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

class Zones : public Seeded {
 protected:
  /// Clients are in none, and reach all at once.
  Zones() {
    for (const NodeSpec& node : nodes) zone_of[node.name] = node.zone;
    world.network().conditions.distance = [this](const std::string& from, const std::string& to) {
      if (!zone_of.contains(from) || !zone_of.contains(to) || zone_of[from] == zone_of[to]) {
        return Duration{};
      }
      return zone_of[from] == far || zone_of[to] == far ? Duration(35ms) : Duration(1500us);
    };
  }

  void strike(const std::string& name, Fault fault, Duration duration) {
    for (const NodeSpec& node : nodes) {
      if (node.zone == name) scenario.faults.inject(fault, node.name, duration);
    }
  }

  void cut(const std::string& from, const std::string& to) {
    for (const NodeSpec& sender : nodes) {
      for (const NodeSpec& receiver : nodes) {
        if (sender.zone != from || receiver.zone != to) continue;
        world.network().cut(sender.name, receiver.name);
      }
    }
  }

  /// Settles, and goes on to a moment that often has a version on its way.
  Version prepare() {
    EXPECT_TRUE(scenario.settle(10s)) << scenario.describe();
    world.run_for(world.between(0s, world.random().chance(0.5) ? 50ms : 1s));
    return scenario.now();
  }

  void expect_every_version_within(Duration limit, Version from) {
    for (const char* screen : {"screen-default", "screen-neutral", "screen-groups-first"}) {
      EXPECT_LE(to_millis(worst_latency(scenario.history.shown[screen], from, scenario.now() - 1s)),
                to_millis(limit))
          << screen << "\n"
          << scenario.describe();
    }
  }

  std::map<std::string, std::string> zone_of;
  /// The zone that is 70 ms from the others, there and back.
  std::string far;
  Scenario scenario{GetParam(), {.gateways = 5, .has_zones = true}};
  World& world = scenario.world;
  const std::vector<NodeSpec>& nodes = scenario.deployment.cluster().nodes;
  const std::string zone = kZones.at(GetParam() % 3);
};

TEST_P(Zones, LosingOneSkipsNoVersionAndDelaysNoneASecond) {
  const Version from = prepare();
  constexpr std::array kLosses{Fault::kPowerLoss, Fault::kIsolate, Fault::kPause, Fault::kKill};
  strike(zone, kLosses.at(GetParam() / 3 % kLosses.size()), 5s);
  world.run_for(9s);
  expect_every_version_within(1s, from);
  expect_recovery_and_promises(scenario);
}

TEST_P(Zones, CuttingTwoApartSkipsNoVersionAndDelaysNoneASecond) {
  const Version from = prepare();
  const std::string other = kZones.at((GetParam() + 1 + GetParam() / 3 % 2) % 3);
  cut(zone, other);
  if (GetParam() / 6 % 2 == 0) cut(other, zone);
  world.run_for(6s);
  world.network().heal();
  world.run_for(3s);
  expect_every_version_within(1s, from);
  expect_recovery_and_promises(scenario);
}

TEST_P(Zones, OneReturnsOnEmptyDisksAfterASurvivorHasRestarted) {
  prepare();
  strike(zone, Fault::kPowerLoss, 10s);
  for (const NodeSpec& node : nodes) {
    if (node.zone == zone) world.machine(node.name).sim_disk().restore({});
  }
  world.run_for(3s);
  scenario.faults.inject(Fault::kKill, scenario.deployment.leader(), 100ms);
  world.run_for(3s);
  const Version from = scenario.now();
  world.run_for(3s);
  expect_every_version_within(1s, from);
  world.run_for(2s);
  expect_recovery_and_promises(scenario);
}

TEST_P(Zones, TheLeadLeavesOneThatIsFarAndStaysAway) {
  prepare();
  far = zone_of.at(scenario.deployment.leader());
  world.run_for(3s);
  // A slow sync could pass for a wait. Without those, nothing has time even to reach the far zone.
  std::map<std::string, Duration> delays;
  for (const NodeSpec& node : nodes) {
    delays[node.name] = std::exchange(world.machine(node.name).conditions.lane_delay, 100us);
  }
  world.run_for(1s);
  const std::string leader = scenario.deployment.leader();
  const Version from = scenario.now();
  EXPECT_NE(zone_of.at(leader), far);
  const auto has_moved = [&] { return scenario.deployment.leader() != leader; };
  EXPECT_FALSE(world.run_until(has_moved, 8s));
  expect_every_version_within(35ms, from);
  for (const auto& [name, delay] : delays) world.machine(name).conditions.lane_delay = delay;
  EXPECT_FALSE(world.run_until(has_moved, 8s));
  far.clear();
  expect_recovery_and_promises(scenario);
}

TEST_P(Zones, MixedFaultsBreakNoPromise) {
  while (world.elapsed() < 20s) {
    world.run_for(world.between(0s, 2s));
    scenario.faults.inject_any();
    if (!world.random().chance(0.2)) continue;
    strike(kZones.at(world.random().below(3)), Fault::kIsolate, world.between(2s, 5s));
  }
  world.run_for(5s);
  expect_recovery_and_promises(scenario);
}

INSTANTIATE_TEST_SUITE_P(Seed, Zones, seeds(12), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::sim
