// Each wait for a line has a reason and an end.
#include <gtest/gtest-spi.h>

#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using testing::ElementsAre;

class Waits : public SealBench {
 protected:
  void every(Duration period, Duration from, Duration until, const std::function<void()>& act) {
    for (Duration time = from; time < until; time += period) agenda.emplace(time, act);
  }

  bool is_silent(int version, const std::string& line) const {
    const auto& lines = step(version).lines();
    return std::ranges::find(lines, line, &wire::LineReport::name)->silent();
  }

  /// A bar of two symbols, a quarter of an hour old, and then `outliers` quotes that are stamped
  /// now.
  void send_bar(int outliers = 0, Duration lag = 900s) {
    std::vector<Quote> quotes(2, {kT + now - lag, ledger.intern("A"), {1}, {1}});
    quotes.resize(2 + outliers, {kT + now, ledger.intern("B"), {1}, {1}});
    wire::QuotesRecord record = batch("bars");
    record.set_through(record.through() + quotes.size());
    record.set_reached_ns(count(quotes.back().time));
    store(record, quotes);
  }
};

TEST_F(Waits, HistoryThatIsAllLateHoldsNoLiveWindowForLong) {
  play({.line = "live"});
  agenda.emplace(4100ms, [this] { open("old", true); });
  every(1s, 4200ms, 30s, [this] { quote("old", now - 7 * 24h); });
  run_until(25s);
  EXPECT_LE(worst_delay_ms(1, 24), 1500);
  EXPECT_LT(worst_delay_ms(8, 24), 100);
  EXPECT_THAT(step(24).missing_lines(), ElementsAre("old"));
}

TEST_F(Waits, AProducerThatKeepsDyingAtItsStartIsWaitedForOnce) {
  play({.line = "live"});
  every(3s, 4100ms, 30s, [this] { open("looping", true); });
  run_until(25s);
  EXPECT_LE(worst_delay_ms(10, 24), 500 + 50);
  EXPECT_THAT(step(24).missing_lines(), ElementsAre("looping"));
}

