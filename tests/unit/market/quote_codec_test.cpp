#include "market/quote_codec.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/random.hpp"

namespace comove {
namespace {

constexpr std::size_t kSymbols = 5000;

/// Values of every size and roundness, the extremes included.
std::int64_t draw(Random& random, std::int64_t unit) {
  if (unit > 1) return static_cast<std::int64_t>(random.below(100'000)) * unit;
  if (random.chance(0.05)) return random.chance(0.5) ? INT64_MIN : INT64_MAX;
  return static_cast<std::int64_t>(random()) >> random.below(64);
}

std::vector<Quote> draw_quotes(Random& random, std::size_t size) {
  const std::int64_t unit = std::array{1, 100'000, 10'000'000}[random.below(3)];
  std::vector<Quote> quotes(size);
  for (Quote& quote : quotes) {
    quote = {to_time(draw(random, unit)),
             static_cast<SymbolId>(random.below(kSymbols)),
             {draw(random, unit)},
             {draw(random, random.chance(0.99) ? unit : 1)}};
  }
  return quotes;
}

TEST(QuoteCodec, BothFormsKeepEveryQuoteExactly) {
  Random random(1);
  std::vector<Quote> read;
  for (int round = 0; round < 500; ++round) {
    const auto quotes = draw_quotes(random, round < 5 ? kMaxBatchQuotes : random.below(100));
    from_columns(to_columns(quotes), kSymbols, read);
    ASSERT_EQ(read, quotes);
    unpack_quotes(pack_quotes(quotes), kSymbols, read);
    ASSERT_EQ(read, quotes);
  }
}

TEST(QuoteCodec, MalformedColumnsAreRefused) {
  const std::vector<Quote> quotes(3, Quote{{}, SymbolId{7}, {1}, {2}});
  std::vector<Quote> read;
  EXPECT_THROW(from_columns(to_columns(quotes), 7, read), Error);
  wire::QuoteColumns columns = to_columns(quotes);
  columns.set_price_unit(0);
  EXPECT_THROW(from_columns(columns, 8, read), Error);
  columns = to_columns(quotes);
  columns.add_bid(1);
  EXPECT_THROW(from_columns(columns, 8, read), Error);
  EXPECT_THROW(from_columns(to_columns(std::vector<Quote>(kMaxBatchQuotes + 1)), 8, read), Error);
}

TEST(QuoteCodec, DamagedBytesThrowOrStayWithinBounds) {
  Random random(2);
  std::vector<Quote> read;
  int refused = 0;
  for (int round = 0; round < 3000; ++round) {
    std::string packed = pack_quotes(draw_quotes(random, 1 + random.below(300)));
    packed[random.below(packed.size())] = static_cast<char>(random());
    if (random.chance(0.2)) packed.resize(random.below(packed.size()));
    try {
      unpack_quotes(packed, kSymbols, read);
      ASSERT_LE(read.size(), kMaxBatchQuotes);
      for (const Quote& quote : read) ASSERT_LT(index(quote.symbol), kSymbols);
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 500);
}

}  // namespace
}  // namespace comove
