#include "graph/bit_matrix.hpp"

#include <hwy/cache_control.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <new>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "graph/bit_matrix.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace comove::bit_matrix::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Swaps each square's off-diagonal quarters, and then theirs.
void transpose_strip(Strip& strip) {
  const hn::CappedTag<std::uint64_t, kTileWords> tag;
  std::uint64_t low_halves = 0xffff'ffff;
  for (int half = 32; half > 0; half /= 2, low_halves ^= low_halves << half) {
    for (int row = 0; row < 64; row = (row + half + 1) & ~half) {
      for (std::size_t w = 0; w < kTileWords; w += hn::Lanes(tag)) {
        const auto upper = hn::LoadU(tag, &strip[row][w]);
        const auto lower = hn::LoadU(tag, &strip[row + half][w]);
        const auto moved =
            hn::And(hn::Xor(hn::ShiftRightSame(upper, half), lower), hn::Set(tag, low_halves));
        hn::StoreU(hn::Xor(upper, hn::ShiftLeftSame(moved, half)), tag, &strip[row][w]);
        hn::StoreU(hn::Xor(lower, moved), tag, &strip[row + half][w]);
      }
    }
  }
}

/// Writes the transpose of the tile at `from` over the one at `to`, or adds it if they are the
/// same.
void mirror_tile(const std::uint64_t* from, std::uint64_t* to, std::size_t row_words) {
  std::array<Strip, kTileWords> strips;  // NOLINT(*-member-init)
  for (std::size_t row = 0; row < kTileBits; ++row) {
    hwy::Prefetch(to + row * row_words);
    std::copy_n(from + row * row_words, kTileWords, strips[row / 64][row % 64].begin());
  }
  for (Strip& strip : strips) transpose_strip(strip);
  const std::uint64_t kept = from == to ? ~std::uint64_t{0} : 0;
  for (std::size_t row = 0; row < kTileBits; ++row, to += row_words) {
    for (std::size_t w = 0; w < kTileWords; ++w) {
      to[w] = (to[w] & kept) | strips[w][row % 64][row / 64];
    }
  }
}

std::uint32_t count_words(const std::uint64_t* words, std::size_t size) {
  std::size_t bits = 0;
  for (std::size_t w = 0; w < size; ++w) bits += hwy::PopCount(words[w]);
  return bits;
}

}  // namespace comove::bit_matrix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::bit_matrix {

HWY_EXPORT(mirror_tile);
HWY_EXPORT(count_words);
HWY_EXPORT(transpose_strip);

void transpose(Strip& strip) { HWY_DYNAMIC_DISPATCH(transpose_strip)(strip); }

Words allocate(std::size_t row_words) {
  constexpr std::size_t kHugePageBytes = 2 << 20;
  constexpr std::size_t kLeastLazyBytes = 16 * kHugePageBytes;
  const std::size_t words = 64 * row_words * row_words;
  const bool huge = 8 * words >= kHugePageBytes;
  const std::size_t unit = huge ? kHugePageBytes : 8 * kTileWords;
  const std::size_t bytes = (8 * words + unit - 1) / unit * unit;
  Words matrix(static_cast<std::uint64_t*>(std::aligned_alloc(unit, bytes)));
  if (!matrix) throw std::bad_alloc();
  if (huge) ::madvise(matrix.get(), bytes, MADV_HUGEPAGE);
  // Pages that were given back come again as zeros, and to the threads that first need them.
  if (bytes < kLeastLazyBytes || ::madvise(matrix.get(), bytes, MADV_DONTNEED) != 0)
    std::fill_n(matrix.get(), words, 0);
  return matrix;
}

void mirror(std::uint64_t* bits, std::size_t row_words, Crew& crew) {
  const auto tile = [&](std::size_t row, std::size_t column) {
    return bits + row * kTileBits * row_words + column * kTileWords;
  };
  const std::size_t rows = row_words / kTileWords;
  crew.for_each(rows, [&](std::size_t task) {
    const std::size_t row = rows - 1 - task;  // The longest first.
    for (std::size_t i = 0; i < kTileBits; ++i) {
      std::uint64_t* const words = tile(row, row) + i * row_words;
      words[i / 64] &= (std::uint64_t{1} << (i % 64)) - 1;
      std::fill(words + i / 64 + 1, words + kTileWords, 0);
    }
    for (std::size_t column = 0; column <= row; ++column) {
      // NOLINTNEXTLINE(readability-suspicious-call-argument)
      HWY_DYNAMIC_DISPATCH(mirror_tile)(tile(row, column), tile(column, row), row_words);
    }
  });
}

std::uint32_t count_bits(std::span<const std::uint64_t> words) {
  return HWY_DYNAMIC_DISPATCH(count_words)(words.data(), words.size());
}

}  // namespace comove::bit_matrix
#endif
