#pragma once

#include <bit>
#include <boost/align/aligned_allocator.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "graph/graph.hpp"

namespace comove {

/// Bits aligned like the rows of a Graph.
using Words = std::vector<std::uint64_t, boost::alignment::aligned_allocator<std::uint64_t, 64>>;

/// Calls `visit` with the number of each set bit, in rising order.
template <typename Visit>
void for_each_bit(std::span<const std::uint64_t> words, Visit visit) {
  for (std::size_t w = 0; w < words.size(); ++w) {
    for (std::uint64_t bits = words[w]; bits != 0; bits &= bits - 1) {
      visit(static_cast<Vertex>(w * 64 + std::countr_zero(bits)));
    }
  }
}

/// Some of a graph's vertices, laid out like one of its rows. Make a new one when the graph grows.
class VertexSet {
 public:
  VertexSet() = default;
  static VertexSet none(const Graph& graph) { return first(0, graph.row_words()); }
  static VertexSet all(const Graph& graph) { return first(graph.size(), graph.row_words()); }
  /// The vertices below `count`, in a row of `words`.
  static VertexSet first(Vertex count, std::size_t words);

  /// False for any number beyond the graph.
  bool contains(Vertex v) const {
    return v / 64 < words_.size() && ((words_[v / 64] >> (v % 64)) & 1) != 0;
  }
  void insert(Vertex v) { words_[v / 64] |= std::uint64_t{1} << (v % 64); }
  void erase(Vertex v) { words_[v / 64] &= ~(std::uint64_t{1} << (v % 64)); }
  void insert(std::span<const Vertex> vertices);
  void erase(std::span<const Vertex> vertices);

  /// Keeps only the members of `row`, a row of the graph or another set's words.
  void intersect(std::span<const std::uint64_t> row);

  std::uint32_t count() const;
  /// How many members are also in `row`.
  std::uint32_t count_in(std::span<const std::uint64_t> row) const;

  /// Sorted.
  std::vector<Vertex> members() const;
  std::span<const std::uint64_t> words() const { return words_; }

  bool operator==(const VertexSet&) const = default;

 private:
  Words words_;
};

}  // namespace comove
