#pragma once

#include <hwy/aligned_allocator.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace comove {

/// An instrument's place in the log's symbol table.
using Vertex = std::uint32_t;

/// Sorted.
using Clique = std::vector<Vertex>;

/// An undirected graph without loops, as a symmetric bit matrix.
class Graph {
 public:
  /// Rows are aligned to, and padded with zeros to a multiple of, the widest vector.
  static constexpr std::size_t kBlockWords = 8;

  explicit Graph(Vertex vertices = 0) { grow(vertices); }

  Vertex size() const { return size_; }
  std::uint64_t edges() const { return edges_; }
  std::uint32_t degree(Vertex v) const { return degrees_[v]; }
  std::size_t row_words() const { return row_words_; }

  /// Bit u % 64 of word u / 64 is set if u is a neighbour of v.
  std::span<const std::uint64_t> row(Vertex v) const {
    return {bits_.get() + v * row_words_, row_words_};
  }

  bool adjacent(Vertex a, Vertex b) const { return ((row(a)[b / 64] >> (b % 64)) & 1) != 0; }

  /// Adds isolated vertices until there are `vertices`. May move the rows.
  void grow(Vertex vertices);

  /// Adds the edge if it is absent and removes it if not. `a` and `b` differ.
  void flip(Vertex a, Vertex b) {
    const int change = adjacent(a, b) ? -1 : 1;
    bits_[a * row_words_ + b / 64] ^= std::uint64_t{1} << (b % 64);
    bits_[b * row_words_ + a / 64] ^= std::uint64_t{1} << (a % 64);
    degrees_[a] += change;
    degrees_[b] += change;
    edges_ += change;
  }

  /// Flips the pair of `v` with each of `others`, none of which is `v`. Faster than one by one.
  void flip(Vertex v, std::span<const Vertex> others);

  /// Whether `members` are distinct vertices, all adjacent. Safe on untrusted numbers.
  bool is_clique(std::span<const Vertex> members) const;

 private:
  Vertex size_ = 0;
  std::size_t row_words_ = 0;
  std::uint64_t edges_ = 0;
  hwy::AlignedFreeUniquePtr<std::uint64_t[]> bits_;
  std::vector<std::uint32_t> degrees_;
};

}  // namespace comove
