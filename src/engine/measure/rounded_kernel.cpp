#include "measure/rounded_kernel.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "measure/kernel.hpp"

// The sums below are arrays of vectors, which those of run-time length cannot form.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#include "base/newest_vectors.hpp"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measure/rounded_kernel.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>  // Before highway.h.
#include <hwy/highway.h>

#include "measure/bits-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
namespace {

constexpr hn::CappedTag<std::int32_t, kPlacesAtOnce> kInts;
constexpr hn::Rebind<float, decltype(kInts)> kFloats;
using Ints = hn::Vec<decltype(kInts)>;
using Floats = hn::Vec<decltype(kFloats)>;
constexpr std::size_t kLanes = hn::MaxLanes(kInts);

/// AVX2 needs half the instructions if it adds products of bytes up in 16 bits. So there a long
/// series is multiplied in *runs* of this many places, and is rounded so coarsely that no run is
/// longer than the root of 2^15 - 1, nor two products together beyond 16 bits.
constexpr std::size_t kRunPlaces = 64;
constexpr float kLongestRun = 181;
constexpr int kLargestInRun = 90;
constexpr bool has_runs(std::size_t stride) {
  return HWY_TARGET == HWY_AVX2 && (stride >= 128 || is_short(stride));
}

/// A short series is one run, and at this length no two of its products pass 16 bits.
constexpr int kShortRun = 114;
constexpr int largest_in_run(std::size_t stride) {
  return is_short(stride) ? kShortRun : kLargestInRun;
}

/// Signed bytes are multiplied with unsigned ones, so a shelf's bytes are this much greater.
constexpr int bias_for(std::size_t stride) {
  return HWY_TARGET == HWY_AVX3_DL ? 128 : has_runs(stride) ? largest_in_run(stride) : 0;
}

/// Adds to each lane of `sums` the four products of that lane's bytes in `row` and in `column`.
/// Highway 1.0 has no names for the instructions that multiply bytes.
HWY_INLINE Ints add_byte_products(Ints row, Ints column, Ints sums) {
#if HWY_TARGET == HWY_AVX3_DL
  asm("vpdpbusd %2, %1, %0" : "+v"(sums.raw) : "v"(column.raw), "v"(row.raw));
  return sums;
#elif HWY_TARGET == HWY_AVX2
  const __m256i pairs =
      _mm256_maddubs_epi16(_mm256_abs_epi8(row.raw), _mm256_sign_epi8(column.raw, row.raw));
  return hn::Add(sums, Ints{_mm256_madd_epi16(pairs, _mm256_set1_epi16(1))});
#elif HWY_TARGET == HWY_SCALAR
  for (int shift = 0; shift < 32; shift += 8) {
    sums.raw +=
        static_cast<std::int8_t>(row.raw >> shift) * static_cast<std::int8_t>(column.raw >> shift);
  }
  return sums;
#else
  const hn::Repartition<std::int16_t, decltype(kInts)> halves;
  const auto a = hn::BitCast(halves, row);
  const auto b = hn::BitCast(halves, column);
  Ints odd = hn::Zero(kInts);
  sums = hn::ReorderWidenMulAccumulate(kInts, hn::ShiftRight<8>(a), hn::ShiftRight<8>(b),
                                       hn::Zero(kInts), odd) +
         sums;
  const Ints even =
      hn::ReorderWidenMulAccumulate(kInts, hn::ShiftRight<8>(hn::ShiftLeft<8>(a)),
                                    hn::ShiftRight<8>(hn::ShiftLeft<8>(b)), sums, odd);
  return hn::RearrangeToOddPlusEven(even, odd);
#endif
}

/// The same for the two products of each lane's halves.
HWY_INLINE Ints add_wide_products(Ints row, Ints column, Ints sums) {
#if HWY_TARGET == HWY_AVX3_DL
  asm("vpdpwssd %2, %1, %0" : "+v"(sums.raw) : "v"(column.raw), "v"(row.raw));
  return sums;
#elif HWY_TARGET == HWY_SCALAR
  const auto low = [](Ints x) { return static_cast<std::int16_t>(x.raw); };
  return hn::Set(kInts, sums.raw + low(row) * low(column) + (row.raw >> 16) * (column.raw >> 16));
#else
  const hn::Repartition<std::int16_t, decltype(kInts)> halves;
  Ints odd = hn::Zero(kInts);
  const Ints even = hn::ReorderWidenMulAccumulate(kInts, hn::BitCast(halves, row),
                                                  hn::BitCast(halves, column), sums, odd);
  return hn::RearrangeToOddPlusEven(even, odd);
#endif
}

HWY_INLINE float sum_of(Floats values) { return hn::GetLane(hn::SumOfLanes(kFloats, values)); }

constexpr std::size_t kLast = kStops - 1;
constexpr float kLargestByte = 127;
/// The length of a coarse series that is short.
constexpr float kShortLength = HWY_TARGET == HWY_AVX2 ? kShortRun : kLargestByte;
/// The length of a fine series. No place passes 16 bits, and no sum of products 31.
constexpr float kFineLength = 32'000;

/// How many places come before a stop.
constexpr std::size_t places_to(std::size_t stop, std::size_t stride) {
  return stride / kPlacesAtOnce * (stop + 1) / kStops * kPlacesAtOnce;
}

constexpr std::size_t packs_to(std::size_t stop, RoundedShelf shelf) {
  return (std::min(places_to(stop, shelf.stride), shelf.length) * width(shelf.grain) + 3) / 4;
}

/// A patch of sums, as many as the registers hold: kVectors of rows for each of kColumns.
constexpr std::size_t kVectors = kLanes == 16 ? 4 : 2;
constexpr std::size_t kColumns = 4;
constexpr std::size_t kPatchRows = kVectors * kLanes;
using Patch = Ints[kColumns][kVectors];

using Columns = const std::uint8_t* [kColumns];

/// Adds the products of the packs from `first` to `end`, for the rows from `row` on.
template <Grain kGrain>
HWY_INLINE void multiply(Patch& sums, const RoundedRows& rows, std::size_t row,
                         const Columns& columns, std::size_t first, std::size_t end) {
  for (std::size_t t = first; t < end; ++t) {
    Ints factors[kVectors];
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kVectors; ++v)
      factors[v] = hn::Load(kInts, &rows.packs[t][row + v * kLanes]);
#pragma GCC unroll 4
    for (std::size_t c = 0; c < kColumns; ++c) {
      std::int32_t pack = 0;
      std::memcpy(&pack, columns[c] + 4 * t, sizeof pack);
      const Ints factor = hn::Set(kInts, pack);
#pragma GCC unroll 4
      for (std::size_t v = 0; v < kVectors; ++v)
        sums[c][v] = kGrain == Grain::kCoarse ? add_byte_products(factors[v], factor, sums[c][v])
                                              : add_wide_products(factors[v], factor, sums[c][v]);
    }
  }
}

