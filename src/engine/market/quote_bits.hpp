// The quick stored form of a batch: a header, and six columns as in market/bit_column.hpp.
//
//   1 byte    kQuoteBitsTag, with which no zstd frame starts
//   1 byte    The unit of time is 1000 to this power, in nanoseconds. The top bit: gaps have signs.
//   4 bytes   The number of quotes
//   4 bytes   How many of them are repeats
//   8 bytes   The first quote's time
//   symbols
//   gaps      Each quote's time after the one before, which is 0 for the first
//   decimals  Minus 2. A quote's prices are in units of its last decimal.
//   spreads
//   bids      Of the quotes that are not repeats
//   changes   Of the repeats: the bid minus that of the quote repeated, with a sign
//
// A quote repeats the last one before it whose symbol is the same modulo 4096, if both have the
// same symbol and decimals. A number with a sign is in zigzag form. Sums wrap around at 64 bits.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"

namespace comove {

inline constexpr char kQuoteBitsTag = 1;

struct [[gnu::packed]] QuoteBitsHeader {
  char tag = kQuoteBitsTag;
  std::uint8_t time_form = 0;
  std::uint32_t quotes = 0;
  std::uint32_t repeats = 0;
  std::int64_t first_ns = 0;
};

/// For 1 to kMaxBatchQuotes quotes.
std::string to_quote_bits(std::span<const Quote> quotes);

/// As most_quotes_in() and unpack_quotes(), for bytes that start with the tag.
std::size_t count_quote_bits(std::string_view bytes);
void from_quote_bits(std::string_view bytes, std::size_t symbols, std::vector<Quote>& quotes);

}  // namespace comove
