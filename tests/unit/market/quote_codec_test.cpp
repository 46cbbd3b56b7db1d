#include "market/quote_codec.hpp"

#include <gmock/gmock.h>
#include <hwy/targets.h>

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

TEST(QuoteCodec, AllFormsKeepEveryQuoteExactly) {
  Random random(1);
  std::vector<Quote> read;
  for (int round = 0; round < 500; ++round) {
    const auto quotes = draw_quotes(random, round < 5 ? kMaxBatchQuotes : random.below(100));
    from_columns(to_columns(quotes), kSymbols, read);
    ASSERT_EQ(read, quotes);
    unpack_quotes(pack_quotes(quotes), kSymbols, read);
    ASSERT_EQ(read, quotes);
    unpack_quotes(compress_quotes(quotes), kSymbols, read);
    ASSERT_EQ(read, quotes);
  }
}

/// Few symbols, some of which are alike modulo 4096, with prices that wander and change decimals.
std::vector<Quote> draw_market(Random& random, std::size_t size, std::int64_t time_unit,
                               double disorder) {
  std::vector<Quote> quotes(size);
  std::int64_t time_ns = 1'800'000'000'123'456'789;
  for (Quote& quote : quotes) {
    const std::uint32_t symbol = random.below(40) + (random.chance(0.05) ? 4096 : 0);
    time_ns += (random.chance(disorder) ? -1 : 1) * time_unit * std::int64_t(random.below(900));
    const std::int64_t unit = random.chance(0.97) ? 10'000'000 : 100'000;
    const std::int64_t bid = 10'000'000LL * 313 * (1 + symbol) + unit * random.below(9);
    quote = {to_time(time_ns), SymbolId{symbol}, {bid}, {bid + unit * (1 + symbol % 3)}};
  }
  return quotes;
}

TEST(QuoteCodec, EveryInstructionSetWritesAndReadsTheSameBytes) {
  Random random(5);
  std::vector<Quote> read;
  for (int round = 0; round < 200; ++round) {
    const std::size_t size = 1 + random.below(round % 4 < 2 ? 20 : 1500);
    const auto quotes =
        round % 2 == 0 ? draw_quotes(random, size) : draw_market(random, size, 1000, 0.001);
    const std::string packed = pack_quotes(quotes);
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_EQ(pack_quotes(quotes), packed);
      unpack_quotes(packed, kSymbols, read);
      EXPECT_EQ(read, quotes);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(QuoteCodec, LiveQuotesTakeLessRoomInTheQuickForm) {
  Random random(3);
  std::vector<Quote> read;
  for (const std::size_t size : {1, 7, 64, 1000, 8192}) {
    for (const std::int64_t time_unit : {1, 1000, 1'000'000, 1'000'000'000}) {
      for (const double disorder : {0.0, 0.3}) {
        const auto quotes = draw_market(random, size, time_unit, disorder);
        const std::string packed = pack_quotes(quotes);
        unpack_quotes(packed, kSymbols, read);
        ASSERT_EQ(read, quotes);
        EXPECT_LE(packed.size(), compress_quotes(quotes).size()) << size << " " << time_unit;
      }
    }
  }
}

TEST(QuoteCodec, TheQuickFormIsAsDocumented) {
  using namespace std::string_view_literals;
  const auto bytes =
      "\x01\x01\x03\0\0\0\x01\0\0\0\x07\0\0\0\0\0\0\0"  // Microseconds, from 7 ns.
      "\x02\x26"                                        // Symbols 2, 1 and 2.
      "\x81\x02\x01\0\0\0\x02\x02\x03\x05"              // Gaps 0, 1, and 0 patched with 5 << 1.
      "\x02\x08"                                        // Decimals 2, 4 and 2.
      "\x01\x05"                                        // Spreads 1, 0 and 1.
      "\x08\x64\xc8"                                    // Bids 100 and 200.
      "\x02\x03"sv;                                     // A change of -2.
  std::vector<Quote> read;
  unpack_quotes(bytes, 3, read);
  EXPECT_THAT(read, testing::ElementsAre(
                        Quote{to_time(7), SymbolId{2}, {1'000'000'000}, {1'010'000'000}},
                        Quote{to_time(1007), SymbolId{1}, {20'000'000}, {20'000'000}},
                        Quote{to_time(11'007), SymbolId{2}, {980'000'000}, {990'000'000}}));
  EXPECT_THROW(unpack_quotes(bytes, 2, read), Error);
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
    const std::size_t size = 1 + random.below(300);
    const auto quotes = round % 4 < 2 ? draw_quotes(random, size) : draw_market(random, size, 1, 0);
    std::string packed = round % 2 == 0 ? pack_quotes(quotes) : compress_quotes(quotes);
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
