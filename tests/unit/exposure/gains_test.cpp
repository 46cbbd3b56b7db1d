#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "exposure/gain_ledger.hpp"
#include "exposure/recent_gains.hpp"
#include "unit/exposure/trading.hpp"
#include "usual/clock.hpp"
#include "usual/memory.hpp"
#include "view/tape.hpp"

namespace comove::risk {
namespace {

constexpr double kSlack = 1e-6;

void expect_names(const auto& names, std::map<std::uint64_t, double> expected) {
  for (const auto& name : names) {
    EXPECT_NEAR(name.gain, expected[name.key], kSlack);
    if (std::abs(name.gain) > kSlack) {
      EXPECT_EQ(symbol_key(name.symbol), name.key);
    }
    expected.erase(name.key);
  }
  for (const auto& [key, gain] : expected) EXPECT_NEAR(gain, 0, kSlack);
}

/// Opens the account before the step at `first`, and makes the book's trades before each later one.
void book(GainLedger& ledger, const AccountPtr& account, const Trading& trading, std::size_t first,
          std::size_t at) {
  const Trading::Moment& moment = trading.moments[at];
  if (at == first) return ledger.open(account, *moment.positions);
  for (const NewValue& trade : moment.trades) ledger.trade(*account, trade.key, trade.value);
}

TEST(GainLedger, EqualsThePlainSumsWheneverAnAccountOpensOrChangesLedgers) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Trading trading(seed, 200);
    const auto early = std::make_shared<Account>(1min);
    const auto late = std::make_shared<Account>(1min);
    const std::size_t opens = 10 * seed;
    const std::size_t joins = opens + 50;
    GainLedger main;
    GainLedger other;
    for (std::size_t at = 0; at < trading.moments.size(); ++at) {
      if (at == joins) main.absorb(other);
      book(main, early, trading, 0, at);
      if (at >= opens) book(at < joins ? other : main, late, trading, opens, at);
      main.take(trading.moments[at].step);
      if (at == opens) other.take(trading.moments[at].named());
      if (at > opens && at < joins) other.take(trading.moments[at].step);
    }
    const Version now = trading.moments.back().version();
    for (const auto& [account, first] : {std::pair{early, std::size_t{0}}, {late, opens}}) {
      const Version from = trading.moments[first].version() - 1s;
      EXPECT_NEAR(main.sums(*account).gain, trading.gain(from, now), kSlack);
      EXPECT_NEAR(main.sums(*account).overnight, trading.gain(from, now, false), kSlack);
      expect_names(main.names(*account), trading.gains(from, now));
      const std::vector<Account::Mark> series = main.series(*account, 2min, now);
      std::set<std::int64_t> periods;
      for (const auto& moment : std::span(trading.moments).subspan(first)) {
        periods.insert((moment.step.version() + 119) / 120);
      }
      EXPECT_EQ(series.size(), periods.size());
      for (const auto& [version, gain] : series) {
        EXPECT_TRUE(version == now || count(version) % 120 == 0);
        EXPECT_NEAR(gain, trading.gain(from, version), kSlack);
      }
    }
  }
}

TEST(GainLedger, CancelsAMisprintThatOnlyTheLedgerWhichItTakesOverHasSeen) {
  const auto step = [](std::int64_t version, std::int32_t size) {
    wire::Step made;
    made.set_version(version);
    made.add_unslotted_symbols("A");
    made.add_unslotted_returns(size);
    return made;
  };
  const auto early = std::make_shared<Account>(0s);
  const auto late = std::make_shared<Account>(0s);
  GainLedger young;
  GainLedger old;
  old.open(early, {{symbol_key("A"), 1000}});
  old.take(step(1, -10'000'000));
  young.open(late, {{symbol_key("A"), 1000}});
  for (GainLedger* each : {&old, &young}) each->take(step(2, 0));
  young.absorb(old);
  young.take(step(3, 10'000'000));
  EXPECT_NEAR(young.sums(*early).gain, 0, kSlack);
  EXPECT_NEAR(young.sums(*late).gain, 2000, kSlack);
}

