#include "view/moves.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

#include "unit/view/steps.hpp"
#include "view/statistics.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

std::int32_t return_of(double ratio) {
  return static_cast<std::int32_t>(std::lround(2e7 * (ratio - 1) / (ratio + 1)));
}

/// The move of a group whose members' prices are multiplied by these in one step.
double move_of(const std::vector<double>& ratios) {
  Returns returns;
  Clique members;
  for (const double ratio : ratios) {
    members.push_back(returns.size());
    returns.push_back(return_of(ratio));
  }
  Steps steps{settings_for({}, 4, 5000)};
  Tape tape;
  tape.push(steps.next(returns));
  return return_bp(*tape.windows().front(), members);
}

TEST(Move, IsTheChangeOfPrice) {
  for (const double ratio : {0.001, 0.26, 0.5, 0.992, 1.0, 1.0001, 1.009, 2.0, 10.0}) {
    EXPECT_NEAR(move_of({ratio}), 1e4 * (ratio - 1), 0.02) << ratio;
  }
}

TEST(Move, IsNeverUnderAllOfThePriceNorInfinite) {
  EXPECT_NEAR(move_of({1e-12}), -10'000, 0.01);
  EXPECT_GE(move_bp(300 * growth_of(-kWholeReturnLimit)), -10'000);
  EXPECT_TRUE(std::isfinite(move_bp(300 * growth_of(kWholeReturnLimit))));
}

TEST(Move, CompoundsReturnsAndGapsAndForgetsThoseThatLeave) {
  for (const bool trading_time : {false, true}) {
    Steps steps{settings_for({}, 4, 5000)};
    steps.settings.set_trading_time(trading_time);
    Tape tape;
    const auto move = [&] { return return_bp(*tape.windows().front(), Clique{0}); };
    tape.push(steps.next({return_of(0.5)}));
    wire::Step gap = steps.next({0});
    gap.add_gap_symbols("S0");
    gap.add_gap_returns(return_of(0.25));
    tape.push(gap);
    wire::Step after_hours = steps.next({return_of(0.4)});
    after_hours.set_after_hours(true);
    tape.push(after_hours);
    EXPECT_NEAR(move(), -9500, 0.01);
    for (const double ratio : {2.0, 0.5, 4.0, 0.25}) tape.push(steps.next({return_of(ratio)}));
    EXPECT_EQ(move(), 0);
  }
}

TEST(Move, OfAGroupIsNotSetByOneSplitOrCollapse) {
  EXPECT_NEAR(move_of({1.01, 0.5, 1.02}), 100, 0.01);
  EXPECT_NEAR(move_of({1.01, 0.01, 1.03, 1.02}), 150, 0.01);
  EXPECT_NEAR(move_of({20, 1.01, 1.03, 1.02}), 250, 0.01);
  EXPECT_NEAR(move_of({0.5, 1.01}), 100, 0.01);
  EXPECT_NEAR(move_of({0.99, 20}), -100, 0.01);
}

}  // namespace
}  // namespace comove::test
