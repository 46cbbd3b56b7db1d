#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "measure/slot_series.hpp"

namespace comove {

/// What a few steps have done to the pairs among some slots, which are named by their places.
///
/// A pair's *excess* is its covariance less what the threshold asks, with each slot's earlier
/// spread as its unit. It is linked while that is not below 0. The excess has since changed by
///
///     E.E' - L.L' + M.M' - N.N' - threshold * (t t' - 1)
///
/// where E and L are the returns that entered and left, M and N the old and the new loadings on the
/// mean and the market, and t the new spread.
class Drift {
 public:
  /// The window that `series` is at is `steps` places after `from`, in which the slots had these
  /// loadings. One whose size is over `most_size`, or whose series does not go on, is a *stray*.
  Drift(const Window& from, std::span<const Loading> loadings, std::span<const Vertex> slots,
        const SlotSeries& series, std::size_t steps, float most_size, Crew& crew);

  /// They rise. Nothing below holds for them.
  const std::vector<Vertex>& strays() const { return strays_; }

  /// No pair has fallen by more than the sum of its two.
  float most_fall(Vertex place) const { return most_falls_[place]; }

  /// Within the sum of the two errors.
  float change(Vertex a, Vertex b) const;
  float error(Vertex place) const { return errors_[place]; }

  /// The pairs are looked through in this many parts, which may be taken at once.
  std::size_t parts() const { return count_tiles(by_size_.size()); }
  /// The pairs of a part that may have fallen by `fall`, with the later place first. It ends early
  /// once it has more than `most`.
  std::vector<Edge> fallen(std::size_t part, float fall, std::size_t most) const;
  /// How many pairs that looks at, in all parts together.
  std::size_t count_looks(float fall) const;

 private:
  std::span<const Vertex> larger(std::size_t part, float fall) const;
  void sort_by_size(std::span<const float> sizes, float most_size);

  float threshold_;
  /// By place, `width_` values. The products of the first `added_` are added, and the rest taken.
  std::size_t added_;
  std::size_t width_;
  std::vector<float> terms_;
  std::vector<float> errors_;
  std::vector<float> most_falls_;
  /// The places but the strays, the furthest drifted first, and a bound on the size of each.
  std::vector<Vertex> by_size_;
  std::vector<float> sizes_;
  std::vector<Vertex> strays_;
};

}  // namespace comove
