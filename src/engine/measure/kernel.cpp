#include "measure/kernel.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "measure/cell.hpp"

// The sums below are arrays of vectors, which those of run-time length cannot form.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measure/kernel.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>  // Before highway.h.
#include <hwy/highway.h>

#include "measure/bits-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, 16> kFloats;
using Floats = hn::Vec<decltype(kFloats)>;
constexpr std::size_t kLanes = hn::MaxLanes(kFloats);

/// A patch is as many sums as the registers hold: this many vectors of rows, for this many columns.
constexpr std::size_t kPatchVectors = kLanes == 16 ? 4 : 2;
constexpr std::size_t kPatchRows = kPatchVectors * kLanes;
constexpr std::size_t kPatchColumns = 4;
using Patch = Floats[kPatchColumns][kPatchVectors];

constexpr std::size_t kCacheLineFloats = 16;

HWY_INLINE Floats load(const float& first) { return hn::Load(kFloats, &first); }
HWY_INLINE Floats splat(float value) { return hn::Set(kFloats, value); }

/// Sets sums[c] to the sum over t of rows[t], from `first_row` on, times the number at
/// columns[c * column_stride + t * t_stride]. It calls `meanwhile` once for each t.
HWY_INLINE void multiply(Patch& sums, std::span<const Line<float>> rows, std::size_t first_row,
                         const float* columns, std::size_t column_stride, std::size_t t_stride,
                         auto meanwhile) {
#pragma GCC unroll 16
  for (std::size_t i = 0; i < kPatchColumns * kPatchVectors; ++i) {
    sums[i / kPatchVectors][i % kPatchVectors] = hn::Zero(kFloats);
  }
  for (const Line<float>& line : rows) {
    Floats factors[kPatchVectors];
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kPatchVectors; ++v) factors[v] = load(line[first_row + v * kLanes]);
#pragma GCC unroll 4
    for (std::size_t c = 0; c < kPatchColumns; ++c) {
      const Floats factor = splat(columns[c * column_stride]);
#pragma GCC unroll 4
      for (std::size_t v = 0; v < kPatchVectors; ++v) {
        sums[c][v] = hn::MulAdd(factors[v], factor, sums[c][v]);
      }
    }
    columns += t_stride;
    meanwhile();
  }
}

void fill_cells(Line<std::int8_t>* cells, std::span<const Line<float>> rows, const float* series,
                std::size_t stride, const Line<float>& scales, float threshold) {
  for (std::size_t first = 0; first < kTile; first += kPatchColumns) {
    Line<float> numbers[kPatchColumns];
    for (std::size_t row = 0; row < kTile; row += kPatchRows) {
      Patch sums;
      // The next patch's series are fetched at the pace at which this one's are used.
      const float* next = series + std::min(first + kPatchColumns, kTile - kPatchColumns) * stride;
      multiply(sums, rows, row, series + first * stride, stride, 1,
               [&] { hwy::Prefetch(std::exchange(next, next + kPatchColumns)); });
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kPatchColumns * kPatchVectors; ++i) {
        const std::size_t c = i / kPatchVectors, v = i % kPatchVectors;
        hn::Store(hn::MulSub(sums[c][v], splat(scales[first + c]), splat(threshold)), kFloats,
                  &numbers[c][row + v * kLanes]);
      }
    }
    for (std::size_t c = 0; c < kPatchColumns; ++c) {
      Line<std::int8_t> line;
      for (std::size_t i = 0; i < kTile; ++i) line[i] = cell::from(numbers[c][i]);
      cells[first + c] = line;
    }
  }
}

/// Their numbers, each further from 0 by the offset.
HWY_INLINE Floats read_cells(const std::int8_t& first) {
  const hn::RebindToSigned<decltype(kFloats)> whole;
  const hn::Rebind<std::int8_t, decltype(kFloats)> bytes;
  const auto bits = hn::ShiftLeft<cell::kShift>(hn::PromoteTo(whole, hn::LoadU(bytes, &first)));
  return hn::BitCast(kFloats, hn::OrAnd(hn::Set(whole, cell::kSharedBits), bits,
                                        hn::Set(whole, static_cast<std::int32_t>(cell::kOwnBits))));
}

/// What a tile's columns or a block's rows bring to their margins.
struct Side {
  explicit Side(std::size_t terms) : factors(terms) {}

  /// One for each term.
  std::vector<Line<float>> factors;
  /// Of the cells.
  Line<float> scale{};
  Line<float> doubt{};
};

