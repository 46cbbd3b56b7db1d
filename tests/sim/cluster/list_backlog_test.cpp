// After an outage of the log, list views come to the present with it.
#include "catalog/list_edit.hpp"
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
  go_through_outage(8s);
  firm.world.run_for(4s);
  slow_judges(1ms);
  EXPECT_TRUE(firm.catch_up(7s));
  EXPECT_GT(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), testing::IsEmpty());
}

TEST_P(ListBacklog, QuickOnesAnswerEveryVersion) {
  go_through_outage(8s);
  EXPECT_TRUE(firm.catch_up(5s));
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), testing::IsEmpty());
}

TEST_P(ListBacklog, NoJudgeHasToQueryTheLogForAViewsLastResult) {
  firm.world.run_for(lists::kRunSeconds * 2s);
  int queries = 0;
  firm.world.network().inspector = [&](const std::string& host, auto&, wire::Message& message) {
    queries += host.starts_with("judge") && message.archive().query().view().starts_with("list-");
    return true;
  };
  go_through_outage(5s);
  EXPECT_TRUE(firm.catch_up(5s));
  firm.world.network().inspector = nullptr;
  EXPECT_EQ(queries, 0);
  EXPECT_THAT(firm.audit(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, ListBacklog, seeds(3));

}  // namespace
}  // namespace comove::sim
