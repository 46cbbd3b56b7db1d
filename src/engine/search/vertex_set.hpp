#pragma once

#include <bit>
#include <cstdint>
#include <new>
#include <span>
#include <vector>

#include "graph/graph.hpp"

namespace comove {

/// Aligns like the rows of a Graph. For a short row that would take longer than it saves.
template <typename Word>
struct RowAllocator {
  using value_type = Word;  // NOLINT(readability-identifier-naming)
  static constexpr std::size_t kShortWords = 32;
  static constexpr std::align_val_t kLine{64};

  static Word* allocate(std::size_t words) {
    const std::size_t bytes = words * sizeof(Word);
    return static_cast<Word*>(
        words > kShortWords ? operator new(bytes, kLine) : operator new(bytes));
  }
  static void deallocate(Word* row, std::size_t words) {
    // Written with `?:`, Clang 19 makes both calls.
    if (words > kShortWords) return operator delete(row, kLine);
    operator delete(row);
  }
  bool operator==(const RowAllocator&) const = default;
};
using Words = std::vector<std::uint64_t, RowAllocator<std::uint64_t>>;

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