#if HWY_TARGET == HWY_AVX2
/// Adds to each half of each lane of `sums` the two products of its bytes, and wraps around.
HWY_INLINE Ints add_to_halves(Ints row, Ints column, Ints sums) {
  const __m256i products = _mm256_maddubs_epi16(column.raw, row.raw);
  asm("vpaddw %1, %0, %0" : "+x"(sums.raw) : "x"(products));
  return sums;
}

/// Sets `sums` to the products of the packs from `first` to `end`, which are within one run.
HWY_INLINE void multiply_run(Patch& sums, const RoundedRows& rows, std::size_t row,
                             const Columns& columns, std::size_t first, std::size_t end) {
  const hn::Repartition<std::int16_t, decltype(kInts)> halves;
  const auto added_before = [&](std::size_t pack, std::size_t v) HWY_ATTR {
    return hn::BitCast(halves,
                       hn::Load(kInts, &rows.run_offsets[(pack + 3) / 4][row + v * kLanes]));
  };
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
    sums[i / kVectors][i % kVectors] =
        hn::BitCast(kInts, added_before(first, i % kVectors) - added_before(end, i % kVectors));
  }
  const Line<std::int32_t>* packs = &rows.packs[first];
  for (std::size_t t = first; t < end; ++t, ++packs) {
    const Ints factors[] = {hn::Load(kInts, &(*packs)[row]),
                            hn::Load(kInts, &(*packs)[row + kLanes])};
#pragma GCC unroll 4
    for (std::size_t c = 0; c < kColumns; ++c) {
      std::int32_t pack = 0;
      std::memcpy(&pack, columns[c] + 4 * t, sizeof pack);
      sums[c][0] = add_to_halves(factors[0], hn::Set(kInts, pack), sums[c][0]);
      sums[c][1] = add_to_halves(factors[1], hn::Set(kInts, pack), sums[c][1]);
    }
  }
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
    Ints& sum = sums[i / kVectors][i % kVectors];
    sum = Ints{_mm256_madd_epi16(sum.raw, _mm256_set1_epi16(1))};
  }
}

