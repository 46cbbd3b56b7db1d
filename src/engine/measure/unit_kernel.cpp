#include "measure/unit_kernel.hpp"

#include <algorithm>
#include <cstring>

// The sums below are arrays of vectors, which those of run-time length cannot form.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#define HWY_WANT_AVX3_DL
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measure/unit_kernel.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>  // Before highway.h.
#include <hwy/highway.h>

#include "measure/bits-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::int32_t, kFewRows> kSums;
using Sums = hn::Vec<decltype(kSums)>;
constexpr std::size_t kSumLanes = hn::MaxLanes(kSums);

float round_residual(const float* series, const Fit& fit, std::size_t places, std::int16_t* out) {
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

void compare_products(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                      std::span<const Vertex> columns, std::int32_t low, std::int32_t high,
                      std::uint64_t* above, std::uint64_t* between) {
  multiply(rows, shelf, columns, [=](std::size_t c, std::size_t row, Sums sums) HWY_ATTR {
    const auto is_above = hn::Gt(sums, hn::Set(kSums, high));
    store_bits(kSums, is_above, above[c], row);
    store_bits(kSums, hn::AndNot(is_above, hn::Gt(sums, hn::Set(kSums, low))), between[c], row);
  });
}

void list_products(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                   std::span<const Vertex> columns, std::int32_t bar, Line<std::int32_t>* products,
                   std::uint64_t* below) {
  multiply(rows, shelf, columns, [=](std::size_t c, std::size_t row, Sums sums) HWY_ATTR {
    hn::Store(sums, kSums, &products[c][row]);
    store_bits(kSums, hn::Lt(sums, hn::Set(kSums, bar)), below[c], row);
  });
}

float squared_distance(const std::int16_t* a, const std::int16_t* b, std::size_t places) {
  const hn::Rebind<float, decltype(kSums)> floats;
  const hn::Rebind<std::int16_t, decltype(kSums)> halves;
  auto squares = hn::Zero(floats);
  for (std::size_t t = 0; t < places; t += kSumLanes) {
    const auto difference =
        hn::ConvertTo(floats, hn::Sub(hn::PromoteTo(kSums, hn::LoadU(halves, a + t)),
                                      hn::PromoteTo(kSums, hn::LoadU(halves, b + t))));
    squares = hn::MulAdd(difference, difference, squares);
  }
  return hn::GetLane(hn::SumOfLanes(floats, squares));
}

void few_products(std::span<const Few> rows, Shelf shelf, std::span<const Vertex> columns,
                  Few* out) {
  multiply(rows, shelf, columns, [=](std::size_t c, std::size_t row, Sums sums) HWY_ATTR {
    hn::Store(sums, kSums, &out[c][row]);
  });
}

}  // namespace comove::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::kernel {

HWY_EXPORT(round_residual);
HWY_EXPORT(compare_products);
HWY_EXPORT(list_products);
HWY_EXPORT(squared_distance);
HWY_EXPORT(few_products);

void list_products(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                   std::span<const Vertex> columns, std::int32_t bar, Line<std::int32_t>* products,
                   std::uint64_t* below) {
  HWY_DYNAMIC_DISPATCH(list_products)(rows, shelf, columns, bar, products, below);
}

float squared_distance(const std::int16_t* a, const std::int16_t* b, std::size_t places) {
  return HWY_DYNAMIC_DISPATCH(squared_distance)(a, b, places);
}

float round_residual(const float* series, const Fit& fit, std::size_t places, std::int16_t* out) {
  return HWY_DYNAMIC_DISPATCH(round_residual)(series, fit, places, out);
}

void compare_products(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                      std::span<const Vertex> columns, std::int32_t low, std::int32_t high,
                      std::uint64_t* above, std::uint64_t* between) {
  HWY_DYNAMIC_DISPATCH(compare_products)(rows, shelf, columns, low, high, above, between);
}

void few_products(std::span<const Few> rows, Shelf shelf, std::span<const Vertex> columns,
                  Few* out) {
  HWY_DYNAMIC_DISPATCH(few_products)(rows, shelf, columns, out);
}

}  // namespace comove::kernel
#endif
