#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "figures/cohesion.hpp"
#include "view/window.hpp"

namespace comove {

/// How many of a view's periods a recent move can span.
inline constexpr std::size_t kMovePeriods = 3;
/// A window of fewer periods has no moves.
inline constexpr std::size_t kPeriodsForAMove = 12;

/// Measures groups' moves in one window, in the standard deviations of that time of day.
class RecentMoves {
 public:
  /// `window` must outlive this.
  explicit RecentMoves(const Window& window);

  /// How many earlier days tell the time of day. If none, the moves rest on the window alone.
  std::uint32_t days() const { return days_; }

  /// The move over the last one to kMovePeriods periods, whichever is furthest from usual. Of the
  /// earlier places, those that are `idle` do not count. Empty if too few do, or if the group is
  /// only a trace of the opening bell.
  std::optional<double> of(const Cohesion& group, std::size_t size,
                           const std::vector<bool>& idle) const;

 private:
  bool is_bell(Version version) const;
  double selection_variance(std::span<const double> scaled, const std::vector<bool>& idle) const;

  const Window& window_;
  std::uint32_t days_ = 0;
  /// By place, the market's usual size of return, and 1 over that. Empty without days.
  std::vector<double> scales_;
  std::vector<double> weights_;
};

}  // namespace comove