/// As multiply(), from and to multiples of kPlacesAtOnce places, or to the rows' end. Inlined,
/// `sums` would take the registers that the parts need.
HWY_NOINLINE void multiply_runs(Patch& sums, const RoundedRows& rows, std::size_t row,
                                const Columns& columns, std::size_t first, std::size_t end) {
  constexpr std::size_t kRunPacks = kRunPlaces / 4;
  for (std::size_t t = first; t < end;) {
    const std::size_t run_end = std::min(end, (t / kRunPacks + 1) * kRunPacks);
    Patch parts;
    multiply_run(parts, rows, row, columns, std::exchange(t, run_end), run_end);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kColumns * kVectors; ++i)
      sums[i / kVectors][i % kVectors] += parts[i / kVectors][i % kVectors];
  }
}

void find_run_offsets(RoundedRows& rows, int bias) {
  const Ints biases = hn::Set(kInts, bias * 0x0101'0101);
  rows.run_offsets.assign((rows.packs.size() + 3) / 4 + 1, {});
  for (std::size_t row = 0; row < kTile; row += kLanes) {
    Ints sums = hn::Zero(kInts);
    for (std::size_t t = 0; t < rows.packs.size(); ++t) {
      sums = add_to_halves(hn::Load(kInts, &rows.packs[t][row]), biases, sums);
      hn::Store(sums, kInts, &rows.run_offsets[t / 4 + 1][row]);
    }
  }
}
#else
void multiply_runs(auto&&... /*unused*/) {}
void multiply_run(auto&&... /*unused*/) {}
void find_run_offsets(RoundedRows& /*rows*/, int /*bias*/) {}
#endif

/// For a short shelf, whose sums can be compared as they are: lists the places of the columns that
/// may reach `low` with some row. It leaves the last few to the caller, as if they did.
std::span<const std::uint32_t> sift(const RoundedRows& rows, RoundedShelf shelf,
                                    std::span<const Vertex> columns, float low,
                                    std::uint32_t* room) {
  Line<std::int32_t> starts{};
  for (std::size_t i = 0; i < kTile; ++i) starts[i] = -std::lround(rows.offsets[kLast][i]);
  const float doubt = std::ranges::max(rows.doubts[kLast]);
  const auto bar = hn::Set(kFloats, low * kShortLength * kShortLength);
  const auto weight = hn::Set(kFloats, doubt * kShortLength * kShortLength);
  const std::size_t packs = rows.packs.size();
  std::uint32_t* end = room;
  std::uint32_t first = 0;
  for (; first + kColumns <= columns.size(); first += kColumns) {
    Columns series;
    Ints most[kColumns];
#pragma GCC unroll 4
    for (std::size_t c = 0; c < kColumns; ++c) series[c] = shelf.of(columns[first + c]);
    for (std::size_t row = 0; row < kTile; row += kPatchRows) {
      Patch sums;
      if constexpr (HWY_TARGET == HWY_AVX2) {
        multiply_run(sums, rows, row, series, 0, packs);
      } else {
#pragma GCC unroll 16
        for (std::size_t i = 0; i < kColumns * kVectors; ++i)
          sums[i / kVectors][i % kVectors] = hn::Load(kInts, &starts[row + i % kVectors * kLanes]);
        multiply<Grain::kCoarse>(sums, rows, row, series, 0, packs);
      }
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
        const Ints next = sums[i / kVectors][i % kVectors];
        most[i / kVectors] = row + i % kVectors == 0 ? next : hn::Max(most[i / kVectors], next);
      }
    }
    // Those columns come in no pattern, so a branch would be guessed wrong for each.
#pragma GCC unroll 4
    for (std::size_t c = 0; c < kColumns; ++c) {
      const auto own = hn::Set(kFloats, shelf.terms[columns[first + c]].doubts[kLast]);
      const auto reaches = hn::Ge(hn::ConvertTo(kFloats, most[c]), hn::NegMulAdd(weight, own, bar));
      *end = first + c;
      end += hn::AllFalse(kFloats, reaches) ? 0 : 1;
    }
  }
  while (first < columns.size()) *end++ = first++;
  return {room, end};
}

