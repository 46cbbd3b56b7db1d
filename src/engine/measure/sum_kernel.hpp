#pragma once

#include <array>
#include <bit>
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

/// The upper or the lower 16 bits of a square's sums: by pair of columns, and then by row. The
/// first column of the two has the upper half of a number. The sums wrap around.
using Halves = std::array<Band<std::uint32_t>, kBand / 2>;

/// Squares whose upper halves lie apart from the lower, since most pairs need only those.
struct Squares {
  Halves* uppers;
  Halves* lowers;
  std::size_t size;

  std::int32_t get(std::size_t square, std::size_t row, std::size_t column) const {
    const auto half = [&](const Halves* all) {
      return all[square][column / 2][row] >> shift(column) & 0xffff;
    };
    return static_cast<std::int32_t>(half(uppers) << 16 | half(lowers));
  }

  void add(std::size_t square, std::size_t row, std::size_t column, std::int32_t more) const {
    const auto before = static_cast<std::uint32_t>(get(square, row, column));
    const std::uint32_t flips = before ^ (before + more);
    uppers[square][column / 2][row] ^= flips >> 16 << shift(column);
    lowers[square][column / 2][row] ^= (flips & 0xffff) << shift(column);
  }

  void prefetch(std::size_t square, std::size_t column) const {
    __builtin_prefetch(&uppers[square][column / 2]);
    __builtin_prefetch(&lowers[square][column / 2]);
  }

  static constexpr int shift(std::size_t column) { return column % 2 == 0 ? 16 : 0; }
};

/// Adds to the pair of row r and column c, for each place t, the product of rows[t][r] and
/// columns[t][c], rounded to a whole number. `columns` has that many places for each square in
/// turn. Columns from `width` on may be left out. No product passes 31 bits.
void add_products(Squares squares, std::span<const Band<float>> rows, const Band<float>* columns,
                  std::size_t width = kBand);

inline constexpr std::int32_t kLowerHalf = 1 << 15;

/// A band's shares in its pairs' *margins*. That of a pair is
///
///     sum + newest * newest' - mean * mean' - market * market' - bar * bar'
///
/// to within doubt * doubt', even if the sum is off by kLowerHalf. The bar of a slot that can have
/// no edge is not a number.
struct Shares {
  Band<float> newest;
  Band<float> means;
  Band<float> markets;
  Band<float> bars;
  Band<float> doubts;
};

/// By row: a bit for each column of a square.
using SquareBits = Band<std::uint16_t>;

/// Calls `visit(row, column)` for each bit in which the two differ.
void for_each_difference(const SquareBits& a, const SquareBits& b, auto visit) {
  using Words = std::array<std::uint64_t, kBand * kBand / 64>;
  const auto x = std::bit_cast<Words>(a);
  const auto y = std::bit_cast<Words>(b);
  // They are few and come in no pattern, so each branch would be guessed wrong.
  unsigned occupied = 0;
  for (std::size_t w = 0; w < x.size(); ++w) occupied |= (x[w] != y[w] ? 1U : 0U) << w;
  for (; occupied != 0; occupied &= occupied - 1) {
    const std::size_t w = std::countr_zero(occupied);
    for (std::uint64_t rest = x[w] ^ y[w]; rest != 0; rest &= rest - 1) {
      const std::size_t bit = 64 * w + std::countr_zero(rest);
      visit(bit / kBand, bit % kBand);
    }
  }
}

/// Marks the pairs whose margins are surely positive, and those in doubt. uppers[i] has the columns
/// whose shares are columns[i].
void find_margins(std::span<const Halves> uppers, const Shares& rows, const Shares* columns,
                  SquareBits* positive, SquareBits* doubtful);

}  // namespace comove::kernel
