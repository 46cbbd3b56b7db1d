// What a window tells its readers beside its correlations.
#include <gmock/gmock.h>

#include "unit/view/steps.hpp"
#include "view/statistics.hpp"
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

/// The version that twelve unrelated names rest on, if they all move by these from version 50 on.
std::int64_t rests_on(std::int32_t first, std::int32_t second) {
  Random random(1);
  Steps steps{settings_for({}, 100, 5000)};
  Tape tape;
  Clique members;
  for (int version = 1; version <= 100; ++version) {
    Returns returns(12, version == 50 ? first : version == 51 ? second : 0);
    for (std::int32_t& x : returns) x += static_cast<int>(random.below(2001)) - 1000;
    tape.push(steps.next(returns));
  }
  for (Vertex v = 0; v < 12; ++v) members.push_back(v);
  return count(GroupStatistics(*tape.windows().front()).cohesion(members).rests_on.value());
}

TEST(RestsOn, IsTheLoudestStepOrTheMisprintThatItUndoes) {
  EXPECT_EQ(rests_on(60'000, 100'000), 51);
  EXPECT_EQ(rests_on(90'000, 100'000), 51);
  EXPECT_EQ(rests_on(100'000, 60'000), 50);
  EXPECT_EQ(rests_on(-98'000, 100'000), 50);
}

}  // namespace
}  // namespace comove::test
