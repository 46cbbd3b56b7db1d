#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "view/window.hpp"

namespace comove {

/// How many of a view's periods a recent move can span.
inline constexpr std::size_t kMovePeriods = 3;
/// A window of fewer periods has no moves.
inline constexpr std::size_t kPeriodsForAMove = 12;

/// By place, what takes the time of day out of a series in this window: 1 over the market's usual
/// size of return. Empty if no earlier day tells that for the window's version.
std::vector<double> time_of_day_weights(const Window& window);

/// The move over the last one to kMovePeriods periods, whichever is furthest from usual, in the
/// standard deviations that the series had before them. Each value is a return over `horizon`
/// steps. Of the earlier places, those that are `idle` do not count. Empty if too few do.
/// The values are first multiplied by their `weights`, if there are any.
std::optional<double> recent_move(std::span<const double> series, std::size_t horizon,
                                  const std::vector<bool>& idle,
                                  std::span<const double> weights = {});

}  // namespace comove
