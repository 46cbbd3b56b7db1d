#include "market/prices.hpp"

#include <algorithm>

namespace comove {

std::int32_t step_return(std::int64_t a, std::int64_t b) {
  const __int128_t sum = __int128_t{a} + b;
  const __int128_t scaled = __int128_t{std::abs(b - a)} * 20'000'000;
  const auto size = static_cast<std::int32_t>((2 * scaled + sum) / (2 * sum));
  return b < a ? -size : size;
}

Version first_version(UnixNanos time, Version sealed, std::chrono::seconds step) {
  const auto second = std::max(std::chrono::floor<std::chrono::seconds>(time), sealed);
  return second - second.time_since_epoch() % step + step;
}

}  // namespace comove
