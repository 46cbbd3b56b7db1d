#pragma once

#include <cstddef>
#include <span>
#include <stop_token>
#include <vector>

#include "base/crew.hpp"
#include "measure/pages.hpp"
#include "measure/sum_kernel.hpp"
#include "view/exact.hpp"

namespace comove {

/// Tells exactly which pairs of a list's window reach its threshold, from four bytes for each.
///
/// It keeps each pair's sum of products over the *known* places, which are all but the newest. Each
/// slot's returns are scaled so that the sums fit 31 bits, and each product is rounded before it is
/// added. A place that leaves takes away just what it brought, so the sums never drift, and a step
/// costs the same whatever the window's length. The close adds the newest place without storing it.
/// It reads the upper half of each sum, the lower for the few pairs near the threshold, and the
/// returns for those within a millionth or so.
class PairSums {
 public:
  /// The squares at and below the diagonal, a band of rows after the other. Only a row's lesser
  /// columns have bits.
  using Links = std::vector<kernel::SquareBits>;
  static constexpr std::size_t first_square(std::size_t band) { return band * (band + 1) / 2; }

  /// All its windows have the same symbols. The crew is borrowed.
  explicit PairSums(Crew& crew) : crew_(crew) {}

  /// Moves to the known places of the window that is to follow `last`. It keeps what it has done if
  /// it is stopped.
  void prepare(const WindowPtr& last, const std::stop_token& stop) { move_to(last, 1, stop); }

  /// The linked pairs of any window.
  Links close(const WindowPtr& window);

 private:
  /// A place that enters the sums, or with a sign of -1 leaves them, with the caps of a window.
  struct Change {
    const Place* place;
    float sign;
    const Window* window;
  };
  using Terms = std::vector<kernel::Band<float>>;

  /// The slots whose sums are outdated: for a new cap, or because they must have another scale.
  struct Stale {
    std::vector<Vertex> recapped;
    std::vector<Vertex> unscaled;
  };

  kernel::Squares squares_of(std::size_t band) const;
  void move_to(const WindowPtr& window, std::ptrdiff_t first, const std::stop_token& stop);
  Stale find_stale(const Window& before, const Place& unknown);
  void set_scale(Vertex v, const Place& unknown);
  void start_afresh(const Place& unknown);
  void read(std::span<const Change> changes, Terms& terms) const;
  void apply(std::span<const Change> changes);
  void apply_to(std::span<const Vertex> slots, std::span<const Change> changes, bool replaces);
  void recap(std::span<const Vertex> slots, const Window& before, std::span<const Place> places);
  std::vector<kernel::Shares> find_shares(std::span<const Loading> loadings) const;
  double doubt_of(Vertex v, double roundings) const;
  bool are_linked(Vertex a, Vertex b, std::span<const Loading> loadings) const;

  Crew& crew_;
  WindowPtr window_;
  /// The sums are over the places of `window_` from the first of these to before the second.
  std::ptrdiff_t first_ = 0;
  std::ptrdiff_t end_ = 0;
  std::size_t bands_ = 0;
  Pages uppers_;
  Pages lowers_;
  /// By slot, up to the end of the last band. A slot whose sums mean nothing has 0.
  std::vector<float> scales_;
};

}  // namespace comove
