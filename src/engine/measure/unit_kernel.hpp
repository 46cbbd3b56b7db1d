#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "measure/line.hpp"

/// The vector code behind KnownSeries, chosen at run time for the processor.
///
/// It multiplies series of 16-bit numbers, two places at a time. One side of a product is *packed*:
/// entry t of it holds places 2t and 2t + 1 of each of its rows, as one 32-bit number for each row.
namespace comove::kernel {

/// Series that lie one after the other, by slot.
struct Shelf {
  const std::int16_t* first;
  std::size_t stride;
};

/// What to take from a series, place by place, and what to multiply the rest by.
struct Removal {
  const float* constant;
  float mean;
  const float* direction;
  float market;
  float scale;
};

/// Sets out[t] to (series[t] - mean * constant[t] - market * direction[t]) * scale, rounded to a
/// whole number, and returns the sum of the squares of what rounding changed. `places` is a
/// multiple of kPlacesAtOnce.
float round_residual(const float* series, const Removal& fit, std::size_t places,
                     std::int16_t* out);

/// Adds series[t] * factor to sums[t]. Their number is a multiple of kPlacesAtOnce.
void add_multiple(const std::int16_t* series, float factor, std::span<float> sums);

inline constexpr std::size_t kFewRows = 16;
struct alignas(64) Few : std::array<std::int32_t, kFewRows> {};

/// One series' products with kWidth others, each shifted down by kProductShift bits.
template <std::size_t kWidth>
struct alignas(2 * kWidth > 64 ? 64 : 2 * kWidth) Products : std::array<std::int16_t, kWidth> {};
inline constexpr int kProductShift = 15;

/// Sets out[c][i] to the product of row i and columns[c].
void store_products(std::span<const Few> rows, Shelf shelf, std::span<const Vertex> columns,
                    Products<kFewRows>* out);
void store_products(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                    std::span<const Vertex> columns, Products<kTile>* out);

/// Sets out[i] to the product of the two series of pairs[i], shifted likewise.
void store_products(std::span<const Edge> pairs, Shelf shelf, std::int16_t* out);

/// How much of a slot's series is old, and how much is its newest place.
struct Angle {
  float cosine = 0;
  float sine = 0;
};

/// The least-squares fits of a tile's known returns: each one's mean, its slope on the market, and
/// the length of what those leave.
struct Fits {
  Line<float> means{};
  Line<float> betas{};
  Line<float> spreads{};
};

/// Sets a tile's angles. A slot's surprise is (return - mean - beta * market) * scale, and it is to
/// the spread as the sine is to the cosine. If both are 0, so is the angle. Returns a bit for each
/// slot whose spread is not a number.
std::uint64_t find_angles(const Fits& fits, const Line<std::int32_t>& returns, float market,
                          float scale, Line<float>& cosines, Line<float>& sines);

/// By slot.
struct Angles {
  const float* cosines;
  const float* sines;
};

/// A bit for each value of a tile that, times `sign`, is over `bar`.
std::uint64_t find_over(const Line<float>& values, float sign, float bar);

/// Some of the stored rows, by their `places`. The row at place p is that of slots[p].
template <std::size_t kWidth>
struct StoredRows {
  const Products<kWidth>* products;
  const Vertex* slots;
  std::span<const std::uint32_t> places;
};

/// A pair's value is its product times both cosines, plus the product of the sines. The column's
/// cosine holds the unit of a product.
struct ColumnAngles {
  Line<float> cosines{};
  Line<float> sines{};
  float low;
  float high;
};

/// A bit for each column whose value is under `low`, and for each that is not over `high`.
struct Misses {
  std::uint64_t sure;
  std::uint64_t possible;
};

/// Sets out[i] for rows.places[i].
void find_misses(const ColumnAngles& columns, StoredRows<kFewRows> rows, Angles angles,
                 Misses* out);
void find_misses(const ColumnAngles& columns, StoredRows<kTile> rows, Angles angles, Misses* out);

}  // namespace comove::kernel
