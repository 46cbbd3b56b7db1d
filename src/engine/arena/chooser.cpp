#include "arena/chooser.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "arena/closing.hpp"

namespace comove {
namespace {

/// A graph with more unused vertices than this is made anew, since its rows are needlessly long.
constexpr Vertex kMostUnused = 768;

/// The sets as vertices of the arena's graph, without what lies outside it.
Groups to_vertices(const Groups& sets, const std::vector<Vertex>& vertex_of) {
  Groups mapped;
  for (const Clique& set : sets) {
    Clique vertices;
    for (const Vertex v : set) {
      if (v < vertex_of.size() && vertex_of[v] != UINT32_MAX) vertices.push_back(vertex_of[v]);
    }
    std::ranges::sort(vertices);
    if (!vertices.empty()) mapped.push_back(std::move(vertices));
  }
  return mapped;
}

}  // namespace

Groups Chooser::Hints::all() const {
  Groups both = previous;
  both.insert(both.end(), leads.begin(), leads.end());
  return both;
}

Chooser::Choice Chooser::among_all(const Hints& hints, Work work) {
  std::vector<Vertex> slots(links_.slots());
  std::iota(slots.begin(), slots.end(), 0);
  if (!std::exchange(team_knows_slots_, true) || slots.size() < graph_.size()) {
    team_ = Team(random_(), crew_);
    graph_ = Graph();
  }
  links_.fill(graph_, slots, {}, crew_);
  team_.search(graph_, rules(), hints.previous, work, {.leads = hints.leads});
  const bool complete = team_.finish();
  return {team_.groups(), complete, slots.size()};
}

void Chooser::prepare(const Hints& hints) {
  // New memory is slow to come by, so the graph is made here, and with room to spare.
  const std::size_t wanted = drawing_.prepare(hints.all(), rules());
  if (graph_.size() > wanted + kMostUnused) graph_ = Graph();
  graph_.grow(wanted);
  team_knows_slots_ = false;
}

Chooser::Choice Chooser::in_arena(const Hints& hints, Work work) {
  Arena arena = drawing_.draw(hints.all(), rules(), work);
  std::vector<Candidate> found = std::move(arena.vast);
  if (found.size() < rules().groups) {
    team_knows_slots_ = false;
    team_ = Team(random_(), crew_);
    links_.fill(graph_, arena.slots, arena.rings, crew_);
    std::vector<Vertex> vertex_of(links_.slots(), UINT32_MAX);
    for (Vertex i = 0; i < arena.slots.size(); ++i) vertex_of[arena.slots[i]] = i;
    GroupRules left = rules();
    left.groups -= found.size();
    team_.search(graph_, left, to_vertices(hints.previous, vertex_of), work,
                 {.leads = to_vertices(arena.leads, vertex_of), .market = links_.slots()});
    team_.finish();
    for (Clique group : team_.groups()) {
      for (Vertex& v : group) v = arena.slots[v];
      std::ranges::sort(group);
      found.push_back({std::move(group)});
    }
  }
  Groups groups = close_groups(links_, std::move(found), rules(), crew_);
  const bool complete = groups.size() == rules().groups;
  return {std::move(groups), complete, arena.slots.size()};
}

}  // namespace comove
