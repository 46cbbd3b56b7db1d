#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "generator/courier.hpp"
#include "generator/generator.hpp"

namespace comove::generator {
namespace {

constexpr Version kStart = to_version(1'800'000'000);

struct Seen {
  UnixNanos time;
  std::string symbol;
  Price bid;
  Price ask;
  auto operator<=>(const Seen&) const = default;
};

Options options_for(std::string_view profile, std::chrono::seconds length) {
  return {.profile = scaled(find_profile(profile), 100),
          .start = kStart,
          .history = 10s,
          .length = length};
}

std::vector<Seen> as_file(const Options& options) {
  Generator source{options};
  std::vector<Seen> all;
  for (auto quotes = source.next(); !quotes.empty(); quotes = source.next()) {
    for (const Quote& quote : quotes) {
      all.push_back({quote.time, source.symbols()[index(quote.symbol)], quote.bid, quote.ask});
    }
  }
  return all;
}

/// Each quote with the time at which it arrives.
std::vector<std::pair<UnixNanos, Seen>> as_line(Options options, std::uint32_t line) {
  options.parts = options.lines();
  options.part = line;
  Courier courier{options};
  std::vector<std::pair<UnixNanos, Seen>> all;
  while (const auto packet = courier.next()) {
    EXPECT_TRUE(all.empty() || all.back().first < packet->arrives);
    for (const Quote& quote : packet->quotes) {
      all.push_back({packet->arrives,
                     {quote.time, courier.symbols()[index(quote.symbol)], quote.bid, quote.ask}});
    }
  }
  return all;
}

TEST(RoughFeed, DeliversExactlyTheQuotesOfItsFile) {
  Options options = options_for("rough", 70s);
  options.profile.churn = 2;
  std::vector<Seen> delivered;
  for (std::uint32_t line = 0; line < options.lines(); ++line) {
    for (const auto& [arrives, quote] : as_line(options, line)) delivered.push_back(quote);
  }
  std::vector<Seen> file = as_file(options);
  EXPECT_TRUE(std::ranges::is_sorted(file, {}, &Seen::time));
  std::ranges::sort(file);
  std::ranges::sort(delivered);
  EXPECT_GT(file.size(), 400'000U);
  EXPECT_TRUE(file == delivered);
}

TEST(RoughFeed, LagsAndJittersInOrder) {
  Options options = options_for("small", 20s);
  options.profile.delivery = {.lags = {20ms, 400ms}, .jitter = 50ms, .delay = 900s};
  for (const std::uint32_t line : {0, 1}) {
    const auto quotes = as_line(options, line);
    std::set<Duration> lags;
    for (const auto& [arrives, quote] : quotes) {
      lags.insert(arrives - quote.time - 900s - options.profile.delivery.lags[line]);
    }
    EXPECT_THAT(to_millis(*lags.begin()), testing::DoubleNear(2, 2));
    EXPECT_THAT(to_millis(*lags.rbegin()), testing::DoubleNear(49, 3));
    EXPECT_TRUE(std::ranges::is_sorted(quotes, {}, [](auto& each) { return each.second.time; }));
  }
}

TEST(RoughFeed, DisordersSomeLiveQuotesWithinTheLimit) {
  Options options = options_for("small", 20s);
  options.profile.delivery = {.disorder = 100ms};
  const auto quotes = as_line(options, 0);
  UnixNanos newest;
  double overtaken = 0;
  for (const auto& [arrives, quote] : quotes) {
    newest = std::max(newest, quote.time);
    EXPECT_LE(newest - quote.time, quote.time < kStart ? 0ms : 101ms);
    overtaken += quote.time < newest ? 1 : 0;
  }
  EXPECT_NEAR(overtaken / 20'000, 0.1, 0.01);
}

TEST(RoughFeed, SilencesItsLinesInTurn) {
  Options options = options_for("small", 20s);
  options.profile.delivery.lags = {0ms, 0ms};
  options.profile.silence = {.length = 3s, .period = 10s};
  for (const int line : {0, 1}) {
    std::set<std::int64_t> silent;
    for (int second = -10; second < 20; ++second) silent.insert(second);
    for (const auto& [arrives, quote] : as_line(options, line)) {
      silent.erase(std::chrono::floor<std::chrono::seconds>(quote.time - kStart).count());
    }
    EXPECT_THAT(silent, testing::ElementsAre(10 * line + 7, 10 * line + 8, 10 * line + 9));
  }
}

TEST(RoughMarket, ReplacesInstrumentsForGoodButNoPlantedOne) {
  Options options = options_for("small", 90s);
  options.profile.churn = 2.5;
  std::vector<std::string> planted;
  options.on_planted = [&](const PlantedGroup& group) { planted = group.members; };
  std::map<std::int64_t, std::set<std::string>> by_second;
  std::map<std::string, std::set<std::int64_t>> by_symbol;
  for (const Seen& quote : as_file(options)) {
    const std::int64_t second = (quote.time - kStart + options.history) / 1s;
    by_second[second].insert(quote.symbol);
    by_symbol[quote.symbol].insert(second);
  }
  // The two that are replaced in the first second never quote.
  EXPECT_EQ(by_symbol.size(), 100U + 250 - 2);
  for (const auto& [second, symbols] : by_second) EXPECT_EQ(symbols.size(), 100U);
  for (const auto& [symbol, seconds] : by_symbol) {
    EXPECT_EQ(*seconds.rbegin() - *seconds.begin() + 1, std::ssize(seconds)) << symbol;
  }
  ASSERT_FALSE(planted.empty());
  for (const std::string& member : planted) EXPECT_EQ(by_symbol[member].size(), 100U);
}

TEST(RoughMarket, AddsJunkAndLeavesTheRestAsItWas) {
  Options options = options_for("small", 70s);
  const std::vector<Seen> clean = as_file(options);
  options.profile.junk = 500;
  std::vector<Seen> rest;
  std::set<std::string> junk;
  for (const Seen& quote : as_file(options)) {
    if (quote.symbol.starts_with("JUNK")) {
      EXPECT_TRUE(junk.insert(quote.symbol).second);
    } else {
      rest.push_back(quote);
    }
  }
  EXPECT_EQ(junk.size(), 1000U);
  EXPECT_TRUE(rest == clean);
}

/// The share of all moves that are over four of their instrument's standard deviations.
double share_of_outliers(const Options& options) {
  std::map<std::string, std::vector<double>> moves;
  std::map<std::string, double> last;
  for (const Seen& quote : as_file(options)) {
    const double price = std::log(static_cast<double>(quote.bid.nanos + quote.ask.nanos));
    if (last.contains(quote.symbol)) moves[quote.symbol].push_back(price - last[quote.symbol]);
    last[quote.symbol] = price;
  }
  double outliers = 0;
  double all = 0;
  for (const auto& [symbol, series] : moves) {
    double variance = 0;
    for (const double move : series) variance += move * move / static_cast<double>(series.size());
    for (const double move : series) outliers += move * move > 16 * variance ? 1 : 0;
    all += static_cast<double>(series.size());
  }
  return outliers / all;
}

TEST(RoughMarket, HasFatTailsIfAsked) {
  Options options = options_for("small", 0s);
  options.history = 1000s;
  // Normal moves have a few too, since the members of a planted group move further for a while.
  EXPECT_LT(share_of_outliers(options), 0.001);
  options.profile.tails = 4;
  EXPECT_GT(share_of_outliers(options), 0.002);
}

TEST(RoughMarket, SkewsTheRatesAsAsked) {
  const auto busiest_share = [](double skew) {
    Options options = options_for("desk", 10s);
    options.profile.skew = skew;
    std::map<std::string, double> counts;
    double most = 0;
    for (const Seen& quote : as_file(options)) most = std::max(most, ++counts[quote.symbol]);
    return most / 75'000;
  };
  EXPECT_NEAR(busiest_share(0), 0.011, 0.001);
  EXPECT_NEAR(busiest_share(2), 0.095, 0.005);
}

TEST(World, GivesEveryInstrumentItsShareOfTheTraffic) {
  const Profile world = find_profile("world");
  const Traffic traffic{world, 0, 1};
  Random random{1};
  int to_the_busiest_hundred = 0;
  for (int i = 0; i < 10'000; ++i) {
    const std::uint32_t instrument = traffic.holder(Traffic::draw_ticket(random));
    to_the_busiest_hundred += instrument >= world.instruments - 100 ? 1 : 0;
  }
  EXPECT_NEAR(to_the_busiest_hundred, 1770, 150);
}

}  // namespace
}  // namespace comove::generator
