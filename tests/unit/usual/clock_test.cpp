#include <gmock/gmock.h>

#include "unit/usual/market.hpp"
#include "usual/scale.hpp"

namespace comove::usual {
namespace {

using testing::ElementsAre;

/// Every instrument moves by that much, and they are enough for a minute to stand alone.
wire::Usual trade(Market& market, std::int64_t version, std::int32_t size) {
  return market.seal(version, std::vector(200, size)).usual();
}

/// The size of each minute is its number, from 1.
void session(Market& market, std::int64_t opens, int minutes) {
  for (int minute = 0; minute < minutes; ++minute) trade(market, opens + 60 * minute, minute + 1);
}

TEST(Clock, GivesTheMedianOfTheLastFiveDays) {
  Market market;
  EXPECT_EQ(trade(market, kMidnight, 999).days(), 0U);
  EXPECT_EQ(scale_of(market.steps.back()), 999 * kSizeUnits);
  for (std::int64_t day = 1; const int size : {50, 10, 900, 30, 20}) {
    trade(market, kMidnight + day++ * kDay, -size);
  }
  const wire::Usual usual = trade(market, kMidnight + 9 * kDay, 7);
  EXPECT_EQ(usual.days(), 5U);
  EXPECT_EQ(usual.past_days(0), kMidnight + kDay);
  EXPECT_EQ(scale_of(market.steps.back()), 30 * kSizeUnits);
}

TEST(Clock, FollowsASessionOverMidnightAndAChangeOfClocks) {
  for (const std::int64_t shift : {std::int64_t{0}, kHour, -kHour}) {
    Market market;
    const std::int64_t opens = kMidnight - kHour / 2;
    session(market, opens, 200);
    session(market, opens + 3 * kDay + shift, 100);
    EXPECT_EQ(market.steps.back().usual().usual_size(), 100 * kSizeUnits) << shift;
  }
}

TEST(Clock, TakesALateStartForWhatItIs) {
  Market market;
  session(market, kMidnight, 200);
  EXPECT_EQ(trade(market, kMidnight + kDay + 100 * 60, 1).usual_size(), 101 * kSizeUnits);
}

TEST(Clock, SaysHowManyDaysWereOpenAtThatTime) {
  Market market;
  session(market, kMidnight, 100);
  session(market, kMidnight + kDay, 40);
  session(market, kMidnight + 2 * kDay, 200);
  const auto days_at = [&](int minute) { return market.steps[140 + minute].usual().days(); };
  EXPECT_EQ(days_at(39), 2U);
  EXPECT_EQ(days_at(70), 1U);
  EXPECT_EQ(days_at(150), 0U);
}

TEST(Clock, MakesOneDayOfTwoSessionsAndOfAnOutage) {
  Market market;
  for (const int hour : {0, 5, 12, 24, 29, 36, 48}) session(market, kMidnight + hour * kHour, 30);
  EXPECT_THAT(market.steps.back().usual().past_days(), ElementsAre(kMidnight, kMidnight + kDay));
}

TEST(Clock, CutsAMarketThatNeverClosesEvery24Hours) {
  Market market;
  session(market, kMidnight + 420, 2 * 1440 + 1);
  const wire::Usual& usual = market.steps.back().usual();
  EXPECT_EQ(usual.day(), kMidnight + 420 + 2 * kDay);
  EXPECT_EQ(usual.usual_size(), (1 + 1441) * kSizeUnits / 2);
}

TEST(Clock, StandsStillWhileTheMarketIsClosed) {
  Market market;
  session(market, kMidnight, 30);
  session(market, kMidnight + kDay, 30);
  const wire::Usual night = trade(market, kMidnight + 2 * kDay + kHour, 0);
  EXPECT_EQ(night.day(), kMidnight + kDay);
  EXPECT_EQ(night.usual_size(), 30 * kSizeUnits);
  EXPECT_EQ(scale_of(market.steps.back()), 0U);
}

TEST(Clock, GoesOnFromACheckpointAsIfFromTheStart) {
  EXPECT_EQ(Clock().save(), "");
  Market steady{.step_s = 20};
  Market restarted{.step_s = 20};
  for (std::int64_t at = 0; at < 8 * kDay; at += at % kDay == 600 ? kDay - 600 : 20) {
    const std::vector<std::int32_t> returns{static_cast<std::int32_t>(at % 97), 5};
    restarted.clock = Clock(restarted.clock.save());
    ASSERT_EQ(restarted.seal(kMidnight + at, returns).SerializeAsString(),
              steady.seal(kMidnight + at, returns).SerializeAsString());
  }
  EXPECT_EQ(steady.steps.back().usual().days(), 5U);
}

TEST(Clock, HasNoTimeOfDayAtAStepOfADay) {
  Market market{.step_s = kDay};
  trade(market, kMidnight, 5);
  EXPECT_FALSE(market.steps.back().has_usual());
}

}  // namespace
}  // namespace comove::usual