/// Compares some rows with columns. All values are multiplied by the sign that makes the rare side
/// the upper one.
class Scan {
 public:
  Scan(const RoundedRows& rows, RoundedShelf shelf, float sign, float bar, float slack)
      : rows_(rows), shelf_(shelf), sign_(sign), low_(sign * bar - slack), high_(low_ + 2 * slack) {
    const auto [least, most] = std::ranges::minmax(rows.shares);
    share_ends_ = {sign * least, sign * most};
    for (std::size_t i = 0; i < kTile; ++i) scales_[i] = sign * rows.scales[i];
    for (std::size_t stop = may_stop() ? 0 : kLast; stop < kStops; ++stop) {
      most_doubts_[stop] = std::ranges::max(rows.doubts[stop]);
      for (std::size_t i = 0; i < kTile; ++i)
        offsets_[stop][i] = -rows.offsets[stop][i] * scales_[i];
    }
  }

  /// From now on `sure` has the rows that may be beyond this further bar.
  void split_at(float bar, float slack) {
    high_ = sign_ * bar - 2 * slack;
    doubt_sign_ = 1;
  }

  /// Returns the end of the finds.
  Find* list(std::span<const Vertex> columns, Find* finds) const {
    if (shelf_.grain == Grain::kFine) return run<Grain::kFine>(columns, finds);
    return has_runs(shelf_.stride) ? run<Grain::kCoarse, true>(columns, finds)
                                   : run<Grain::kCoarse>(columns, finds);
  }

 private:
  template <Grain kGrain, bool kInRuns = false>
  Find* run(std::span<const Vertex> columns, Find* finds) const;

  /// After this many patches in a row that did not pass their stop, the stop before is tried.
  static constexpr std::size_t kStreak = 24;

  /// In a shorter series, a look at a stop costs more than it can save.
  bool may_stop() const { return shelf_.length >= 128; }

  HWY_INLINE Floats scaled(Ints sums, std::size_t row, std::size_t stop) const {
    return hn::MulAdd(hn::ConvertTo(kFloats, sums), hn::Load(kFloats, &scales_[row]),
                      hn::Load(kFloats, &offsets_[stop][row]));
  }

  /// For each lane, a bound on the column's correlations with the rows. It is rough but cheap.
  HWY_INLINE Floats ceiling(const Ints* sums, std::size_t row, const RoundedTerms& column,
                            std::size_t stop) const {
    Floats most = scaled(sums[0], row, stop);
#pragma GCC unroll 4
    for (std::size_t v = 1; v < kVectors; ++v)
      most = hn::Max(most, scaled(sums[v], row + v * kLanes, stop));
    const float rest = std::max(share_ends_[0] * column.share, share_ends_[1] * column.share) +
                       most_doubts_[stop] * column.doubts[stop];
    return hn::MulAdd(most, hn::Set(kFloats, column.scale), hn::Set(kFloats, rest));
  }

  HWY_INLINE bool is_usual(const Patch& sums, std::size_t row, const RoundedTerms* const* columns,
                           std::size_t stop) const {
    Floats most = ceiling(sums[0], row, *columns[0], stop);
#pragma GCC unroll 4
    for (std::size_t c = 1; c < kColumns; ++c)
      most = hn::Max(most, ceiling(sums[c], row, *columns[c], stop));
    return hn::AllTrue(kFloats, hn::Lt(most, hn::Set(kFloats, low_)));
  }

  /// Sets the patch's bits of the rows that are surely on the rare side, and that may be.
  HWY_INLINE void note(const Ints* sums, std::size_t row, const RoundedTerms& column,
                       std::uint64_t& sure, std::uint64_t& possible) const {
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kVectors; ++v) {
      const std::size_t at = row + v * kLanes;
      const Floats value =
          hn::MulAdd(scaled(sums[v], at, kLast), hn::Set(kFloats, column.scale),
                     hn::Load(kFloats, &rows_.shares[at]) * hn::Set(kFloats, sign_ * column.share));
      const Floats doubt =
          hn::Load(kFloats, &rows_.doubts[kLast][at]) * hn::Set(kFloats, column.doubts[kLast]);
      const Floats bound = hn::MulAdd(doubt, hn::Set(kFloats, doubt_sign_), value);
      store_bits(kFloats, hn::Gt(bound, hn::Set(kFloats, high_)), sure, at);
      store_bits(kFloats, hn::Ge(value + doubt, hn::Set(kFloats, low_)), possible, at);
    }
  }

  const RoundedRows& rows_;
  RoundedShelf shelf_;
  float sign_;
  float low_;
  float high_;
  float doubt_sign_ = -1;
  std::array<float, 2> share_ends_{};
  std::array<float, kStops> most_doubts_{};
  Line<float> scales_{};
  std::array<Line<float>, kStops> offsets_{};
};

