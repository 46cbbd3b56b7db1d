// Lines that vouch for their time with heartbeats, and lines that send history.
#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using SealerTest = SealBench;

TEST_F(SealerTest, AVersionIsSealedAsSoonAsEveryLineHasVouchedForIt) {
  start_two_lines();
  beat_at(1s, "a", 1s);
  beat_at(1s, "b", 1s - 1ns);
  beat_at(1001ms, "b", 1s);
  EXPECT_THAT(seals, ElementsAre("1 at 1001"));
}

TEST_F(SealerTest, QuotesPassAVersionOnlyByItsGrace) {
  play({.line = "a", .every = 1ms, .alive_until = 0s});
  run_until(10'100ms);
  EXPECT_EQ(seals.back(), "10 at 10005");
}

TEST_F(SealerTest, NothingIsSealedBeforeTheFirstQuoteOrWhileNoLinePasses) {
  open("a");
  beat_at(5ms, "a", 5ms);
  quote("a", 6ms);
  run_until(60s);
  EXPECT_THAT(seals, IsEmpty());
}

TEST_F(SealerTest, ADeadLineIsWaitedForTwiceAndNamedUntilItIsBack) {
  start_two_lines();
  for (const Duration time : {1005ms, 2005ms, 3005ms}) beat_at(time, "a", time);
  beat_at(3006ms, "b", 3005ms);
  beat_at(4005ms, "a", 4005ms);
  beat_at(4006ms, "b", 4005ms);
  EXPECT_THAT(seals, ElementsAre("1 at 1505 b", "2 at 2255 b", "3 at 3005 b", "4 at 4006"));
}

TEST_F(SealerTest, ALineWhoseConnectionHasClosedIsGivenHalfASecondToReturn) {
  start_two_lines();
  beat_at(900ms, "b", 900ms);
  sealer.note_closed("b", instant());
  beat_at(1005ms, "a", 1005ms);
  run_until(2s);
  EXPECT_THAT(seals, ElementsAre("1 at 1400 b"));
}

TEST_F(SealerTest, ALineWhoseQuotesAreAllRefusedMakesNoProgress) {
  play({.line = "a"});
  play({.line = "b", .until = 5100ms});
  for (Duration time = 5100ms; time < 8s; time += 100ms) {
    run_until(time);
    wire::QuotesRecord record = batch("b");
    record.set_through(record.through() + 1);
    record.add_refusals()->set_first(record.through());
    record.mutable_refusals(0)->set_last(record.through());
    store(record);
  }
  EXPECT_EQ(seals.back(), "7 at 7255 b");
}

TEST_F(SealerTest, ALineThatKeepsLaggingIsWaitedForEveryTime) {
  start_two_lines();
  for (const Duration time : {1005ms, 2005ms, 3005ms, 4005ms}) {
    beat_at(time, "a", time);
    beat_at(time + 400ms, "b", time);
  }
  EXPECT_THAT(seals, ElementsAre("1 at 1405", "2 at 2405", "3 at 3405", "4 at 4405"));
}

TEST_F(SealerTest, AFastClockNeitherSealsEarlyNorShutsOutTheOthers) {
  start_two_lines();
  beat_at(200ms, "a", 1100ms);
  beat_at(1005ms, "b", 1005ms);
  beat_at(1200ms, "a", 2100ms);
  beat_at(1200ms, "b", 2100ms);
  run_until(3s);
  EXPECT_THAT(seals, ElementsAre("1 at 1005", "2 at 2000"));
}

TEST_F(SealerTest, AnEndedLinePassesOneVersionAndLeaves) {
  start_two_lines();
  quote("a", 300ms);
  end("a");
  beat_at(1005ms, "b", 1005ms);
  beat_at(2005ms, "b", 2005ms);
  end("b");
  run_until(10s);
  EXPECT_THAT(seals, ElementsAre("1 at 1005", "2 at 2005", "3 at 3000"));
}

TEST_F(SealerTest, ASilenceIsSealedAsOneRange) {
  start_two_lines();
  beat_at(60'005ms, "a", 60'005ms);
  beat("b", 60'005ms);
  EXPECT_THAT(seals, ElementsAre("59 at 60005", "60 at 60005"));
}

TEST_F(SealerTest, ANewLeaderWaitsAfresh) {
  start_two_lines();
  beat_at(1005ms, "a", 1005ms);
  change_leader(1400ms);
  beat_at(1800ms, "b", 500ms);
  beat_at(2005ms, "a", 2005ms);
  beat_at(2400ms, "b", 1005ms);
  EXPECT_THAT(seals, ElementsAre("1 at 2400"));
}

TEST_F(SealerTest, ANewLeaderGivesUpOnALineThatStaysSilent) {
  start_two_lines();
  beat_at(1005ms, "a", 1005ms);
  change_leader(1400ms);
  run_until(5s);
  EXPECT_THAT(seals, ElementsAre("1 at 1900 b"));
}

TEST_F(SealerTest, ALongResendAfterAnOutageIsNotSealedOut) {
  start_two_lines();
  change_leader(3s);
  quote("a", 500ms);
  beat("a", 1005ms);
  for (int i = 1; i <= 6; ++i) beat_at(3s + i * 200ms, "b", i * 200ms);
  EXPECT_THAT(seals, ElementsAre("1 at 4000"));
}

class AfterALongElection : public SealBench {
 protected:
  /// Line a is back at once. Line b sends `pace` times as fast as the clock, from where it stood.
  void resend_at(double pace) {
    start_two_lines();
    change_leader(3s);
    for (Duration spent{}; spent < 12s; spent += 50ms) {
      const auto reached = std::chrono::duration_cast<Duration>(spent * pace) + 10ms;
      beat_at(3s + spent, "b", std::min(reached, 3s + spent));
      quote("a", now);
      beat("a", now);
    }
  }
};

TEST_F(AfterALongElection, ALineThatGainsOnTheClockIsWaitedFor) {
  resend_at(1.4);
  EXPECT_TRUE(names_no_line());
  EXPECT_LT(worst_delay_ms(13, 14), 100);
}

TEST_F(AfterALongElection, ALineThatStaysBehindIsSealedWithout) {
  resend_at(1);
  EXPECT_THAT(step(5).missing_lines(), ElementsAre("b"));
  EXPECT_LT(worst_delay_ms(8, 14), 100);
}

TEST_F(SealerTest, HistoryIsWaitedForWhileItMakesProgress) {
  open("live");
  open("past", true);
  quote("live", -500ms);
  beat_at(5ms, "live", 5ms);
  run_until(3s);
  quote("past", -300s);
  run_until(6s);
  quote("past", -200s);
  quote("past", -200s);
  run_until(20s);
  EXPECT_THAT(seals, ElementsAre("-299 at 6000", "-199 at 11000 past", "0 at 11000 past"));
}

TEST_F(SealerTest, HistoryWaitsForADeclaredLineToConnect) {
  declare({"a", "b"});
  open("a", true);
  quote("a", -300s);
  beat("a", -299s + 5ms);
  run_until(2s);
  open("b", true);
  quote("b", -310s);
  beat("b", -299s + 5ms);
  EXPECT_THAT(seals, ElementsAre("-309 at 2000", "-299 at 2000"));
}

TEST_F(SealerTest, HistoryIsWaitedForAfterTheClusterHasBeenLive) {
  start_two_lines();
  open("b", true);
  quote("a", 6ms);
  beat_at(1005ms, "a", 1005ms);
  for (int i = 1; i <= 3; ++i) beat_at(i * 3s, "b", -100s + i * 1s);
  beat_at(10s, "b", 1005ms);
  EXPECT_THAT(seals, ElementsAre("1 at 10000"));
}

/// How the last run of line b stopped, before an outage of ten minutes.
enum class Stop : std::uint8_t { kDied, kDiedEarlier, kEnded };
class AfterAnOutage : public SealBench, public testing::WithParamInterface<Stop> {
 protected:
  void backfill(const std::string& line) {
    open(line, true);
    for (int second = 10; second < 410; ++second) quote(line, second * 1s);
    end(line);
  }
};

TEST_P(AfterAnOutage, HistoryWaitsForEachDeclaredLine) {
  declare({"a", "b"});
  start_two_lines();
  if (GetParam() == Stop::kEnded) end("b");
  if (GetParam() == Stop::kDiedEarlier) {
    for (Duration time = 1005ms; time < 5s; time += 1s) beat_at(time, "a", time);
  }
  run_until(600s);
  backfill("a");
  run_until(603s);
  backfill("b");
  EXPECT_EQ(late("b"), 0U);
  EXPECT_EQ(seals.back(), "410 at 603000");
}

INSTANTIATE_TEST_SUITE_P(Stops, AfterAnOutage,
                         testing::Values(Stop::kDied, Stop::kDiedEarlier, Stop::kEnded));

TEST_F(SealBench, EachRoundOfABackfillWaitsForEachDeclaredLine) {
  declare({"a", "b"});
  const auto backfill = [&](const std::string& line, Duration from, int seconds) {
    run_until(now + 300ms);
    open(line, true);
    for (int second = 0; second < seconds; ++second) quote(line, from + second * 1s);
    end(line);
  };
  for (const Duration from : {-900s, -800s, -700s}) {
    backfill("a", from, 5);
    backfill("b", from, 10);
    EXPECT_EQ(ledger.sealed(), kT + from + 10s);
  }
  EXPECT_EQ(late("a") + late("b"), 0U);
  backfill("b", -600s, 10);
  backfill("a", -600s, 5);
  EXPECT_EQ(ledger.sealed(), kT - 590s);
  EXPECT_EQ(late("a"), 0U);
}

TEST_F(SealBench, ARoundIsWaitedForAfterOneInWhichALineStartedTwice) {
  declare({"a", "b"});
  const auto backfill = [&](const std::string& line, Duration from, int seconds) {
    run_until(now + 300ms);
    open(line, true);
    for (int second = 0; second < seconds; ++second) quote(line, from + second * 1s);
    end(line);
  };
  backfill("a", -900s, 10);
  open("b", true);
  quote("b", -900s);
  backfill("b", -899s, 9);
  backfill("a", -800s, 10);
  backfill("b", -800s, 10);
  EXPECT_EQ(late("b"), 0U);
}

TEST_F(SealBench, DeclaredLinesMayBringTheirHistoryOneAfterAnother) {
  const std::vector<std::string> lines{"a", "b", "c", "d", "e", "f"};
  declare(lines);
  for (Duration from = -900s; const std::string& line : lines) {
    open(line, true);
    if (line == "c" || line == "d") from -= 20s;
    for (int second = 0; second < 10; ++second) quote(line, from + second * 1s);
    end(line);
    EXPECT_EQ(late(line), 0U) << line;
    run_until(now + 4s);
  }
}

/// Line b is declared and has ended, and a is a minute behind. A job starts a run every 3 s.
class BesideAPollingJob : public SealBench {
 protected:
  void expect_seals_to_go_on(const std::function<void()>& job) {
    declare({"a", "b", "job"});
    open("b");
    end("b");
    play({.line = "a", .lag = 60s, .every = 100ms, .from = -60s, .until = 0s, .alive_until = 60s});
    for (Duration time = 3s; time < 60s; time += 3s) {
      run_until(time);
      job();
      EXPECT_GE(std::max(ledger.sealed(), kT - 60s), kT + now - 60s - 12s) << to_millis(now);
    }
  }

  void send(const std::string& line, Duration stamp) {
    open(line);
    quote(line, stamp);
    end(line);
  }
};

TEST_F(BesideAPollingJob, ThatKeepsUp) {
  expect_seals_to_go_on([&] { send("job", now - 62s); });
}

TEST_F(BesideAPollingJob, ThatSendsTheSameAgain) {
  expect_seals_to_go_on([&] { send("job", -60s); });
}

TEST_F(BesideAPollingJob, ThatHasEverNewNames) {
  expect_seals_to_go_on([&] { send(fmt::format("job-{}", runs), now - 62s); });
}

/// A hundred versions of history, on a line that asks for a result at each.
class EveryVersion : public SealBench {
 protected:
  EveryVersion() {
    open("file", true, true);
    for (int second = -200; second < -100; ++second) quote("file", second * 1s);
    end("file");
  }
  void give_result(const wire::Step& step) {
    wire::Record record;
    record.mutable_result()->set_view("default");
    record.mutable_result()->set_version(step.version());
    apply(record);
  }
};

TEST_F(EveryVersion, HistoryIsSealedAtThePaceOfItsResultsWhoeverLeads) {
  for (std::size_t done = 0; done < 100; ++done) {
    ASSERT_GT(steps.size(), done);
    ASSERT_LE(steps.size(), done + wire::kMaxInTurnAhead);
    EXPECT_TRUE(steps[done].in_turn());
    if (done == 30) change_leader(now);
    run_until(now + 300ms);
    give_result(steps[done]);
  }
}

TEST_F(SealerTest, ACheckpointKeepsTheLinesAndTheBook) {
  start_two_lines();
  quote("a", 600ms);
  const std::string checkpoint = ledger.checkpoint();
  ledger = Ledger(checkpoint);
  EXPECT_EQ(ledger.checkpoint(), checkpoint);
  beat_at(1005ms, "a", 1005ms);
  run_until(2s);
  EXPECT_THAT(seals, ElementsAre("1 at 1505 b"));
}

}  // namespace
}  // namespace comove
