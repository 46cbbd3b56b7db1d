// A cluster that began with one gateway, whose first cluster file is still about.
#include "comove/log_files.pb.h"
#include "log/storage/blocks.hpp"
#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

constexpr const char* kFirst = "gateway-1";
constexpr const char* kOldProducer = "producer-0";

class GrownFromOne : public Seeded {
 protected:
  void SetUp() override {
    world.run_for(world.between(2s, 6s));
    ASSERT_GT(last_run().acked, 0U);
    scenario.deployment.has_lone_file = [] { return false; };
    scenario.faults.inject(Fault::kPowerLoss, kFirst, world.between(1ms, 1s));
    world.run_for(1100ms);
    scenario.deployment.found();
    world.run_for(11s);
    ASSERT_TRUE(scenario.settle(30s)) << scenario.describe();
    scenario.deployment.has_lone_file = [this] { return is_empty_or_grown(); };
  }

  const sim::Run& last_run() const {
    const auto& runs = scenario.history.runs;
    const auto is_old = [](const auto& run) { return run.second.line == "line-0"; };
    return std::find_if(runs.rbegin(), runs.rend(), is_old)->second;
  }

  /// A disk from before the growth, with the file of that time, cannot know that it is old.
  bool is_empty_or_grown() {
    Disk& disk = world.machine(kFirst).sim_disk();
    wire::StoredVote vote;
    log::Folder(disk, scenario.deployment.cluster().log_id()).load("roster", vote);
    return disk.list().empty() || vote.roster().seats_size() > 1;
  }

  /// The first gateway comes back empty, and for a while only a new run with the old file
  /// would take it for the log.
  void wipe_out_of_reach(Duration duration) {
    for (const NodeSpec& spec : scenario.deployment.cluster().nodes) {
      if (spec.name == kFirst) continue;
      for (const auto& [from, to] :
           {std::pair<std::string, std::string>{kFirst, spec.name}, {spec.name, kFirst}}) {
        world.network().cut(from, to);
        world.after(duration, [this, from, to] { world.network().heal(from, to); });
      }
    }
    scenario.faults.inject(Fault::kWipe, kFirst, 10ms);
    scenario.faults.inject(Fault::kKill, kOldProducer, 10ms);
  }

  /// A disk from before the growth keeps another log, and the manual has the operator empty it.
  bool settles() {
    if (scenario.settle(30s)) return true;
    if (is_empty_or_grown() || scenario.deployment.status(kFirst).state() != "other log") {
      return false;
    }
    scenario.faults.inject(Fault::kWipe, kFirst, 10ms);
    return scenario.settle(30s);
  }

  Scenario scenario{GetParam(), {.grows = true}};
  World& world = scenario.world;
};

TEST_P(GrownFromOne, LosesNoAcknowledgedQuoteWhenTheFirstIsWipedAndHasItsOldFile) {
  for (int round = 0; round < 3; ++round) {
    wipe_out_of_reach(world.between(100ms, 4s));
    for (int i = 0; i < 4; ++i) {
      world.run_for(world.between(0s, 2s));
      scenario.faults.inject_any();
    }
    world.run_for(6s);
    ASSERT_TRUE(settles()) << scenario.describe();
  }
  EXPECT_GT(last_run().acked, 0U);
  expect_promises(scenario);
}

INSTANTIATE_TEST_SUITE_P(Seed, GrownFromOne, seeds(8));

class GrowthSabotage : public GrownFromOne {};

TEST_P(GrowthSabotage, AnEmptyGatewayThatFoundsALogLosesWhatItAcknowledges) {
  wipe_out_of_reach(3s);
  world.run_for(100ms);
  scenario.deployment.found();
  world.run_for(5s);
  ASSERT_GT(last_run().acked, 0U);
  EXPECT_TRUE(scenario.deployment.status(kFirst).leader()) << "the two logs are never joined";
  ASSERT_TRUE(scenario.read_back());
  EXPECT_THAT(find_breaches(scenario.history), testing::Contains(testing::StartsWith("durable")));
}

INSTANTIATE_TEST_SUITE_P(Fixed, GrowthSabotage, testing::Values(1, 2));

}  // namespace
}  // namespace comove::sim
