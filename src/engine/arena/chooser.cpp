#include "arena/chooser.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "arena/closing.hpp"

namespace comove {
namespace {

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

Chooser::Choice Chooser::in_arena(const Hints& hints, Work work) {
  Groups leads = hints.previous;
  leads.insert(leads.end(), hints.leads.begin(), hints.leads.end());
  Arena arena = draw_arena(links_, leads, rules(), limits_, random_, crew_);
  Choice choice{.groups = std::move(arena.vast), .searched = arena.slots.size()};

  if (choice.groups.size() < rules().groups) {
    team_knows_slots_ = false;
    team_ = Team(random_(), crew_);
    // New memory is slow to come by, so the graph stays unless it is far too large.
    if (3 * std::size_t{graph_.size()} > 4 * arena.slots.size()) graph_ = Graph();
    links_.fill(graph_, arena.slots, arena.rings, crew_);
    std::vector<Vertex> vertex_of(links_.slots(), UINT32_MAX);
    for (Vertex i = 0; i < arena.slots.size(); ++i) vertex_of[arena.slots[i]] = i;
    GroupRules left = rules();
    left.groups -= choice.groups.size();
    team_.search(graph_, left, to_vertices(hints.previous, vertex_of), work,
                 {.leads = to_vertices(arena.leads, vertex_of), .market = links_.slots()});
    team_.finish();
    for (Clique group : team_.groups()) {
      for (Vertex& v : group) v = arena.slots[v];
      std::ranges::sort(group);
      choice.groups.push_back(std::move(group));
    }
  }
  choice.groups = close_groups(links_, std::move(choice.groups), rules(), crew_);
  choice.complete = choice.groups.size() == rules().groups;
  return choice;
}

}  // namespace comove