template <Grain kGrain, bool kInRuns>
Find* Scan::run(std::span<const Vertex> columns, Find* finds) const {
  constexpr std::size_t kCacheLine = 64;
  const auto slot_at = [&](std::size_t c) { return columns[std::min(c, columns.size() - 1)]; };
  std::size_t stop = may_stop() ? 0 : kLast;
  std::size_t streak = 0;
  for (std::uint32_t first = 0; first < columns.size(); first += kColumns) {
    Columns series;
    const RoundedTerms* terms[kColumns];
#pragma GCC unroll 4
    for (std::size_t c = 0; c < kColumns; ++c) {
      series[c] = shelf_.of(slot_at(first + c));
      terms[c] = &shelf_.terms[slot_at(first + c)];
      if (!may_stop()) continue;
      const Vertex later = slot_at(first + c + 2 * kColumns);
      hwy::Prefetch(&shelf_.terms[later]);
      for (std::size_t t = 0; t < shelf_.stride * width(kGrain); t += kCacheLine)
        hwy::Prefetch(shelf_.of(later) + t);
    }
    std::uint64_t sure[kColumns] = {};
    std::uint64_t possible[kColumns] = {};
    for (std::size_t row = 0; row < kTile && rows_.present >> row != 0; row += kPatchRows) {
      Patch sums;
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kColumns * kVectors; ++i)
        sums[i / kVectors][i % kVectors] = hn::Zero(kInts);
      if (may_stop() && stop > 0 && ++streak % kStreak == 0) --stop;
      const std::size_t done = packs_to(stop, shelf_);
      kInRuns ? multiply_runs(sums, rows_, row, series, 0, done)
              : multiply<kGrain>(sums, rows_, row, series, 0, done);
      if (stop != kLast) {
        if (is_usual(sums, row, terms, stop)) continue;
        kInRuns ? multiply_runs(sums, rows_, row, series, done, rows_.packs.size())
                : multiply<kGrain>(sums, rows_, row, series, done, rows_.packs.size());
        ++stop;
        streak = 0;
      }
#pragma GCC unroll 4
      for (std::size_t c = 0; c < kColumns; ++c)
        note(sums[c], row, *terms[c], sure[c], possible[c]);
    }
    for (std::uint32_t c = 0; c < std::min(kColumns, columns.size() - first); ++c) {
      const std::uint64_t found = possible[c] & rows_.present;
      *finds = {first + c, found & sure[c], found & ~sure[c]};
      finds += found != 0 ? 1 : 0;
    }
  }
  return finds;
}

/// The least scale at which a series fits its runs. `largest` is the size of its largest place.
float scale_for_runs(std::span<const float> series, float largest) {
  float most = 0;
  for (std::size_t first = 0; first < series.size(); first += kRunPlaces) {
    Floats squares = hn::Zero(kFloats);
    for (std::size_t t = first; t < std::min(series.size(), first + kRunPlaces); t += kLanes) {
      const Floats x = hn::LoadU(kFloats, &series[t]);
      squares = hn::MulAdd(x, x, squares);
    }
    most = std::max(most, sum_of(squares));
  }
  // Rounding adds up to a half at each place.
  const float room = kLongestRun - std::sqrt(float{kRunPlaces}) / 2;
  return std::max(largest / kLargestInRun, std::sqrt(most) / room);
}

}  // namespace

