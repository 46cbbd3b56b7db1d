#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "view/window.hpp"

namespace comove {

/// Remembers the places that have lately left a view's window, to tell how closely a few
/// instruments moved together in earlier windows, whether or not they were a group then.
class Hindsight {
 public:
  static constexpr std::size_t kMostPlaces = 120;

  /// The window has moved on from `last` by `shift` places, which are fewer than it has.
  void move_on(const Window& last, const Window& next, std::size_t shift);

  /// Brings its copies of these slots' returns up to `window`, which is the last that it moved to,
  /// and drops all others. Several threads may then ask about them at once.
  void gather(const Window& window, std::span<const Vertex> slots, Crew& crew = Crew::alone());

  /// Of two or more gathered slots, in the windows that ended `ages` places before `window`,
  /// as far as enough places are known. The ages rise. An earlier window has the present one's
  /// caps, and lacks the places that are not remembered.
  std::vector<double> mean_correlations(const Window& window, std::span<const Vertex> members,
                                        std::span<const std::size_t> ages) const;

  /// Whether all their pairs reach the threshold in `window`, in floating point.
  bool is_clique(const Window& window, std::span<const Vertex> members) const;

 private:
  /// One slot's returns over `places_` and the window. Reading them afresh misses the cache at
  /// every place.
  struct Trace {
    std::uint64_t key = 0;
    std::int32_t cap = 0;
    /// The Window::position() that its last return belongs to.
    std::uint64_t position = 0;
    std::vector<std::int32_t> returns;
  };

  const Place& place_at(const Window& window, std::size_t t) const {
    return t < places_.size() ? places_[t] : window.places()[t - places_.size()];
  }
  void update(Trace& trace, const Window& window, Vertex v) const;
  std::vector<double> market(const Window& window) const;

  /// Oldest first. The last is just before the window.
  std::deque<Place> places_;
  /// By slot: how many of those, from the oldest on, left before its holder came. Its column may
  /// have been another instrument's in them.
  std::vector<std::uint8_t> foreign_;
  std::map<Vertex, Trace> traces_;
};

}  // namespace comove
