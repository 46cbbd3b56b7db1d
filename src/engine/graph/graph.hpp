#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "graph/bit_matrix.hpp"

namespace comove {

/// An instrument's place in the log's symbol table.
using Vertex = std::uint32_t;

/// Sorted.
using Clique = std::vector<Vertex>;

struct Edge {
  Vertex a;
  Vertex b;
};

/// An undirected graph without loops, as a symmetric bit matrix.
class Graph {
 public:
  /// Rows are aligned to, and padded with zeros to a multiple of, the widest vector.
  static constexpr std::size_t kBlockWords = bit_matrix::kTileWords;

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

  /// Flips thousands of edges, faster than one by one. Each has its greater vertex first. Calls for
  /// different bands (stripes.hpp) may run at once, since they share no byte of the matrix. So
  /// that they share nothing else, what each degree gains goes to `gains`, for add_degrees().
  void flip(std::span<const Edge> edges, std::span<std::int32_t> gains);
  void add_degrees(std::span<const std::int32_t> gains);

  /// For changes so many that a pass over the whole matrix is cheaper than flip(). `edit` is given
  /// row 0, with the others following, and may change only each row's lesser neighbours.
  void rewrite(const std::function<void(std::uint64_t* rows)>& edit, Crew& crew);

  /// Whether `members` are distinct vertices, all adjacent. Safe on untrusted numbers.
  bool is_clique(std::span<const Vertex> members) const;

 private:
  Vertex size_ = 0;
  std::size_t row_words_ = 0;
  std::uint64_t edges_ = 0;
  bit_matrix::Words bits_;
  std::vector<std::uint32_t> degrees_;
};

}  // namespace comove