RoundedTerms round_series(const float* returns, const Residual& fit, std::size_t places,
                          Grain grain, float* room, std::uint8_t* bytes) {
  Floats shares = hn::Zero(kFloats);
  for (std::size_t t = 0; t < places; t += kLanes) {
    Floats x = hn::Load(kFloats, returns + t);
    x = hn::NegMulAdd(hn::Set(kFloats, fit.mean), hn::LoadU(kFloats, fit.constant + t), x);
    x = hn::NegMulAdd(hn::Set(kFloats, fit.market), hn::LoadU(kFloats, fit.direction + t), x);
    x = x * hn::Set(kFloats, fit.scale);
    shares = hn::MulAdd(x, hn::LoadU(kFloats, fit.common + t), shares);
    hn::StoreU(x, kFloats, room + t);
  }
  RoundedTerms terms{.share = sum_of(shares)};
  Floats sizes = hn::Set(kFloats, is_short(places) ? 1 : 1e-6F);
  for (std::size_t t = 0; t < places; t += kLanes) {
    const Floats rest =
        hn::NegMulAdd(hn::Set(kFloats, terms.share), hn::LoadU(kFloats, fit.common + t),
                      hn::LoadU(kFloats, room + t));
    sizes = hn::Max(sizes, hn::Abs(rest));
    hn::StoreU(rest, kFloats, room + t);
  }
  const bool is_fine = grain == Grain::kFine;
  terms.scale =
      is_fine ? 1 / kFineLength : hn::GetLane(hn::MaxOfLanes(kFloats, sizes)) / kLargestByte;
  if (!is_fine && is_short(places)) {
    terms.scale *= kLargestByte / kShortLength;
  } else if (!is_fine && has_runs(places)) {
    terms.scale = scale_for_runs({room, places}, terms.scale * kLargestByte);
  }

  // From the last place back, so that each stop gets the squares of all the places after it.
  const hn::Rebind<std::int8_t, decltype(kInts)> narrow;
  const hn::Rebind<std::int16_t, decltype(kInts)> halves;
  Floats squares = hn::Zero(kFloats);
  Floats errors = hn::Zero(kFloats);
  for (std::size_t stop = kStops, t = places; stop-- > 0;) {
    terms.doubts[stop] = sum_of(squares);
    for (const std::size_t start = stop == 0 ? 0 : places_to(stop - 1, places); t > start;) {
      t -= kLanes;
      const Floats x = hn::LoadU(kFloats, room + t) * hn::Set(kFloats, 1 / terms.scale);
      const Ints whole = hn::NearestInt(x);
      const Floats rounded = hn::ConvertTo(kFloats, whole);
      squares = hn::MulAdd(rounded, rounded, squares);
      errors = hn::MulAdd(rounded - x, rounded - x, errors);
      if (is_fine) {
        hn::StoreU(hn::DemoteTo(halves, whole), halves, reinterpret_cast<std::int16_t*>(bytes) + t);
      } else {
        hn::StoreU(hn::Sub(hn::DemoteTo(narrow, whole),
                           hn::Set(narrow, static_cast<std::int8_t>(-bias_for(places)))),
                   narrow, reinterpret_cast<std::int8_t*>(bytes) + t);
      }
    }
  }

  // With e for the length of what rounding changed, and w for the rounded series' plus e / 2, a
  // product is off by at most e w' + w e'. The places after a stop add at most the product of their
  // lengths. By the Cauchy-Schwarz inequality the doubts bound both, whatever the weight. They are
  // tightest if it is w / e.
  const float weight = is_fine ? 4096 : 128;
  const float e = std::sqrt(sum_of(errors));
  const float w = std::sqrt(sum_of(squares)) + e / 2;
  const float rounding = weight * e * e + w * w / weight;
  const hn::CappedTag<float, kStops> stops;
  for (std::size_t stop = 0; stop < kStops; stop += hn::Lanes(stops)) {
    const auto squared = hn::LoadU(stops, &terms.doubts[stop]) + hn::Set(stops, rounding);
    hn::StoreU(
        hn::MulAdd(hn::Sqrt(squared), hn::Set(stops, terms.scale), hn::Set(stops, kLeastDoubt)),
        stops, &terms.doubts[stop]);
  }
  return terms;
}

