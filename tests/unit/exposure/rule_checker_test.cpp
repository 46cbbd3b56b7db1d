#include "exposure/rule_checker.hpp"

#include <gmock/gmock.h>

#include "trading.hpp"
#include "view/digest.hpp"
#include "view/tape.hpp"

namespace comove::risk {
namespace {

/// The break-up of a group that no result of the rule's time has listed.
class ABreakUp : public testing::Test {
 protected:
  ABreakUp() {
    result_.set_version(1000);
    result_.set_step_s(1);
    group_.set_id(7);
    for (const char* name : {"CVX", "XOM"}) group_.add_members(name);
    rule_.set_when(wire::Rule::EVENT);
    rule_.add_events(wire::Alert::BROKE_UP);
  }

  Verdict check(const std::string& symbol, const wire::Group* listed) {
    RuleChecker checker;
    checker.find_groups_by([=](const events::Event&) { return listed; });
    const events::Event event{
        events::Event::Kind::kBrokeUp, to_version(1000), to_version(400), {7}};
    checker.move_to(result_, {&event, 1}, nullptr);
    rule_.add_symbols(symbol);
    wire::RuleState state;
    return checker.check(rule_, {{symbol_key(symbol)}}, {}, state);
  }

  wire::Result result_;
  wire::Group group_;
  wire::Rule rule_;
};

TEST_F(ABreakUp, IsToldWithItsMembersIfOneIsWatched) {
  const Verdict verdict = check("XOM", &group_);
  ASSERT_EQ(verdict.alerts.size(), 1);
  EXPECT_EQ(verdict.alerts[0].members(), "CVX\nXOM\n");
}

TEST_F(ABreakUp, PassesIfNoneIs) {
  const Verdict verdict = check("JPM", &group_);
  EXPECT_TRUE(verdict.alerts.empty());
  EXPECT_FALSE(verdict.not_checked_because);
}

TEST_F(ABreakUp, IsNotCheckedIfItsMembersCannotBeRead) {
  EXPECT_EQ(check("JPM", nullptr).not_checked_because, reasons::kSkipped);
}

TEST(ABooksSeries, OutlastsVersionsThatAreSkipped) {
  const Trading trading(1, 200);
  Tape tape;
  LastMoves moves;
  RuleChecker checker;
  wire::Result result;
  result.set_step_s(1);
  const auto move_to = [&](const Trading::Moment& moment) {
    tape.absorb(moment.step);
    moves.take(moment.step);
    result.set_version(moment.step.version());
    checker.move_to(result, {}, std::make_shared<ReturnHistory>(tape, nullptr, moves));
  };
  wire::Rule rule;
  rule.set_when(wire::Rule::SENSITIVITY);
  rule.set_book("a");
  const Trading::Moment& first = trading.moments.front();
  move_to(first);
  ASSERT_TRUE(checker.needs_start(rule));
  checker.start({{"a", first.positions}});
  for (const Trading::Moment& moment : std::span(trading.moments).subspan(1)) {
    move_to(moment);
    EXPECT_EQ(checker.needs_start(rule), moment.version() > first.version() + 64s);
  }
}

}  // namespace
}  // namespace comove::risk
