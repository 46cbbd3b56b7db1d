#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "graph/graph.hpp"

namespace comove::search {

/// A stable counting sort, for keys no larger than a graph. A comparison sort would cost as much
/// as a short search.
template <typename Key>
std::vector<Vertex> sorted_by(std::span<const Vertex> vertices, Key key) {
  if (vertices.empty()) return {};
  std::uint32_t lowest = key(vertices.front());
  std::uint32_t highest = lowest;
  for (const Vertex v : vertices) {
    lowest = std::min<std::uint32_t>(lowest, key(v));
    highest = std::max<std::uint32_t>(highest, key(v));
  }
  std::vector<std::uint32_t> starts(highest - lowest + 2);
  for (const Vertex v : vertices) ++starts[key(v) - lowest + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<Vertex> sorted(vertices.size());
  for (const Vertex v : vertices) sorted[starts[key(v) - lowest]++] = v;
  return sorted;
}

}  // namespace comove::search
