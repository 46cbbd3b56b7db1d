#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

namespace comove {

/// The bound on the numbers that are correlated, which keeps their sums of products exact. As a
/// return it is 10%.
inline constexpr std::int32_t kReturnLimit = 1'000'000;

/// The bound on any one-step return: a change is under 200% of the mean of its two prices.
inline constexpr std::int32_t kWholeReturnLimit = 20'000'000;

/// An instrument's place in the slices of one Tape. Unlike a slot, it means nothing to another
/// node.
enum class Column : std::uint32_t {};
constexpr std::uint32_t index(Column column) { return static_cast<std::uint32_t>(column); }

/// The column of a vacant slot. Its returns are always 0.
inline constexpr Column kNoColumn{0};

/// The greatest size of these returns, or 0.
std::int32_t largest_size(std::span<const std::int32_t> returns);

class Slice;
using SlicePtr = std::shared_ptr<const Slice>;

/// Every instrument's return at one version, whether or not it holds a slot.
///
/// The lower columns are an array and the rest a sorted list of the returns that are not 0. So a
/// burst of junk, which leaves a few live columns far above the others, costs no lasting space.
/// The array of a *narrow* slice has 16 bits for each, and leaves the few larger ones to the list.
class Slice {
 public:
  /// The one slice whose returns are all 0.
  static const SlicePtr& zero();

  /// `returns` and the symbols' `keys` are by column. Gives zero() if every return is 0. It is
  /// narrow only if it may be, and most returns fit.
  static SlicePtr make(std::vector<std::int32_t> returns, std::span<const std::uint64_t> keys,
                       bool may_be_narrow = false);

  bool is_zero() const { return largest_ == 0; }
  bool is_narrow() const { return !narrow_.empty(); }

  std::int32_t operator[](Column column) const {
    return index(column) < dense_.size() ? dense_[index(column)] : find_rest(column);
  }

  /// Writes the returns of these columns to `out`.
  void read(std::span<const Column> columns, std::int32_t* out) const;

  /// The returns of the lower columns, and those of the others that are not 0, in rising order.
  /// These two are not for a narrow slice.
  std::span<const std::int32_t> dense() const { return dense_; }
  std::span<const std::pair<Column, std::int32_t>> sparse() const { return sparse_; }

  /// Calls `visit(column, return)` for every return that is not 0.
  void for_each_move(auto&& visit) const {
    for (std::uint32_t i = 0; i < dense_.size(); ++i) {
      if (dense_[i] != 0) visit(Column{i}, dense_[i]);
    }
    for (std::uint32_t i = 0; i < narrow_.size(); ++i) {
      if (narrow_[i] != 0 && narrow_[i] != kListed) visit(Column{i}, std::int32_t{narrow_[i]});
    }
    for (const auto& [column, value] : sparse_) visit(column, value);
  }

  /// How many returns are not 0.
  std::uint32_t moves() const { return moves_; }

  /// The sum of the returns.
  std::int64_t market() const { return market_; }

  /// The greatest size of a return.
  std::int32_t largest() const { return largest_; }

  /// A hash of the returns with their symbols: this version's share in a window's digest.
  std::uint64_t hash() const { return hash_; }

 private:
  friend class SliceView;

  /// Stands in the narrow array for a return that is in the list.
  static constexpr std::int16_t kListed = INT16_MIN;

  bool make_narrow(std::span<const std::int32_t> returns);
  std::int32_t find_rest(Column column) const;

  std::uint64_t hash_ = 0;
  std::vector<std::int32_t> dense_;
  std::vector<std::int16_t> narrow_;
  std::vector<std::pair<Column, std::int32_t>> sparse_;
  std::int64_t market_ = 0;
  std::int32_t largest_ = 0;
  std::uint32_t moves_ = 0;
};

/// Reads a slice, which it borrows, with one cache miss the fewer.
class SliceView {
 public:
  SliceView() : SliceView(*Slice::zero()) {}
  explicit SliceView(const Slice& slice);

  std::int32_t operator[](Column column) const {
    const std::uint32_t i = index(column);
    if (i < dense_) return static_cast<const std::int32_t*>(array_)[i];
    const std::int16_t x =
        i < narrow_ ? static_cast<const std::int16_t*>(array_)[i] : Slice::kListed;
    return x != Slice::kListed ? x : slice_->find_rest(column);
  }

  /// Starts to fetch one return, or the first thousand.
  void prefetch(Column column) const {
    const std::size_t byte =
        4 * std::min(index(column), dense_) + 2 * std::min(index(column), narrow_);
    __builtin_prefetch(static_cast<const char*>(array_) + byte);
  }
  void prefetch() const;

 private:
  const Slice* slice_;
  const void* array_;
  /// The array's size, in the one of these that fits its kind.
  std::uint32_t dense_;
  std::uint32_t narrow_;
};

/// Gives `visit` the index of each column in turn, with a copy of its returns in those slices.
void read_series(std::span<const SliceView> slices, std::span<const Column> columns,
                 absl::FunctionRef<void(std::size_t, std::span<std::int32_t>)> visit);

}  // namespace comove
