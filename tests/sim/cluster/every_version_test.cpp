// History that asks for a result at every version gets each one, whatever holds up the pipeline.
#include <array>
#include <set>

#include "sim/cluster/harness.hpp"
#include "wire/result.hpp"

namespace comove::sim {
namespace {

constexpr Version kStart = World::kStart;

class EveryVersion : public Seeded {
 protected:
  EveryVersion() : scenario(GetParam(), {.lines = {line}}) {}

  void run_into_the_history() {
    const auto has_begun = [&] {
      return to_version(scenario.deployment.status("judge-1").version()) > line.opens + 10s;
    };
    ASSERT_TRUE(scenario.world.run_until(has_begun, 20s));
  }

  /// Each step of the history has a whole result in each of its views.
  void expect_every_result() {
    scenario.world.run_for(40s);
    expect_promises(scenario);
    if (HasFatalFailure()) return;
    std::set<std::pair<std::int64_t, std::string>> lacking;
    std::size_t steps = 0;
    for (const wire::Record& record : scenario.history.logs.back().records) {
      if (record.has_seal() && to_version(record.seal().version()) < kStart) {
        ++steps;
        for (const wire::View& view : record.seal().settings().views()) {
          lacking.emplace(record.seal().version(), view.name());
        }
      } else if (record.has_result() && wire::is_whole(record.result())) {
        lacking.erase({record.result().version(), record.result().view()});
      }
    }
    EXPECT_GE(steps, 295U);
    EXPECT_THAT(lacking, testing::IsEmpty()) << scenario.faults.diary();
  }

  /// It runs up to the present, and goes on live.
  const RoughLine line{.opens = kStart - 300s, .history = true, .every_version = true};
  Scenario scenario;
};

TEST_P(EveryVersion, WhileAllJudgesStandStill) {
  run_into_the_history();
  for (const NodeSpec* judge : scenario.deployment.cluster().with_role(RoleKind::kJudge)) {
    scenario.faults.inject(Fault::kPause, judge->name, 15s);
  }
  expect_every_result();
}

TEST_P(EveryVersion, WhenAViewIsAdded) {
  run_into_the_history();
  wire::Settings settings = scenario.plan.settings;
  (*settings.add_views() = scenario.plan.settings.views(0)).set_name("added");
  scenario.propose(settings);
  expect_every_result();
}

TEST_P(EveryVersion, WhenJudgesMissGraphs) {
  run_into_the_history();
  const Version from = to_version(scenario.deployment.status("judge-1").version()) + 40s;
  bool is_asked_again = false;
  scenario.world.network().inspector = [&](const auto&, const std::string& to,
                                           wire::Message& message) {
    is_asked_again |= message.farm().snapshot_request().again_from() != 0;
    wire::StripeUpdate* update = message.farm().has_stripe_update()
                                     ? message.mutable_farm()->mutable_stripe_update()
                                     : nullptr;
    // It is then for a window that the judge does not have.
    if (update != nullptr && to.starts_with("judge") && !is_asked_again &&
        to_version(update->version()) == from) {
      update->set_window_id(update->window_id() + 1);
    }
    return true;
  };
  scenario.world.run_for(10s);
  scenario.world.network().inspector = nullptr;
  expect_every_result();
}

TEST_P(EveryVersion, AmidAnyFaultsOfThePipeline) {
  run_into_the_history();
  World& world = scenario.world;
  const std::array faults{Fault::kKill, Fault::kPause, Fault::kIsolate, Fault::kResetConnections};
  const std::array roles{RoleKind::kJudge, RoleKind::kCorrelator, RoleKind::kGateway};
  for (int round = 0; round < 12; ++round) {
    const auto nodes = scenario.deployment.cluster().with_role(roles.at(world.random().below(3)));
    scenario.faults.inject(faults.at(world.random().below(4)),
                           nodes[world.random().below(nodes.size())]->name, world.between(0s, 3s));
    world.run_for(world.between(0s, 500ms));
  }
  expect_every_result();
}

INSTANTIATE_TEST_SUITE_P(Seed, EveryVersion, seeds(3), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::sim
