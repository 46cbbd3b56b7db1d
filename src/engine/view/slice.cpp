#include "view/slice.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <tuple>

#include "base/random.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

/// An entry of the list is slow to find, so it counts as this many places of the array.
constexpr std::int64_t kSparseCost = 16;

/// How many of the lower columns to keep as an array.
std::size_t dense_length(std::span<const std::int32_t> returns) {
  constexpr std::size_t kAtOnce = 128;
  std::size_t best = 0;
  std::int64_t saving = 0;
  std::int64_t best_saving = 0;
  for (std::size_t first = 0; first < returns.size(); first += kAtOnce) {
    const auto some = returns.subspan(first, std::min(kAtOnce, returns.size() - first));
    int moves = 0;
    for (const std::int32_t value : some) moves += value != 0 ? 1 : 0;
    saving += moves * kSparseCost - std::ssize(some);
    if (saving > best_saving) {
      best_saving = saving;
      best = first + some.size();
    }
  }
  return best;
}

}  // namespace

std::int32_t largest_size(std::span<const std::int32_t> returns) {
  return vectorised([=] {
    std::int32_t largest = 0;
    for (const std::int32_t value : returns) largest = std::max(largest, std::abs(value));
    return largest;
  });
}

const SlicePtr& Slice::zero() {
  static const SlicePtr zero = std::make_shared<Slice>();
  return zero;
}

SlicePtr Slice::make(std::vector<std::int32_t> returns, std::span<const std::uint64_t> keys) {
  const std::span<const std::int32_t> all = returns;
  const std::int32_t largest = largest_size(all);
  if (largest == 0) return zero();
  auto slice = std::make_shared<Slice>();
  slice->largest_ = largest;
  std::tie(slice->market_, slice->hash_) = vectorised([=] {
    std::int64_t market = 0;
    std::uint64_t hash = 0;
    for (std::size_t i = 0; i < all.size(); ++i) {
      market += all[i];
      hash ^= mix(keys[i] + all[i]) & -static_cast<std::uint64_t>(all[i] != 0);
    }
    return std::pair{market, hash};
  });
  const std::size_t dense = vectorised([=] { return dense_length(all); });
  for (std::uint32_t i = dense; i < all.size(); ++i) {
    if (all[i] != 0) slice->sparse_.emplace_back(Column{i}, all[i]);
  }
  returns.resize(dense);
  returns.shrink_to_fit();
  slice->dense_ = std::move(returns);
  return slice;
}

void Slice::read(std::span<const Column> columns, std::int32_t* out) const {
  const std::span<const std::int32_t> dense = dense_;
  if (columns.empty()) return;
  const auto [highest, strays] = vectorised([=] {
    std::uint32_t most = 0;
    std::uint32_t any = 0;
    for (std::uint32_t next = index(columns.front()); const Column column : columns) {
      most = std::max(most, index(column));
      any |= index(column) ^ next++;
    }
    return std::pair{most, any};
  });
  if (strays == 0 && highest < dense.size()) {
    std::ranges::copy(dense.subspan(index(columns.front()), columns.size()), out);
    return;
  }
  if (highest >= dense.size()) {
    for (const Column column : columns) *out++ = (*this)[column];
    return;
  }
#pragma GCC unroll 8
  for (const Column column : columns) *out++ = dense[index(column)];
}

void SliceView::prefetch() const {
  hwy::Prefetch(slice_);
  constexpr std::size_t kInLine = 16;
  constexpr std::size_t kMost = 64 * kInLine;
  for (std::size_t i = 0; i < std::min(dense_.size(), kMost); i += kInLine) {
    hwy::Prefetch(&dense_[i]);
  }
}

std::int32_t Slice::find_sparse(Column column) const {
  const auto found =
      std::ranges::lower_bound(sparse_, column, {}, &std::pair<Column, std::int32_t>::first);
  return found != sparse_.end() && found->first == column ? found->second : 0;
}

void read_series(std::span<const SliceView> slices, std::span<const Column> columns,
                 absl::FunctionRef<void(std::size_t, std::span<std::int32_t>)> visit) {
  // Every return is a cache miss, so those of several columns and slices are fetched at once.
  constexpr std::size_t kAtOnce = 16;
  constexpr std::size_t kFetched = 64;
  const std::size_t length = slices.size();
  std::vector<std::int32_t> series(std::min(kAtOnce, columns.size()) * length);
  for (std::size_t first = 0; first < columns.size(); first += kAtOnce) {
    const auto some = columns.subspan(first, std::min(kAtOnce, columns.size() - first));
    const std::size_t ahead = kFetched / some.size();
    for (std::size_t t = 0; t < length; ++t) {
      const SliceView now = slices[t];
      const SliceView later = slices[std::min(t + ahead, length - 1)];
      for (std::size_t i = 0; i < some.size(); ++i) {
        later.prefetch(some[i]);
        series[i * length + t] = now[some[i]];
      }
    }
    for (std::size_t i = 0; i < some.size(); ++i) {
      visit(first + i, std::span(series).subspan(i * length, length));
    }
  }
}

}  // namespace comove