TEST_F(Waits, ABackfillThatHasDiedIsNotWaitedForByTheNextLeader) {
  play({.line = "live"});
  agenda.emplace(1100ms, [this] {
    open("old", true);
    beat("old", -1h);
  });
  run_until(10'500ms);
  change_leader(now);
  open("blank", true);
  run_until(20'500ms);
  change_leader(now);
  run_until(28s);
  EXPECT_LT(worst_delay_ms(21, 27), 100);
}

/// The parameter is when the leader changes, in milliseconds. Versions 10 and 11 wait for `far`.
class BriefElection : public Waits, public testing::WithParamInterface<int> {};

TEST_P(BriefElection, DoesNotDoubleTheWaitForASilentSource) {
  play({.line = "near", .lag = 20ms});
  play({.line = "far", .lag = 900ms, .until = 9500ms});
  run_until(std::chrono::milliseconds{GetParam()});
  change_leader(now + 30ms);
  run_until(20s);
  EXPECT_THAT(step(10).missing_lines(), ElementsAre("far"));
  EXPECT_LE(worst_delay_ms(1, 18), 1500 + 30 + 250);
}

TEST_P(BriefElection, DoesNotDoubleItBesideAQuietLine) {
  play({.line = "near", .lag = 20ms, .every = 5s, .from = 3s});
  play({.line = "far", .lag = 900ms, .until = 9250ms});
  run_until(std::chrono::milliseconds{GetParam()});
  change_leader(now + 30ms);
  run_until(20s);
  EXPECT_THAT(step(10).missing_lines(), ElementsAre("far"));
  EXPECT_LE(worst_delay_ms(10, 11), 1500 + 30 + 250);
}

INSTANTIATE_TEST_SUITE_P(At, BriefElection, testing::Range(10'090, 12'600, 200));

/// That line is itself waited for as any that has lost its connection, and no longer.
TEST_F(Waits, ABriefElectionDoesNotDoubleItIfAnotherLineIsSlowToReachTheNewLeader) {
  play({.line = "near", .lag = 20ms, .every = 5s, .from = 3s});
  play({.line = "slow", .lag = 20ms, .every = 5s, .from = 3s, .alive_until = 11'290ms});
  idle("slow", 12s, 40s);
  play({.line = "far", .lag = 900ms, .until = 9250ms});
  run_until(11'290ms);
  change_leader(now + 30ms);
  run_until(20s);
  EXPECT_THAT(step(10).missing_lines(), ElementsAre("far", "slow"));
  EXPECT_LE(worst_delay_ms(10, 11), 1290 + 30 + to_millis(kHiccup));
}

/// A known issue, so it is expected to fail. One quote cannot be told from a delayed source.
TEST_F(Waits, OneLateQuoteOfAThinLiveLineDelaysNoLaterResult) {
  play({.line = "busy"});
  agenda.emplace(5s, [this] {
    open("thin");
    quote("thin", 4s);
  });
  idle("thin", 5010ms, 30s);
  run_until(25s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(worst_delay_ms(15, 23), 300), "worst_delay_ms");
}

TEST_F(Waits, ALineGetsAsLongAgainAsTheLogHadNoLeader) {
  play({.line = "near", .lag = 20ms});
  play({.line = "far", .lag = 900ms, .pause = {10'400ms, 12'200ms}});
  run_until(10'400ms);
  change_leader(11'400ms);
  run_until(15s);
  EXPECT_TRUE(names_no_line());
}

TEST_F(Waits, SoDoesOneThatHadQuotesToSendAgainBesideAQuietLine) {
  play({.line = "near", .lag = 20ms, .every = 5s, .from = 3s});
  play({.line = "far", .lag = 900ms, .pause = {10'500ms, 12'200ms}});
  run_until(10'400ms);
  change_leader(11'400ms);
  run_until(15s);
  EXPECT_THAT(step(10).missing_lines(), ElementsAre());
}

TEST_F(Waits, ASecondElectionDoesNotCutShortTheWaitAfterAnOutage) {
  play({.line = "near", .lag = 20ms});
  play({.line = "far", .lag = 900ms, .pause = {10'400ms, 14'200ms}});
  run_until(10'400ms);
  change_leader(13s);
  run_until(13'100ms);
  change_leader(13'130ms);
  run_until(20s);
  EXPECT_TRUE(names_no_line());
}

/// Two sources stall together. One then sends all at once. The other catches up at twice the speed
/// of the clock, and says after each quote that it is idle.
class Recovery : public Waits {
 protected:
  void catch_up_until(Duration end) {
    play({.line = "quick", .pause = {9700ms, 13'200ms}});
    play({.line = "slow", .until = 9700ms});
    for (Duration stamp = 9700ms; stamp < end; stamp += 50ms) {
      const Duration due = std::max(stamp, 13'200ms + (stamp - 9700ms) / 2);
      agenda.emplace(due, [this, stamp] { quote("slow", stamp); });
    }
    run_until(25s);
  }
};

TEST_F(Recovery, GoesOnThoughTheClientIsIdleBetweenBatches) {
  catch_up_until(30s);
  EXPECT_TRUE(names_no_line());
  EXPECT_EQ(late("slow"), 0U);
}

TEST_F(Recovery, EndsWhenTheSourceHasStopped) {
  catch_up_until(11'700ms);
  EXPECT_THAT(step(12).missing_lines(), ElementsAre("slow"));
  EXPECT_LE(to_time(step(12).sealed_at_ns()), kT + 14'200ms + kMaxLag + 20ms);
}

TEST_F(Waits, ALineOutOfOrderIsNamedThoughItHasAQuoteBeyondTheClose) {
  play({.line = "orderly"});
  play({.line = "merged", .jitter = 1s, .pause = {10'200ms, 14s}, .alive_until = 10'200ms});
  run_until(16s);
  ASSERT_GT(late("merged"), 0U);
  EXPECT_THAT(step(10).missing_lines(), ElementsAre("merged"));
}

TEST_F(Waits, ASoleLineOutOfOrderLosesNothingByAPauseOfItsProducer) {
  play({.line = "merged", .jitter = 1s, .pause = {10'200ms, 17s}, .alive_until = 10'200ms});
  run_until(5s);
  const std::uint64_t while_learning = late("merged");
  run_until(20s);
  EXPECT_EQ(late("merged"), while_learning);
}

/// One line has two venues, of which the second is a second behind. Its producer is paused for the
/// parameter's milliseconds, and on waking says `idle` before it is handed what has piled up.
class PausedProducer : public Waits, public testing::WithParamInterface<int> {};

TEST_P(PausedProducer, LosesNoQuoteOfItsSlowerVenue) {
  open("merged");
  const Duration wakes = 10'550ms + std::chrono::milliseconds{GetParam()};
  const auto arrival = [&](Duration due) {
    return due < 10'550ms || due > wakes + 5ms ? due : wakes + 5ms;
  };
  for (Duration due = 0s; due < 25s; due += 10ms) {
    agenda.emplace(arrival(due), [this, due] { quote("merged", due); });
    agenda.emplace(arrival(due + 1ms), [this, due] { quote("merged", due - 1s); });
  }
  idle("merged", 5ms, 10'550ms);
  idle("merged", wakes, 25s);
  run_until(9s);
  const std::uint64_t while_learning = late("merged");
  run_until(24s);
  EXPECT_EQ(late("merged"), while_learning);
  EXPECT_GE(ledger.sealed(), kT + 22s);
}

INSTANTIATE_TEST_SUITE_P(For, PausedProducer,
                         testing::Values(100, 450, 700, 1300, 2500, 5000, 8000));

TEST_F(Waits, TheAgeOfAClosedMarketsLastRowIsNoLag) {
  play({.line = "open", .lag = 3s, .from = -3s});
  agenda.emplace(5s, [this] {
    open("closed", true);
    quote("closed", -6h);
    wire::QuotesRecord live = batch("closed");
    live.set_live(true);
    store(live);
  });
  idle("closed", 5010ms, 30s);
  run_until(29s);
  EXPECT_LT(worst_delay_ms(15, 24), 3500);
  EXPECT_THAT(step(24).missing_lines(), ElementsAre("closed"));
}

TEST_F(Waits, NorIsThatOfALiveLinesSnapshot) {
  play({.line = "open", .lag = 3s, .from = -3s});
  agenda.emplace(5s, [this] {
    open("closed");
    quote("closed", -1h);
  });
  idle("closed", 5010ms, 30s);
  run_until(29s);
  EXPECT_LT(worst_delay_ms(15, 24), 3500);
  EXPECT_THAT(step(24).missing_lines(), ElementsAre("closed"));
}

TEST_F(Waits, ADelayedLineThatQuotesRarelyIsStillFollowed) {
  play({.line = "rare", .lag = 20s, .every = 20s, .from = -20s, .alive_until = 60s});
  play({.line = "busy", .lag = 3s, .from = -3s, .alive_until = 60s});
  run_until(55s);
  EXPECT_GE(ledger.sealed(), kT + 25s);
  EXPECT_EQ(late("rare"), 0U);
}

TEST_F(Waits, SoIsOneThatJoinsALittleBehindWhatIsSealed) {
  play({.line = "busy", .lag = 3s, .from = -3s, .until = 60s, .alive_until = 60s});
  play({.line = "bars", .lag = 15s, .every = 30s, .from = 0s, .until = 60s, .alive_until = 60s});
  run_until(55s);
  EXPECT_EQ(late("bars"), 1U);
}

TEST_F(Waits, AnIdleProducerThatKeepsDyingHoldsUpADelayedFeedOnce) {
  play({.line = "open", .lag = 3s, .from = -3s});
  every(2s, 5s, 30s, [this] { open("looping"); });
  idle("looping", 5005ms, 30s);
  run_until(29s);
  EXPECT_LT(worst_delay_ms(9, 24), 3500);
}

TEST_F(Waits, ALineThatWasMissingDoesNotHoldAFullBookAfterAnOutage) {
  play({.line = "busy", .until = 10s, .alive_until = 10s});
  play({.line = "delayed",
        .lag = 15min,
        .from = 2s - 15min,
        .until = 80s - 15min,
        .alive_until = 80s});
  run_until(60s);
  ASSERT_LE(ledger.sealed(), kT + 10s);
  // The backlog is read until the book is full.
  std::vector<Quote> quotes;
  quotes.reserve(50'000);
  for (int i = 0; i < 50'000; ++i)
    quotes.push_back({{}, ledger.intern(std::to_string(i)), {1}, {1}});
  for (Duration time = 10s; time < 40s && !Sealer::is_full(ledger); time += 1s) {
    for (Quote& quote : quotes) quote.time = kT + time;
    wire::QuotesRecord record = batch("busy");
    record.set_reached_ns(count(kT + time));
    store(record, quotes);
  }
  EXPECT_FALSE(Sealer::is_full(ledger));
  EXPECT_THAT(steps.back().missing_lines(), ElementsAre("delayed"));
}

TEST_F(Waits, ASourceStaysSilentWhenItsProducerReconnects) {
  play({.line = "live", .until = 60s, .alive_until = 60s});
  play({.line = "dead", .until = 3s, .alive_until = 60s});
  every(8s, 11s, 60s, [this] { open("dead"); });
  run_until(50s);
  for (int version = 20; version < 48; ++version) {
    EXPECT_TRUE(is_silent(version, "dead") || step(version).missing_lines_size() > 0) << version;
  }
}

class PushBack : public Waits, public testing::WithParamInterface<bool> {};

TEST_P(PushBack, ProlongsNoWaitForALineThatIsGone) {
  play({.line = "busy"});
  play({.line = "gone", .until = 4500ms, .alive_until = 4500ms});
  if (GetParam()) agenda.emplace(4500ms, [this] { sealer.note_closed("gone", instant()); });
  every(50ms, 4s, 30s, [this] { sealer.start_afresh(instant()); });
  run_until(15s);
  EXPECT_LT(worst_delay_ms(1, 14), GetParam() ? 600 : 2000);
  EXPECT_THAT(step(14).missing_lines(), ElementsAre("gone"));
}

INSTANTIATE_TEST_SUITE_P(IsClosed, PushBack, testing::Bool());

TEST_F(Waits, ALineThatIsNotReadForTooManyWindowsIsNotBlamedForStandingStill) {
  const Duration start = -24h;
  for (const char* line : {"thin", "held", "slow"}) open(line, true);
  quote("slow", start);
  for (const Duration stamp : {0s, 1s, 2s}) quote("held", start + stamp);
  for (std::size_t n = 0; n < Sealer::kMaxOpenWindows + 100; ++n) quote("thin", start + n * 1s);
  for (int second = 1; second <= 7; ++second) {
    run_until(second * 1s);
    quote("slow", start + second * 1ms);
  }
  beat("slow", start + 10s);
  run_until(8s);
  EXPECT_FALSE(steps.empty());
  EXPECT_TRUE(names_no_line());
}

TEST_F(Waits, OutliersInOneBatchDoNotMoveALineOfBars) {
  open("bars");
  every(2s, 100ms, 8s, [this] { send_bar(); });
  agenda.emplace(8100ms, [this] { send_bar(3); });
  every(2s, 10'100ms, 20s, [this] { send_bar(); });
  run_until(20s);
  EXPECT_EQ(late("bars"), 0U);
  EXPECT_EQ(ledger.sealed(), kT - 883s);
}

TEST_F(Waits, BarsThatComeToThePresentForGoodAreBelieved) {
  open("bars");
  every(2s, 100ms, 8s, [this] { send_bar(); });
  every(2s, 8100ms, 20s, [this] { send_bar(0, 0s); });
  run_until(13s);
  EXPECT_EQ(late("bars"), 0U);
  EXPECT_GE(ledger.sealed(), kT + 11s);
}

}  // namespace
}  // namespace comove
