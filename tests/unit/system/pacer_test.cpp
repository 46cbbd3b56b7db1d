#include "system/pacer.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "system/steady_now.hpp"

namespace comove {
namespace {

/// A rest that went by the turn alone would outlast the test.
Instant far_ahead() { return steady_now() + 24h; }

class PacerTest : public testing::Test {
 protected:
  PacerTest() {
    pacer.set_calm([this] { return calm; });
    pacer.set_busy(true);
  }

  Pacer pacer;
  Duration calm = 24h;
};

TEST_F(PacerTest, ARestLastsUntilThePeriodIsOver) {
  const Instant began = steady_now();
  pacer.rest(began);
  EXPECT_GE(steady_now(), began + Pacer::kPeriod);
}

TEST_F(PacerTest, ARestEndsWithTheCalm) {
  calm = 3ms;
  const Instant began = steady_now();
  pacer.rest(far_ahead());
  EXPECT_GE(steady_now(), began + calm);
}

TEST_F(PacerTest, AnInterruptionEndsOneRestWheneverItComes) {
  pacer.interrupt();
  pacer.rest(far_ahead());
  {
    const std::jthread other([this] {
      std::this_thread::sleep_for(5ms);
      pacer.interrupt();
    });
    pacer.rest(far_ahead());
  }
  const Instant began = steady_now();
  pacer.rest(began);
  EXPECT_GE(steady_now(), began + Pacer::kPeriod);
}

TEST_F(PacerTest, OthersAreWokenLaterOnlyInACalmTurnAfterAWholeRest) {
  int woken = 0;
  const auto wake = [&] { pacer.wake_soon([&] { ++woken; }); };
  wake();
  EXPECT_EQ(woken, 1);
  pacer.rest(steady_now() + 1s / 10);
  wake();
  EXPECT_EQ(woken, 1);
  std::this_thread::sleep_for(Pacer::kLongestGathering);
  pacer.review();
  EXPECT_EQ(woken, 2);
  wake();
  pacer.interrupt();
  pacer.rest(far_ahead());
  EXPECT_EQ(woken, 3);
  wake();
  EXPECT_EQ(woken, 4);
  pacer.rest(steady_now() + 1s / 10);
  wake();
  calm = {};
  pacer.review();
  wake();
  EXPECT_EQ(woken, 6);
}

}  // namespace
}  // namespace comove
