// Machines that are slow, flap or are lost, each with a gateway and its share of the other roles.
#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"

namespace comove::sim {
namespace {

constexpr int kViews = 6;

/// Each zone stands for a machine, or with five gateways for several.
class Machines : public Seeded {
 protected:
  explicit Machines(int gateways = 3)
      : scenario(GetParam(), {.gateways = gateways, .has_zones = true}) {
    for (const NodeSpec& node : scenario.deployment.cluster().nodes) zone_of[node.name] = node.zone;
    desks.add_judge("judge-3");
    zone_of["judge-3"] = kZones.back();
    world.network().conditions.distance = [this](const std::string& from, const std::string& to) {
      if (!zone_of.contains(from) || !zone_of.contains(to) || zone_of[from] == zone_of[to]) {
        return Duration{};
      }
      return zone_of[from] == far || zone_of[to] == far ? Duration(35ms) : Duration(1500us);
    };
    EXPECT_TRUE(scenario.settle(10s)) << scenario.describe();
    for (int view = 0; view < kViews; ++view) {
      const std::string name = fmt::format("list-{}", view);
      EXPECT_TRUE(desks.define(name));
      scenario.add_screen(screens.emplace_back("screen-" + name), name);
    }
    world.run_for(world.between(5s, 6s));
  }

  std::vector<std::string> hosts_in(const std::string& zone) const {
    std::vector<std::string> hosts;
    for (const auto& [host, its] : zone_of) {
      if (its == zone) hosts.push_back(host);
    }
    return hosts;
  }

  /// The leader's, or the one that many places after it.
  std::string zone_from_leader(std::size_t places) {
    const std::string& zone = zone_of.at(scenario.deployment.leader());
    return kZones.at((std::ranges::find(kZones, zone) - kZones.begin() + places) % kZones.size());
  }

  /// Half the losses strike while a version is on its way. None sends a reset.
  void lose(const std::string& zone, Duration duration) {
    world.run_for(scenario.now() + 1s - world.true_time());
    world.run_for(world.between(0s, world.random().chance(0.5) ? 20ms : 1s));
    for (const std::string& host : hosts_in(zone)) {
      scenario.faults.inject(Fault::kIsolate, host, duration);
    }
  }

  void expect_every_version_within(Duration limit, Version from) {
    Duration slowest{};
    for (const std::string& screen : screens) {
      const Duration worst =
          worst_latency(scenario.history.shown[screen], from, scenario.now() - 1s);
      slowest = std::max(slowest, worst);
      EXPECT_LE(to_millis(worst), to_millis(limit)) << screen << "\n" << scenario.faults.diary();
    }
    fmt::print("the slowest version took {:.0f} ms\n", to_millis(slowest));
  }

  std::map<std::string, std::string> zone_of;
  /// The zone that is 70 ms from the others, there and back.
  std::string far;
  Scenario scenario;
  World& world = scenario.world;
  ListDesks desks{scenario};
  std::vector<std::string> screens{"screen-groups-first"};
};

class FarZone : public Machines {
 protected:
  FarZone() : Machines(5) {}
};

TEST_P(Machines, LosingOneDelaysNoVersionAQuarterOfASecond) {
  const Version from = scenario.now();
  lose(zone_from_leader(GetParam() % 3), 6s);
  world.run_for(12s);
  expect_every_version_within(250ms, from);
  expect_recovery_and_promises(scenario);
}

TEST_P(Machines, LosingTheLeadersAmongCrowdedOnesDelaysNoVersionAThirdOfASecond) {
  for (const auto& zone : kZones) scenario.faults.afflict(Ailment::kStalls, hosts_in(zone), 12s);
  world.run_for(8s);
  const Version from = scenario.now();
  lose(zone_from_leader(0), 3s);
  world.run_for(5s);
  expect_every_version_within(333ms, from);
  expect_recovery_and_promises(scenario);
}

TEST_P(Machines, OneThatAilsDelaysNoVersionAQuarterOfASecond) {
  const Version from = scenario.now();
  scenario.faults.afflict(kAilments.at(GetParam() % kAilments.size()),
                          hosts_in(zone_from_leader(GetParam() % 3)), 20s);
  world.run_for(22s);
  expect_every_version_within(250ms, from);
  expect_recovery_and_promises(scenario);
}

TEST_P(Machines, AilmentsAmidOtherFaultsBreakNoPromise) {
  Random& random = world.random();
  for (const Duration end = world.elapsed() + 15s; world.elapsed() < end;) {
    scenario.faults.afflict(kAilments.at(random.below(kAilments.size())),
                            hosts_in(kZones.at(random.below(3))), world.between(1s, 5s));
    world.run_for(world.between(0s, 2s));
    scenario.faults.inject_any();
  }
  world.run_for(5s);
  expect_recovery_and_promises(scenario);
}

TEST_P(FarZone, LosingTheLeadersZoneAsWellDelaysNoVersionASecond) {
  far = zone_from_leader(1 + GetParam() % 2);
  world.run_for(8s);
  const Version from = scenario.now();
  lose(zone_from_leader(0), 6s);
  world.run_for(12s);
  expect_every_version_within(1s, from);
  far.clear();
  expect_recovery_and_promises(scenario);
}

INSTANTIATE_TEST_SUITE_P(Seed, Machines, seeds(15), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, FarZone, seeds(12), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::sim
