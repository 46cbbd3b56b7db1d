#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/random.hpp"
#include "graph/graph.hpp"
#include "unit/graph/random_graph.hpp"

/// Small graphs, and brute force on them that shares nothing with the search.
namespace comove::testing {

inline void flip_some(Random& random, Graph& graph, int flips) {
  for (int i = 0; i < flips; ++i) {
    const Vertex a = random.below(graph.size());
    const Vertex b = random.below(graph.size());
    if (a != b) graph.flip(a, b);
  }
}

inline Clique range(Vertex first, Vertex end) {
  Clique members(end - first);
  std::iota(members.begin(), members.end(), first);
  return members;
}

inline void plant(Graph& graph, const Clique& members) {
  for (const Vertex a : members) {
    for (const Vertex b : members) {
      if (b < a && !graph.adjacent(a, b)) graph.flip(a, b);
    }
  }
}

/// Calls `visit` with every clique among `candidates`, which are sorted.
template <typename Visit>
void for_each_clique(const Graph& graph, const Clique& candidates, const Visit& visit,
                     Clique clique = {}) {
  visit(clique);
  for (const Vertex v : candidates) {
    Clique later;
    for (const Vertex u : candidates) {
      if (u > v && graph.adjacent(u, v)) later.push_back(u);
    }
    clique.push_back(v);
    for_each_clique(graph, later, visit, clique);
    clique.pop_back();
  }
}

inline std::size_t largest_clique(const Graph& graph, const Clique& candidates) {
  std::size_t largest = 0;
  for_each_clique(graph, candidates,
                  [&](const Clique& c) { largest = std::max(largest, c.size()); });
  return largest;
}

}  // namespace comove::testing
