#pragma once

#include <cstddef>

#include "graph/graph.hpp"

namespace comove {

/// How many vertices two sorted lists share.
std::size_t overlap(const Clique& a, const Clique& b);

/// The largest clique within the union of two cliques, and among equals the one with the most
/// members of `favoured`. Exact: the missing edges of such a union form a bipartite graph, in which
/// a maximum matching gives the fewest vertices to drop. Costs the product of the two differences.
Clique cross(const Graph& graph, const Clique& favoured, const Clique& other);

}  // namespace comove
