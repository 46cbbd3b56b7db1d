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
constexpr hn::Rebind<std::uint32_t, decltype(kInts)> kWords;
using Words = hn::Vec<decltype(kWords)>;
using Ints = hn::Vec<decltype(kInts)>;
using Floats = hn::Vec<decltype(kFloats)>;
constexpr std::size_t kLanes = hn::MaxLanes(kInts);

/// The processor's own fetching stops at the end of each page.
HWY_INLINE void fetch_later(const Band<std::uint32_t>& sums) {
  constexpr std::size_t kAhead = 48;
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

/// The upper halves of both, and the lower ones. That turns two sums into their halves, and back.
HWY_INLINE Words uppers_of(Words a, Words b) {
  return hn::OrAnd(hn::ShiftRight<16>(b), a, hn::Set(kWords, 0xffff'0000));
}
HWY_INLINE Words lowers_of(Words a, Words b) {
  return hn::OrAnd(hn::ShiftLeft<16>(a), b, hn::Set(kWords, 0xffff));
}

/// For that many pairs of columns, from the `first` pair on.
template <std::size_t kPairs>
HWY_INLINE void add_to_columns(Halves& uppers, Halves& lowers, std::size_t first,
                               std::span<const Band<float>> rows, const Band<float>* columns) {
  for (std::size_t r = 0; r < kBand; r += kLanes) {
    Words sums[2 * kPairs];
#pragma GCC unroll 4
    for (std::size_t p = 0; p < kPairs; ++p) {
      if (r == 0) fetch_later(uppers[first + p]);
      if (r == 0) fetch_later(lowers[first + p]);
      const Words upper = hn::Load(kWords, &uppers[first + p][r]);
      const Words lower = hn::Load(kWords, &lowers[first + p][r]);
      sums[2 * p] = uppers_of(upper, lower);
      sums[2 * p + 1] = lowers_of(upper, lower);
    }
    for (std::size_t t = 0; t < rows.size(); ++t) {
      const Floats own = hn::Load(kFloats, &rows[t][r]);
#pragma GCC unroll 8
      for (std::size_t c = 0; c < 2 * kPairs; ++c) {
        const Floats product = hn::Mul(own, hn::Set(kFloats, columns[t][2 * first + c]));
        sums[c] = hn::Add(sums[c], hn::BitCast(kWords, nearest(product)));
      }
    }
#pragma GCC unroll 4
    for (std::size_t p = 0; p < kPairs; ++p) {
      hn::Store(uppers_of(sums[2 * p], sums[2 * p + 1]), kWords, &uppers[first + p][r]);
      hn::Store(lowers_of(sums[2 * p], sums[2 * p + 1]), kWords, &lowers[first + p][r]);
    }
  }
}

HWY_INLINE void mark(const Halves& uppers, const Shares& rows, const Shares& columns,
                     SquareBits& positive, SquareBits& doubtful) {
  const hn::Rebind<std::uint16_t, decltype(kInts)> narrow;
  const Words middles = hn::Set(kWords, kLowerHalf * 0x1'0001U);
  const auto append = [](Ints bits, auto mask) HWY_ATTR {
    return hn::Sub(hn::Add(bits, bits), hn::VecFromMask(kInts, hn::RebindMask(kInts, mask)));
  };
  for (std::size_t r = 0; r < kBand; r += kLanes) {
    const Floats newest = hn::Load(kFloats, &rows.newest[r]);
    const Floats mean = hn::Load(kFloats, &rows.means[r]);
    const Floats market = hn::Load(kFloats, &rows.markets[r]);
    const Floats bar = hn::Load(kFloats, &rows.bars[r]);
    const Floats own_doubt = hn::Load(kFloats, &rows.doubts[r]);
    Ints above = hn::Zero(kInts);
    Ints near = hn::Zero(kInts);
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kBand; ++i) {
      const std::size_t c = kBand - 1 - i;
      if (r == 0 && i % 2 == 0) fetch_later(uppers[i / 2]);
      const Words both = hn::Load(kWords, &uppers[c / 2][r]);
      const Words sum = c % 2 == 0 ? uppers_of(both, middles) : lowers_of(both, middles);
      Floats margin = hn::ConvertTo(kFloats, hn::BitCast(kInts, sum));
      margin = hn::MulAdd(newest, hn::Set(kFloats, columns.newest[c]), margin);
      margin = hn::NegMulAdd(mean, hn::Set(kFloats, columns.means[c]), margin);
      margin = hn::NegMulAdd(market, hn::Set(kFloats, columns.markets[c]), margin);
      margin = hn::NegMulAdd(bar, hn::Set(kFloats, columns.bars[c]), margin);
      const Floats doubt = hn::Mul(own_doubt, hn::Set(kFloats, columns.doubts[c]));
      above = append(above, hn::Gt(margin, doubt));
      near = append(near, hn::Le(hn::Abs(margin), doubt));
    }
    hn::StoreU(hn::DemoteTo(narrow, above), narrow, &positive[r]);
    hn::StoreU(hn::DemoteTo(narrow, near), narrow, &doubtful[r]);
  }
}

}  // namespace

void add_products(Squares squares, std::span<const Band<float>> rows, const Band<float>* columns,
                  std::size_t width) {
  constexpr std::size_t kAtOnce = 4;
  for (std::size_t i = 0; i < squares.size; ++i, columns += rows.size()) {
    std::size_t p = 0;
    for (; 2 * (p + kAtOnce) <= width; p += kAtOnce) {
      add_to_columns<kAtOnce>(squares.uppers[i], squares.lowers[i], p, rows, columns);
    }
    for (; 2 * p < width; ++p) {
      add_to_columns<1>(squares.uppers[i], squares.lowers[i], p, rows, columns);
    }
  }
}

void find_margins(std::span<const Halves> uppers, const Shares& rows, const Shares* columns,
                  SquareBits* positive, SquareBits* doubtful) {
  for (std::size_t i = 0; i < uppers.size(); ++i) {
    mark(uppers[i], rows, columns[i], positive[i], doubtful[i]);
  }
}

}  // namespace comove::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::kernel {

HWY_EXPORT(add_products);
HWY_EXPORT(find_margins);

void add_products(Squares squares, std::span<const Band<float>> rows, const Band<float>* columns,
                  std::size_t width) {
  HWY_DYNAMIC_DISPATCH(add_products)(squares, rows, columns, width);
}

void find_margins(std::span<const Halves> uppers, const Shares& rows, const Shares* columns,
                  SquareBits* positive, SquareBits* doubtful) {
  HWY_DYNAMIC_DISPATCH(find_margins)(uppers, rows, columns, positive, doubtful);
}

}  // namespace comove::kernel
#endif
