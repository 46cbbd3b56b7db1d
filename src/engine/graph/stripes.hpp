#pragma once

#include <cstdint>

#include "graph/graph.hpp"

namespace comove {

/// A pair of vertices belongs to the row of the greater one. Rows are dealt out to the stripes in
/// bands of this many, in turn, so the stripes stay level and no pair moves when instruments join.
inline constexpr Vertex kBandRows = 8;

/// One of `count` disjoint sets of rows. The default is all of them.
struct StripeId {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  constexpr bool has_row(Vertex row) const { return row / kBandRows % count == index; }

  /// The first row of the stripe's `band`-th band.
  constexpr Vertex first_row(std::uint32_t band) const {
    return (band * count + index) * kBandRows;
  }
};

}  // namespace comove
