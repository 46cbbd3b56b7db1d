#include "market/prices.hpp"

#include <algorithm>

namespace comove {

namespace {

template <typename Unsigned>
std::int32_t size_of_return(Unsigned difference, Unsigned sum) {
  return static_cast<std::int32_t>((difference * 40'000'000 + sum) / (2 * sum));
}

}  // namespace

std::int32_t step_return(std::int64_t a, std::int64_t b) {
  const std::uint64_t sum = static_cast<std::uint64_t>(a) + b;
  const std::uint64_t difference = std::abs(b - a);
  // Within these bounds nothing overflows 64 bits, whose division is several times as quick.
  const std::int32_t size = difference < (1ULL << 38) && sum < (1ULL << 62)
                                ? size_of_return<std::uint64_t>(difference, sum)
                                : size_of_return<__uint128_t>(difference, sum);
  return b < a ? -size : size;
}

Version first_version(UnixNanos time, Version sealed, std::chrono::seconds step) {
  const auto second = std::max(std::chrono::floor<std::chrono::seconds>(time), sealed);
  return second - second.time_since_epoch() % step + step;
}

}  // namespace comove
