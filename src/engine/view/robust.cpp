#include "view/robust.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <ranges>
#include <string_view>

#include "view/vectorised.hpp"

namespace comove {
namespace {

constexpr std::int32_t kCapInMedians = 3;
/// Wider, because instruments differ more from each other than one does over a window.
constexpr std::int32_t kMarketCapInMedians = 4;

/// 1 for a return up to that size, -1 for a larger one, and 0 for none.
int vote(std::int32_t value, std::int32_t size) {
  return (value != 0 ? 1 : 0) - (std::abs(value) > size ? 2 : 0);
}

int count_votes(std::span<const std::int32_t> returns, std::int32_t size) {
  return vectorised([=] {
    int votes = 0;
    for (const std::int32_t value : returns) votes += vote(value, size);
    return votes;
  });
}

bool is_median(std::int32_t size, int up_to, int over_half) {
  return std::min(up_to, size > 1 ? over_half - 1 : 0) >= 0;
}

int is_large(std::int32_t value) { return std::abs(value) > kReturnLimit ? 1 : 0; }

}  // namespace

std::int32_t median_size(std::span<const std::int32_t> returns) {
  constexpr int kTopRung = std::bit_width<std::uint32_t>(kWholeReturnLimit);
  const auto rungs = std::views::iota(0, kTopRung + 1);
  return 1 << *std::ranges::partition_point(
             rungs, [&](int rung) { return count_votes(returns, 1 << rung) < 0; });
}

std::int32_t robust_cap(std::int32_t median, std::int32_t limit) {
  return std::min(kCapInMedians * median, limit);
}

std::int64_t robust_market(const Slice& slice) {
  std::span<const std::int32_t> returns = slice.dense();
  std::vector<std::int32_t> joined;
  if (!slice.sparse().empty()) {
    joined.reserve(returns.size() + slice.sparse().size());
    joined.assign(returns.begin(), returns.end());
    for (const auto& [column, value] : slice.sparse()) joined.push_back(value);
    returns = joined;
  }
  return vectorised([returns, cap = kMarketCapInMedians * median_size(returns)] {
    std::int64_t sum = 0;
    for (const std::int32_t value : returns) sum += std::min(std::max(value, -cap), cap);
    return sum;
  });
}

void CapWatch::resize(std::size_t slots) {
  medians_.resize(slots);
  up_to_.resize(slots);
  over_half_.resize(slots);
  large_.resize(slots);
}

void CapWatch::slide(std::size_t first, std::span<const std::int32_t> entering,
                     std::span<const std::int32_t> leaving) {
  if (limit_ > kReturnLimit) {
    for (std::size_t i = 0; i < entering.size(); ++i) {
      large_[first + i] += is_large(entering[i]) - is_large(leaving[i]);
    }
  }
  if (!robust_) return;
  vectorised([=, medians = &medians_[first], up_to = &up_to_[first], over = &over_half_[first]] {
    for (std::size_t i = 0; i < entering.size(); ++i) {
      up_to[i] += vote(entering[i], medians[i]) - vote(leaving[i], medians[i]);
      over[i] -= vote(entering[i], medians[i] / 2) - vote(leaving[i], medians[i] / 2);
    }
  });
}

std::vector<std::uint32_t> CapWatch::outdated(std::span<const std::int32_t> caps) const {
  std::vector<char> is_outdated(caps.size());
  if (limit_ > kReturnLimit) {
    for (std::size_t v = 0; v < caps.size(); ++v) {
      const std::int32_t limit = large_[v] > 0 ? limit_ : kReturnLimit;
      is_outdated[v] = caps[v] != (robust_ ? robust_cap(medians_[v], limit) : limit) ? 1 : 0;
    }
  }
  if (robust_) {
    vectorised([flags = std::span(is_outdated), medians = medians_.data(), up_to = up_to_.data(),
                over = over_half_.data()] {
      for (std::size_t v = 0; v < flags.size(); ++v) {
        flags[v] |= is_median(medians[v], up_to[v], over[v]) ? 0 : 1;
      }
    });
  }
  std::vector<std::uint32_t> slots;
  const std::string_view flags(is_outdated.data(), is_outdated.size());
  for (auto v = flags.find(1); v != std::string_view::npos; v = flags.find(1, v + 1)) {
    slots.push_back(v);
  }
  return slots;
}

std::vector<std::uint32_t> CapWatch::contested(std::span<const std::int32_t> leaving) const {
  std::vector<std::uint32_t> slots;
  for (std::uint32_t v = 0; robust_ && v < leaving.size(); ++v) {
    const int up_to = up_to_[v] - vote(leaving[v], medians_[v]);
    const int over_half = over_half_[v] + vote(leaving[v], medians_[v] / 2);
    if (!is_median(medians_[v], up_to - 1, over_half - 1)) slots.push_back(v);
  }
  return slots;
}

std::int32_t CapWatch::count(std::size_t v, std::span<const std::int32_t> series) {
  if (limit_ > kReturnLimit) large_[v] = std::ranges::count_if(series, is_large);
  const std::int32_t limit = large_[v] > 0 ? limit_ : kReturnLimit;
  if (!robust_) return limit;
  // The median has mostly gone to the next power of two, so that is tried first.
  const std::int32_t next = std::max(up_to_[v] < 0 ? 2 * medians_[v] : medians_[v] / 2, 1);
  const auto settles_at = [&](std::int32_t size) {
    medians_[v] = size;
    up_to_[v] = count_votes(series, size);
    over_half_[v] = -count_votes(series, size / 2);
    return is_median(size, up_to_[v], over_half_[v]);
  };
  if (!settles_at(next)) settles_at(median_size(series));
  return robust_cap(medians_[v], limit);
}

}  // namespace comove
