// Lines whose callers give the times, so that only their quotes and their idleness move them on.
#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using LineTime = SealBench;

class ThreeLaggingLines : public SealBench, public testing::WithParamInterface<int> {
 protected:
  void play_all(Duration every, Duration jitter) {
    random.seed(GetParam());
    play({.line = "a", .lag = 20ms, .jitter = jitter, .every = every, .from = -97ms});
    play({.line = "b", .lag = 150ms, .jitter = jitter, .every = every, .from = -97ms});
    play({.line = "c", .lag = 900ms, .jitter = jitter, .every = every, .from = -97ms});
  }
  void expect_faithful() {
    EXPECT_EQ(late("a") + late("b") + late("c"), 0U);
    EXPECT_TRUE(names_no_line());
  }
};

TEST_P(ThreeLaggingLines, LoseNoQuoteAndAreSealedSoonAfterTheSlowest) {
  play_all(5ms, 100ms);
  run_until(30s);
  expect_faithful();
  EXPECT_LE(worst_delay_ms(0, 3), 1500);
  EXPECT_LE(worst_delay_ms(4, 28), 900 + 100 + 70);
}

TEST_P(ThreeLaggingLines, LoseNoQuoteWhenQuotesAreFewAndJitterIsWide) {
  play_all(100ms, 300ms);
  run_until(30s);
  expect_faithful();
  // A quote that seems overdue is waited for, which can take two of their gaps.
  EXPECT_LE(worst_delay_ms(5, 28), 900 + 300 + 2 * 100);
}

