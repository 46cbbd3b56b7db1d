#include "graph/graph.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <numeric>

#include "graph/members.hpp"
#include "graph/stripes.hpp"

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

void Graph::flip(std::span<const Edge> edges, std::span<std::int32_t> gains) {
  static_assert(kBandRows % 8 == 0, "the mirror image of a band is whole bytes");
  // In a large graph both bits of an edge are cache misses, so many are fetched at once.
  constexpr std::size_t kAhead = 32;
  const auto byte = [bytes = reinterpret_cast<std::uint8_t*>(bits_.get()), stride = 8 * row_words_](
                        Vertex row, Vertex column) { return bytes + row * stride + column / 8; };
  for (std::size_t i = 0; i < edges.size(); ++i) {
    const Edge next = edges[std::min(i + kAhead, edges.size() - 1)];
    hwy::Prefetch(byte(next.a, next.b));
    hwy::Prefetch(byte(next.b, next.a));
    const auto [a, b] = edges[i];
    *byte(b, a) ^= 1U << (a % 8);
    const unsigned after = *byte(a, b) ^= 1U << (b % 8);
    const int change = 2 * static_cast<int>((after >> (b % 8)) & 1) - 1;
    gains[a] += change;
    gains[b] += change;
  }
}

void Graph::add_degrees(std::span<const std::int32_t> gains) {
  std::int64_t ends = 0;
  for (Vertex v = 0; v < size_; ++v) {
    degrees_[v] += gains[v];
    ends += gains[v];
  }
  edges_ += ends / 2;
}

void Graph::rewrite(const std::function<void(std::uint64_t*)>& edit, Crew& crew) {
  edit(bits_.get());
  bit_matrix::mirror(bits_.get(), row_words_, crew);
  crew.for_each(row_words_ / kBlockWords, [&](std::size_t tile) {
    const Vertex end = std::min<Vertex>(size_, (tile + 1) * bit_matrix::kTileBits);
    for (Vertex v = tile * bit_matrix::kTileBits; v < end; ++v) {
      degrees_[v] = bit_matrix::count_bits(row(v));
    }
  });
  edges_ = std::accumulate(degrees_.begin(), degrees_.end(), std::uint64_t{0}) / 2;
}

bool Graph::is_clique(std::span<const Vertex> members) const {
  Members earlier(*this);
  for (const Vertex v : members) {
    if (v >= size_ || !earlier.are_all_in(row(v))) return false;
    earlier.insert(v);
  }
  return true;
}

}  // namespace comove
