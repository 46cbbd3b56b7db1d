#include "farm/schedule.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace comove {
namespace {

constexpr Instant kOurs{5s};
constexpr Instant kTheirs{9000s};

TEST(ParentClock, IsNotMisledByAMessageThatWasReadLate) {
  ParentClock clock;
  clock.observe(count(kTheirs), kOurs + 1ms);
  clock.observe(count(kTheirs + 1s), kOurs + 1030ms);
  EXPECT_EQ(clock.translate(count(kTheirs + 998ms), kOurs + 1030ms), kOurs + 999ms);
}

TEST(ParentClock, FollowsAClockThatDrifts) {
  ParentClock clock;
  for (int i = 0; i <= 1000; ++i) clock.observe(count(kTheirs + i * 999'900us), kOurs + i * 1s);
  const Instant now = kOurs + 1000s;
  EXPECT_LT(now - clock.translate(count(kTheirs + 999'900ms), now), 2ms);
}

TEST(ParentClock, GivesNoFutureTimeAndRefusesAbsurdOnes) {
  ParentClock clock;
  clock.observe(count(kTheirs), kOurs);
  EXPECT_EQ(clock.translate(count(kTheirs + 1h), kOurs), kOurs);
  EXPECT_THROW(clock.observe(INT64_MIN, kOurs), Error);
  EXPECT_THROW(clock.translate(INT64_MAX, kOurs), Error);
}

TEST(Cadence, FollowsTheFeedsPaceAndExpectsTheGraphAfterALateOneSooner) {
  Cadence cadence;
  Instant now = kOurs;
  const auto after = [&](Duration interval) {
    cadence.observe(now += interval);
    return cadence.period();
  };
  EXPECT_EQ(after(0s), 1s);
  EXPECT_EQ(after(1s), 1s);
  EXPECT_EQ(after(1300ms), 700ms);
  EXPECT_EQ(after(100ms), 100ms);
  EXPECT_LE(after(30s), 100ms);
  EXPECT_EQ(after(30s), 30s);
}

TEST(Round, IsShorterForALateGraphButStaysLive) {
  EXPECT_EQ(period_left(1s, 200ms), 1s);
  EXPECT_EQ(period_left(1s, 500ms), 500ms);
  EXPECT_EQ(period_left(1s, 3s), kLeastLivePeriod);
  EXPECT_EQ(period_left(60s, 3s), 60s);
  EXPECT_EQ(period_left(20ms, 10ms), 20ms);
}

TEST(Stretch, GrowsOnlyBeyondFourThousandInstruments) {
  EXPECT_EQ(stretch(15ms, 200), 15ms);
  EXPECT_EQ(stretch(15ms, 4000), 15ms);
  EXPECT_EQ(stretch(15ms, 40'000), 75ms);
}

}  // namespace
}  // namespace comove
