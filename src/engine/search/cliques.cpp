#include "search/cliques.hpp"

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "graph/members.hpp"
#include "search/exact.hpp"
#include "search/sort.hpp"

namespace comove {
namespace {

/// Reads the members' rows only while each rules out a vertex or more, and then tries those that
/// are left one by one. The rows of a large clique in a large graph would not fit in the cache.
VertexSet common_neighbours(const Graph& graph, VertexSet fitting, std::span<const Vertex> clique) {
  constexpr std::size_t kRowsAtOnce = 8;
  fitting.erase(clique);
  for (std::size_t left = fitting.count(); left > 0 && !clique.empty();) {
    const std::size_t rows = std::min(kRowsAtOnce, clique.size());
    for (const Vertex member : clique.first(rows)) fitting.intersect(graph.row(member));
    clique = clique.subspan(rows);
    const std::size_t before = std::exchange(left, fitting.count());
    if (before - left < rows && left < clique.size()) break;
  }
  if (clique.empty()) return fitting;
  Members rest(graph);
  for (const Vertex member : clique) rest.insert(member);
  for (const Vertex v : fitting.members()) {
    if (!rest.are_all_in(graph.row(v))) fitting.erase(v);
  }
  return fitting;
}

/// Dropping one vertex at a time goes over all suspects for each, which is too slow beyond this.
constexpr std::size_t kMostOneByOne = 1024;

struct Suspect {
  Vertex vertex;
  std::uint32_t conflicts;
};

/// Counts each suspect's conflicts in `kept`, and forgets those that have none or are not in it.
void recount(const Graph& graph, const VertexSet& kept, std::vector<Suspect>& suspects) {
  const std::uint32_t size = kept.count();
  for (Suspect& suspect : suspects) {
    const bool is_kept = kept.contains(suspect.vertex);
    suspect.conflicts = is_kept ? size - 1 - kept.count_in(graph.row(suspect.vertex)) : 0;
  }
  std::erase_if(suspects, [](Suspect suspect) { return suspect.conflicts == 0; });
}

/// Leaves at most half the suspects, for two passes over their rows.
void drop_worse_half(const Graph& graph, VertexSet& kept, std::vector<Suspect>& suspects) {
  std::ranges::stable_sort(suspects, std::greater{}, &Suspect::conflicts);
  std::uint32_t size = kept.count();
  for (const Suspect& suspect : std::span(suspects).first(suspects.size() / 2)) {
    if (kept.count_in(graph.row(suspect.vertex)) == size - 1) continue;
    kept.erase(suspect.vertex);
    --size;
  }
  recount(graph, kept, suspects);
}

}  // namespace

Clique repair_clique(const Graph& graph, const VertexSet& allowed,
                     std::span<const Vertex> vertices) {
  VertexSet kept = VertexSet::none(graph);
  for (const Vertex v : vertices) {
    if (allowed.contains(v)) kept.insert(v);
  }

  std::vector<Suspect> suspects;
  suspects.reserve(vertices.size());
  for_each_bit(kept.words(), [&](Vertex v) { suspects.push_back({v}); });
  recount(graph, kept, suspects);
  while (suspects.size() > kMostOneByOne) drop_worse_half(graph, kept, suspects);

  while (!suspects.empty()) {
    const Vertex worst = std::ranges::max(suspects, {}, &Suspect::conflicts).vertex;
    kept.erase(worst);
    for (Suspect& other : suspects) other.conflicts -= graph.adjacent(worst, other.vertex) ? 0 : 1;
    std::erase_if(suspects, [&](Suspect s) { return s.conflicts == 0 || s.vertex == worst; });
  }
  return kept.members();
}

Clique extend_clique(const Graph& graph, const VertexSet& allowed, Clique clique) {
  VertexSet fitting = common_neighbours(graph, allowed, clique);
  if (fitting.count() == 0 && std::ranges::is_sorted(clique)) return clique;
  const auto strangers = [&](Vertex v) { return graph.size() - graph.degree(v); };
  for (const Vertex v : search::sorted_by(fitting.members(), strangers)) {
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
