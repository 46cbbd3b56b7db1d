#include "measure/unit_kernel.hpp"

#include <algorithm>
#include <cstring>

// The sums below are arrays of vectors, which those of run-time length cannot form.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#include "base/newest_vectors.hpp"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measure/unit_kernel.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>  // Before highway.h.
#include <hwy/highway.h>

#include "measure/bits-inl.hpp"
#include "measure/kernel.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::int32_t, kFewRows> kSums;
using Sums = hn::Vec<decltype(kSums)>;
constexpr std::size_t kSumLanes = hn::MaxLanes(kSums);

float round_residual(const float* series, const Removal& fit, std::size_t places,
                     std::int16_t* out) {
  const hn::Rebind<float, decltype(kSums)> floats;
  const hn::Rebind<std::int16_t, decltype(kSums)> halves;
  const auto mean = hn::Set(floats, fit.mean);
  const auto market = hn::Set(floats, fit.market);
  const auto scale = hn::Set(floats, fit.scale);
  auto squares = hn::Zero(floats);
  for (std::size_t t = 0; t < places; t += kSumLanes) {
    auto x = hn::NegMulAdd(mean, hn::LoadU(floats, fit.constant + t), hn::Load(floats, series + t));
    x = hn::Mul(hn::NegMulAdd(market, hn::LoadU(floats, fit.direction + t), x), scale);
    const Sums whole = hn::NearestInt(x);
    const auto change = hn::Sub(hn::ConvertTo(floats, whole), x);
    squares = hn::MulAdd(change, change, squares);
    hn::StoreU(hn::DemoteTo(halves, whole), halves, out + t);
  }
  return hn::GetLane(hn::SumOfLanes(floats, squares));
}

void add_multiple(const std::int16_t* series, float factor, std::span<float> sums) {
  const hn::Rebind<float, decltype(kSums)> floats;
  const hn::Rebind<std::int16_t, decltype(kSums)> halves;
  for (std::size_t t = 0; t < sums.size(); t += kSumLanes) {
    const auto x = hn::ConvertTo(floats, hn::PromoteTo(kSums, hn::LoadU(halves, series + t)));
    hn::StoreU(hn::MulAdd(x, hn::Set(floats, factor), hn::LoadU(floats, &sums[t])), floats,
               &sums[t]);
  }
}

/// Adds to each lane of `sums` the two products of that lane's halves in `a` and in `b`.
HWY_INLINE Sums add_products(Sums a, Sums b, Sums sums) {
#if HWY_TARGET == HWY_AVX3_DL
  // Highway 1.0 has no name for the instruction that does it all.
  asm("vpdpwssd %2, %1, %0" : "+v"(sums.raw) : "v"(a.raw), "v"(b.raw));
  return sums;
#elif HWY_TARGET == HWY_SCALAR
  const auto low = [](Sums x) { return static_cast<std::int16_t>(x.raw); };
  return hn::Set(kSums, sums.raw + low(a) * low(b) + (a.raw >> 16) * (b.raw >> 16));
#else
  const hn::Repartition<std::int16_t, decltype(kSums)> halves;
  Sums odd = hn::Zero(kSums);
  const Sums even = hn::ReorderWidenMulAccumulate(kSums, hn::BitCast(halves, a),
                                                  hn::BitCast(halves, b), hn::Zero(kSums), odd);
  return hn::Add(sums, hn::RearrangeToOddPlusEven(even, odd));
#endif
}

/// Multiplies the rows with all columns, in patches of as many sums as the registers hold, and
/// calls `take(c, row, sums)` for column c and the rows from `row` on, in rising order of rows.
template <typename Packed>
HWY_INLINE void multiply(std::span<const Packed> rows, Shelf shelf, std::span<const Vertex> columns,
                         auto take) {
  constexpr std::size_t kRows = sizeof(Packed) / sizeof(std::int32_t);
  constexpr std::size_t kVectors =
      std::min<std::size_t>(kRows / kSumLanes, kSumLanes == 16 ? 4 : 2);
  constexpr std::size_t kColumns = kVectors == 1 ? 8 : 4;
  constexpr std::size_t kCacheLinePlaces = 32;
  const auto place = [&](std::size_t c) { return std::min(c, columns.size() - 1); };
  const auto series_of = [&](std::size_t c) {
    return shelf.first + columns[place(c)] * shelf.stride;
  };
  for (std::size_t first = 0; first < columns.size(); first += kColumns) {
    const std::int16_t* series[kColumns];
#pragma GCC unroll 8
    for (std::size_t c = 0; c < kColumns; ++c) {
      series[c] = series_of(first + c);
      const std::int16_t* const later = series_of(first + c + 2 * kColumns);
      for (std::size_t t = 0; t < shelf.stride; t += kCacheLinePlaces) hwy::Prefetch(later + t);
    }
    for (std::size_t row = 0; row < kRows; row += kVectors * kSumLanes) {
      Sums sums[kColumns * kVectors];
#pragma GCC unroll 16
      for (Sums& sum : sums) sum = hn::Zero(kSums);
      for (std::size_t t = 0; t < rows.size(); ++t) {
        Sums factors[kVectors];
#pragma GCC unroll 4
        for (std::size_t v = 0; v < kVectors; ++v) {
          factors[v] = hn::Load(kSums, &rows[t][row + v * kSumLanes]);
        }
#pragma GCC unroll 8
        for (std::size_t c = 0; c < kColumns; ++c) {
          std::int32_t both = 0;
          std::memcpy(&both, series[c] + 2 * t, sizeof both);
          const Sums factor = hn::Set(kSums, both);
#pragma GCC unroll 4
          for (std::size_t v = 0; v < kVectors; ++v) {
            sums[c * kVectors + v] = add_products(factors[v], factor, sums[c * kVectors + v]);
          }
        }
      }
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
        const std::size_t c = first + i / kVectors;
        if (c < columns.size()) take(c, row + i % kVectors * kSumLanes, sums[i]);
      }
    }
  }
}

