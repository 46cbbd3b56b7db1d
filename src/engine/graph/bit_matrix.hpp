#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>

#include "base/crew.hpp"

/// The storage behind a Graph, and the passes that go over all of it.
namespace comove::bit_matrix {

/// A matrix's rows and columns come in whole tiles.
inline constexpr std::size_t kTileWords = 8;
inline constexpr std::size_t kTileBits = 64 * kTileWords;

struct Free {
  void operator()(std::uint64_t* words) const { std::free(words); }  // NOLINT(*-no-malloc)
};
using Words = std::unique_ptr<std::uint64_t[], Free>;

/// A square of zeros with `row_words` words in a row. A large one is put on huge pages, since flips
/// and searches hop between rows and would otherwise miss the TLB at every hop.
Words allocate(std::size_t row_words);

/// Makes the square symmetric by copying what is below its diagonal over what is above.
void mirror(std::uint64_t* bits, std::size_t row_words, Crew& crew);

/// Eight squares of 64 by 64 bits, side by side.
using Strip = std::array<std::array<std::uint64_t, kTileWords>, 64>;

/// Transposes each square.
void transpose(Strip& strip);

std::uint32_t count_bits(std::span<const std::uint64_t> words);

}  // namespace comove::bit_matrix
