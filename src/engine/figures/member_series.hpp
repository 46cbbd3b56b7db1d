#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "figures/hindsight.hpp"
#include "measure/slot_series.hpp"

namespace comove {

/// The returns of some groups' members over one window, each member's side by side.
///
/// A window is stored a version at a time, so reading one member misses the cache at every step.
/// This borrows what a SlotSeries of an earlier window has of them, and copies only the rest. Its
/// sums are the same to the bit either way.
class MemberSeries {
 public:
  /// The window and `held` are borrowed. That may be null, or at any window.
  MemberSeries(const Window& window, std::span<const Clique> groups,
               const SlotSeries* held = nullptr, Crew& crew = Crew::alone());

  /// Borrows them all from a hindsight that has gathered them, in its window.
  explicit MemberSeries(const Hindsight& hindsight)
      : window_(hindsight.window()), hindsight_(&hindsight), known_(window_.length()) {}

  const Window& window() const { return window_; }

  /// By place, the market's return. Empty unless the view is market-neutral.
  std::span<const double> market() const { return market_; }

  /// By place: the sum of the members' returns, each times its weight.
  std::vector<double> weighted_sum(std::span<const Vertex> members,
                                   std::span<const double> weights) const;

 private:
  static std::vector<double> market_of(const Window& window);
  bool is_held(Vertex v) const;
  void copy(Crew& crew);
  const float* ring_of(Vertex v) const;

  const Window& window_;
  std::vector<double> market_ = market_of(window_);
  const SlotSeries* held_ = nullptr;
  const Hindsight* hindsight_ = nullptr;
  /// The rings have this many of the window's first places, and its oldest at `oldest_`.
  std::size_t known_;
  std::size_t oldest_ = 0;
  /// The members that are not held, in rising order, and their rings.
  std::vector<Vertex> copied_;
  std::vector<float> copies_;
};

}  // namespace comove