/// The gain of a position of 1,000 at those prices, and its part in gaps. The ledger and a rule
/// must agree. A negative price comes after a halt.
std::pair<double, double> gain_at(const std::vector<double>& prices) {
  const auto positions = std::make_shared<const Positions>(Positions{{symbol_key("A"), 1000}});
  const auto account = std::make_shared<Account>(0s);
  GainLedger ledger;
  ledger.open(account, *positions);
  Tape tape;
  LastMoves moves;
  for (std::int64_t at = 1; at < std::ssize(prices); ++at) {
    wire::Step step;
    step.set_version(6000 + at);
    step.set_previous(at > 1 ? step.version() - 1 : 0);
    *step.mutable_settings() = wire::default_settings();
    step.mutable_settings()->set_list_reach(prices.size());
    const double from = std::abs(prices[at - 1]);
    const double to = std::abs(prices[at]);
    const auto size = static_cast<std::int32_t>(std::lround(2e7 * (to - from) / (to + from)));
    (prices[at] < 0 ? step.mutable_gap_symbols() : step.mutable_unslotted_symbols())->Add("A");
    (prices[at] < 0 ? step.mutable_gap_returns() : step.mutable_unslotted_returns())->Add(size);
    ledger.take(step);
    tape.absorb(step);
    moves.take(step);
  }
  const Version start = to_version(6000);
  RecentGains recent;
  recent.follow(std::make_shared<const ReturnHistory>(tape, nullptr, moves), {start}, positions,
                nullptr);
  const GainLedger::Sums sums = ledger.sums(*account);
  EXPECT_NEAR(recent.gain(start), sums.gain, kSlack);
  EXPECT_NEAR(recent.gain_in_hours(start), sums.gain - sums.overnight, kSlack);
  return {sums.gain, sums.overnight};
}

TEST(Misprints, LeaveNoGainOnceTheyAreCorrected) {
  for (const std::vector<double>& prices : std::vector<std::vector<double>>{
           {100, 1000, 100},
           {100, 50, 10, 100},
           {100, 50, 10, 50, 100},
           {100, 1000, 10, 100},
           {100, 50, 46, 43, 40, 100},
           {100, 1000, 100, 1000, 100, 10, 100},
           {100, -1000, 100},
           {100, 1000, -100},
           {100, -10, 500, 100},
       }) {
    const auto [gain, overnight] = gain_at(prices);
    EXPECT_NEAR(gain, 0, 0.01) << testing::PrintToString(prices);
    EXPECT_NEAR(overnight, 0, 0.01) << testing::PrintToString(prices);
  }
}

TEST(Misprints, StayCancelledWhenThePriceComesNearThem) {
  EXPECT_NEAR(gain_at({100, 50, 120, 100, 109.5, 120}).first, 182, 1);
  std::vector<double> prices{100};
  for (const auto& [price, seconds] : {std::pair{10, 100}, {160, 100}, {100, 120}, {1, 1}}) {
    prices.insert(prices.end(), seconds, price);
  }
  prices.push_back(100);
  EXPECT_NEAR(gain_at(prices).first, 0, 0.01);
}

TEST(Misprints, LeaveTheTrueGapOfAHalt) {
  const auto [gain, overnight] = gain_at({100, -1150, 115});
  EXPECT_NEAR(gain, 150, 0.01);
  EXPECT_NEAR(overnight, 150, 0.01);
}

BookPast past_of(const Trading& trading, Version since, Version until) {
  BookPast past;
  for (const Trading::Moment& moment : trading.moments) {
    if (moment.version() <= since || moment.version() > until) continue;
    if (!past.positions) past.positions = moment.positions;
    past.trades.insert(past.trades.end(), moment.trades.begin(), moment.trades.end());
  }
  return past;
}

