#pragma once

#include <chrono>
#include <cstdint>

#include "base/quote.hpp"

/// The arithmetic from quotes to returns, as docs/concepts.md defines it.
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
inline std::int32_t step_return(std::int64_t a, std::int64_t b) {
  const std::uint64_t sum = static_cast<std::uint64_t>(a) + b;
  const std::int64_t sign = (b - a) >> 63;  // By a mask, since a branch would be a guess.
  const std::uint64_t difference = ((b - a) ^ sign) - sign;
  const auto size_from = [&](auto wide) { return (wide * 40'000'000 + sum) / (2 * sum); };
  // Within these bounds nothing overflows 64 bits, whose division is several times as quick.
  const std::uint64_t size = difference < (1ULL << 38) && sum < (1ULL << 62)
                                 ? size_from(difference)
                                 : static_cast<std::uint64_t>(size_from(__uint128_t{difference}));
  return static_cast<std::int32_t>((size ^ sign) - sign);
}

/// The first version that a quote stamped `time` counts for, when `sealed` is the newest sealed.
Version first_version(UnixNanos time, Version sealed, std::chrono::seconds step);

}  // namespace comove
