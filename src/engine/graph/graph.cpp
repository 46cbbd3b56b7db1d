#include "graph/graph.hpp"

#include <hwy/cache_control.h>

#include <algorithm>

namespace comove {

void Graph::grow(Vertex vertices) {
  if (vertices <= size_) return;
  const std::size_t words = (vertices + kBlockWords * 64 - 1) / (kBlockWords * 64) * kBlockWords;
  if (words > row_words_) {
    // Room for every row of this width, so that symbols joining one by one rarely move the matrix.
    bit_matrix::Words wider = bit_matrix::allocate(words);
    for (Vertex v = 0; v < size_; ++v) std::ranges::copy(row(v), wider.get() + v * words);
    bits_ = std::move(wider);
    row_words_ = words;
  }
  size_ = vertices;
  degrees_.resize(vertices);
}

void Graph::flip(std::span<const Edge> edges) {
  // In a large graph both bits of an edge are cache misses, so many are fetched at once.
  constexpr std::size_t kAhead = 32;
  const auto word = [bits = bits_.get(), stride = row_words_](Vertex row, Vertex column) {
    return bits + row * stride + column / 64;
  };
  std::int64_t gained = 0;
  for (std::size_t i = 0; i < edges.size(); ++i) {
    const Edge next = edges[std::min(i + kAhead, edges.size() - 1)];
    hwy::Prefetch(word(next.a, next.b));
    hwy::Prefetch(word(next.b, next.a));
    const auto [a, b] = edges[i];
    *word(b, a) ^= std::uint64_t{1} << (a % 64);
    const std::uint64_t after = *word(a, b) ^= std::uint64_t{1} << (b % 64);
    const int change = 2 * static_cast<int>((after >> (b % 64)) & 1) - 1;
    degrees_[a] += change;
    degrees_[b] += change;
    gained += change;
  }
  edges_ += gained;
}

void Graph::rewrite(const std::function<void(std::uint64_t*)>& edit) {
  edit(bits_.get());
  bit_matrix::mirror(bits_.get(), row_words_);
  std::uint64_t ends = 0;
  for (Vertex v = 0; v < size_; ++v) ends += degrees_[v] = bit_matrix::count_bits(row(v));
  edges_ = ends / 2;
}

bool Graph::is_clique(std::span<const Vertex> members) const {
  std::vector<std::uint64_t> earlier(row_words_);
  std::vector<std::uint32_t> words_in_use;
  for (const Vertex v : members) {
    if (v >= size_) return false;
    const auto neighbours = row(v);
    std::uint64_t strangers = 0;
    for (const std::uint32_t w : words_in_use) strangers |= earlier[w] & ~neighbours[w];
    if (strangers != 0) return false;
    if (earlier[v / 64] == 0) words_in_use.push_back(v / 64);
    earlier[v / 64] |= std::uint64_t{1} << (v % 64);
  }
  return true;
}

}  // namespace comove
