#include "view/slice.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace comove {
namespace {

/// An entry of the list is slow to find, so it counts as this many places of the array.
constexpr std::int64_t kSparseCost = 16;

/// How many of the lower columns to keep as an array.
std::size_t dense_length(std::span<const std::int32_t> returns) {
  std::size_t best = 0;
  std::int64_t saving = 0;
  std::int64_t best_saving = 0;
  for (std::size_t i = 0; i < returns.size(); ++i) {
    saving += (returns[i] != 0 ? kSparseCost : 0) - 1;
    if (saving > best_saving) {
      best_saving = saving;
      best = i + 1;
    }
  }
  return best;
}

}  // namespace

const SlicePtr& Slice::zero() {
  static const SlicePtr zero = std::make_shared<Slice>();
  return zero;
}

SlicePtr Slice::make(std::span<const std::int32_t> returns, std::span<const std::uint64_t> keys) {
  auto slice = std::make_shared<Slice>();
  const std::size_t dense = dense_length(returns);
  slice->dense_.assign(returns.begin(), returns.begin() + dense);
  for (std::uint32_t i = dense; i < returns.size(); ++i) {
    if (returns[i] != 0) slice->sparse_.emplace_back(Column{i}, returns[i]);
  }
  if (slice->is_zero()) return zero();
  for (std::size_t i = 0; i < returns.size(); ++i) {
    slice->market_ += returns[i];
    slice->largest_ = std::max(slice->largest_, std::abs(returns[i]));
    slice->hash_ ^= mix(keys[i] + returns[i]) * static_cast<std::uint64_t>(returns[i] != 0);
  }
  return slice;
}

std::int32_t Slice::find_sparse(Column column) const {
  const auto found =
      std::ranges::lower_bound(sparse_, column, {}, &std::pair<Column, std::int32_t>::first);
  return found != sparse_.end() && found->first == column ? found->second : 0;
}

}  // namespace comove
