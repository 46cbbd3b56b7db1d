#include "measure/kernel.hpp"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measure/kernel.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>  // Before highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace comove::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr std::size_t kLineSums = 8;
constexpr hn::CappedTag<double, kLineSums> kDoubles;
using Doubles = hn::Vec<decltype(kDoubles)>;

HWY_INLINE Doubles load(const double* from) { return hn::Load(kDoubles, from); }
HWY_INLINE Doubles splat(double value) { return hn::Set(kDoubles, value); }

HWY_INLINE std::uint64_t to_bits(hn::Mask<decltype(kDoubles)> mask) {
  std::uint8_t bytes[8];
  hn::StoreMaskBits(kDoubles, mask, bytes);
  return bytes[0];
}

HWY_INLINE void add_scaled(Doubles& left, Doubles& right, double scale, Doubles a, Doubles b) {
  left = hn::MulAdd(splat(scale), a, left);
  right = hn::MulAdd(splat(scale), b, right);
}

HWY_INLINE void add_to(double* sums, double sign, Doubles left, Doubles right) {
  double* next = sums + hn::Lanes(kDoubles);
  hn::Store(hn::MulAdd(splat(sign), left, load(sums)), kDoubles, sums);
  hn::Store(hn::MulAdd(splat(sign), right, load(next)), kDoubles, next);
}

void add_products(double* tile, const double* rows, const double* columns, std::size_t depth,
                  double sign) {
  // Four rows by two vectors: enough independent sums to keep the multipliers busy. They are named
  // one by one because vectors of run-time length cannot form an array.
  const std::size_t lanes = hn::Lanes(kDoubles);
  for (std::size_t column = 0; column < kTileColumns; column += 2 * lanes) {
    for (std::size_t row = 0; row < kBandRows; row += 4) {
      double* sums = tile + row * kTileColumns + column;
      Doubles a0 = hn::Zero(kDoubles), a1 = a0, a2 = a0, a3 = a0;
      Doubles b0 = a0, b1 = a0, b2 = a0, b3 = a0;
      for (std::size_t k = 0; k < depth; ++k) {
        const Doubles a = load(columns + k * kTileColumns + column);
        const Doubles b = load(columns + k * kTileColumns + column + lanes);
        const double* scales = rows + k * kBandRows + row;
        add_scaled(a0, b0, scales[0], a, b);
        add_scaled(a1, b1, scales[1], a, b);
        add_scaled(a2, b2, scales[2], a, b);
        add_scaled(a3, b3, scales[3], a, b);
      }
      add_to(sums, sign, a0, b0);
      add_to(sums + kTileColumns, sign, a1, b1);
      add_to(sums + 2 * kTileColumns, sign, a2, b2);
      add_to(sums + 3 * kTileColumns, sign, a3, b3);
    }
  }
}

/// One instrument's terms, copied so that they stay in registers while the sums are written.
struct Row {
  Row(const Terms& terms, std::size_t i)
      : entering(terms.entering[i]),
        leaving(terms.leaving[i]),
        mean(terms.mean[i]),
        market(terms.market[i]),
        bar(terms.bar[i]) {}
  double entering, leaving, mean, market, bar;
};

HWY_INLINE Doubles margins(Doubles sums, const Row& row, const Terms& columns, std::size_t c) {
  sums = hn::NegMulAdd(splat(row.mean), load(columns.mean + c), sums);
  sums = hn::NegMulAdd(splat(row.market), load(columns.market + c), sums);
  return hn::NegMulAdd(splat(row.bar), load(columns.bar + c), sums);
}

/// Updates one row of a tile and returns its edges. Lowers `nearest` to the smallest margin's size.
HWY_INLINE std::uint64_t step_row(double* sums, const Row& row, const Terms& columns,
                                  Doubles& nearest) {
  std::uint64_t edges = 0;
#pragma GCC unroll 16
  for (std::size_t c = 0; c < kTileColumns; c += hn::Lanes(kDoubles)) {
    if (c % kLineSums == 0) hwy::Prefetch(sums + c + kLookAhead);
    auto sum = hn::NegMulAdd(splat(row.leaving), load(columns.leaving + c), load(sums + c));
    sum = hn::MulAdd(splat(row.entering), load(columns.entering + c), sum);
    hn::Store(sum, kDoubles, sums + c);
    const Doubles margin = margins(sum, row, columns, c);
    edges |= to_bits(hn::Gt(margin, hn::Zero(kDoubles))) << c;
    nearest = hn::Min(nearest, hn::Abs(margin));
  }
  return edges;
}

HWY_NOINLINE void find_close(const double* sums, Vertex first_row, Vertex first_column,
                             const Terms* terms, std::vector<Pair>& close) {
  const Terms& rows = terms[first_row / kTileColumns];
  const Terms& columns = terms[first_column / kTileColumns];
  for (Vertex row = first_row; row < first_row + kBandRows; ++row, sums += kTileColumns) {
    for (Vertex c = 0; c < kTileColumns; c += hn::Lanes(kDoubles)) {
      const Doubles margin = margins(load(sums + c), {rows, row % kTileColumns}, columns, c);
      std::uint64_t near = to_bits(hn::Le(hn::Abs(margin), splat(rows.doubt * columns.doubt)));
      for (Vertex column = first_column + c; near != 0; near >>= 1, ++column) {
        if ((near & 1) != 0 && column < row) close.push_back({row, column});
      }
    }
  }
}

void step_band(double* sums, Vertex first_row, const Terms* terms, std::span<std::uint64_t> edges,
               std::vector<Pair>& close) {
  const std::size_t tiles = edges.size() / kBandRows;
  const Terms& rows = terms[first_row / kTileColumns];
  for (std::size_t tile = 0; tile < tiles; ++tile, sums += kTileSums) {
    Doubles nearest = splat(HUGE_VAL);
    for (std::size_t row = 0; row < kBandRows; ++row) {
      edges[row * tiles + tile] = step_row(
          sums + row * kTileColumns, {rows, first_row % kTileColumns + row}, terms[tile], nearest);
    }
    if (!hn::AllFalse(kDoubles, hn::Le(nearest, splat(rows.doubt * terms[tile].doubt)))) {
      find_close(sums, first_row, tile * kTileColumns, terms, close);
    }
  }
}

}  // namespace comove::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::kernel {

HWY_EXPORT(add_products);
HWY_EXPORT(step_band);

void add_products(double* tile, const double* rows, const double* columns, std::size_t depth,
                  double sign) {
  HWY_DYNAMIC_DISPATCH(add_products)(tile, rows, columns, depth, sign);
}

void step_band(double* sums, Vertex first_row, const Terms* terms, std::span<std::uint64_t> edges,
               std::vector<Pair>& close) {
  HWY_DYNAMIC_DISPATCH(step_band)(sums, first_row, terms, edges, close);
}

}  // namespace comove::kernel
#endif
