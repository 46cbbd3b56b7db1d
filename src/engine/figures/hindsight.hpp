#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "view/window.hpp"

namespace comove {

/// Remembers the places that have lately left a view's window, to tell how closely a few
/// instruments moved together in earlier windows, whether or not they were a group then.
class Hindsight {
 public:
  static constexpr std::size_t kMostPlaces = Window::kMostBefore;

  /// Moves to any window. It forgets all unless that shares places with the last.
  void move_to(const WindowPtr& window);
  const Window& window() const { return *window_; }

  /// Brings its copies of these slots' returns up to the window, so that it can be asked of them.
  void gather(std::span<const Vertex> slots);

  /// The same, and makes room, so that the next gather() of these only adds their new places.
  void prepare(std::span<const Vertex> slots);

  /// A gathered slot's returns in the window.
  const std::int32_t* in_window(Vertex v) const {
    return returns_of(v).last(window_->length()).data();
  }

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

  /// Whether a gathered slot stood still at so many known places in a row at which others moved,
  /// and for far longer than it usually does.
  bool was_halted(Vertex v, std::size_t least_places) const;

  /// How many places before the window it has.
  std::size_t remembered() const { return places_.size(); }

  /// Whether all their pairs reach the threshold in the window, in floating point.
  bool is_clique(std::span<const Vertex> members) const;

 private:
  /// One slot's returns over `places_` and the window. Reading them afresh misses the cache at
  /// every place.
  struct Trace {
    /// 0 until it has been read.
    std::int32_t cap = 0;
    /// The Window::position() that its last return belongs to.
    std::uint64_t position = 0;
    /// It may begin with a few that are older.
    std::vector<std::int32_t> returns;
  };

  std::size_t length() const { return places_.size() + window_->length(); }
  const Place& place_at(std::size_t t) const {
    return t < places_.size() ? places_[t] : window_->places()[t - places_.size()];
  }
  std::span<const std::int32_t> returns_of(Vertex v) const {
    return std::span(traces_.at(v).returns).last(length());
  }
  void move_on(const Window& last, std::size_t shift);
  void read_afresh(std::span<const Vertex> slots);
  bool follow_market();

  WindowPtr window_;
  /// Oldest first. The last is just before the window.
  std::deque<Place> places_;
  /// By slot: how many of those, from the oldest on, left before its holder came. Its column may
  /// have been another instrument's in them.
  std::vector<std::uint8_t> foreign_;
  absl::flat_hash_map<Vertex, Trace> traces_;
  /// By place, as a trace is: the market's return, and how much a typical instrument moved.
  std::vector<double> market_;
  std::vector<double> loudness_;
  /// Those of the latter that are not 0, in rising order.
  std::vector<double> heard_;
  /// The Window::position() that their last values belong to.
  std::uint64_t position_ = 0;
};

}  // namespace comove
