#pragma once

#include <cmath>
#include <cstdint>
#include <span>

#include "view/slice.hpp"

/// From returns to the changes of price that people read. spec/arithmetic.md defines them.
namespace comove {

/// 10^7 times the logarithm of the ratio of two prices. Unlike returns, these add up over steps.
using Growth = std::int64_t;

/// Up to this size a return and its growth round to the same number. Nearly all are this small.
inline constexpr std::int32_t kGrowthAlike = 80'000;

/// Of the two prices behind a one-step return or a gap.
inline Growth growth_of(std::int32_t step_return) {
  if (-kGrowthAlike <= step_return && step_return <= kGrowthAlike) [[likely]] {
    return step_return;
  }
  // A return at the limit was rounded to it, since no price is 0.
  const double size = std::fmin(std::fabs(step_return), kWholeReturnLimit - 0.5);
  return std::llround(kWholeReturnLimit *
                      std::atanh(std::copysign(size, step_return) / kWholeReturnLimit));
}

/// A change of price as a share of the earlier price, in basis points. Never under -10,000.
double move_bp(Growth growth);

/// The median of the members' moves, which one split or collapse cannot set. Two members have no
/// middle, so theirs is that of the one whose price changed by the smaller factor. 0 for none.
/// Reorders `members`, in time proportional to their number.
double group_move_bp(std::span<Growth> members);

}  // namespace comove
