#include "market/quote_survey.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <vector>

#include "base/random.hpp"
#include "market/prices.hpp"

namespace comove {
namespace {

std::int64_t draw(Random& random) {
  if (random.chance(0.02)) return random.chance(0.5) ? INT64_MIN : INT64_MAX;
  return static_cast<std::int64_t>(random()) >> random.below(64);
}

/// Most have spreads about the bound, at prices of every size.
std::vector<Quote> draw_quotes(Random& random, std::uint32_t max_spread_e4) {
  std::vector<Quote> quotes(random.below(600));
  for (Quote& quote : quotes) {
    const auto bid = static_cast<std::int64_t>(random() >> (4 + random.below(60)));
    const auto spread = bid / 10'000 * static_cast<std::int64_t>(random.below(2 * max_spread_e4));
    quote = {to_time(draw(random)), {}, {bid}, {bid + spread}};
    if (random.chance(0.05)) (random.chance(0.5) ? quote.bid : quote.ask) = {draw(random)};
  }
  return quotes;
}

void expect_as_one_by_one(const std::vector<Quote>& quotes, std::uint32_t max_spread_e4) {
  std::vector<std::int64_t> prices(quotes.size() + 8);
  find_prices(quotes, max_spread_e4, prices.data());
  std::size_t usable = 0;
  QuoteTimes times;
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    const Quote& quote = quotes[i];
    const bool counts = is_usable(quote, max_spread_e4);
    usable += counts ? 1 : 0;
    ASSERT_EQ(prices[i], counts ? quote.bid.nanos + quote.ask.nanos : 0);
    times.oldest = std::min(times.oldest, quote.time);
    times.newest = std::max(times.newest, quote.time);
    const __int128_t jump = __int128_t{count(quote.time)} - count(quotes[i > 0 ? i - 1 : 0].time);
    times.longest_jump =
        std::max(times.longest_jump, Duration(std::clamp<__int128_t>(jump, 0, INT64_MAX)));
  }
  EXPECT_EQ(count_usable(quotes, max_spread_e4), usable);
  const QuoteTimes found = survey_times(quotes);
  EXPECT_EQ(found.oldest, times.oldest);
  EXPECT_EQ(found.newest, times.newest);
  EXPECT_EQ(found.longest_jump, times.longest_jump);
}

TEST(QuoteSurvey, AgreesWithQuotesTakenOneByOneOnEveryInstructionSet) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    Random random(1);
    for (int round = 0; round < 400; ++round) {
      const std::uint32_t bound = std::array{1U, 625U, 1000U, 5000U, 9999U}[round % 5];
      std::vector<Quote> quotes = draw_quotes(random, bound);
      if (round % 2 == 0) quotes.resize(std::min<std::size_t>(quotes.size(), round % 20));
      expect_as_one_by_one(quotes, bound);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace comove
