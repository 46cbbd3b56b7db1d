#include "arena/all_pairs.hpp"

#include <algorithm>
#include <bit>
#include <iterator>

#include "arena/peel.hpp"
#include "search/cliques.hpp"

namespace comove {
namespace {

/// A graph is *small* if it has no more vertices than this, or this share of the market's slots.
constexpr std::size_t kSmall = 1024;
constexpr std::size_t kSmallDivisor = 4;
/// Its first rank gets this many times the share of the work that its slots are of the market.
constexpr Work kFirstRankTimes = 3;
/// Each later rank gets this share of that.
constexpr Work kLaterRankDivisor = 8;
/// A graph with more unused vertices than this is made anew, since its rows are needlessly long.
constexpr Vertex kMostUnused = 768;

constexpr Vertex kNoVertex = UINT32_MAX;

/// For each of the market's slots, its place among `slots`, or kNoVertex.
std::vector<Vertex> number_slots(std::span<const Vertex> slots, Vertex market) {
  std::vector<Vertex> vertex_of(market, kNoVertex);
  for (Vertex i = 0; i < slots.size(); ++i) vertex_of[slots[i]] = i;
  return vertex_of;
}

/// The sets as vertices of the searched graph, without what lies outside it.
Groups to_vertices(const Groups& sets, std::span<const Vertex> vertex_of) {
  Groups mapped;
  for (const Clique& set : sets) {
    Clique vertices;
    for (const Vertex v : set) {
      if (v < vertex_of.size() && vertex_of[v] != kNoVertex) vertices.push_back(vertex_of[v]);
    }
    std::ranges::sort(vertices);
    if (!vertices.empty()) mapped.push_back(std::move(vertices));
  }
  return mapped;
}

/// Adds the members of the groups, so that ties can go to them.
std::vector<Vertex> with_members(std::span<const Vertex> slots, const Groups& groups,
                                 Vertex market) {
  std::vector<Vertex> members;
  for (const Clique& group : groups)
    std::ranges::copy_if(group, std::back_inserter(members), [&](Vertex v) { return v < market; });
  std::ranges::sort(members);
  std::vector<Vertex> both;
  std::ranges::merge(slots, members, std::back_inserter(both));
  both.erase(std::ranges::unique(both).begin(), both.end());
  return both;
}

}  // namespace

void AllPairs::fill(const Bundles& edges, std::span<const Vertex> slots,
                    std::span<const Vertex> vertex_of) {
  if (graph_.size() > slots.size() + kMostUnused) graph_ = Graph();
  graph_.grow(slots.size());
  const std::size_t width = graph_.row_words();
  const bool is_whole = slots.size() == vertex_of.size();
  const auto fill_tile = [&](std::uint64_t* matrix, Vertex tile) {
    for (const auto [slot, rows] : edges[tile]) {
      if (vertex_of[slot] == kNoVertex) continue;
      std::uint64_t* const words = matrix + vertex_of[slot] * width;
      if (is_whole) words[tile] |= rows;
      for (std::uint64_t rest = is_whole ? 0 : rows; rest != 0; rest &= rest - 1) {
        const Vertex u = vertex_of[tile * kTile + std::countr_zero(rest)];
        if (u != kNoVertex) words[u / 64] |= std::uint64_t{1} << u % 64;
      }
    }
  };
  graph_.rewrite(
      [&](std::uint64_t* matrix) {
        std::fill_n(matrix, graph_.size() * width, 0);
        for (Vertex tile = 0; tile < edges.size(); ++tile) fill_tile(matrix, tile);
      },
      crew_);
}

/// One search for each rank, from the top down. `work` is for the first.
AllPairs::Choice AllPairs::rank_in_turn(GroupRules rules, const Groups& previous, Groups leads,
                                        Work work) {
  for (Clique& lead : leads) lead = repair_clique(graph_, VertexSet::all(graph_), lead);
  Ranking ranking(graph_, rules);
  ranking.prefer(previous, leads);
  for (std::size_t rank = 0; rank < rules.groups && rank <= ranking.groups().size(); ++rank) {
    Search search(random_());
    search.rebase(graph_, ranking.left_for(rank));
    if (rank < ranking.groups().size()) search.offer(ranking.groups()[rank]);
    search.run(rank == 0 ? work : work / kLaterRankDivisor);
    if (search.best().size() > ranking.size_to_beat(rank)) ranking.add({&search.best(), 1}, rank);
  }
  const bool complete = ranking.fill();
  return {ranking.groups(), complete};
}

AllPairs::Choice AllPairs::search(const Bundles& edges, std::vector<Vertex> slots, Vertex market,
                                  GroupRules rules, const Groups& previous, const Groups& leads,
                                  Work work) {
  const std::vector<Vertex> vertex_of = number_slots(slots, market);
  fill(edges, slots, vertex_of);
  if (slots != searched_) team_ = Team(random_(), crew_);
  searched_ = std::move(slots);
  const Work share = work * searched_.size() / (market + 1);
  Choice choice;
  if (searched_.size() <= std::max<std::size_t>(kSmall, market / kSmallDivisor)) {
    choice = rank_in_turn(rules, to_vertices(previous, vertex_of), to_vertices(leads, vertex_of),
                          std::min(work, kFirstRankTimes * share));
  } else {
    team_.search(graph_, rules, to_vertices(previous, vertex_of), share,
                 {.leads = to_vertices(leads, vertex_of)});
    const bool complete = team_.finish();
    choice = {team_.groups(), complete};
  }
  for (Clique& group : choice.groups) {
    for (Vertex& v : group) v = searched_[v];
  }
  choice.searched = searched_.size();
  return choice;
}

AllPairs::Choice AllPairs::choose(const Window& window, const Bundles& edges,
                                  const Groups& previous, const Groups& leads, Work work) {
  const GroupRules rules = GroupRules::of(window.settings());
  const Vertex market = window.instruments();
  const std::size_t fewest = rules.min_size - 1;
  std::size_t least = previous.size() < rules.groups ? 0 : (2 * previous.back().size() + 1) / 3;
  for (;;) {
    least = std::max(least, fewest);
    const std::vector<Vertex> slots = with_members(peel(edges, market, least), previous, market);
    Choice choice = search(edges, slots, market, rules, previous, leads, work);
    const std::size_t last = choice.groups.size() < rules.groups ? 0 : choice.groups.back().size();
    if (least <= std::max(last, fewest)) return choice;
    // A list that the bar has cut short says nothing of the size at which it would be full.
    least = std::max(last, 2 * least / 3);
  }
}

}  // namespace comove
