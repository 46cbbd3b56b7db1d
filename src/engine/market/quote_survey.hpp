// Passes over many quotes at once, in vectors.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/quote.hpp"

namespace comove {

struct QuoteTimes {
  UnixNanos oldest = UnixNanos::max();
  UnixNanos newest = UnixNanos::min();
  /// The most that a quote is later than the one before it.
  Duration longest_jump{};
};

QuoteTimes survey_times(std::span<const Quote> quotes);

/// How many are usable, as in market/prices.hpp.
std::size_t count_usable(std::span<const Quote> quotes, std::uint32_t max_spread_e4);

/// Writes each quote's bid + ask, or 0 if it is not usable. `prices` needs room for a multiple
/// of 8.
void find_prices(std::span<const Quote> quotes, std::uint32_t max_spread_e4, std::int64_t* prices);

}  // namespace comove
