#pragma once

#include <cstddef>
#include <cstdint>

#include "graph/graph.hpp"
#include "search/vertex_set.hpp"

namespace comove {

struct Proof {
  /// The largest clique found, if it beats the bar. Otherwise empty.
  Clique larger;
  /// Whether there is none larger than both.
  bool complete = true;
};

/// Looks exhaustively for the largest clique of over `bar` of the allowed vertices. It takes one
/// from `steps` for each row that it reads, and gives up soon after they are gone, or once it
/// is clear that they will not do, or at once if over 2,048 vertices have enough neighbours. The
/// same arguments give the same answer everywhere.
///
/// It suits the nearly complete clusters of a market: it orders the vertices by degree, and takes
/// without branching any that misses only one other.
Proof prove_largest(const Graph& graph, const VertexSet& allowed, std::size_t bar,
                    std::int64_t& steps);

}  // namespace comove
