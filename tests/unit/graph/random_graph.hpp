#pragma once

#include "base/random.hpp"
#include "graph/graph.hpp"

namespace comove {

inline Graph random_graph(Random& random, Vertex size, double density) {
  Graph graph(size);
  for (Vertex a = 0; a < size; ++a) {
    for (Vertex b = 0; b < a; ++b) {
      if (random.chance(density)) graph.flip(a, b);
    }
  }
  return graph;
}

}  // namespace comove