void take_rows(Side& side, const Line<Vertex>& rows, std::span<const Term> terms) {
  for (std::size_t i = 0; i < kTile; ++i) {
    float squares = 0;
    for (std::size_t t = 0; t < terms.size(); ++t) {
      const float value = (*terms[t].values)[rows[i]];
      side.factors[t][i] = terms[t].weight * value;
      squares += terms[t].row_slack * value * value;
    }
    side.scale[i] = (*terms[0].values)[rows[i]];
    side.doubt[i] = std::sqrt(squares);
  }
}

/// Copying the values side by side keeps the terms from evicting each other from the cache.
HWY_INLINE void take_columns(Side& side, std::size_t tile, std::span<const Term> terms) {
  Floats squares[kTile / kLanes];
  for (Floats& sum : squares) sum = hn::Zero(kFloats);
  for (std::size_t t = 0; t < terms.size(); ++t) {
    const float* line = terms[t].values->lines()[tile].data();
    const Floats slack = splat(terms[t].column_slack);
#pragma GCC unroll 8
    for (std::size_t c = 0; c < kTile; c += kLanes) {
      const Floats values = load(line[c]);
      hn::Store(values, kFloats, &side.factors[t][c]);
      squares[c / kLanes] = hn::MulAdd(hn::Mul(slack, values), values, squares[c / kLanes]);
    }
  }
  for (std::size_t c = 0; c < kTile; c += kLanes) {
    hn::Store(hn::Sqrt(squares[c / kLanes]), kFloats, &side.doubt[c]);
  }
  side.scale = side.factors[0];
}

/// Estimates the margins of one patch.
HWY_INLINE void estimate_patch(const Line<std::int8_t>* HWY_RESTRICT cells, const Side& rows,
                               std::size_t first_row, const Side& columns, std::size_t first,
                               std::uint64_t* HWY_RESTRICT positive,
                               std::uint64_t* HWY_RESTRICT doubtful) {
  Patch sums;
  multiply(sums, rows.factors, first_row, &columns.factors[0][first], 1, kTile, [] {});
#pragma GCC unroll 16
  for (std::size_t i = 0; i < kPatchColumns * kPatchVectors; ++i) {
    const std::size_t c = first + i / kPatchVectors, row = first_row + i % kPatchVectors * kLanes;
    const Floats offset = read_cells(cells[c][row]);
    const Floats kept = hn::Sub(offset, hn::CopySignToAbs(splat(cell::kOffset), offset));
    const Floats scale = hn::Mul(load(rows.scale[row]), splat(columns.scale[c]));
    const Floats margin = hn::MulAdd(kept, scale, sums[i / kPatchVectors][i % kPatchVectors]);
    // Infinity's bits are those of the exponent, so this is the power of two at or below the size.
    const Floats power = hn::And(offset, splat(HUGE_VALF));
    const Floats doubt = hn::MulAdd(hn::Mul(power, scale), splat(cell::kRelativeError),
                                    hn::Mul(load(rows.doubt[row]), splat(columns.doubt[c])));
    store_bits(kFloats, hn::Gt(margin, hn::Zero(kFloats)), positive[c], row);
    store_bits(kFloats, hn::Le(hn::Abs(margin), doubt), doubtful[c], row);
  }
}

void estimate(std::span<const Line<std::int8_t>> cells, const Line<Vertex>& row_slots,
              std::span<const Term> terms, std::uint64_t* positive, std::uint64_t* doubtful) {
  Side rows(terms.size());
  Side columns(terms.size());
  take_rows(rows, row_slots, terms);
  const std::size_t tiles = cells.size() / kTile;
  for (std::size_t tile = 0; tile < tiles; ++tile) {
    take_columns(columns, tile, terms);
    const std::size_t at = tile * kTile;
    const std::size_t next = std::min(tile + 1, tiles - 1);
    for (std::size_t first = 0; first < kTile; first += kPatchColumns) {
      // The next tile's cells and values are fetched a few at a time, during this one's arithmetic.
      for (std::size_t c = first; c < first + kPatchColumns; ++c) {
        hwy::Prefetch(&cells[next * kTile + c]);
      }
      for (std::size_t t = first / kPatchColumns; t < terms.size(); t += kTile / kPatchColumns) {
        const Line<float>& line = terms[t].values->lines()[next];
        for (std::size_t c = 0; c < kTile; c += kCacheLineFloats) hwy::Prefetch(&line[c]);
      }
      for (std::size_t row = 0; row < kTile; row += kPatchRows) {
        estimate_patch(&cells[at], rows, row, columns, first, positive + at, doubtful + at);
      }
    }
  }
}

