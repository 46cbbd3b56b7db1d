#include "correlation/kernel.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "correlation/kernel.cpp"
#include <hwy/foreach_target.h>  // Before highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace comove::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<double, 8> kDoubles;

HWY_INLINE std::uint64_t to_bits(hn::Mask<decltype(kDoubles)> mask) {
  std::uint8_t bytes[8];
  hn::StoreMaskBits(kDoubles, mask, bytes);
  return bytes[0];
}

void add_products(double* tile, const double* rows, const double* columns, std::size_t depth,
                  double sign) {
  for (std::size_t column = 0; column < kTileColumns; column += hn::Lanes(kDoubles)) {
    for (std::size_t row = 0; row < kBandRows; ++row) {
      auto total = hn::Zero(kDoubles);
      for (std::size_t k = 0; k < depth; ++k) {
        total = hn::MulAdd(hn::Set(kDoubles, rows[k * kTileColumns + row]),
                           hn::Load(kDoubles, columns + k * kTileColumns + column), total);
      }
      double* sums = tile + row * kTileColumns + column;
      hn::Store(hn::MulAdd(hn::Set(kDoubles, sign), total, hn::Load(kDoubles, sums)), kDoubles,
                sums);
    }
  }
}

void step_band(double* sums, Vertex first_row, const Terms* terms, std::span<std::uint64_t> edges,
               std::span<std::uint64_t> close) {
  const std::size_t tiles = edges.size() / kBandRows;
  const Terms& rows = terms[first_row / kTileColumns];
  for (std::size_t tile = 0; tile < tiles; ++tile) {
    const Terms& columns = terms[tile];
    for (std::size_t row = 0; row < kBandRows; ++row, sums += kTileColumns) {
      const std::size_t r = first_row % kTileColumns + row;
      const auto entering = hn::Set(kDoubles, rows.entering[r]);
      const auto leaving = hn::Set(kDoubles, rows.leaving[r]);
      const auto mean = hn::Set(kDoubles, rows.mean[r]);
      const auto market = hn::Set(kDoubles, rows.market[r]);
      const auto bar = hn::Set(kDoubles, rows.bar[r]);
      const auto doubt = hn::Set(kDoubles, rows.doubt[r]);
      std::uint64_t sure = 0;
      std::uint64_t unsure = 0;
      for (std::size_t c = 0; c < kTileColumns; c += hn::Lanes(kDoubles)) {
        auto sum = hn::Load(kDoubles, sums + c);
        sum = hn::NegMulAdd(leaving, hn::Load(kDoubles, columns.leaving + c), sum);
        sum = hn::MulAdd(entering, hn::Load(kDoubles, columns.entering + c), sum);
        hn::Store(sum, kDoubles, sums + c);
        auto margin = hn::NegMulAdd(mean, hn::Load(kDoubles, columns.mean + c), sum);
        margin = hn::NegMulAdd(market, hn::Load(kDoubles, columns.market + c), margin);
        margin = hn::NegMulAdd(bar, hn::Load(kDoubles, columns.bar + c), margin);
        const auto error = hn::Mul(doubt, hn::Load(kDoubles, columns.doubt + c));
        sure |= to_bits(hn::Gt(margin, error)) << c;
        unsure |= to_bits(hn::Le(hn::Abs(margin), error)) << c;
      }
      edges[row * tiles + tile] = sure;
      close[row * tiles + tile] = unsure;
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
               std::span<std::uint64_t> close) {
  HWY_DYNAMIC_DISPATCH(step_band)(sums, first_row, terms, edges, close);
}

}  // namespace comove::kernel
#endif
