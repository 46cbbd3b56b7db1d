// A line is not to blame for the time in which the leader did not read it, and is for all other.
#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using testing::ElementsAre;

/// Nothing of `tiny` or `main` arrives from 10 s on, until `back`. Then `tiny` is timely at once.
class Backlog : public SealBench {
 protected:
  static constexpr Duration kFrom = 10s;
  static constexpr Duration kTick = 50ms;

  void go_through_outage(Duration length, bool changes_leader = true) {
    play({.line = "tiny", .every = kTick, .until = kFrom, .alive_until = kFrom});
    play({.line = "main", .every = kTick, .until = kFrom, .alive_until = kFrom});
    run_until(kFrom);
    back = kFrom + length;
    changes_leader ? change_leader(back) : void(now = back);
    for (Duration stamp = kFrom; stamp < back; stamp += kTick) quote("tiny", stamp);
  }

  /// Each second, `main` brings `percent` of a second of its quotes, as far as it has any.
  void read(Duration length, int percent, bool has_unread = false) {
    for (const Duration end = now + length; now < end;) {
      run_until(now + kTick);
      quote("tiny", now);
      if (percent > 0) quote("main", reached = std::min(reached + kTick * percent / 100, now));
      if (has_unread) sealer.note_unread("main", instant() - kTick, instant());
    }
  }

  void expect_no_loss() {
    EXPECT_TRUE(names_no_line());
    EXPECT_EQ(late("main"), 0U);
    EXPECT_GE(ledger.sealed(), kT + now - 2s);
  }

  void expect_sealed_without_main() {
    EXPECT_GE(ledger.sealed(), kT + now - 3s);
    EXPECT_THAT(steps.back().missing_lines(), ElementsAre("main"));
  }

  Duration back{};
  Duration reached = kFrom;
};

class Outage : public Backlog, public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  Outage() { go_through_outage(length, std::get<1>(GetParam())); }
  const Duration length = std::chrono::seconds{std::get<0>(GetParam())};
};

TEST_P(Outage, ALineThatCatchesUpLosesNothing) {
  read(2 * length + 5s, 150);
  expect_no_loss();
}

TEST_P(Outage, NorDoesOneThatTheLeaderReadsMoreSlowlyThanItsQuotesCome) {
  read(60s, 50, true);
  read(length + 35s, 200);
  expect_no_loss();
}

TEST_P(Outage, NorOneWhoseLeaderChangesAgainMeanwhile) {
  read(length / 2, 150);
  change_leader(now + 100ms);
  read(2 * length, 150);
  expect_no_loss();
}

TEST_P(Outage, ALineThatDoesNotGainIsWaitedForNoLongerThanThePatience) {
  read(kHistoryPatience + 100ms, 100);
  expect_sealed_without_main();
}

TEST_P(Outage, OneThatBarelyGainsIsWaitedForHalfAMinute) {
  read(30'100ms, 115);
  expect_sealed_without_main();
}

TEST_P(Outage, OneThatDiesOnTheWayIsWaitedForAsAnyOther) {
  read(5s, 200, true);
  read(kMaxLag + 100ms, 0);
  expect_sealed_without_main();
}

TEST_P(Outage, OneWhoseTimeStandsStillIsNotWaitedForThoughItFloodsTheLeader) {
  for (const Duration end = now + kHistoryPatience + 100ms; now < end;) {
    read(kTick, 0, true);
    quote("main", reached);
  }
  expect_sealed_without_main();
}

INSTANTIATE_TEST_SUITE_P(Of, Outage,
                         testing::Combine(testing::Values(20, 120, 900), testing::Bool()));

TEST_F(Backlog, ALeaderThatIsTooSlowWithNoOutageShutsNoLineOut) {
  go_through_outage(0s, false);
  read(60s, 100);
  read(60s, 70, true);
  read(20s, 200);
  expect_no_loss();
}

TEST_F(Backlog, WhatALineHasMadeUpDoesNotExcuseItLater) {
  go_through_outage(120s);
  read(15s, 1000, true);
  read(1s, 100);
  read(5s, 50);
  expect_sealed_without_main();
}

TEST_F(Backlog, ASlowLineIsNotExcusedByALeaderThatIsBusyNowAndThen) {
  go_through_outage(0s, false);
  for (int second = 0; second < 5; ++second) {
    read(100ms, 50, true);
    read(900ms, 50);
  }
  expect_sealed_without_main();
}

}  // namespace
}  // namespace comove
