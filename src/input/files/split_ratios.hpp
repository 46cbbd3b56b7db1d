#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>

#include "files/read_options.hpp"

/// A ratio is of new shares for one, and a change is a price over the one before it.
namespace comove {

/// How far apart two sources may date one split.
inline constexpr std::chrono::days kSameSplit{30};

inline double log_size(double ratio) { return std::abs(std::log(ratio)); }

/// Whether two ratios are further apart than rounding makes them.
inline bool differ(double one, double other) { return log_size(one / other) > std::log(1.02); }

/// What is left of a change once a split is taken out.
inline double rest_of(double change, double ratio) { return log_size(change * ratio); }

/// Whether the split explains more of the change than it leaves, and leaves no jump of its own.
inline bool follows_split(double change, double ratio) {
  const double rest = rest_of(change, ratio);
  return rest < log_size(change) && rest < std::max(log_size(ratio) / 2, std::log(kLeastJump));
}

}  // namespace comove
