#include "farm/respite.hpp"

#include <gtest/gtest.h>

namespace comove {
namespace {

class RespiteTest : public testing::Test {
 protected:
  void step(Duration after, Duration late, bool in_turn = false) {
    wire::Step step;
    step.set_version(1000);
    step.set_sealed_at_ns((1000s + late).count());
    step.set_in_turn(in_turn);
    respite.note_step(step, now += after);
  }

  /// How long it rests after such work, while steps come at that pace.
  Duration rest_after(Duration work, Duration pace, Duration late, bool in_turn = false) {
    step(pace, late, in_turn);
    step(pace, late, in_turn);
    const Instant ended = now;
    respite.note_work(ended - work, ended);
    while (now < respite.until()) step(pace, late, in_turn);
    return now - ended;
  }

  Instant now{1h};
  Respite respite;
};

TEST_F(RespiteTest, ABacklogGetsAFifthOfTheTimeAndAVersionEveryFewSeconds) {
  EXPECT_EQ(rest_after(300ms, 100ms, 30s), 1200ms);
  EXPECT_EQ(rest_after(1min, 100ms, 30s), Respite::kLongestRest);
}

TEST_F(RespiteTest, NothingElseWaits) {
  EXPECT_EQ(rest_after(50ms, 10ms, 30s), 0s) << "a small market";
  EXPECT_EQ(rest_after(300ms, 1s, 15min), 0s) << "a delayed feed";
  EXPECT_EQ(rest_after(300ms, 100ms, 30s, true), 0s) << "history that is to be browsed";
  EXPECT_EQ(rest_after(300ms, 100ms, 5ms), 0s) << "live steps";
}

TEST_F(RespiteTest, APauseOrALiveStepEndsARest) {
  step(100ms, 3s);
  step(100ms, 2s);
  respite.note_work(now - 1s, now);
  EXPECT_EQ(respite.until(), now + Respite::kPace);
  step(100ms, 900ms);
  EXPECT_LE(respite.until(), now);
}

}  // namespace
}  // namespace comove
