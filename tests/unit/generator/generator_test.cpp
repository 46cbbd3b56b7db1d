#include "generator/generator.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "base/error.hpp"

namespace comove::generator {
namespace {

using std::chrono::seconds;

constexpr Version kStart = to_version(1'800'000'000);

struct Named {
  Duration since_start;
  std::string symbol;
  Price bid;
  Price ask;
  auto operator<=>(const Named&) const = default;
};

/// Each symbol's bid + ask at the end of each second.
using Closes = std::map<std::string, std::vector<double>>;

Options options_for(std::string_view profile, std::uint32_t instruments, seconds length) {
  return {.profile = scaled(find_profile(profile), instruments), .start = kStart, .length = length};
}

std::vector<Named> run(const Options& options) {
  Generator source{options};
  std::vector<Named> all;
  for (auto quotes = source.next(); !quotes.empty(); quotes = source.next()) {
    for (const Quote& quote : quotes) {
      all.push_back({quote.time - options.start, source.symbols()[index(quote.symbol)], quote.bid,
                     quote.ask});
    }
  }
  return all;
}

Closes closes_of(const Options& options) {
  Closes closes;
  for (const Named& quote : run(options)) {
    std::vector<double>& series = closes[quote.symbol];
    series.resize((quote.since_start + options.history) / 1s + 1);
    series.back() = static_cast<double>(quote.bid.nanos + quote.ask.nanos);
  }
  return closes;
}

/// The window's returns at `version`, centred and of length 1.
std::vector<double> unit_returns(const std::vector<double>& closes, Version version) {
  const std::int64_t end = (version - kStart).count() + kWindow;
  std::vector<double> returns;
  for (std::int64_t at = end - kWindow; at < end; ++at) {
    returns.push_back(at < 1 ? 0 : closes[at] / closes[at - 1] - 1);
  }
  const double mean = std::reduce(returns.begin(), returns.end()) / kWindow;
  std::ranges::for_each(returns, [&](double& value) { value -= mean; });
  const double length =
      std::sqrt(std::inner_product(returns.begin(), returns.end(), returns.begin(), 0.0));
  std::ranges::for_each(returns, [&](double& value) { value /= length; });
  return returns;
}

/// The share of the pairs among `symbols` that are edges.
double density(const Closes& closes, const std::vector<std::string>& symbols, Version version) {
  std::vector<std::vector<double>> units;
  double edges = 0;
  for (const std::string& symbol : symbols) {
    const std::vector<double> unit = unit_returns(closes.at(symbol), version);
    for (const auto& other : units) {
      edges += std::inner_product(unit.begin(), unit.end(), other.begin(), 0.0) >= kThreshold;
    }
    units.push_back(unit);
  }
  return 2 * edges / static_cast<double>(units.size() * (units.size() - 1));
}

TEST(Generator, TheSeedDecidesTheQuotesAndTheStartOnlyShiftsThem) {
  Options options = options_for("busy", 50, 4s);
  const auto first = run(options);
  options.start += 12'345s;
  EXPECT_TRUE(run(options) == first);
  options.seed = 2;
  EXPECT_FALSE(run(options) == first);
}

TEST(Generator, QuotesAreInOrderUsableOnTicksAndSkewed) {
  Options options = options_for("desk", 1'000, 2s);
  options.history = 0s;
  const auto quotes = run(options);
  EXPECT_NEAR(quotes.size(), 2 * 75'000, 10);
  EXPECT_TRUE(std::ranges::is_sorted(quotes, {}, &Named::since_start));
  std::map<std::string, int> counts;
  for (const Named& quote : quotes) {
    ++counts[quote.symbol];
    ASSERT_TRUE(quote.bid.nanos > 0 && quote.bid < quote.ask);
    ASSERT_LT(10 * (quote.ask.nanos - quote.bid.nanos), quote.bid.nanos);
    ASSERT_EQ(quote.bid.nanos % (quote.bid.nanos > 2 * Price::kOne ? 10'000'000 : 100'000), 0);
  }
  EXPECT_EQ(counts.size(), 1'000);
  const auto [least, most] = std::ranges::minmax(std::views::values(counts));
  EXPECT_GT(most, 30 * least);
}

TEST(Generator, HistoryHasTheClosingPricesOfTheFullRate) {
  Options live = options_for("busy", 100, 12s);
  live.history = 0s;
  Options history = live;
  history.history = 12s;
  history.length = 0s;
  EXPECT_TRUE(closes_of(live) == closes_of(history));
}

TEST(Generator, ThePartsTogetherAreTheWhole) {
  // The largest works out its closing prices on a thread.
  for (Options options : {options_for("small", 50, 3s), options_for("busy", 200, 4s),
                          options_for("stress", 9000, 1s)}) {
    options.history = 2s;
    const auto whole = run(options);
    std::vector<Named> joined;
    for (options.parts = 3; options.part < options.parts; ++options.part) {
      const auto part = run(options);
      EXPECT_GT(part.size(), whole.size() / 4);
      const auto added = joined.insert(joined.end(), part.begin(), part.end());
      std::inplace_merge(joined.begin(), added, joined.end());
    }
    EXPECT_TRUE(joined == whole) << options.profile.name;
  }
}

TEST(Generator, PlantedGroupsAreCliquesWhenTheTruthSaysAndThenDissolve) {
  for (const std::string_view profile : {"desk", "shock", "hard"}) {
    Options options = options_for(profile, 300, 700s);
    options.profile.rate = 0;
    std::vector<PlantedGroup> groups;
    options.on_planted = [&](const PlantedGroup& group) { groups.push_back(group); };
    const Closes closes = closes_of(options);
    ASSERT_GE(groups.size(), 2);
    for (const PlantedGroup& group : groups) {
      for (Version at = group.from; at <= std::min(group.to, kStart + 700s); at += 7s) {
        ASSERT_EQ(density(closes, group.members, at), 1) << profile << ' ' << count(at);
      }
    }
    EXPECT_LT(density(closes, groups[0].members, groups[0].ends + seconds{kWindow}), 0.9);
  }
}

TEST(Generator, ABuriedGroupFormsAndEndsInOneSecond) {
  Options options = options_for("hard", 300, 200s);
  options.profile.rate = 0;
  std::vector<PlantedGroup> groups;
  options.on_planted = [&](const PlantedGroup& group) { groups.push_back(group); };
  const Closes closes = closes_of(options);
  const PlantedGroup& group = groups.at(1);
  EXPECT_LT(density(closes, group.members, group.from - 1s), 0.9);
  EXPECT_EQ(density(closes, group.members, group.from), 1);
  EXPECT_EQ(density(closes, group.members, group.to), 1);
  EXPECT_LT(density(closes, group.members, group.to + 1s), 0.9);
}

TEST(Generator, TheFirstBuriedGroupIsNoCliqueBeforeItForms) {
  Options options = options_for("hard", 300, 40s);
  options.profile.rate = 0;
  std::vector<PlantedGroup> groups;
  options.on_planted = [&](const PlantedGroup& group) { groups.push_back(group); };
  const Closes closes = closes_of(options);
  const PlantedGroup& group = groups.at(0);
  EXPECT_LT(density(closes, group.members, group.from - 1s), 0.9);
  EXPECT_EQ(density(closes, group.members, group.from), 1);
}

TEST(Generator, ACrashMakesTheGraphDenseInOneSecondAndComesAgain) {
  Options options = options_for("shock", 200, 360s);
  options.profile.rate = 0;
  const Closes closes = closes_of(options);
  std::vector<std::string> all;
  std::ranges::copy(std::views::keys(closes), std::back_inserter(all));
  for (const Version calm : {kStart + 20s, kStart + 350s}) {
    EXPECT_LT(density(closes, all, calm), 0.2);
    EXPECT_GT(density(closes, all, calm + 1s), 0.5);
  }
}

TEST(Generator, ACrashComesWhenItIsAskedFor) {
  Options options = options_for("shock", 200, 40s);
  options.profile.rate = 0;
  options.crash_at = 33s;
  const Closes closes = closes_of(options);
  std::vector<std::string> all;
  std::ranges::copy(std::views::keys(closes), std::back_inserter(all));
  EXPECT_LT(density(closes, all, kStart + 33s), 0.2);
  EXPECT_GT(density(closes, all, kStart + 34s), 0.5);
}

TEST(Traffic, BurstsReachTheirRatesAndOneStraddlesAClose) {
  Traffic traffic{find_profile("busy"), 0, 1};
  std::vector<std::uint32_t> due(14'000);
  for (int millisecond = 0; millisecond < 14'000; ++millisecond) {
    due[millisecond] = traffic.quotes_in(millisecond);
  }
  EXPECT_GT(due[0], 400);
  EXPECT_LT(due[0], 500);
  EXPECT_EQ(due[2'999], 3'000);
  EXPECT_EQ(due[3'000], 3'000);
  EXPECT_EQ(std::ranges::count(due, 1'000), 3'000);
}

TEST(Listings, TheLargestMarketHasDistinctSymbols) {
  std::set<std::string> symbols;
  for (const Listing& listing :
       make_listings(scaled(find_profile("stress"), kMaxInstruments), Random{1})) {
    symbols.insert(listing.symbol);
  }
  EXPECT_EQ(symbols.size(), kMaxInstruments);
  EXPECT_THROW(find_profile("calm"), Error);
}

}  // namespace
}  // namespace comove::generator
