#pragma once

#include <algorithm>
#include <boost/core/noinit_adaptor.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "view/slice.hpp"

namespace comove {

/// Exact sums over the window of one series x.
struct Moments {
  std::int64_t sum = 0;
  std::int64_t squares = 0;
  /// Of x times the market.
  __int128_t with_market = 0;
};

/// A return as a window with this cap has it. A series that would pass kReturnLimit is given in a
/// coarser unit, to which no correlation is sensitive.
inline std::int32_t within_cap(std::int32_t value, std::int32_t cap) {
  constexpr std::int32_t kCoarser = kWholeReturnLimit / kReturnLimit;
  const std::int32_t x = std::min(std::max(value, -cap), cap);
  return cap <= kReturnLimit ? x : (x + (x < 0 ? -kCoarser : kCoarser) / 2) / kCoarser;
}

/// Replaces each return with what within_cap() makes of it.
void cap_all(std::span<std::int32_t> returns, std::int32_t cap);

/// Into how many stretches a window is cut to tell where its instruments traded.
inline std::uint32_t count_stretches(std::uint32_t length) {
  return std::max(length / 10, std::min(length, 10U));
}

/// What a window knows of each slot without reading its returns. Each figure has an array of its
/// own, so that a step is a few short vector loops from one window's sums to the next's.
class SlotSums {
 public:
  /// Of a window of `length` places. It has no slots yet.
  SlotSums(std::uint32_t length, bool with_market) : length_(length), with_market_(with_market) {}

  /// The same in shape, with no values. Every slot's are to be set by the two slides.
  SlotSums blank() const;

  /// New slots are as in a window of zeros.
  void resize(std::size_t slots);
  std::size_t size() const { return sum_.size(); }

  Moments moments(std::size_t v) const {
    return {sum_[v], squares_[v],
            with_market_ ? __int128_t{market_high_[v]} * kMarketBase + market_low_[v] : 0};
  }
  std::uint32_t moves(std::size_t v) const { return moves_[v]; }
  std::int64_t price_change(std::size_t v) const { return price_change_[v]; }

  /// Whether it has never stood still for as long as a stretch of the window.
  bool is_lively(std::size_t v) const { return lively_[v] > length_ - shortest_stretch(); }

  /// How many slots have at least this many moves.
  std::size_t count_moving(std::uint32_t least) const;

  /// The returns of some slots in a row at one place, and the market's there.
  struct Returns {
    std::span<const std::int32_t> values;
    std::int64_t market = 0;
  };

  /// Sets the slots from `first` on to what they are `before`, one step later. The first takes the
  /// returns that the window has, and the second those of one step.
  void slide_moments(const SlotSums& before, std::size_t first, Returns entering, Returns leaving);
  void slide_moves(const SlotSums& before, std::size_t first,
                   std::span<const std::int32_t> entering, std::span<const std::int32_t> leaving);

  /// Set one slot afresh from its whole series. `market` is the market's.
  void count_moments(std::size_t v, std::span<const std::int32_t> series,
                     std::span<const std::int64_t> market);
  void count_moves(std::size_t v, std::span<const std::int32_t> series);

  /// Sets each Moments::sum to 0, so that series are correlated about 0 and not about their means.
  void clear_means() { std::ranges::fill(sum_, 0); }

  void add_price_change(std::size_t v, std::int64_t growth) { price_change_[v] += growth; }

 private:
  template <typename T>
  using Array = std::vector<T, boost::noinit_adaptor<std::allocator<T>>>;

  /// The market's return is taken as two digits to this base, so that no sum needs over 64 bits.
  static constexpr std::int64_t kMarketBase = 1 << 24;

  std::uint16_t shortest_stretch() const { return length_ / count_stretches(length_); }
  void for_each_array(auto visit);

  std::uint32_t length_;
  bool with_market_;
  Array<std::int64_t> sum_;
  Array<std::int64_t> squares_;
  Array<std::int64_t> market_low_;
  Array<std::int64_t> market_high_;
  Array<std::int64_t> price_change_;
  Array<std::uint16_t> moves_;
  /// For how many places it has stood still, up to a stretch; and for how many, up to the window's
  /// length, that has been less than a stretch.
  Array<std::uint16_t> still_;
  Array<std::uint16_t> lively_;
};

}  // namespace comove
