#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "graph/stripes.hpp"

namespace comove {

/// The pairs of a stripe are worked on in squares of this many rows and columns, so that a word
/// has a bit for each row of a column. A tile is that many slots in a row.
inline constexpr Vertex kTile = 64;

constexpr std::size_t count_tiles(Vertex slots) { return (slots + kTile - 1) / kTile; }

/// The piece of `all` that starts at `index * size`, and has that size unless it is the last.
template <typename T>
std::span<const T> piece(std::span<const T> all, std::size_t index, std::size_t size) {
  return all.subspan(index * size, std::min(size, all.size() - index * size));
}

constexpr std::size_t count_pieces(std::size_t all, std::size_t size) {
  return (all + size - 1) / size;
}

/// A value for each slot of a tile, or for each row of a block. It is aligned for any vector.
template <typename T>
struct alignas(64) Line : std::array<T, kTile> {};

/// A number for each slot.
class SlotValues {
 public:
  explicit SlotValues(std::size_t tiles = 0) : lines_(tiles) {}

  /// New slots get 0.
  void grow(std::size_t tiles) { lines_.resize(tiles); }

  float& operator[](Vertex v) { return lines_[v / kTile][v % kTile]; }
  float operator[](Vertex v) const { return lines_[v / kTile][v % kTile]; }
  const Line<float>* lines() const { return lines_.data(); }

 private:
  std::vector<Line<float>> lines_;
};

/// Lists, in `room`, the columns whose word is not 0.
inline std::span<const Vertex> list_columns(std::span<const std::uint64_t> words,
                                            std::vector<Vertex>& room) {
  room.resize(std::max(room.size(), words.size()));
  Vertex* end = room.data();
  // Those words come in no pattern, so a branch would be guessed wrong for each.
  for (Vertex column = 0; column < words.size(); ++column) {
    *end = column;
    end += words[column] != 0 ? 1 : 0;
  }
  return {room.data(), end};
}

/// A block is kTile of a stripe's rows, from neighbouring bands, with the columns before them.
struct BlockId {
  StripeId stripe;
  std::uint32_t index = 0;

  constexpr Vertex row(Vertex i) const {
    return stripe.first_row((index * kTile + i) / kBandRows) + i % kBandRows;
  }

  /// How many of its rows come before `slot`.
  constexpr Vertex rows_before(Vertex slot) const {
    if (slot <= row(0)) return 0;
    const Vertex turn = kBandRows * stripe.count;
    const Vertex beyond = slot - row(0);
    return std::min(beyond / turn * kBandRows + std::min(beyond % turn, kBandRows), kTile);
  }

  /// How many tiles of columns it has among this many slots.
  constexpr std::size_t tiles(Vertex slots) const {
    return count_tiles(std::min(slots, row(kTile - 1)));
  }
};

constexpr std::uint32_t count_blocks(StripeId stripe, Vertex slots) {
  const Vertex first = stripe.first_row(0);
  return slots <= first ? 0 : (slots - first - 1) / (kTile * stripe.count) + 1;
}

}  // namespace comove
