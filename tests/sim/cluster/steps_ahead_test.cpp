// A judge that works on a step before it is committed, and leaders that are lost along the path.
#include <array>

#include "sim/cluster/harness.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::StartsWith;

bool carries(const wire::Message& message, bool (wire::Record::*is_kind)() const) {
  return std::ranges::any_of(message.log().append().entries(), [&](const wire::LogEntry& entry) {
    wire::Record record;
    return record.ParseFromString(entry.payload()) && (record.*is_kind)();
  });
}

/// The points of a version's path, each named for the message that is about to arrive.
enum class Point { kStepAhead, kProposal, kSealCopy, kResultCopy, kWord, kResult, kCount };

bool is_at(Point point, const std::string& to, const wire::Message& message) {
  switch (point) {
    case Point::kStepAhead:
      return message.archive().has_step_ahead();
    case Point::kProposal:
      return message.archive().result().seal_id() != 0;
    case Point::kSealCopy:
      return carries(message, &wire::Record::has_seal);
    case Point::kResultCopy:
      return carries(message, &wire::Record::has_early_result);
    case Point::kWord:
      return message.log().has_synced();
    default:
      return to.starts_with("publisher") && message.archive().result().graph_pending();
  }
}

struct Strikes {
  int on_time = 0;
  bool has_lost_a_seal = false;
};

/// Loses the leader twice at each point.
Strikes strike_along_the_path(Scenario& scenario) {
  World& world = scenario.world;
  world.run_for(15s);
  constexpr std::array kFaults{Fault::kPowerLoss, Fault::kKill, Fault::kPause, Fault::kIsolate,
                               Fault::kMute,      Fault::kDeaf, Fault::kWipe,  Fault::kOldDisk};
  Strikes strikes;
  wire::Step ahead;
  for (int strike = 0; strike < 2 * static_cast<int>(Point::kCount); ++strike) {
    const auto point = static_cast<Point>(strike / 2);
    // Every other time the seal gets no further than the judge, if the fault comes that early.
    const bool holds_seal = strike % 2 == 0 && point <= Point::kProposal;
    bool has_come = false;
    world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
      if (message.archive().has_step_ahead()) ahead = message.archive().step_ahead();
      has_come = has_come || is_at(point, to, message);
      return !(holds_seal && carries(message, &wire::Record::has_seal));
    };
    strikes.on_time += world.run_until([&] { return has_come; }, 1500ms) ? 1 : 0;
    const std::string leader = scenario.deployment.leader();
    const Fault fault = kFaults[world.random().below(kFaults.size())];
    scenario.faults.inject(fault, leader, world.between(50ms, 1s));
    world.network().inspector = [&](const std::string& from, auto&, wire::Message& message) {
      if (message.archive().has_step() && message.archive().step().version() == ahead.version()) {
        strikes.has_lost_a_seal |= message.archive().step().seal_id() != ahead.seal_id();
      }
      return !(holds_seal && from == leader && carries(message, &wire::Record::has_seal));
    };
    world.run_for(400ms);
    world.network().inspector = nullptr;
    world.run_for(world.between(1s, 3s));
  }
  world.run_for(5s);
  return strikes;
}

class StepsAhead : public Seeded {};

TEST_P(StepsAhead, BreakNoPromiseWhereverTheLeaderIsLost) {
  Scenario scenario(GetParam());
  strike_along_the_path(scenario);
  expect_recovery_and_promises(scenario);
}

TEST(StepAhead, IsLostWithItsLeaderByStrikesThatComeAtTheirPoints) {
  for (const std::uint64_t seed : {0, 1, 2, 3}) {
    Scenario scenario(seed);
    const Strikes strikes = strike_along_the_path(scenario);
    EXPECT_GE(strikes.on_time, 8);
    EXPECT_TRUE(strikes.has_lost_a_seal) << "no judge had a step to take back";
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, StepsAhead, seeds(20), testing::PrintToStringParamName());

TEST(StepAhead, LetsAResultBeProposedBeforeItsSealIsCommitted) {
  Scenario scenario(3);
  scenario.world.run_for(15s);
  bool is_proposed = false;
  scenario.world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    is_proposed = is_proposed || is_at(Point::kProposal, to, message);
    return is_proposed || !carries(message, &wire::Record::has_seal);
  };
  EXPECT_TRUE(scenario.world.run_until([&] { return is_proposed; }, 1100ms));
  scenario.world.network().inspector = nullptr;
  expect_recovery_and_promises(scenario);
}

/// Every step that is sent ahead is another than the log commits: all its returns are one large
/// rise, which makes a false group of the whole market. The log's is slow to come.
class OtherSeals : public testing::Test {
 protected:
  void run(bool keeps_seal_ids) {
    scenario.world.run_for(15s);
    from = scenario.now();
    for (const NodeSpec* spec : scenario.deployment.cluster().with_role(RoleKind::kGateway)) {
      scenario.world.machine(spec->name).conditions.lane_delay = 10ms;
    }
    scenario.world.network().inspector = [=, this](auto&, const std::string& to, auto& message) {
      if (to == "gateway-1" && message.archive().follow().steps_ahead()) ++fresh_starts;
      if (message.archive().has_step_ahead()) {
        wire::Step& step = *message.mutable_archive()->mutable_step_ahead();
        step.set_seal_id(step.seal_id() + 2);
        std::ranges::fill(*step.mutable_returns(), 30'000);
      }
      if (!keeps_seal_ids && message.archive().has_result()) {
        message.mutable_archive()->mutable_result()->clear_seal_id();
      }
      return true;
    };
    scenario.world.run_for(8s);
    scenario.world.network().inspector = nullptr;
  }

  Scenario scenario{3};
  Version from;
  int fresh_starts = 0;
};

TEST_F(OtherSeals, AreTakenBackAndCostNoVersion) {
  run(true);
  EXPECT_GT(fresh_starts, 2);
  EXPECT_LT(worst_latency(scenario.history.shown["screen-default"], from, scenario.now() - 1s), 1s);
  expect_recovery_and_promises(scenario);
}

TEST_F(OtherSeals, SabotageAResultThatDoesNotNameItsSealIsCaught) {
  run(false);
  ASSERT_TRUE(scenario.read_back());
  EXPECT_THAT(find_breaches(scenario.history), Contains(StartsWith("true")));
}

}  // namespace
}  // namespace comove::sim
