#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "graph/graph.hpp"

namespace comove {

/// Some of a graph's vertices, kept so that a row is compared only where they are.
class Members {
 public:
  explicit Members(const Graph& graph) : words_(graph.row_words()) {}

  void insert(Vertex v) {
    const std::uint32_t block = v / 64 / Graph::kBlockWords * Graph::kBlockWords;
    if (blocks_.empty() || blocks_.back() != block) {
      const auto place = std::ranges::lower_bound(blocks_, block);
      if (place == blocks_.end() || *place != block) blocks_.insert(place, block);
    }
    words_[v / 64] |= std::uint64_t{1} << (v % 64);
  }

  bool are_all_in(std::span<const std::uint64_t> row) const {
    return std::ranges::all_of(blocks_, [&](std::size_t block) {
      std::uint64_t absent = 0;
#pragma GCC unroll 8
      for (std::size_t w = 0; w < Graph::kBlockWords; ++w) {
        absent |= words_[block + w] & ~row[block + w];
      }
      return absent == 0;
    });
  }

 private:
  std::vector<std::uint64_t> words_;
  /// The first word of each block that has a member, rising.
  std::vector<std::uint32_t> blocks_;
};

}  // namespace comove
