// Screens that were away for longer than a publisher keeps results.
#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

class LongAbsence : public Seeded {
 protected:
  LongAbsence() : scenario(GetParam(), {.lines = {quiet_for_a_while()}}) {}

  static RoughLine quiet_for_a_while() {
    return {.opens = World::kStart, .silences = {{World::kStart + 55s, World::kStart + 70s}}};
  }

  void kill_all(RoleKind role, Duration duration) {
    for (const NodeSpec* spec : scenario.deployment.cluster().with_role(role)) {
      scenario.faults.inject(Fault::kKill, spec->name, duration);
    }
  }

  /// Two screens leave while graphs are awaited, and miss versions of every kind. With odd seeds
  /// they return to publishers that have started since.
  void leave_and_return() {
    scenario.add_screen("whole", "default");
    scenario.add_screen("early", "default", 2, true);
    ASSERT_TRUE(scenario.settle(20s)) << scenario.describe();
    kill_all(RoleKind::kCorrelator, 6s);
    scenario.world.run_for(3s);
    for (const char* screen : {"whole", "early"}) scenario.world.network().isolate(screen);
    scenario.world.run_for(8s);
    kill_all(RoleKind::kJudge, 25s);
    scenario.world.run_for(World::kStart + 220s - scenario.world.true_time());
    if (GetParam() % 2 == 1) kill_all(RoleKind::kPublisher, 100ms);
    scenario.world.run_for(3s);
    scenario.world.network().heal();
  }

  std::vector<std::string> texts_of(const std::string& screen) const {
    std::vector<std::string> texts;
    for (const Sighting& each : scenario.history.shown.at(screen).messages) {
      texts.push_back(each.text);
    }
    return texts;
  }

  Scenario scenario;
};

TEST_P(LongAbsence, EachSkipHasItsTrueReasonAndEachAwaitedGraphIsSettled) {
  leave_and_return();
  expect_recovery_and_promises(scenario);
  for (const char* reason : {"no graph", "pipeline behind", "no quotes", "not kept"}) {
    EXPECT_THAT(texts_of("whole"), Contains(AllOf(HasSubstr("skipped"), HasSubstr(reason))));
  }
  EXPECT_THAT(texts_of("early"), Contains(HasSubstr("graph_missing")));
}

INSTANTIATE_TEST_SUITE_P(Seed, LongAbsence, seeds(2), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::sim