template <typename Packed, typename Out>
HWY_INLINE void store_any(std::span<const Packed> rows, Shelf shelf,
                          std::span<const Vertex> columns, Out* out) {
  const hn::Rebind<std::int16_t, decltype(kSums)> halves;
  multiply(rows, shelf, columns, [=](std::size_t c, std::size_t row, Sums sums) HWY_ATTR {
    hn::StoreU(hn::DemoteTo(halves, hn::ShiftRight<kProductShift>(sums)), halves, &out[c][row]);
  });
}

void store_few(std::span<const Few> rows, Shelf shelf, std::span<const Vertex> columns,
               Products<kFewRows>* out) {
  store_any(rows, shelf, columns, out);
}

void store_tile(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                std::span<const Vertex> columns, Products<kTile>* out) {
  store_any(rows, shelf, columns, out);
}

void store_pairs(std::span<const Edge> pairs, Shelf shelf, std::int16_t* out) {
  constexpr std::size_t kAhead = 6;
  constexpr std::size_t kCacheLinePlaces = 32;
  const hn::CappedTag<std::int32_t, kPlacesAtOnce / 2> ints;
  const hn::CappedTag<std::int16_t, kPlacesAtOnce> halves;
  for (std::size_t i = 0; i < pairs.size(); ++i) {
    const Edge later = pairs[std::min(i + kAhead, pairs.size() - 1)];
    for (std::size_t t = 0; t < shelf.stride; t += kCacheLinePlaces) {
      hwy::Prefetch(shelf.first + later.a * shelf.stride + t);
      hwy::Prefetch(shelf.first + later.b * shelf.stride + t);
    }
    const std::int16_t* const a = shelf.first + pairs[i].a * shelf.stride;
    const std::int16_t* const b = shelf.first + pairs[i].b * shelf.stride;
    auto even = hn::Zero(ints);
    auto odd = hn::Zero(ints);
    for (std::size_t t = 0; t < shelf.stride; t += hn::Lanes(halves)) {
      even = hn::ReorderWidenMulAccumulate(ints, hn::LoadU(halves, a + t), hn::LoadU(halves, b + t),
                                           even, odd);
    }
    const std::int32_t sum = hn::GetLane(hn::SumOfLanes(ints, hn::Add(even, odd)));
    out[i] = static_cast<std::int16_t>(sum >> kProductShift);
  }
}

std::uint64_t angles_of_tile(const Fits& fits, const Line<std::int32_t>& returns, float market,
                             float scale, Line<float>& cosines, Line<float>& sines) {
  const hn::Rebind<float, decltype(kSums)> floats;
  std::uint64_t faint = 0;
  for (std::size_t i = 0; i < kTile; i += kSumLanes) {
    const auto centred = hn::Sub(hn::ConvertTo(floats, hn::Load(kSums, &returns[i])),
                                 hn::Load(floats, &fits.means[i]));
    const auto surprise =
        hn::Mul(hn::NegMulAdd(hn::Load(floats, &fits.betas[i]), hn::Set(floats, market), centred),
                hn::Set(floats, scale));
    const auto spread = hn::Load(floats, &fits.spreads[i]);
    const auto length = hn::Sqrt(hn::MulAdd(spread, spread, hn::Mul(surprise, surprise)));
    const auto is_zero = hn::Eq(length, hn::Zero(floats));
    hn::Store(hn::IfThenZeroElse(is_zero, hn::Div(spread, length)), floats, &cosines[i]);
    hn::Store(hn::IfThenZeroElse(is_zero, hn::Div(surprise, length)), floats, &sines[i]);
    store_bits(floats, hn::IsNaN(spread), faint, i);
  }
  return faint;
}

