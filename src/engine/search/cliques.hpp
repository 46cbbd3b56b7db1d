#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "graph/graph.hpp"
#include "search/vertex_set.hpp"

/// Pure, deterministic operations on the cliques among a graph's `allowed` vertices.
namespace comove {

/// Drops what is not allowed, then the member with the most conflicts until a clique is left.
/// `vertices` may be unsorted, repeated or beyond the graph. Costs one row a vertex, and a few more
/// if over a thousand have conflicts, which are then dropped in halves.
Clique repair_clique(const Graph& graph, const VertexSet& allowed,
                     std::span<const Vertex> vertices);

/// Adds allowed vertices to `clique`, best connected first, until none fits.
Clique extend_clique(const Graph& graph, const VertexSet& allowed, Clique clique);

struct ExactAnswer {
  /// A clique of exactly the size asked for.
  std::optional<Clique> clique;
  /// False if the steps ran out first, so that an absent clique proves nothing.
  bool complete = true;
};

/// Looks exhaustively for a clique of `size`. A step is one row intersected. The default is enough
/// to rule out a triangle among a million edges.
ExactAnswer find_clique(const Graph& graph, const VertexSet& allowed, std::uint32_t size,
                        std::uint64_t max_steps = 2'000'000);

}  // namespace comove
