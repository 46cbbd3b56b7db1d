#include "client/linger.hpp"

#include <gtest/gtest.h>

namespace comove {
namespace {

constexpr Instant kStart{1h};
constexpr UnixNanos kSecond{1'700'000'000s};

TEST(Linger, CountsFromTheLastCutSoAQuoteAfterAPauseDoesNotWait) {
  Linger linger(3ms);
  EXPECT_LT(linger.due(), kStart);
  linger.note_cut(10, true, kStart);
  linger.note_cut(10, true, kStart + 2ms);
  EXPECT_EQ(linger.due(), kStart + 3ms);
}

TEST(Linger, HurriesFromAWholeSecondUntilItsGraceHasBeenSent) {
  Linger linger(3ms);
  std::uint64_t sent = 0;
  const auto wait_of = [&](Duration past) {
    linger.note_live(kSecond + past);
    const Duration wait = linger.due() - kStart;
    linger.note_cut(++sent, true, kStart);
    return wait;
  };
  wait_of(-10ms);
  EXPECT_EQ(wait_of(-1ms), 3ms);
  EXPECT_EQ(wait_of(0ms), 250us);
  EXPECT_EQ(wait_of(4ms), 250us);
  EXPECT_EQ(wait_of(6ms), 250us);
  EXPECT_EQ(wait_of(7ms), 3ms);
  EXPECT_EQ(wait_of(1020ms), 250us);
  linger.note_vouched(kSecond + 2s);
  EXPECT_EQ(wait_of(2001ms), 3ms);
}

TEST(Linger, DoesNotHurryQuotesThatBringNoLaterTime) {
  Linger linger(3ms);
  linger.note_live(kSecond);
  linger.note_cut(1, true, kStart);
  linger.note_live(kSecond);
  EXPECT_EQ(linger.due(), kStart + 3ms);
}

}  // namespace
}  // namespace comove
