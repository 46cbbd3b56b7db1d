#include <gtest/gtest.h>

#include <set>

#include "exposure/gain_ledger.hpp"
#include "exposure/recent_gains.hpp"
#include "unit/exposure/trading.hpp"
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

}  // namespace
}  // namespace comove::risk
