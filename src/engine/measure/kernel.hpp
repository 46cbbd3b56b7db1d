#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "graph/stripes.hpp"

/// The vector code behind PairSums, chosen at run time for the processor.
///
/// Sums of products are whole numbers below 2^53, so doubles hold them exactly, whatever the order
/// of the additions and whether or not they are fused. All arrays are aligned for any vector.
namespace comove::kernel {

/// A tile is a band's sums for this many columns, row after row: one word of edges a row.
inline constexpr std::size_t kTileColumns = 64;
inline constexpr std::size_t kTileSums = kBandRows * kTileColumns;

/// step_band() prefetches this many sums ahead, so that many must exist after a band's last.
inline constexpr std::size_t kLookAhead = 512;

/// What one version adds to the sums and the test, for a tile's worth of instruments. With
///
///     margin = sum - a.mean * b.mean - a.market * b.market - a.bar * b.bar
///
/// a pair is an edge if its margin is positive, unless the margin's size is within the product of
/// the two tiles' doubts. Such a pair is close, and rounding may have decided it.
struct alignas(64) Terms {
  double entering[kTileColumns];
  double leaving[kTileColumns];
  double mean[kTileColumns];
  double market[kTileColumns];
  double bar[kTileColumns];
  double doubt;
};

/// Adds `sign` times the sum of `depth` outer products to a tile. The factors of product k are at
/// rows + k * kBandRows and columns + k * kTileColumns.
void add_products(double* tile, const double* rows, const double* columns, std::size_t depth,
                  double sign);

struct Pair {
  Vertex row;
  Vertex column;
};

/// Moves the sums of the band that starts at `first_row` on by one version, and tests its pairs.
/// Sets one bit a pair in `edges`, which holds the band's rows one after another, and appends the
/// close pairs to `close`. Bits on and above the diagonal mean nothing.
void step_band(double* sums, Vertex first_row, const Terms* terms, std::span<std::uint64_t> edges,
               std::vector<Pair>& close);

}  // namespace comove::kernel
