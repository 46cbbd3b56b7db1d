#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "arena/pair_scan.hpp"
#include "measure/pages.hpp"

namespace comove {

std::size_t count_edges(const Bundles& edges, Crew& crew);

/// A graph as a list of neighbours for each slot. It keeps its memory from one graph to the next.
class SparseGraph {
 public:
  /// The order of each list depends on the edges alone, and not on the crew.
  void assign(const Bundles& edges, Vertex slots, Crew& crew);

  Vertex size() const { return starts_.size() - 1; }
  std::size_t edges() const { return starts_.back() / 2; }
  std::span<const Vertex> neighbours(Vertex v) const {
    return {ends_.as<Vertex>() + starts_[v], ends_.as<Vertex>() + starts_[v + 1]};
  }

 private:
  std::vector<std::uint32_t> starts_{0};
  Pages ends_;
  /// For each share of the tiles, by slot: where its next neighbour goes.
  std::vector<std::vector<std::uint32_t>> places_;
};

}  // namespace comove
