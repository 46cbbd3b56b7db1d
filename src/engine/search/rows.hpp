#pragma once

#include <cstddef>
#include <cstdint>

#include "graph/graph.hpp"

/// The parts of Search. Every row here is a whole number of Graph's blocks.
namespace comove::search {

/// A borrowed adjacency matrix: a Graph's own, or a packed copy of a part of it.
struct Rows {
  const std::uint64_t* bits = nullptr;
  std::size_t words = 0;

  static Rows of(const Graph& graph) {
    return {graph.size() == 0 ? nullptr : graph.row(0).data(), graph.row_words()};
  }

  const std::uint64_t* operator[](Vertex v) const { return bits + v * words; }
  std::size_t blocks() const { return words / Graph::kBlockWords; }
};

/// The Work of reading one row and doing little with it.
inline std::uint64_t row_work(Rows rows) { return 6 + 3 * rows.blocks(); }

/// The width of a row with room for `vertices`.
constexpr std::size_t words_for(std::size_t vertices) {
  constexpr std::size_t kBlockBits = Graph::kBlockWords * 64;
  return (vertices + kBlockBits - 1) / kBlockBits * Graph::kBlockWords;
}

std::uint32_t count_common(const std::uint64_t* a, const std::uint64_t* b, std::size_t words);

void keep_common(std::uint64_t* set, const std::uint64_t* row, std::size_t words);

/// Writes the bits of `row` that `keep` selects side by side into `out`, and pads them with zeros
/// to `out_words`. `out` may overlap `row` if it does not start after it.
void pack_row(const std::uint64_t* row, const std::uint64_t* keep, std::size_t words,
              std::uint64_t* out, std::size_t out_words);

}  // namespace comove::search
