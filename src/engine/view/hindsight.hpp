#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "view/window.hpp"

namespace comove {

/// Remembers the places that have lately left a view's window, to tell how closely a few
/// instruments moved together in earlier windows, whether or not they were a group then.
class Hindsight {
 public:
  static constexpr std::size_t kMostPlaces = 120;
  static constexpr std::size_t kMostMembers = 32;

  /// The window has moved on from `last` by `shift` places, which are fewer than it has.
  void move_on(const Window& last, const Window& next, std::size_t shift);

  struct Figures {
    /// For each of the ages asked for, as far as enough places are known.
    std::vector<double> mean_correlations;
    /// Whether every pair reaches the threshold in the present window.
    bool is_clique = false;
  };

  /// Of 2 to kMostMembers slots, in the windows that ended `ages` places before `window`, which is
  /// the last that it moved to. The ages rise. An earlier window has the present one's caps, and
  /// lacks the places that are not remembered.
  Figures look_back(const Window& window, std::span<const Vertex> members,
                    std::span<const std::size_t> ages) const;

 private:
  /// Oldest first. The last is just before the window.
  std::deque<Place> places_;
  /// By slot: how many of those, from the oldest on, left before its holder came. Its column may
  /// have been another instrument's in them.
  std::vector<std::uint8_t> foreign_;
};

}  // namespace comove
