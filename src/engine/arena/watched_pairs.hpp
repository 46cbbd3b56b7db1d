#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "arena/sweep.hpp"

namespace comove {

/// Carries a sweep over to the next few windows, without its hundreds of millions of products.
///
/// The sweep is made between two closes, with a margin. What the steps since have done to a pair is
/// a short sum (Drift). It is added to each weak pair that it may have brought to the threshold.
/// The other pairs had the margin to spare, and only one of two slots that have both drifted far
/// can have lost that. Whatever is left in doubt is settled from the returns, so the answers are
/// exact.
class WatchedPairs {
 public:
  /// In a window of 300, an ordinary step uses up about a tenth of it.
  static constexpr float kMargin = 0.03F;

  /// After more steps the ranking has changed enough to cost the group a member.
  static constexpr std::size_t kMostSteps = 8;

  /// `swept` has that margin, and is of the window that `series` is at. Pairs that are not measured
  /// are settled from the returns in every later window.
  WatchedPairs(const SlotSeries& series, Swept swept);

  /// As Swept::measure(), if `series` is still at the sweep's window.
  void measure(const SlotSeries& series, Crew& crew, const std::stop_token& stop = {});

  /// The missing edges among the swept slots, in the window that `series` is at. Those that have
  /// jumped or have been replaced are strays. Empty if the window is not a little later, or if too
  /// much has changed.
  std::optional<NearClique> near_clique(const SlotSeries& series, Crew& crew);

  /// Whether a new sweep should begin at this window. It wears as slots drift.
  bool is_due(const Window& window) const;

 private:
  Swept swept_;
  /// The window of the sweep, and each place's loading in it.
  WindowPtr window_;
  std::vector<Loading> loadings_;
  bool is_measured_ = false;
  bool is_worn_ = false;
};

}  // namespace comove
