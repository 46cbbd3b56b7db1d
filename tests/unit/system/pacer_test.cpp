#include "system/pacer.hpp"

#include <gmock/gmock.h>

#include <boost/asio/executor_work_guard.hpp>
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

  void rest_in_full() {
    calm = 1ms;
    pacer.rest(far_ahead());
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
  boost::asio::io_context other;
  const auto busy = boost::asio::make_work_guard(other);
  int calls = 0;
  const auto post = [&] { pacer.post(other, [&] { ++calls; }); };
  const auto made = [&] { return other.poll(), calls; };
  post();
  EXPECT_EQ(made(), 1);
  rest_in_full();
  post();
  EXPECT_EQ(made(), 1);
  std::this_thread::sleep_for(Pacer::kLongestGathering);
  pacer.review();
  EXPECT_EQ(made(), 2);
  post();
  pacer.interrupt();
  pacer.rest(far_ahead());
  EXPECT_EQ(made(), 3);
  post();
  EXPECT_EQ(made(), 4);
  rest_in_full();
  post();
  calm = {};
  pacer.review();
  post();
  EXPECT_EQ(made(), 6);
}

TEST_F(PacerTest, TheFirstThreadToBeCalledWakesTheOthers) {
  boost::asio::io_context first;
  boost::asio::io_context second;
  const auto busy = boost::asio::make_work_guard(second);
  rest_in_full();
  pacer.post(first, [] {});
  pacer.post(second, [] {});
  pacer.stop_gathering();
  EXPECT_EQ(second.poll(), 0U);
  first.poll();
  EXPECT_EQ(second.poll(), 1U);
}

}  // namespace
}  // namespace comove
