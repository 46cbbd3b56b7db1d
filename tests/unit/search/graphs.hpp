#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <vector>

#include "base/random.hpp"
#include "graph/graph.hpp"
#include "search/vertex_set.hpp"
#include "unit/graph/random_graph.hpp"

namespace comove {

/// Like a market: vertices join if the product of their loadings, plus noise, is high.
inline Graph factor_graph(Random& random, Vertex size) {
  std::vector<double> loadings(size);
  for (double& loading : loadings) loading = 0.25 + 0.5 * random.unit();
  Graph graph(size);
  for (Vertex a = 0; a < size; ++a) {
    for (Vertex b = 0; b < a; ++b) {
      if (loadings[a] * loadings[b] + 0.1 * random.unit() > 0.45) graph.flip(a, b);
    }
  }
  return graph;
}

/// About `count` of the vertices.
inline VertexSet random_set(Random& random, const Graph& graph, double count) {
  VertexSet set = VertexSet::none(graph);
  for (Vertex v = 0; v < graph.size(); ++v) {
    if (random.chance(count / graph.size())) set.insert(v);
  }
  return set;
}

inline void plant(Graph& graph, const Clique& members) {
  for (const Vertex a : members) {
    for (const Vertex b : members) {
      if (a < b && !graph.adjacent(a, b)) graph.flip(a, b);
    }
  }
}

/// The size of the largest clique among `vertices`, by listing every clique.
inline std::size_t brute_force(const Graph& graph, std::vector<Vertex> vertices) {
  std::size_t largest = 0;
  while (vertices.size() > largest) {
    const Vertex v = vertices.back();
    vertices.pop_back();
    std::vector<Vertex> neighbours = vertices;
    std::erase_if(neighbours, [&](Vertex u) { return !graph.adjacent(u, v); });
    largest = std::max(largest, 1 + brute_force(graph, neighbours));
  }
  return largest;
}

inline testing::AssertionResult is_maximal(const Graph& graph, const VertexSet& allowed,
                                           const Clique& clique) {
  if (!std::ranges::is_sorted(clique) || !graph.is_clique(clique)) {
    return testing::AssertionFailure() << "not a sorted clique";
  }
  for (const Vertex v : clique) {
    if (!allowed.contains(v)) return testing::AssertionFailure() << v << " is not allowed";
  }
  for (const Vertex v : allowed.members()) {
    if (std::ranges::all_of(clique, [&](Vertex u) { return graph.adjacent(u, v); })) {
      return testing::AssertionFailure() << v << " could be added";
    }
  }
  return testing::AssertionSuccess();
}

/// Runs `test` once on each instruction set that both the build and this machine have.
template <typename Test>
void on_every_instruction_set(Test test) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    test();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace comove
