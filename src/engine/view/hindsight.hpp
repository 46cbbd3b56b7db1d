#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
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

  /// The `length` places that end `age` places before the window does, or as many as are known.
  struct Stretch {
    std::size_t age = 0;
    std::size_t length = 0;
  };
  enum class Steps {
    kAsTheyAre,
    /// A step in which the whole market moved more than usual, as at an opening bell, is scaled
    /// down to a usual one.
    kEvened,
    /// Each member's outliers are then cut too, so that heavy tails stray little more than normal
    /// ones.
    kTamed,
  };

  /// Of two or more gathered slots, with the caps that they have in the window. Empty if under half
  /// of the stretch is known, or they hardly traded in it.
  std::optional<double> mean_correlation(std::span<const Vertex> members, Stretch stretch,
                                         Steps steps = Steps::kAsTheyAre) const;

  /// How many places before the window it has.
  std::size_t remembered() const { return places_.size(); }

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
  void follow_market(const Window& window);

  /// Oldest first. The last is just before the window.
  std::deque<Place> places_;
  /// By slot: how many of those, from the oldest on, left before its holder came. Its column may
  /// have been another instrument's in them.
  std::vector<std::uint8_t> foreign_;
  std::map<Vertex, Trace> traces_;
  /// By place, as a trace is: the market's return, and how much a typical instrument moved.
  std::vector<double> market_;
  std::vector<double> loudness_;
  double usual_loudness_ = 0;
  /// The Window::position() that their last values belong to.
  std::uint64_t position_ = 0;
};

}  // namespace comove
