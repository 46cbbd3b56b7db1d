#include "search/cliques.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <vector>

#include "search/exact.hpp"

namespace comove {
namespace {

/// A counting sort: a comparison sort would cost more than the rest of a cold start.
std::vector<Vertex> by_falling_degree(const Graph& graph, const std::vector<Vertex>& vertices) {
  std::uint32_t highest = 0;
  for (const Vertex v : vertices) highest = std::max(highest, graph.degree(v));
  std::vector<std::uint32_t> starts(highest + 2);
  for (const Vertex v : vertices) ++starts[highest - graph.degree(v) + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<Vertex> sorted(vertices.size());
  for (const Vertex v : vertices) sorted[starts[highest - graph.degree(v)]++] = v;
  return sorted;
}

}  // namespace

Clique repair_clique(const Graph& graph, const VertexSet& allowed,
                     std::span<const Vertex> vertices) {
  VertexSet kept = VertexSet::none(graph);
  for (const Vertex v : vertices) {
    if (allowed.contains(v)) kept.insert(v);
  }

  struct Suspect {
    Vertex vertex;
    std::uint32_t conflicts;
  };
  std::vector<Suspect> suspects;
  const std::uint32_t size = kept.count();
  for_each_bit(kept.words(), [&](Vertex v) {
    const std::uint32_t conflicts = size - 1 - kept.count_in(graph.row(v));
    if (conflicts > 0) suspects.push_back({v, conflicts});
  });

  while (!suspects.empty()) {
    const Vertex worst = std::ranges::max(suspects, {}, &Suspect::conflicts).vertex;
    kept.erase(worst);
    for (Suspect& other : suspects) other.conflicts -= graph.adjacent(worst, other.vertex) ? 0 : 1;
    std::erase_if(suspects, [&](Suspect s) { return s.conflicts == 0 || s.vertex == worst; });
  }
  return kept.members();
}

Clique extend_clique(const Graph& graph, const VertexSet& allowed, Clique clique) {
  VertexSet fitting = allowed;
  for (const Vertex v : clique) fitting.intersect(graph.row(v));
  for (const Vertex v : by_falling_degree(graph, fitting.members())) {
    if (!fitting.contains(v)) continue;
    clique.push_back(v);
    fitting.intersect(graph.row(v));
  }
  VertexSet members = VertexSet::none(graph);
  members.insert(clique);
  return members.members();
}

ExactAnswer find_clique(const Graph& graph, const VertexSet& allowed, std::uint32_t size,
                        std::uint64_t max_steps) {
  auto steps = static_cast<std::int64_t>(
      std::min<std::uint64_t>(max_steps, std::numeric_limits<std::int64_t>::max()));
  return search::branch_and_bound(search::Rows::of(graph), allowed, size, steps);
}

}  // namespace comove
