// A line's time outlasts its run and its place in the table, and one outlier does not move it.
#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using testing::Contains;
using testing::ElementsAre;

class LastingTime : public SealBench {
 protected:
  /// A hundred versions of history, of which the first few are sealed until results come.
  void send_file(const std::string& line) {
    open(line, true, true);
    for (int second = -200; second < -100; ++second) quote(line, second * 1s);
  }

  void expect_a_result_for_each_version(std::size_t versions) {
    for (std::size_t done = 0; done < versions; ++done) {
      ASSERT_GT(steps.size(), done);
      EXPECT_TRUE(steps[done].in_turn());
      wire::Record record;
      record.mutable_result()->set_view("default");
      record.mutable_result()->set_version(steps[done].version());
      apply(record);
      run_until(now + 50ms);
    }
  }

  void fill_the_table() {
    while (std::ssize(ledger.lines()) < wire::kMaxLines) open(std::to_string(runs));
  }
};

class Restarts : public LastingTime, public testing::WithParamInterface<int> {};

TEST_P(Restarts, ADelayedLineThatRestartsWhileItsSourceIsQuietIsStillWaitedFor) {
  declare({"a", "b"});
  play({.line = "a", .lag = 900s, .from = -900s, .until = -850s, .alive_until = 50s});
  play({.line = "b", .lag = 910s, .from = -910s, .until = -895s, .alive_until = 16s});
  for (int i = 0; i < GetParam(); ++i) agenda.emplace(16s + i * 1s, [this] { open("b"); });
  idle("b", 16'005ms, 50s);
  for (Duration time = 30s; time < 50s; time += 5ms) {
    agenda.emplace(time, [this, time] { quote("b", time - 910s); });
  }
  run_until(50s);
  EXPECT_EQ(late("b"), 0U);
  EXPECT_TRUE(names_no_line());
  EXPECT_GE(ledger.book().sealed(), kT - 862s);
}

INSTANTIATE_TEST_SUITE_P(Times, Restarts, testing::Values(1, 3));

TEST_F(LastingTime, AQuietLineThatRestartsFarBehindATimelyOneIsStillNamed) {
  play({.line = "a"});
  play({.line = "b", .lag = 60s, .from = -60s, .until = -55s, .alive_until = 6s});
  play({.line = "b", .from = 6s, .until = 0s});
  run_until(20s);
  EXPECT_THAT(step(19).missing_lines(), ElementsAre("b"));
}

TEST_F(LastingTime, HistoryLeavesNoLagToTheLiveRunThatFollowsIt) {
  open("b", true);
  quote("b", -1h);
  end("b");
  play({.line = "a"});
  play({.line = "b", .until = -1s});
  run_until(20s);
  EXPECT_LE(worst_delay_ms(5, 19), 10);
  EXPECT_THAT(step(19).missing_lines(), testing::IsEmpty());
}

TEST_F(LastingTime, ARunWithNothingLeftToSendDoesNotStopTheResults) {
  send_file("file");
  end("file");
  open("file", true, true);
  end("file");
  change_leader(now);
  expect_a_result_for_each_version(100);
}

TEST_F(LastingTime, ARunWithNothingLeftToSendClosesTheLastWindowOfOneThatDied) {
  send_file("file");
  open("file", true, true);
  end("file");
  expect_a_result_for_each_version(100);
}

TEST_F(LastingTime, ARunOfAnotherKindLeavesTheEarlierOneItsResults) {
  send_file("file");
  end("file");
  open("file");
  quote("file", -1h);
  end("file");
  expect_a_result_for_each_version(100);
}

TEST_F(LastingTime, ALineThatLosesItsPlaceKeepsItsResults) {
  send_file("file");
  end("file");
  fill_the_table();
  open("new");
  ASSERT_EQ(ledger.find_line("file"), nullptr);
  for (const auto& [name, line] : ledger.lines()) end(name);
  change_leader(now);
  expect_a_result_for_each_version(100);
}

TEST_F(LastingTime, LateQuotesAreReportedThoughTheirLineHasLostItsPlace) {
  start_two_lines();
  fill_the_table();
  quote("b", -2s);
  end("b");
  open("new");
  ASSERT_EQ(ledger.find_line("b"), nullptr);
  change_leader(now);
  for (const Duration time : {1s, 2s}) {
    run_until(time);
    for (const auto& [name, line] : ledger.lines()) beat(name, time);
  }
  const auto is_b = testing::Property(&wire::LineReport::name, "b");
  EXPECT_THAT(step(1).lines(),
              Contains(AllOf(is_b, testing::Property(&wire::LineReport::late_quotes, 1U))));
  EXPECT_THAT(step(2).lines(), Not(Contains(is_b)));
}

struct Outlier {
  Duration lag;    ///< Of the line.
  Duration ahead;  ///< Of the line's other quotes.
  Duration at;
  int quotes = 1;
  Duration every = 5ms;
};

class Outliers : public SealBench, public testing::WithParamInterface<Outlier> {};

TEST_P(Outliers, DoNotMoveTheLine) {
  const auto [lag, ahead, at, quotes, every] = GetParam();
  play({.line = "a", .lag = lag, .every = every, .from = -lag, .until = 40s - lag});
  run_until(at);
  for (int i = 0; i < quotes; ++i) quote("a", now - lag + ahead + i * 1us);
  run_until(39s);
  EXPECT_EQ(late("a"), 0U);
  EXPECT_LE(ledger.book().sealed(), kT + now - lag);
  EXPECT_GE(ledger.book().sealed(), kT + now - lag - 3s);
}

INSTANTIATE_TEST_SUITE_P(Cases, Outliers,
                         testing::Values(Outlier{900s, 900s, 10s}, Outlier{900s, 300s, 10s},
                                         Outlier{900s, 900s, 100ms}, Outlier{900s, 1s, 10'500ms},
                                         Outlier{900s, 900s, 10s, 500}, Outlier{3s, 3s, 10s},
                                         Outlier{900ms, 900ms, 10'100ms},
                                         Outlier{900s, 900s, 13s, 1, 6s}));

TEST_F(LastingTime, AnOutlierDoesNotMoveALineByComingFirst) {
  open("a");
  for (int run = 0; run < 2; ++run) {
    quote("a", now);
    for (const Duration until = now + 5s; now < until; run_until(now + 10ms)) {
      quote("a", now - 900s);
    }
    open("a");
  }
  EXPECT_EQ(late("a"), 0U);
  EXPECT_GE(ledger.book().sealed(), kT + now - 902s);
}

TEST_F(LastingTime, AnOutlierDoesNotMoveALineThatEndsAndComesBack) {
  play({.line = "a", .lag = 900s, .from = -900s, .until = -890s, .alive_until = 10s});
  play({.line = "a", .lag = 900s, .from = -888s, .until = -880s});
  run_until(5s);
  quote("a", now);
  run_until(10s);
  end("a");
  run_until(20s);
  EXPECT_EQ(late("a"), 0U);
}

TEST_F(LastingTime, AnOutlierDoesNotCutHistoryShort) {
  open("a", true);
  run_until(2s);
  for (int second = -5000; second < -4000; second += 10) {
    if (second == -4500) quote("a", -10s);
    quote("a", second * 1s);
  }
  end("a");
  EXPECT_EQ(late("a"), 0U);
  EXPECT_EQ(steps.size(), 101U);
}

TEST_F(LastingTime, AnOutlierDoesNotMoveATimelyLineThatStartsOnABacklog) {
  play({.line = "a", .until = 5s, .alive_until = 5s});
  run_until(100s);
  const SymbolId symbol = ledger.intern("A");
  std::vector<Quote> quotes;
  for (const Duration stamp : {5000ms, 5005ms, 100'000ms, 5010ms}) {
    quotes.push_back({kT + stamp, symbol, {1}, {1}});
  }
  store(batch("a"), quotes);
  for (Duration stamp = 5015ms; stamp < 100s; stamp += 100ms) quote("a", stamp);
  EXPECT_EQ(late("a"), 0U);
  EXPECT_GE(ledger.book().sealed(), kT + 98s);
}

TEST_F(LastingTime, AStragglerDoesNotPutAQuietLineBehind) {
  play({.line = "a"});
  play({.line = "b", .until = 5s});
  run_until(15s);
  quote("b", -1h);
  run_until(25s);
  EXPECT_THAT(step(24).missing_lines(), testing::IsEmpty());
}

TEST_F(LastingTime, ADelayedLineThatReallyBecomesTimelyIsFollowed) {
  play({.line = "a", .lag = 900s, .from = -900s, .until = -890s});
  for (Duration time = 10'500ms; time < 20s; time += 5ms) {
    agenda.emplace(time, [this, time] { quote("a", time); });
  }
  run_until(20s);
  EXPECT_EQ(late("a"), 0U);
  EXPECT_LE(worst_delay_ms(11, 19), 300);
}

TEST_F(LastingTime, ALoneSymbolsBarsAreBelievedOnceTheyKeepPace) {
  open("a", true);
  for (Duration stamp = -100s; stamp < 0s; stamp += 10s) quote("a", stamp + 500ms);
  for (Duration time = 500ms; time < 30s; time += 10s) {
    run_until(time);
    quote("a", time);
  }
  EXPECT_EQ(seals.back(), "20 at 20500");
}

TEST_F(LastingTime, QuotesThatAreNeverBelievedDoNotFillTheBookWithoutBound) {
  open("a", true);
  quote("a", -2h);
  std::vector<Quote> quotes;
  for (int batch_number = 0; batch_number < 100; ++batch_number) {
    quotes.clear();
    for (int i = 0; i < 30'000; ++i) {
      const SymbolId symbol = ledger.intern(std::to_string(i));
      quotes.push_back({kT - 1h + batch_number * 1s, symbol, {1}, {1}});
      quotes.push_back({kT - 2h, symbol, {1}, {1}});
    }
    store(batch("a"), quotes);
  }
  EXPECT_LE(ledger.book().open_prices(), 2 * Sealer::kMaxOpenPrices + 65'536);
}

}  // namespace
}  // namespace comove