constexpr hn::CappedTag<double, kPlacesAtOnce / 2> kDoubles;
using Doubles = hn::Vec<decltype(kDoubles)>;
constexpr std::size_t kDoubleLanes = hn::MaxLanes(kDoubles);

HWY_INLINE Doubles widen(const float* from) {
  return hn::PromoteTo(kDoubles, hn::Load(hn::Rebind<float, decltype(kDoubles)>(), from));
}

HWY_INLINE double total(Doubles sums) { return hn::GetLane(hn::SumOfLanes(kDoubles, sums)); }

double sum_of_products(const float* a, const float* b, std::size_t places) {
  Doubles even = hn::Zero(kDoubles), odd = even;
  for (std::size_t t = 0; t < places; t += 2 * kDoubleLanes) {
    even = hn::MulAdd(widen(a + t), widen(b + t), even);
    odd = hn::MulAdd(widen(a + t + kDoubleLanes), widen(b + t + kDoubleLanes), odd);
  }
  return total(hn::Add(even, odd));
}

float rough_sum_of_products(const float* a, const float* b, std::size_t places) {
  Floats even = hn::Zero(kFloats), odd = even;
  std::size_t t = 0;
  for (; t + 2 * kLanes <= places; t += 2 * kLanes) {
    even = hn::MulAdd(load(a[t]), load(b[t]), even);
    odd = hn::MulAdd(load(a[t + kLanes]), load(b[t + kLanes]), odd);
  }
  if (t < places) even = hn::MulAdd(load(a[t]), load(b[t]), even);
  return hn::GetLane(hn::SumOfLanes(kFloats, hn::Add(even, odd)));
}

void rough_sums_of_products(std::span<const Edge> pairs, const float* series, std::size_t stride,
                            float* sums) {
  // One sum would wait for each of its additions in turn.
  constexpr std::size_t kAtOnce = 4;
  const auto pair_at = [&](std::size_t i) { return pairs[std::min(i, pairs.size() - 1)]; };
  for (std::size_t first = 0; first < pairs.size(); first += kAtOnce) {
    const float* a[kAtOnce];
    const float* b[kAtOnce];
    const float* later[kAtOnce];
    Floats parts[kAtOnce];
#pragma GCC unroll 4
    for (std::size_t k = 0; k < kAtOnce; ++k) {
      a[k] = series + pair_at(first + k).a * stride;
      b[k] = series + pair_at(first + k).b * stride;
      later[k] = series + pair_at(first + k + 2 * kAtOnce).b * stride;
      parts[k] = hn::Zero(kFloats);
    }
    for (std::size_t t = 0; t < stride; t += kCacheLineFloats) {
#pragma GCC unroll 4
      for (std::size_t k = 0; k < kAtOnce; ++k) {
        hwy::Prefetch(later[k] + t);
#pragma GCC unroll 4
        for (std::size_t i = 0; i < kCacheLineFloats; i += kLanes) {
          parts[k] = hn::MulAdd(load(a[k][t + i]), load(b[k][t + i]), parts[k]);
        }
      }
    }
#pragma GCC unroll 4
    for (std::size_t k = 0; k < kAtOnce; ++k) {
      sums[std::min(first + k, pairs.size() - 1)] = hn::GetLane(hn::SumOfLanes(kFloats, parts[k]));
    }
  }
}

/// Widening is what takes the time, so each widened vector is used for several pairs.
template <std::size_t kFew>
HWY_INLINE void multiply_series(const float* const* few, const Line<const float*>& many,
                                std::size_t places, Line<double>* out) {
  constexpr std::size_t kMany = kPatchVectors;
  for (std::size_t first = 0; first < kTile; first += kMany) {
    Doubles sums[kFew * kMany];
#pragma GCC unroll 16
    for (Doubles& sum : sums) sum = hn::Zero(kDoubles);
    for (std::size_t t = 0; t < places; t += kDoubleLanes) {
#pragma GCC unroll 16
      for (std::size_t k = 0; k < kFew * kMany; ++k) {
        sums[k] =
            hn::MulAdd(widen(few[k / kMany] + t), widen(many[first + k % kMany] + t), sums[k]);
      }
    }
#pragma GCC unroll 16
    for (std::size_t k = 0; k < kFew * kMany; ++k)
      out[k / kMany][first + k % kMany] = total(sums[k]);
  }
}

