#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "measure/line.hpp"

/// The vector code behind a Stripe, chosen at run time for the processor. A Line holds one value
/// for each row of a block, and so does a word, from its lowest bit up.
namespace comove::kernel {

/// Sets the cells of one tile of a block. For row i and column c, with sums over `rows`:
///
///     cells[c][i] = cell::from(sum of rows[t][i] * series[c * stride + t] * scales[c] - threshold)
void fill_cells(Line<std::int8_t>* cells, std::span<const Line<float>> rows, const float* series,
                std::size_t stride, const Line<float>& scales, float threshold);

/// One of the products that a margin is the sum of.
struct Term {
  /// Multiplies the product of the row's value and the column's.
  float weight;
  const SlotValues* values;
  /// A pair's doubt is the product of a row's and a column's. The square of each is the sum over
  /// the terms of its slack times the square of the value.
  float row_slack;
  float column_slack;
};

/// Estimates the margin of each pair of a block, as the sum of the terms, and of the first term's
/// values times the pair's cell. For each column it says in `positive` which margins are, and in
/// `doubtful` which are no further from 0 than the doubt and the cell's relative error allow.
/// `rows` are the slots of the block's rows.
void estimate(std::span<const Line<std::int8_t>> cells, const Line<Vertex>& rows,
              std::span<const Term> terms, std::uint64_t* positive, std::uint64_t* doubtful);

/// Series are padded with zeros to a multiple of this many places.
inline constexpr std::size_t kPlacesAtOnce = 16;

/// The sum of the products of two aligned series. It is exact if they hold whole numbers and the
/// sizes of the products add up to less than 2^53.
double sum_of_products(const float* a, const float* b, std::size_t places);

/// A sum of n products in floats is off by at most n * 2^-24 times the sum of their sizes, in any
/// order and whether or not they are fused. The spare steps cover the rounding of the factors, the
/// far smaller errors of the doubles that they come from, and the rounding of the doubt itself.
constexpr float rounding_of_sum(std::size_t products) {
  return 0x1.1p-24F * static_cast<float>(products + 16);
}

/// sum_of_products() in floats, which need no widening. See rounding_of_sum().
float rough_sum_of_products(const float* a, const float* b, std::size_t places);

/// The same for many pairs of the series that lie `stride` apart. Each pair's second is fetched
/// ahead, so the first should be among a few.
void rough_sums_of_products(std::span<const Edge> pairs, const float* series, std::size_t stride,
                            float* sums);

/// sum_of_products() for each of `few` with each of `many`: the sum for few[i] and many[j] goes to
/// sums[i][j]. This is several times quicker for each pair.
void sums_of_products(std::span<const float* const> few, const Line<const float*>& many,
                      std::size_t places, Line<double>* sums);

/// Makes `kept` a copy of `words`, and leaves in `words` the bits in which they differed. They are
/// whole tiles long.
void swap_for_changes(std::uint64_t* kept, std::span<std::uint64_t> words);

/// Transposes each square of bits in `columns`. Word w of row i goes to rows[i * tiles + w].
void transpose(std::span<const std::uint64_t> columns, std::uint64_t* rows);

}  // namespace comove::kernel
