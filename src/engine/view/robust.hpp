#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>

#include "view/slice.hpp"

/// The caps of a robust view.
namespace comove {

/// Counts returns by their size, rounded up to a power of two. That is enough to find a median so
/// rounded, which seldom changes from one version to the next.
class SizeCounts {
 public:
  /// Adds a return, or with a `sign` of -1 takes it out. A return of 0 is not counted.
  void add(std::int32_t value, int sign) {
    if (value == 0) return;
    counts_[std::bit_width<std::uint32_t>(std::abs(value) - 1)] += sign;
    total_ += sign;
  }

  /// The median size, rounded up to a power of two. Of two middle ones it takes the smaller.
  std::int32_t median() const;

 private:
  std::array<std::uint32_t, std::bit_width<std::uint32_t>(kWholeReturnLimit) + 1> counts_{};
  std::uint32_t total_ = 0;
};

/// The bound on one instrument's returns, from their sizes over the window. It is at most `limit`.
std::int32_t robust_cap(const SizeCounts& sizes, std::int32_t limit);

/// The market's return in a robust view: the sum of one version's returns, each capped by the
/// median size in that version. It depends on that version alone, so it is computed once.
std::int64_t robust_market(const Slice& slice);

}  // namespace comove