void sums_of_products(std::span<const float* const> few, const Line<const float*>& many,
                      std::size_t places, Line<double>* sums) {
  std::size_t i = 0;
  for (; i + 4 <= few.size(); i += 4) multiply_series<4>(&few[i], many, places, sums + i);
  for (; i < few.size(); ++i) multiply_series<1>(&few[i], many, places, sums + i);
}

void swap_for_changes(std::uint64_t* kept, std::span<std::uint64_t> words) {
  const hn::CappedTag<std::uint64_t, 8> tag;
  for (std::size_t i = 0; i < words.size(); i += hn::Lanes(tag)) {
    const auto now = hn::LoadU(tag, &words[i]);
    hn::StoreU(hn::Xor(now, hn::LoadU(tag, kept + i)), tag, &words[i]);
    hn::StoreU(now, tag, kept + i);
  }
}

/// Swaps the off-diagonal quarters of each square of 2 * kHalf bits a side.
template <int kHalf>
HWY_INLINE void swap_quarters(Line<std::uint64_t>& words) {
  const hn::CappedTag<std::uint64_t, kHalf> tag;
  const auto low_halves = hn::Set(tag, UINT64_MAX / ((std::uint64_t{1} << kHalf) + 1));
#pragma GCC unroll 32
  for (std::size_t i = 0; i < kTile / 2; i += hn::MaxLanes(tag)) {
    std::uint64_t* const at = &words[i / kHalf * 2 * kHalf + i % kHalf];
    const auto upper = hn::Load(tag, at);
    const auto lower = hn::Load(tag, at + kHalf);
    const auto moved = hn::And(hn::Xor(hn::ShiftRight<kHalf>(upper), lower), low_halves);
    hn::Store(hn::Xor(upper, hn::ShiftLeft<kHalf>(moved)), tag, at);
    hn::Store(hn::Xor(lower, moved), tag, at + kHalf);
  }
  if constexpr (kHalf > 1) swap_quarters<kHalf / 2>(words);
}

void transpose(std::span<const std::uint64_t> columns, std::uint64_t* rows) {
  const std::size_t tiles = columns.size() / kTile;
  for (std::size_t tile = 0; tile < tiles; ++tile) {
    Line<std::uint64_t> words;
    std::copy_n(&columns[tile * kTile], kTile, words.begin());
    swap_quarters<kTile / 2>(words);
    for (std::size_t i = 0; i < kTile; ++i) rows[i * tiles + tile] = words[i];
  }
}

}  // namespace comove::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::kernel {

HWY_EXPORT(fill_cells);
HWY_EXPORT(estimate);
HWY_EXPORT(sum_of_products);
HWY_EXPORT(rough_sum_of_products);
HWY_EXPORT(rough_sums_of_products);
HWY_EXPORT(sums_of_products);
HWY_EXPORT(swap_for_changes);
HWY_EXPORT(transpose);

void fill_cells(Line<std::int8_t>* cells, std::span<const Line<float>> rows, const float* series,
                std::size_t stride, const Line<float>& scales, float threshold) {
  HWY_DYNAMIC_DISPATCH(fill_cells)(cells, rows, series, stride, scales, threshold);
}

void estimate(std::span<const Line<std::int8_t>> cells, const Line<Vertex>& rows,
              std::span<const Term> terms, std::uint64_t* positive, std::uint64_t* doubtful) {
  HWY_DYNAMIC_DISPATCH(estimate)(cells, rows, terms, positive, doubtful);
}

double sum_of_products(const float* a, const float* b, std::size_t places) {
  return HWY_DYNAMIC_DISPATCH(sum_of_products)(a, b, places);
}

float rough_sum_of_products(const float* a, const float* b, std::size_t places) {
  return HWY_DYNAMIC_DISPATCH(rough_sum_of_products)(a, b, places);
}

void rough_sums_of_products(std::span<const Edge> pairs, const float* series, std::size_t stride,
                            float* sums) {
  HWY_DYNAMIC_DISPATCH(rough_sums_of_products)(pairs, series, stride, sums);
}

void sums_of_products(std::span<const float* const> few, const Line<const float*>& many,
                      std::size_t places, Line<double>* sums) {
  HWY_DYNAMIC_DISPATCH(sums_of_products)(few, many, places, sums);
}

void swap_for_changes(std::uint64_t* kept, std::span<std::uint64_t> words) {
  HWY_DYNAMIC_DISPATCH(swap_for_changes)(kept, words);
}

void transpose(std::span<const std::uint64_t> columns, std::uint64_t* rows) {
  HWY_DYNAMIC_DISPATCH(transpose)(columns, rows);
}

}  // namespace comove::kernel
#endif
