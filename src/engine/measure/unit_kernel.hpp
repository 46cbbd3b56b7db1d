#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "measure/line.hpp"

/// The vector code behind UnitSeries, chosen at run time for the processor.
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
struct Fit {
  const float* constant;
  float mean;
  const float* direction;
  float market;
  float scale;
};

/// Sets out[t] to (series[t] - mean * constant[t] - market * direction[t]) * scale, rounded to a
/// whole number, and returns the sum of the squares of what rounding changed. `places` is a
/// multiple of kPlacesAtOnce.
float round_residual(const float* series, const Fit& fit, std::size_t places, std::int16_t* out);

/// For each column, sets the bits of the rows whose product with it is over `high` in `above`, and
/// of those whose product is over `low` but not over `high` in `between`.
void compare_products(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                      std::span<const Vertex> columns, std::int32_t low, std::int32_t high,
                      std::uint64_t* above, std::uint64_t* between);

/// Sets products[c][i] to the product of row i and columns[c], and bit i of below[c] if that is
/// under `bar`.
void list_products(std::span<const Line<std::int32_t>> rows, Shelf shelf,
                   std::span<const Vertex> columns, std::int32_t bar, Line<std::int32_t>* products,
                   std::uint64_t* below);

/// The sum of the squares of the differences of two series. `places` is a multiple of
/// kPlacesAtOnce.
float squared_distance(const std::int16_t* a, const std::int16_t* b, std::size_t places);

inline constexpr std::size_t kFewRows = 16;
struct alignas(64) Few : std::array<std::int32_t, kFewRows> {};

/// Sets out[c][i] to the product of row i and columns[c].
void few_products(std::span<const Few> rows, Shelf shelf, std::span<const Vertex> columns,
                  Few* out);

}  // namespace comove::kernel
