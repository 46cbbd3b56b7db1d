#include "view/robust.hpp"

#include <algorithm>

namespace comove {
namespace {

constexpr std::int32_t kCapInMedians = 3;
/// Wider, because instruments differ more from each other than one does over a window.
constexpr std::int32_t kMarketCapInMedians = 4;

}  // namespace

std::int32_t SizeCounts::median() const {
  std::uint32_t rung = 0;
  for (std::uint32_t seen = counts_[0]; 2 * seen < total_;) seen += counts_[++rung];
  return std::int32_t{1} << rung;
}

std::int32_t robust_cap(const SizeCounts& sizes, std::int32_t limit) {
  return std::min(kCapInMedians * sizes.median(), limit);
}

std::int64_t robust_market(const Slice& slice) {
  SizeCounts sizes;
  slice.for_each_move([&](Column, std::int32_t value) { sizes.add(value, 1); });
  const std::int32_t cap = kMarketCapInMedians * sizes.median();
  std::int64_t sum = 0;
  slice.for_each_move([&](Column, std::int32_t value) { sum += std::clamp(value, -cap, cap); });
  return sum;
}

}  // namespace comove
