#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

/// The vector code behind PairSums, chosen at run time for the processor.
namespace comove::kernel {

/// Pairs are kept in squares of this many rows and columns. A *band* is that many slots in a row.
inline constexpr std::size_t kBand = 16;

/// A value for each slot of a band.
template <typename T>
struct alignas(kBand * sizeof(T)) Band : std::array<T, kBand> {};

/// By column, and then by row. Its sums wrap around.
using Square = std::array<Band<std::int32_t>, kBand>;

/// Adds to the pair of row r and column c, for each place t, the product of rows[t][r] and
/// columns[t][c], rounded to a whole number. `columns` has that many places for each square in
/// turn. Columns from `width` on may be left out. No product passes 31 bits.
void add_products(std::span<Square> squares, std::span<const Band<float>> rows,
                  const Band<float>* columns, std::size_t width = kBand);

/// A band's shares in its pairs' *margins*. That of a pair is
///
///     sum + newest * newest' - mean * mean' - market * market' - bar * bar'
///
/// to within doubt * doubt'. The bar of a slot that can have no edge is not a number.
struct Shares {
  Band<float> newest;
  Band<float> means;
  Band<float> markets;
  Band<float> bars;
  Band<float> doubts;
};

/// By row: a bit for each column of a square.
using SquareBits = Band<std::uint16_t>;

/// Marks the pairs with a positive margin in squares[i], whose columns have the shares columns[i].
/// It stops at the first square in which a margin's sign is in doubt, marks those pairs in
/// `doubtful`, and returns its index. Otherwise it returns the number of squares.
std::size_t find_margins(std::span<const Square> squares, const Shares& rows, const Shares* columns,
                         SquareBits* positive, SquareBits& doubtful);

}  // namespace comove::kernel