std::uint64_t over_in_tile(const Line<float>& values, float sign, float bar) {
  const hn::Rebind<float, decltype(kSums)> floats;
  std::uint64_t word = 0;
  for (std::size_t i = 0; i < kTile; i += kSumLanes) {
    const auto value = hn::Mul(hn::Load(floats, &values[i]), hn::Set(floats, sign));
    store_bits(floats, hn::Gt(value, hn::Set(floats, bar)), word, i);
  }
  return word;
}

template <std::size_t kWidth>
HWY_INLINE void misses_of_any(const ColumnAngles& columns, StoredRows<kWidth> rows, Angles angles,
                              Misses* HWY_RESTRICT out) {
  constexpr std::size_t kAhead = 16;
  const hn::Rebind<float, decltype(kSums)> floats;
  const hn::Rebind<std::int16_t, decltype(kSums)> halves;
  const auto low = hn::Set(floats, columns.low);
  const auto high = hn::Set(floats, columns.high);
  for (std::size_t i = 0; i < rows.places.size(); ++i) {
    const auto& later = rows.products[rows.places[std::min(i + kAhead, rows.places.size() - 1)]];
    hwy::Prefetch(&later.front());
    hwy::Prefetch(&later.back());
    const std::int16_t* const products = rows.products[rows.places[i]].data();
    const Vertex slot = rows.slots[rows.places[i]];
    const auto cosine = hn::Set(floats, angles.cosines[slot]);
    const auto sine = hn::Set(floats, angles.sines[slot]);
    out[i] = {};
#pragma GCC unroll 8
    for (std::size_t c = 0; c < kWidth; c += kSumLanes) {
      const auto old = hn::ConvertTo(floats, hn::PromoteTo(kSums, hn::LoadU(halves, products + c)));
      const auto value = hn::MulAdd(hn::Mul(old, hn::Load(floats, &columns.cosines[c])), cosine,
                                    hn::Mul(hn::Load(floats, &columns.sines[c]), sine));
      store_bits(floats, hn::Lt(value, low), out[i].sure, c);
      store_bits(floats, hn::Not(hn::Gt(value, high)), out[i].possible, c);
    }
  }
}

void misses_of_few(const ColumnAngles& columns, StoredRows<kFewRows> rows, Angles angles,
                   Misses* out) {
  misses_of_any(columns, rows, angles, out);
}

void misses_of_tile(const ColumnAngles& columns, StoredRows<kTile> rows, Angles angles,
                    Misses* out) {
  misses_of_any(columns, rows, angles, out);
}

}  // namespace comove::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::kernel {

HWY_EXPORT(round_residual);
HWY_EXPORT(add_multiple);
HWY_EXPORT(store_few);
HWY_EXPORT(store_tile);
HWY_EXPORT(store_pairs);
HWY_EXPORT(misses_of_few);
HWY_EXPORT(misses_of_tile);
HWY_EXPORT(angles_of_tile);
HWY_EXPORT(over_in_tile);

std::uint64_t find_angles(const Fits& fits, const Line<std::int32_t>& returns, float market,
                          float scale, Line<float>& cosines, Line<float>& sines) {
  return HWY_DYNAMIC_DISPATCH(angles_of_tile)(fits, returns, market, scale, cosines, sines);
}

void add_multiple(const std::int16_t* series, float factor, std::span<float> sums) {
  HWY_DYNAMIC_DISPATCH(add_multiple)(series, factor, sums);
}

std::uint64_t find_over(const Line<float>& values, float sign, float bar) {
  return HWY_DYNAMIC_DISPATCH(over_in_tile)(values, sign, bar);
}

void store_products(std::span<const Few> rows, Shelf shelf, std::span<const Vertex> columns,
                    Products<kFewRows>* out) {
  HWY_DYNAMIC_DISPATCH(store_few)(rows, shelf, columns, out);
}

void store_products(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                    std::span<const Vertex> columns, Products<kTile>* out) {
  HWY_DYNAMIC_DISPATCH(store_tile)(rows, shelf, columns, out);
}

void store_products(std::span<const Edge> pairs, Shelf shelf, std::int16_t* out) {
  HWY_DYNAMIC_DISPATCH(store_pairs)(pairs, shelf, out);
}

void find_misses(const ColumnAngles& columns, StoredRows<kFewRows> rows, Angles angles,
                 Misses* out) {
  HWY_DYNAMIC_DISPATCH(misses_of_few)(columns, rows, angles, out);
}

void find_misses(const ColumnAngles& columns, StoredRows<kTile> rows, Angles angles, Misses* out) {
  HWY_DYNAMIC_DISPATCH(misses_of_tile)(columns, rows, angles, out);
}

float round_residual(const float* series, const Removal& fit, std::size_t places,
                     std::int16_t* out) {
  return HWY_DYNAMIC_DISPATCH(round_residual)(series, fit, places, out);
}

}  // namespace comove::kernel
#endif
