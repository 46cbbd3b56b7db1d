#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "measure/line.hpp"
#include "measure/pages.hpp"
#include "view/exact.hpp"
#include "view/window.hpp"

namespace comove {

/// How many places `to` lies after `from`, if it is at most `most` and they share the others.
std::optional<std::size_t> places_between(const Window& from, const Window& to, std::size_t most);

/// A window's returns with each slot's side by side, and the last few steps that led to them.
///
/// A Window keeps its returns a version at a time, which suits a step but not a pair. Here a pair's
/// exact correlation takes two short reads. Floats hold the returns exactly, as none passes 2^24.
class SlotSeries {
 public:
  /// The returns that one step brought, and those that it pushed out.
  struct Step {
    SlotValues entering;
    SlotValues leaving;
  };

  /// Moves to a window that has no fewer slots than the last. If it is at most `max_steps` places
  /// later on the same Tape, and few slots have changed, it adds to steps() and returns true.
  /// Otherwise it starts afresh.
  bool move_to(WindowPtr window, std::size_t max_steps, Crew& crew);

  const Window& window() const { return *window_; }
  const WindowPtr& shared_window() const { return window_; }
  std::size_t tiles() const { return eligible_.size(); }

  /// Oldest first. The last leads to window().
  const std::vector<Step>& steps() const { return steps_; }
  void keep_last_steps(std::size_t count);

  /// The slots whose series the last move replaced, for a new holder or a new cap, in rising order.
  /// Their values in steps() are 0.
  std::span<const Vertex> replaced() const { return replaced_; }

  /// A slot's returns, as a ring: that of the window's place t is at index(t). The slots follow
  /// each other, stride() apart, up to the end of the last tile.
  const float* of(Vertex v) const { return returns_.as<float>() + v * stride_; }
  std::size_t index(std::size_t t) const { return (oldest_ + t) % window_->length(); }
  std::size_t stride() const { return stride_; }
  void prefetch(Vertex v) const;

  const Loading& loading(Vertex v) const { return loadings_[v]; }

  /// A bit for each slot of the tile that can have edges: it has moved enough, and has variance.
  std::uint64_t eligible(std::size_t tile) const { return eligible_[tile]; }
  bool is_eligible(Vertex v) const { return (eligible_[v / kTile] >> v % kTile & 1) != 0; }

  /// Exact.
  double sum_of_products(Vertex a, Vertex b) const;

  /// The exact sum of products of few[i] and many[j], at [i][j].
  std::vector<Line<double>> sums_of_products(std::span<const Vertex> few,
                                             const Line<Vertex>& many) const;

  /// Whether two eligible slots' correlation reaches the window's threshold. Exact.
  bool are_linked(Vertex a, Vertex b) const;
  bool are_linked(Vertex a, Vertex b, double products) const;
  /// The same for many, and quicker if their first slots are few. Returns those that are linked,
  /// which it has moved to the front.
  std::span<const Edge> keep_linked(std::span<Edge> pairs) const;
  /// Their correlation less the threshold, in floating point.
  float excess(Vertex a, Vertex b, double products) const;

  /// The bits of those of the `chosen` among `rows` that are linked with `v`. Any may be
  /// ineligible.
  std::uint64_t linked_among(std::span<const Vertex> rows, std::uint64_t chosen, Vertex v) const;

 private:
  std::optional<bool> link_unless_near(Vertex a, Vertex b, double products, double error) const;
  float* ring(Vertex v) { return returns_.as<float>() + v * stride_; }
  void grow();
  void take_tile(std::size_t tile, std::size_t steps);
  void take_replaced(std::span<const Vertex> slots);
  void copy_places(Vertex first, Vertex end);

  WindowPtr window_;
  std::size_t stride_ = 0;
  std::size_t oldest_ = 0;
  Pages returns_;
  std::vector<Step> steps_;
  std::vector<Vertex> replaced_;
  std::vector<Loading> loadings_;
  std::vector<std::uint64_t> eligible_;
};

}  // namespace comove