void pack_rows(RoundedShelf shelf, std::span<const Vertex> slots, RoundedRows& rows) {
  const std::uint32_t bias =
      shelf.grain == Grain::kCoarse ? bias_for(shelf.stride) * 0x0101'0101U : 0;
  rows.packs.resize(packs_to(kStops - 1, shelf));
  rows.present = slots.empty() ? 0 : UINT64_MAX >> (kTile - slots.size());
  // The first row stands in for those that are missing.
  for (std::size_t i = 0; i < kTile && !slots.empty(); ++i) {
    const Vertex slot = slots[i < slots.size() ? i : 0];
    const RoundedTerms& terms = shelf.terms[slot];
    rows.shares[i] = terms.share;
    rows.scales[i] = terms.scale;
    for (std::size_t stop = 0; stop < kStops; ++stop) rows.doubts[stop][i] = terms.doubts[stop];
    const std::uint8_t* next = shelf.of(slot);
    for (Line<std::int32_t>& packs : rows.packs) {
      std::memcpy(&packs[i], next, sizeof packs[i]);
      next += sizeof packs[i];
    }
  }
  const hn::CappedTag<std::uint8_t, 64> bytes;
  auto* const all = reinterpret_cast<std::uint8_t*>(rows.packs.data());
  for (std::size_t at = 0; at < rows.packs.size() * sizeof rows.packs[0]; at += hn::Lanes(bytes)) {
    hn::Store(hn::Load(bytes, all + at) - hn::Set(bytes, bias % 256), bytes, all + at);
  }
  if (bias != 0 && has_runs(shelf.stride)) return find_run_offsets(rows, bias_for(shelf.stride));
  const Ints biases = hn::Set(kInts, static_cast<std::int32_t>(bias));
  for (std::size_t row = 0; bias != 0 && row < kTile; row += kLanes) {
    Ints sums = hn::Zero(kInts);
    for (std::size_t stop = 0, t = 0; stop < kStops; ++stop) {
      for (; t < packs_to(stop, shelf); ++t)
        sums = add_byte_products(hn::Load(kInts, &rows.packs[t][row]), biases, sums);
      hn::Store(hn::ConvertTo(kFloats, sums), kFloats, &rows.offsets[stop][row]);
    }
  }
}

std::size_t scan_below(const RoundedRows& rows, RoundedShelf shelf, std::span<const Vertex> columns,
                       float bar, float lower_bar, float slack, Find* finds) {
  Scan scan(rows, shelf, -1, bar, slack);
  scan.split_at(lower_bar, slack);
  return scan.list(columns, finds) - finds;
}

std::size_t scan_rows(const RoundedRows& rows, RoundedShelf shelf, std::span<const Vertex> columns,
                      Rare rare, float bar, float slack, Find* finds) {
  const Scan scan(rows, shelf, rare == Rare::kAbove ? 1 : -1, bar, slack);
  if (shelf.grain == Grain::kFine || rare != Rare::kAbove || !is_short(shelf.stride))
    return scan.list(columns, finds) - finds;
  thread_local std::vector<std::uint32_t> room;
  room.resize(std::max(room.size(), columns.size()));
  const std::span<const std::uint32_t> places =
      sift(rows, shelf, columns, bar - slack, room.data());
  std::vector<Vertex> sifted(places.size());
  std::ranges::transform(places, sifted.begin(), [&](std::uint32_t c) { return columns[c]; });
  const std::span<Find> found(finds, scan.list(sifted, finds));
  for (Find& find : found) find.column = places[find.column];
  return found.size();
}

}  // namespace comove::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::kernel {

HWY_EXPORT(round_series);
HWY_EXPORT(pack_rows);
HWY_EXPORT(scan_rows);
HWY_EXPORT(scan_below);

RoundedTerms round_series(const float* returns, const Residual& fit, std::size_t places,
                          Grain grain, float* room, std::uint8_t* bytes) {
  return HWY_DYNAMIC_DISPATCH(round_series)(returns, fit, places, grain, room, bytes);
}

void pack_rows(RoundedShelf shelf, std::span<const Vertex> slots, RoundedRows& rows) {
  HWY_DYNAMIC_DISPATCH(pack_rows)(shelf, slots, rows);
}

std::size_t scan_rows(const RoundedRows& rows, RoundedShelf shelf, std::span<const Vertex> columns,
                      Rare rare, float bar, float slack, Find* finds) {
  return HWY_DYNAMIC_DISPATCH(scan_rows)(rows, shelf, columns, rare, bar, slack, finds);
}

std::size_t scan_below(const RoundedRows& rows, RoundedShelf shelf, std::span<const Vertex> columns,
                       float bar, float lower_bar, float slack, Find* finds) {
  return HWY_DYNAMIC_DISPATCH(scan_below)(rows, shelf, columns, bar, lower_bar, slack, finds);
}

}  // namespace comove::kernel
#endif
