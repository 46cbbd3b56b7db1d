#include "graph/graph.hpp"

#include <hwy/cache_control.h>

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

void Graph::flip(Vertex v, std::span<const Vertex> others) {
  // Each mirrored bit is in a row of its own, and in a large graph each is a cache miss.
  constexpr std::size_t kAhead = 24;
  const std::size_t stride = row_words_;
  std::uint64_t* const own = &bits_[v * stride];
  std::uint64_t* const mirror = &bits_[v / 64];
  for (const Vertex u : others.first(std::min(kAhead, others.size()))) {
    hwy::Prefetch(&mirror[u * stride]);
    hwy::Prefetch(&own[u / 64]);
  }
  int gained = 0;
  for (std::size_t i = 0; i < others.size(); ++i) {
    if (i + kAhead < others.size()) hwy::Prefetch(&mirror[others[i + kAhead] * stride]);
    const Vertex u = others[i];
    const int change = 1 - 2 * static_cast<int>((own[u / 64] >> (u % 64)) & 1);
    own[u / 64] ^= std::uint64_t{1} << (u % 64);
    mirror[u * stride] ^= std::uint64_t{1} << (v % 64);
    degrees_[u] += change;
    gained += change;
  }
  degrees_[v] += gained;
  edges_ += gained;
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
