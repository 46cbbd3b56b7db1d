// Every machine has an agent, and runs the nodes that the log gives it.
#include "machines/agent.hpp"
#include "roles/factory/make_role.hpp"
#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

using machines::Assignment;

struct AssignedNode {
  AssignedNode(Env& env, const Cluster& file, const Assignment& assignment, const std::string& name)
      : cluster(machines::with_assigned_nodes(file, assignment)),
        role(make_role(env, cluster, cluster.node(name))),
        reception(env, cluster, cluster.node(name), *role, supervised()),
        following(machines::follow_assignments(env, file, cluster.node(name), *role)) {}

  Cluster cluster;
  std::unique_ptr<Role> role;
  Reception reception;
  Handle following;
};

wire::Capacity usual_capacity() {
  wire::Capacity capacity;
  capacity.set_cores(4);
  capacity.set_memory_gb(16);
  return capacity;
}

/// What `up` does beside running the file's nodes.
struct Share {
  Share(Env& env, const Cluster& file, const std::string& host)
      : agent(env, file, host, usual_capacity(), [&, host, this](const Assignment& assignment) {
          auto former = std::exchange(nodes, {});
          for (const Assignment::Node& node : assignment.nodes()) {
            if (node.host() != host) continue;
            auto& running = nodes[node.name()] = std::move(former[node.name()]);
            if (!running)
              running = std::make_unique<AssignedNode>(env, file, assignment, node.name());
          }
        }) {}

  std::map<std::string, std::unique_ptr<AssignedNode>> nodes;
  machines::Agent agent;
  Handle following;
};

class Substitutes : public Seeded {
 protected:
  /// Sabotage: unless they `follow`, judges and relays dial only the nodes of the file.
  explicit Substitutes(bool follow = true) {
    scenario.deployment.accompany([this, follow](Env& env, const NodeSpec& spec, Role& role) {
      auto share = std::make_shared<Share>(env, file, spec.address.host);
      if (follow) share->following = machines::follow_assignments(env, file, spec, role);
      return share;
    });
    world.machine("keeper").boot([this](Env& env) {
      auto client = std::make_shared<CatalogClient>(env, file, "keeper",
                                                    std::vector{machines::kPrefix}, nullptr);
      catalog = client.get();
      return client;
    });
    EXPECT_TRUE(scenario.settle(10s)) << scenario.describe();
    edit([](Assignment& next) { next.set_patience_s(1); });
  }

  void TearDown() override {
    for (const char* host : {"keeper", "added"}) world.machine(host).kill();
  }

  Assignment assignment() const { return machines::find_assignment(catalog->copy()); }

  void edit(const std::function<void(Assignment&)>& change) {
    for (std::optional<bool> is_made; is_made != true;) {
      is_made.reset();
      Assignment next = assignment();
      change(next);
      const Handle changing = catalog->change(
          machines::replace_assignment(catalog->copy(), next),
          [&](const auto& outcome) { is_made = outcome.verdict() == wire::CatalogOutcome::MADE; });
      ASSERT_TRUE(world.run_until([&] { return is_made.has_value(); }, 10s));
    }
  }

  void set(const std::string& host, machines::MachineState state) {
    edit([&](Assignment& next) {
      Assignment::Machine& machine = *next.add_machines();
      machine.set_host(host);
      machine.set_zone("c");
      machine.set_state(state);
    });
  }

  /// The checker: whether every version reaches the screens within a second, while they are away.
  bool does_without(std::initializer_list<const char*> hosts) {
    const Version from = scenario.now();
    constexpr std::array kLosses{Fault::kPowerLoss, Fault::kIsolate, Fault::kPause, Fault::kKill};
    for (const char* host : hosts) {
      scenario.faults.inject(kLosses.at(GetParam() % kLosses.size()), host,
                             returns_at - world.elapsed());
    }
    world.run_for(9s);
    return std::ranges::all_of(
        std::array{"screen-default", "screen-neutral"}, [&](const char* screen) {
          return worst_latency(scenario.history.shown[screen], from, scenario.now() - 1s) <= 1s;
        });
  }

  void expect_the_files_nodes_alone() {
    EXPECT_TRUE(world.run_until([&] { return assignment().nodes().empty(); }, 60s))
        << scenario.describe();
    expect_recovery_and_promises(scenario);
  }

  Scenario scenario{GetParam(), {.has_zones = true}};
  World& world = scenario.world;
  const Cluster& file = scenario.deployment.cluster();
  CatalogClient* catalog = nullptr;
  const Duration returns_at = 28s;
};

TEST_P(Substitutes, CarryOnWhenBothJudgesAndBothCopiesOfAStripeGoInTurn) {
  EXPECT_TRUE(does_without({"correlator-1", "judge-1"})) << scenario.describe();
  EXPECT_TRUE(does_without({"correlator-3", "judge-2"})) << scenario.describe();
  expect_the_files_nodes_alone();
}

TEST_P(Substitutes, TakeOverFromDrainedMachinesThoughTheLeaderChanges) {
  world.machine("added").boot(
      [this](Env& env) { return std::make_shared<Share>(env, file, "added"); });
  set("added", Assignment::Machine::IN_USE);
  const std::initializer_list<const char*> hosts{"correlator-2", "correlator-4", "judge-1",
                                                 "judge-2"};
  for (const char* host : hosts) set(host, Assignment::Machine::DRAINING);
  world.run_for(world.between(0s, 1500ms));
  scenario.faults.inject(Fault::kKill, scenario.deployment.leader(), 1s);
  const auto is_drained = [&](const char* host) {
    return machines::state_of(assignment(), host) == Assignment::Machine::DRAINED;
  };
  ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(hosts, is_drained); }, 10s));
  EXPECT_TRUE(does_without(hosts)) << scenario.describe();
  EXPECT_TRUE(machines::has_node_on(machines::with_assigned_nodes(file, assignment()), "added"));
  expect_recovery_and_promises(scenario);
}

TEST_P(Substitutes, ComeAndGoAmidMixedFaultsAndBreakNoPromise) {
  scenario.faults.inject(Fault::kIsolate, node_name(RoleKind::kCorrelator, GetParam() % 4), 15s);
  ASSERT_TRUE(world.run_until([&] { return assignment().serial() > 0; }, 10s));
  for (const Duration end = world.elapsed() + 15s; world.elapsed() < end;) {
    scenario.faults.inject_any();
    const std::string& node = file.nodes[world.random().below(file.nodes.size())].name;
    if (!node.starts_with("gateway"))
      scenario.faults.inject(Fault::kKill, node, world.between(2s, 6s));
    world.run_for(world.between(0s, 2s));
  }
  world.run_for(6s);
  expect_the_files_nodes_alone();
}

struct SubstitutesSabotage : Substitutes {
  SubstitutesSabotage() : Substitutes(false) {}
};

TEST_P(SubstitutesSabotage, ResultsStopIfNobodyDialsThem) {
  EXPECT_TRUE(does_without({"correlator-1"}));
  EXPECT_FALSE(does_without({"correlator-3"}));
}

INSTANTIATE_TEST_SUITE_P(Seed, Substitutes, seeds(4), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Once, SubstitutesSabotage, testing::Values(0));

}  // namespace
}  // namespace comove::sim