TEST_P(ThreeLaggingLines, KeepWhatWasLearntThroughAChangeOfLeader) {
  play_all(5ms, 100ms);
  run_until(10'700ms);
  change_leader(10'930ms);
  run_until(30s);
  expect_faithful();
  EXPECT_LE(worst_delay_ms(4, 28), 900 + 100 + 70);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ThreeLaggingLines, testing::Range(0, 10));

TEST_F(LineTime, AnOrderlyLineWithNoLagCostsNothingOnceItIsKnown) {
  play({.line = "busy", .every = 1ms});
  play({.line = "ticks", .every = 100ms, .from = -370ms});
  play({.line = "sparse", .every = 1s, .from = -400ms});
  run_until(30s);
  EXPECT_LE(worst_delay_ms(9, 28), 5);
}

TEST_F(LineTime, ALineThatPausesAndBurstsIsWaitedFor) {
  play({.line = "a"});
  play({.line = "b", .lag = 50ms, .pause = {9800ms, 10'600ms}});
  play({.line = "c", .every = 100ms, .pause = {14'850ms, 15'300ms}});
  run_until(20s);
  EXPECT_EQ(late("b") + late("c"), 0U);
  EXPECT_TRUE(names_no_line());
  EXPECT_LE(worst_delay_ms(11, 14), 60);
}

TEST_F(LineTime, ASoleSourceThatStallsForSecondsLosesNothing) {
  play({.line = "a", .lag = 50ms, .pause = {9800ms, 13'500ms}});
  run_until(20s);
  EXPECT_EQ(late("a"), 0U);
  EXPECT_LE(worst_delay_ms(14, 19), 60);
}

TEST_F(LineTime, ALongerStallIsCountedInTheStepThatTakesItsQuotes) {
  play({.line = "a", .every = 10ms, .pause = {9800ms, 16'500ms}});
  run_until(20s);
  EXPECT_EQ(late("a"), 620U);
  EXPECT_EQ(step(17).lines(0).late_quotes(), 620U);
  EXPECT_EQ(step(18).lines(0).late_quotes(), 0U);
}

TEST_F(LineTime, ASoleLineThatFallsQuietLetsWindowsCloseAndIsThenCalledSilent) {
  play({.line = "a", .lag = 100ms, .until = 5500ms});
  run_until(30s);
  EXPECT_LE(worst_delay_ms(10, 29), 160);
  EXPECT_FALSE(step(15).lines(0).silent());
  EXPECT_TRUE(step(16).lines(0).silent());
}

TEST_F(LineTime, ALineThatFallsQuietMakesNoResultLateAndIsNamedOnlyWhileItMayHaveStalled) {
  play({.line = "a"});
  play({.line = "b", .until = 5500ms});
  run_until(29s);
  EXPECT_LE(worst_delay_ms(0, 9), 1500);
  EXPECT_LE(worst_delay_ms(10, 28), 10);
  EXPECT_THAT(step(6).missing_lines(), ElementsAre("b"));
  EXPECT_THAT(step(9).missing_lines(), IsEmpty());
  EXPECT_FALSE(step(28).lines(0).silent());
  EXPECT_TRUE(step(28).lines(1).silent());
}

TEST_F(LineTime, EveryStepThatIsSealedDuringAStallNamesTheLine) {
  play({.line = "a"});
  play({.line = "b", .every = 50ms, .pause = {5800ms, 19'500ms}});
  run_until(25s);
  for (int version = 0; version <= 24; ++version) {
    const wire::LineReport& report = step(version).lines(1);
    const int marks =
        step(version).missing_lines_size() + (report.overdue() ? 1 : 0) + (report.silent() ? 1 : 0);
    EXPECT_EQ(marks, 6 <= version && version <= 19 ? 1 : 0) << version;
    EXPECT_FALSE(step(version).lines(0).overdue());
  }
}

TEST_F(LineTime, ALineWhoseLastQuotesWereHeldUpIsSilentAndNotMissing) {
  play({.line = "a"});
  play({.line = "b", .lag = 100ms, .until = 5500ms, .pause = {5400ms, 8s}});
  run_until(20s);
  for (int version = 13; version <= 19; ++version) {
    EXPECT_THAT(step(version).missing_lines(), IsEmpty()) << version;
  }
  EXPECT_TRUE(step(19).lines(1).silent());
}

TEST_F(LineTime, ASourceThatHasStayedBehindKeepsItsLagThroughALull) {
  play({.line = "a", .until = 5s});
  for (Duration stamp = 5s; stamp < 30s; stamp += 5ms) {
    if (stamp < 10s || stamp > 20s) agenda.emplace(stamp + 3s, [=, this] { quote("a", stamp); });
  }
  run_until(30s);
  EXPECT_EQ(late("a"), 0U);
}

TEST_F(LineTime, ALineThatHasRecoveredFromAnOutageMakesNoResultLateWhenItFallsQuiet) {
  play({.line = "a"});
  play({.line = "b", .lag = 900ms, .until = 12'500ms, .pause = {4500ms, 7s}});
  run_until(4500ms);
  change_leader(6800ms);
  run_until(25s);
  EXPECT_LE(worst_delay_ms(10, 24), 1500);
}

TEST_F(LineTime, ALineThatNeverQuotesSoonStopsCostingTime) {
  play({.line = "a"});
  play({.line = "b", .until = -1s});
  run_until(20s);
  EXPECT_LE(worst_delay_ms(4, 19), 10);
  EXPECT_TRUE(names_no_line());
  EXPECT_TRUE(step(19).lines(1).silent());
}

TEST_F(LineTime, ALineFarBehindATimelyOneIsNamedWithItsLagAndLateQuotes) {
  play({.line = "a"});
  play({.line = "b", .lag = 12s, .every = 10ms, .from = -7s});
  run_until(20s);
  EXPECT_LE(worst_delay_ms(0, 19), 1500);
  EXPECT_LE(worst_delay_ms(8, 19), 5);
  EXPECT_THAT(step(19).missing_lines(), ElementsAre("b"));
  EXPECT_NEAR(step(19).lines(1).lag_ms(), 12'000, 10);
  EXPECT_EQ(step(19).lines(1).late_quotes(), 100U);
  EXPECT_FALSE(step(19).lines(1).silent());
}

TEST_F(LineTime, WhenAllLinesAreBehindWindowsFollowTheSlowest) {
  play({.line = "a", .lag = 900s, .jitter = 50ms, .from = -900s, .until = -880s});
  play({.line = "b", .lag = 903s, .jitter = 50ms, .from = -902s, .until = -880s});
  run_until(39s);
  EXPECT_EQ(late("a") + late("b"), 0U);
  EXPECT_TRUE(names_no_line());
  EXPECT_LE(worst_delay_ms(-895, -882), 903'150);
  // Once both are quiet, each empty window still gets its version.
  EXPECT_LE(worst_delay_ms(-874, -870), 905'000);
}

/// Line a is open and idle for a while before its source, which is 15 minutes behind, begins.
class DelayedStart : public SealBench {
 protected:
  void expect_none_late() {
    open("a");
    for (const Duration until = now + 10s; now < until; run_until(now + 10ms)) {
      sealer.note_idle(*ledger.find_line("a"), ledger.settings(), instant(), kT + now);
    }
    for (const Duration until = now + 10s; now < until; run_until(now + 10ms))
      quote("a", now - 900s);
    EXPECT_EQ(late("a"), 0U);
    EXPECT_GE(ledger.book().sealed(), kT + now - 902s);
  }
};

TEST_F(DelayedStart, OnANewCluster) { expect_none_late(); }

TEST_F(DelayedStart, AfterAnEarlierRunOfTheSameFeed) {
  play({.line = "a", .lag = 900s, .from = -900s, .until = -895s, .alive_until = 5s});
  run_until(6s);
  expect_none_late();
}

TEST_F(DelayedStart, LongAfterALiveFeed) {
  play({.line = "a", .until = 5s, .alive_until = 5s});
  run_until(1000s);
  expect_none_late();
}

TEST_F(LineTime, AQuietProducerThatRestartsKeepsWindowsClosing) {
  play({.line = "a", .until = 5s, .alive_until = 5s});
  play({.line = "a", .from = 6s, .until = 0s});
  run_until(20s);
  EXPECT_LE(worst_delay_ms(14, 19), 10);
}

TEST_F(LineTime, ALineThatWasCutOffIsWaitedForAgainOnceItHasCaughtUp) {
  play({.line = "a"});
  play({.line = "b", .lag = 400ms, .pause = {10s, 15s}, .alive_until = 0s});
  run_until(15'100ms);
  EXPECT_THAT(step(14).missing_lines(), ElementsAre("b"));
  const std::uint64_t late_then = late("b");
  run_until(25s);
  EXPECT_EQ(late("b"), late_then);
  EXPECT_THAT(step(16).missing_lines(), IsEmpty());
  EXPECT_LE(worst_delay_ms(0, 24), 1500);
}

TEST_F(LineTime, AStragglerCostsNoTime) {
  play({.line = "a"});
  run_until(10s);
  quote("a", -1h);
  run_until(20s);
  EXPECT_EQ(late("a"), 1U);
  EXPECT_LE(worst_delay_ms(4, 19), 5);
}

TEST_F(LineTime, StragglersBehindAHeartbeatAreLateAndCostNoTime) {
  play({.line = "a", .alive_until = 0s});
  for (Duration time = 1005ms; time < 10s; time += 1s) {
    beat_at(time, "a", time);
    quote("a", time - 1s);
  }
  EXPECT_EQ(late("a"), 9U);
  EXPECT_LE(worst_delay_ms(1, 9), 5);
}

TEST_F(LineTime, OneStragglerOnASparseLineDoesNotDiscreditItsHeartbeats) {
  start_two_lines();
  end("b");
  beat_at(1005ms, "a", 1005ms);
  quote("a", 400ms);
  beat_at(2005ms, "a", 2005ms);
  EXPECT_EQ(seals.back(), "2 at 2005");
}

TEST_F(LineTime, HeartbeatsThatRunAheadOfTheQuotesAreAllowedFor) {
  play({.line = "a", .lag = 400ms, .alive_until = 0s});
  for (Duration time = 1005ms; time < 3s; time += 1s) beat_at(time, "a", time);
  const std::uint64_t late_at_first = late("a");
  for (Duration time = 3005ms; time < 30s; time += 1s) beat_at(time, "a", time);
  EXPECT_EQ(late("a"), late_at_first);
  EXPECT_LE(worst_delay_ms(5, 28), 405);
}

}  // namespace
}  // namespace comove
