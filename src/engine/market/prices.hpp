#pragma once

#include <chrono>
#include <cstdint>

#include "base/quote.hpp"

/// The arithmetic from quotes to returns, as spec/arithmetic.md defines it.
namespace comove {

/// Whether a quote may move a price: 0 < bid <= ask < 10^9, and a spread within the bound.
inline bool is_usable(const Quote& quote, std::uint32_t max_spread_e4) {
  const std::int64_t bid = quote.bid.nanos;
  const std::int64_t ask = quote.ask.nanos;
  return 0 < bid && bid <= ask && ask < Price::kOne * Price::kOne &&
         __int128_t{ask - bid} * 20'000 <= __int128_t{ask + bid} * max_spread_e4;
}

/// The return from price `a` to price `b`, both positive, in ten-millionths: their difference over
/// their mean, rounded half away from zero.
std::int32_t step_return(std::int64_t a, std::int64_t b);

/// The first version that a quote stamped `time` counts for, when `sealed` is the newest sealed.
Version first_version(UnixNanos time, Version sealed, std::chrono::seconds step);

}  // namespace comove
