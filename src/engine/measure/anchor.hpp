#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "measure/kernel.hpp"
#include "measure/slot_series.hpp"

namespace comove {

/// What the cells of a block mean, and how they lead to a later window's edges.
///
/// An anchor holds each slot's Loading in one window. With `products` for a pair's sum of products
/// in that window, the pair's cell holds its correlation less the threshold:
///
///     cell = (products - a.mean * b.mean - a.market * b.market) / (a.spread * b.spread)
///            - threshold
///
/// That can be solved for `products`, to which the steps since then add and from which they take.
/// A pair is an edge now if what results is at least the same three products of today's loadings.
/// So its margin is its cell and a short sum of products, of one value for each of the two slots.
/// Nothing is ever added to a cell, so its error does not grow, and terms() bounds it.
class Anchor {
 public:
  /// For the window that `series` is at. `position` is the caller's count of steps.
  Anchor(const SlotSeries& series, std::uint64_t position);

  std::uint64_t position() const { return position_; }

  /// Works out a block's cells. `series` is still at this anchor's window.
  void fill(std::span<Line<std::int8_t>> cells, const Line<Vertex>& rows,
            const SlotSeries& series) const;

  /// Makes room for new slots, and takes today's loadings for those that `series` has replaced. As
  /// their past steps are 0, cells_for() their sums of today then makes the equation above true.
  void follow(const SlotSeries& series);

  struct Loadings {
    Line<float> mean, market, spread;
  };
  Loadings loadings_of(const Line<Vertex>& slots) const;
  Loadings loadings_of_tile(std::size_t tile) const;

  /// The cells for the pairs of `a` with each of `others`, from their exact sums of `products`.
  /// Sets the bit in `beyond` of each pair that no cell can hold.
  Line<std::int8_t> cells_for(Vertex a, const Loadings& others, const Line<double>& products,
                              std::uint64_t& beyond) const;

  /// The terms of the margins in the window of `now`, which `series` is at.
  std::vector<kernel::Term> terms(const Anchor& now, const SlotSeries& series) const;

 private:
  void take_loading(const SlotSeries& series, Vertex v);

  std::uint64_t position_;
  float threshold_;
  /// What the cells take for the threshold. It is less if a correlation of -1 would not fit them.
  float centre_;
  bool has_market_ = false;
  SlotValues mean_;
  SlotValues market_;
  SlotValues spread_;
};

}  // namespace comove
