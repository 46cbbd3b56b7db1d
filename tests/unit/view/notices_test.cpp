// What a window tells its readers beside its correlations.
#include <gmock/gmock.h>

#include "unit/view/steps.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

TEST(Notice, SaysThatAMarketInWhichNothingMovesIsClosed) {
  for (const bool trading_time : {false, true}) {
    Random random(1);
    Steps steps{settings_for({}, 8, 5000)};
    steps.settings.set_trading_time(trading_time);
    Tape tape;
    for (int i = 0; i < 10; ++i) tape.push(steps.next(random_returns(random, 20, 500)));
    EXPECT_EQ(tape.windows().front()->notice(), "");
    tape.push(steps.next(Returns(20)));
    const Window& window = *tape.windows().front();
    EXPECT_EQ(window.notice().find("closed") != std::string::npos, trading_time);
    EXPECT_EQ(window.unmoved_places(), trading_time ? 0 : 1);
  }
}

TEST(Notice, SaysThatAMarketIsClosedThoughItHasNeverBeenOpen) {
  Steps steps{settings_for({}, 8, 5000)};
  steps.settings.set_trading_time(true);
  Tape tape;
  for (int i = 0; i < 3; ++i) {
    tape.push(steps.next(Returns(20)));
    EXPECT_THAT(tape.windows().front()->notice(), testing::HasSubstr("closed"));
  }
}

TEST(Notice, HasEachThatApplies) {
  Steps steps{settings_for({}, 8, 5000)};
  steps.settings.set_trading_time(true);
  wire::Step step = steps.next({1, 0});
  step.set_after_hours(true);
  step.set_left_out(400);
  Tape tape;
  tape.push(step);
  EXPECT_THAT(tape.windows().front()->notice("more"),
              testing::MatchesRegex("400 .*closed.*; more"));
}

}  // namespace
}  // namespace comove::test
