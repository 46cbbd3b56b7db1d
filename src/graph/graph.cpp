#include "graph/graph.hpp"

#include <algorithm>

namespace comove {

void Graph::grow(Vertex vertices) {
  if (vertices <= size_) return;
  const std::size_t words = (vertices + kBlockWords * 64 - 1) / (kBlockWords * 64) * kBlockWords;
  if (words > row_words_) {
    // Room for every row of this width, so that symbols joining one by one rarely move the matrix.
    const std::size_t total = words * words * 64;
    auto wider = hwy::AllocateAligned<std::uint64_t>(total);
    std::fill_n(wider.get(), total, 0);
    for (Vertex v = 0; v < size_; ++v) std::ranges::copy(row(v), wider.get() + v * words);
    bits_ = std::move(wider);
    row_words_ = words;
  }
  size_ = vertices;
  degrees_.resize(vertices);
}

bool Graph::is_clique(std::span<const Vertex> members) const {
  std::vector<std::uint64_t> earlier(row_words_);
  for (const Vertex v : members) {
    if (v >= size_) return false;
    const auto neighbours = row(v);
    std::uint64_t strangers = 0;
    for (std::size_t w = 0; w < row_words_; ++w) strangers |= earlier[w] & ~neighbours[w];
    if (strangers != 0) return false;
    earlier[v / 64] |= std::uint64_t{1} << (v % 64);
  }
  return true;
}

}  // namespace comove