TEST(RecentGains, EqualThePlainSumsThroughTradesSkipsAndFreshStarts) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Trading trading(seed, 200);
    Tape tape;
    LastMoves moves;
    RecentGains gains;
    int pasts = 0;
    for (const Trading::Moment& moment : trading.moments) {
      wire::Step step = moment.step;
      step.mutable_settings()->set_whole_returns(true);
      tape.absorb(step);
      moves.take(step);
      if (trading.random.chance(0.1)) continue;
      if (trading.random.chance(0.05)) gains = {};
      const auto history = std::make_shared<const ReturnHistory>(tape, nullptr, moves);
      for (const std::chrono::seconds span : {5s, 60s}) {
        const RecentGains::Need need{moment.version() - span};
        const std::optional<Version> since = gains.past_needed(*history, need);
        const BookPast past = past_of(trading, since.value_or(moment.version()), moment.version());
        pasts += since ? 1 : 0;
        gains.follow(history, need, moment.positions, since ? &past : nullptr);
        EXPECT_NEAR(gains.gain(need.after), trading.gain(need.after, moment.version()), kSlack);
        expect_names(gains.names(need.after, true), trading.gains(need.after, moment.version()));
      }
    }
    EXPECT_LT(pasts, 100);
  }
}

/// The gain and its deviation over the steps up to the one at `last`, from the earlier days'
/// samples.
std::pair<double, double> measured(const Trading& trading, std::span<const wire::Step> steps,
                                   std::size_t last, Version after, const usual::Past& past) {
  double gain = 0;
  double variance = 0;
  const std::vector<Trading::Extra> extras = trading.extras(after, trading.moments[last].version());
  for (std::size_t at = last; trading.moments[at].version() > after; --at) {
    if (steps[at].usual().days() == 0) continue;
    std::vector<double> gains(past.samples().size());
    for (const Position& it : *trading.moments[at].positions) past.add(it.key, it.value, gains);
    for (std::size_t i = 0; i < gains.size(); ++i) gains[i] /= past.samples()[i].scale;
    variance += std::pow(deviation_of(gains).value_or(0) * steps[at].usual().usual_size(), 2);
    const Version version = trading.moments[at].version();
    gain += trading.gain(version - 1s, version) - trading.gain(version - 1s, version, false);
    for (const auto& it : extras) gain += it.version == version ? it.gain - it.of_gaps : 0;
  }
  return {gain, 1e-7 * std::sqrt(variance)};
}

TEST(RecentGains, WeighEachStepByThePositionsThatItHadAlsoAsADayTurns) {
  constexpr std::int64_t kStep = 1800;
  Trading trading(1, 200);
  trading.undoing_time = std::chrono::seconds{kStep};
  std::vector<wire::Step> steps;
  usual::Clock clock;
  usual::Memory memory;
  Tape tape;
  LastMoves moves;
  RecentGains gains;
  int checked = 0;
  for (Trading::Moment& moment : trading.moments) {
    moment.step.set_previous(steps.empty() ? 0 : steps.back().version());
    moment.step.set_version(kStep * (1 + std::ssize(steps)));
    for (NewValue& trade : moment.trades) trade.after = moment.version() - 1s;
    wire::Step& step = steps.emplace_back(moment.step);
    step.mutable_settings()->set_step_s(kStep);
    step.mutable_settings()->set_whole_returns(true);
    clock.stamp(step);
    clock.add(step);
    memory.add(step);
    tape.set_past(memory.past());
    tape.absorb(step);
    moves.take(step);
    if (trading.random.chance(0.2)) gains = {};
    const auto history = std::make_shared<const ReturnHistory>(tape, nullptr, moves);
    const Version after = moment.version() - std::chrono::seconds{2 * kStep};
    for (const bool deviations : {false, true}) {
      const std::optional<Version> since = gains.past_needed(*history, {after, deviations});
      const BookPast past = past_of(trading, since.value_or(moment.version()), moment.version());
      gains.follow(history, {after, deviations}, moment.positions, since ? &past : nullptr);
    }
    const std::optional<RecentGains::Measured> found = gains.measure(after);
    if (!found || found->usual_days == 0) continue;
    const auto [gain, deviation] =
        measured(trading, steps, steps.size() - 1, after, *memory.past());
    EXPECT_NEAR(found->gain, gain, kSlack);
    EXPECT_NEAR(found->deviation, deviation, kSlack);
    ++checked;
  }
  EXPECT_GT(checked, 100);
}

}  // namespace
}  // namespace comove::risk
