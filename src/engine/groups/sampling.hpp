#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/random.hpp"
#include "graph/graph.hpp"
#include "search/vertex_set.hpp"

/// Looks at a graph through a few random rows, where a pass over all of them would take too long.
namespace comove {

/// How many members surroundings() samples.
inline constexpr std::size_t kSurroundingsSample = 32;

/// The vertices that nearly fit `group`, which is not empty, laid out as a row.
std::vector<std::uint64_t> surroundings(const Graph& graph, const Clique& group, Random& random);

/// Takes out of `near` the vertices that miss more than a few of `group`, at a row each. Around a
/// large group, a sample lets in far more than a short search can use.
void drop_distant(const Graph& graph, const Clique& group, VertexSet& near);

/// Grows a clique from `start` by adding random `allowed` vertices that fit, and stops as soon as
/// it cannot come to exceed `bar`. From most vertices that is after a few steps. From a member of a
/// tight group, each step makes it likelier that the next is a member too.
Clique dive(const Graph& graph, const VertexSet& allowed, Vertex start, std::size_t bar,
            Random& random);

}  // namespace comove
