// After an outage of the log, list views come to the present with it.
#include "sim/cluster/list_firm.hpp"

namespace comove::sim {
namespace {

class ListBacklog : public Seeded {
 protected:
  void go_through_outage(Duration length) {
    for (const NodeSpec* spec : firm.scenario.deployment.cluster().with_role(RoleKind::kGateway)) {
      firm.scenario.faults.inject(Fault::kPowerLoss, spec->name, length);
    }
    firm.world.run_for(length);
  }

  void slow_judges(Duration lane_delay) {
    for (const char* judge : {"judge-1", "judge-2", "judge-3", "judge-4"}) {
      firm.world.machine(judge).conditions.lane_delay = lane_delay;
    }
  }

  ListFirm firm{GetParam()};
  const Version from = firm.scenario.now();
};

TEST_P(ListBacklog, JudgesThatWouldTakeLongSkipIt) {
  slow_judges(600ms);
  go_through_outage(20s);
  EXPECT_TRUE(firm.catch_up(5s));
  EXPECT_GT(firm.skipped(from), 0);
  slow_judges(1ms);
  EXPECT_THAT(firm.audit(), testing::IsEmpty());
}

TEST_P(ListBacklog, QuickOnesAnswerEveryVersion) {
  go_through_outage(15s);
  EXPECT_TRUE(firm.catch_up(5s));
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, ListBacklog, seeds(3));

}  // namespace
}  // namespace comove::sim
