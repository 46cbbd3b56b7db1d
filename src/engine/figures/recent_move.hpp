#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

namespace comove {

/// How many of a view's periods a recent move can span.
inline constexpr std::size_t kMovePeriods = 3;
/// A window of fewer periods has no moves.
inline constexpr std::size_t kPeriodsForAMove = 12;

/// The move over the last one to kMovePeriods periods, whichever is furthest from usual, in the
/// standard deviations that the series had before them. Each value is a return over `horizon`
/// steps. Of the earlier places, those that are `idle` do not count. Empty if too few do.
std::optional<double> recent_move(std::span<const double> series, std::size_t horizon,
                                  const std::vector<bool>& idle);

}  // namespace comove
