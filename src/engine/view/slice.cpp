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

SlicePtr Slice::make(std::vector<std::int32_t> returns, std::span<const std::uint64_t> keys,
                     bool may_be_narrow) {
  const std::span<const std::int32_t> all = returns;
  const std::int32_t largest = largest_size(all);
  if (largest == 0) return zero();
  auto slice = std::make_shared<Slice>();
  slice->largest_ = largest;
  std::tie(slice->market_, slice->hash_, slice->moves_) = vectorised([=] {
    std::int64_t market = 0;
    std::uint64_t hash = 0;
    std::uint32_t moves = 0;
    for (std::size_t i = 0; i < all.size(); ++i) {
      market += all[i];
      moves += all[i] != 0 ? 1 : 0;
      hash ^= mix(keys[i] + all[i]) & -static_cast<std::uint64_t>(all[i] != 0);
    }
    return std::tuple{market, hash, moves};
  });
  if (may_be_narrow && slice->moves_ * kSparseCost >= std::ssize(all) && slice->make_narrow(all)) {
    return slice;
  }
  const std::size_t dense = vectorised([=] { return dense_length(all); });
  for (std::uint32_t i = dense; i < all.size(); ++i) {
    if (all[i] != 0) slice->sparse_.emplace_back(Column{i}, all[i]);
  }
  returns.resize(dense);
  returns.shrink_to_fit();
  slice->dense_ = std::move(returns);
  return slice;
}

/// Returns false, and does nothing, if too many would be in the list.
bool Slice::make_narrow(std::span<const std::int32_t> returns) {
  std::vector<std::int16_t> narrow(returns.size());
  const std::int64_t listed = vectorised([returns, out = narrow.data()] {
    std::uint32_t count = 0;
    for (std::size_t i = 0; i < returns.size(); ++i) {
      const bool fits = std::abs(returns[i]) <= INT16_MAX;
      out[i] = fits ? static_cast<std::int16_t>(returns[i]) : kListed;
      count += fits ? 0 : 1;
    }
    return count;
  });
  if (listed * kSparseCost > std::ssize(returns)) return false;
  for (std::uint32_t i = 0; std::ssize(sparse_) < listed; ++i) {
    if (narrow[i] == kListed) sparse_.emplace_back(Column{i}, returns[i]);
  }
  narrow_ = std::move(narrow);
  return true;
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
  if (strays == 0 && highest < narrow_.size()) {
    const std::uint32_t first = index(columns.front());
    vectorised([out, in = std::span(narrow_).subspan(first, columns.size())] {
      for (std::size_t i = 0; i < in.size(); ++i) out[i] = in[i];
    });
    for (const auto& [column, value] : sparse_) {
      if (index(column) - first < columns.size()) out[index(column) - first] = value;
    }
    return;
  }
  if (highest >= dense.size()) {
    for (const Column column : columns) *out++ = (*this)[column];
    return;
  }
#pragma GCC unroll 8
  for (const Column column : columns) *out++ = dense[index(column)];
}

SliceView::SliceView(const Slice& slice)
    : slice_(&slice),
      array_(slice.is_narrow() ? static_cast<const void*>(slice.narrow_.data())
                               : slice.dense_.data()),
      dense_(slice.dense_.size()),
      narrow_(slice.narrow_.size()) {}

void SliceView::prefetch() const {
  constexpr std::uint32_t kMost = 1024;
  hwy::Prefetch(slice_);
  const std::size_t bytes = 4 * std::min(dense_, kMost) + 2 * std::min(narrow_, kMost);
  for (std::size_t at = 0; at < bytes; at += 64)
    hwy::Prefetch(static_cast<const char*>(array_) + at);
}

/// For a column beyond `dense_`.
std::int32_t Slice::find_rest(Column column) const {
  if (index(column) < narrow_.size() && narrow_[index(column)] != kListed) {
    return narrow_[index(column)];
  }
  const auto found =
      std::ranges::lower_bound(sparse_, column, {}, &std::pair<Column, std::int32_t>::first);
  return found != sparse_.end() && found->first == column ? found->second : 0;
}

void read_series(std::span<const SliceView> slices, std::span<const Column> columns,
                 absl::FunctionRef<void(std::size_t, std::span<std::int32_t>)> visit) {
  // Every return is a cache miss, so those of several columns and slices are fetched at once.
  constexpr std::size_t kAtOnce = 64;
  constexpr std::size_t kFetched = 64;
  const std::size_t length = slices.size();
  std::vector<std::int32_t> series(std::min(kAtOnce, columns.size()) * length);
  for (std::size_t first = 0; first < columns.size(); first += kAtOnce) {
    const auto some = columns.subspan(first, std::min(kAtOnce, columns.size() - first));
    const std::size_t ahead = 2 + kFetched / some.size();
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
