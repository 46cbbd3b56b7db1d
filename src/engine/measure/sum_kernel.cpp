#include "measure/sum_kernel.hpp"

// The sums below are arrays of vectors, which those of run-time length cannot form.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measure/sum_kernel.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>  // Before highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace comove::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
namespace {

constexpr hn::CappedTag<std::int32_t, kBand> kInts;
constexpr hn::Rebind<float, decltype(kInts)> kFloats;
using Ints = hn::Vec<decltype(kInts)>;
using Floats = hn::Vec<decltype(kFloats)>;
constexpr std::size_t kLanes = hn::MaxLanes(kInts);

/// The processor's own fetching stops at the end of each page.
HWY_INLINE void fetch_later(const Band<std::int32_t>& sums) {
  constexpr std::size_t kAhead = 3 * kBand;
  hwy::Prefetch(&sums + kAhead);
}

/// Highway's spends three more instructions on values that do not fit.
HWY_INLINE Ints nearest(Floats x) {
#if HWY_TARGET == HWY_AVX3
  return Ints{_mm512_cvtps_epi32(x.raw)};
#elif HWY_TARGET == HWY_AVX2
  return Ints{_mm256_cvtps_epi32(x.raw)};
#else
  return hn::NearestInt(x);
#endif
}

template <std::size_t kColumns>
HWY_INLINE void add_to_columns(Square& square, std::size_t first, std::span<const Band<float>> rows,
                               const Band<float>* columns) {
  for (std::size_t r = 0; r < kBand; r += kLanes) {
    Ints sums[kColumns];
#pragma GCC unroll 8
    for (std::size_t c = 0; c < kColumns; ++c) {
      if (r == 0) fetch_later(square[first + c]);
      sums[c] = hn::Load(kInts, &square[first + c][r]);
    }
    for (std::size_t t = 0; t < rows.size(); ++t) {
      const Floats own = hn::Load(kFloats, &rows[t][r]);
#pragma GCC unroll 8
      for (std::size_t c = 0; c < kColumns; ++c) {
        sums[c] = hn::Add(sums[c], nearest(hn::Mul(own, hn::Set(kFloats, columns[t][first + c]))));
      }
    }
#pragma GCC unroll 8
    for (std::size_t c = 0; c < kColumns; ++c) hn::Store(sums[c], kInts, &square[first + c][r]);
  }
}

/// Marks the pairs whose margins are positive, or else those in doubt. Returns whether any is.
template <bool kMarksDoubts>
HWY_INLINE bool mark(const Square& square, const Shares& rows, const Shares& columns,
                     SquareBits& marks) {
  const hn::Rebind<std::uint16_t, decltype(kInts)> halves;
  auto any_doubt = hn::FirstN(kFloats, 0);
  for (std::size_t r = 0; r < kBand; r += kLanes) {
    const Floats newest = hn::Load(kFloats, &rows.newest[r]);
    const Floats mean = hn::Load(kFloats, &rows.means[r]);
    const Floats market = hn::Load(kFloats, &rows.markets[r]);
    const Floats bar = hn::Load(kFloats, &rows.bars[r]);
    const Floats doubt = hn::Load(kFloats, &rows.doubts[r]);
    Ints bits = hn::Zero(kInts);
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kBand; ++i) {
      const std::size_t c = kBand - 1 - i;
      if (r == 0) fetch_later(square[i]);
      Floats margin = hn::ConvertTo(kFloats, hn::Load(kInts, &square[c][r]));
      margin = hn::MulAdd(newest, hn::Set(kFloats, columns.newest[c]), margin);
      margin = hn::NegMulAdd(mean, hn::Set(kFloats, columns.means[c]), margin);
      margin = hn::NegMulAdd(market, hn::Set(kFloats, columns.markets[c]), margin);
      margin = hn::NegMulAdd(bar, hn::Set(kFloats, columns.bars[c]), margin);
      const auto is_doubtful =
          hn::Le(hn::Abs(margin), hn::Mul(doubt, hn::Set(kFloats, columns.doubts[c])));
      any_doubt = hn::Or(any_doubt, is_doubtful);
      const auto is_marked = kMarksDoubts ? is_doubtful : hn::Gt(margin, hn::Zero(kFloats));
      bits = hn::Sub(hn::Add(bits, bits), hn::VecFromMask(kInts, hn::RebindMask(kInts, is_marked)));
    }
    hn::StoreU(hn::DemoteTo(halves, bits), halves, &marks[r]);
  }
  return !hn::AllFalse(kFloats, any_doubt);
}

}  // namespace

void add_products(std::span<Square> squares, std::span<const Band<float>> rows,
                  const Band<float>* columns, std::size_t width) {
  constexpr std::size_t kAtOnce = 8;
  for (Square& square : squares) {
    std::size_t c = 0;
    for (; c + kAtOnce <= width; c += kAtOnce) add_to_columns<kAtOnce>(square, c, rows, columns);
    for (; c < width; c += 2) add_to_columns<2>(square, c, rows, columns);
    columns += rows.size();
  }
}

std::size_t find_margins(std::span<const Square> squares, const Shares& rows, const Shares* columns,
                         SquareBits* positive, SquareBits& doubtful) {
  for (std::size_t i = 0; i < squares.size(); ++i) {
    if (!mark<false>(squares[i], rows, columns[i], positive[i])) continue;
    mark<true>(squares[i], rows, columns[i], doubtful);
    return i;
  }
  return squares.size();
}

}  // namespace comove::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::kernel {

HWY_EXPORT(add_products);
HWY_EXPORT(find_margins);

void add_products(std::span<Square> squares, std::span<const Band<float>> rows,
                  const Band<float>* columns, std::size_t width) {
  HWY_DYNAMIC_DISPATCH(add_products)(squares, rows, columns, width);
}

std::size_t find_margins(std::span<const Square> squares, const Shares& rows, const Shares* columns,
                         SquareBits* positive, SquareBits& doubtful) {
  return HWY_DYNAMIC_DISPATCH(find_margins)(squares, rows, columns, positive, doubtful);
}

}  // namespace comove::kernel
#endif
