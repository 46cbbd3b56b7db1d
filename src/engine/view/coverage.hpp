#pragma once

#include <algorithm>

#include "view/window.hpp"

namespace comove {

/// Whether a residual view can show nothing for want of factors: it has no table, or has had no
/// residual from it in a whole window in which enough instruments for a group were moving.
inline bool lacks_factors(const Window& window) {
  if (!window.view().residual()) return false;
  const auto is_blank = [](const Place& place) { return place.returns->is_zero(); };
  return window.step().factors_from() == 0 ||
         (std::ranges::all_of(window.places(), is_blank) &&
          window.count_moving() >= window.settings().min_size());
}

}  // namespace comove
