#include "arena/all_pairs.hpp"

#include <algorithm>
#include <bit>
#include <iterator>

#include "arena/peel.hpp"
#include "arena/prospect.hpp"
#include "base/error.hpp"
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
/// With more edges than this for each slot, a matrix serves better than lists of neighbours.
constexpr std::size_t kMostSparseEdges = 256;
/// With more than this for each slot, peeling a wide market seldom leaves few.
constexpr std::size_t kMostEdgesToTryPeeling = 8;
/// Among prospects, the first rank gets this share of the work.
constexpr Work kProspectsDivisor = 2;
/// So many of their seeds are leads.
constexpr std::size_t kSeedsPerGroup = 3;
constexpr std::size_t kTaskRows = 256;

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

void to_slots(Groups& groups, std::span<const Vertex> slots) {
  for (Clique& group : groups) {
    for (Vertex& v : group) v = slots[v];
  }
}

/// Somewhat under the size that the last group is likely to have.
std::size_t bar_after(const Groups& previous, GroupRules rules) {
  const std::size_t bar = previous.size() < rules.groups ? 0 : (2 * previous.back().size() + 1) / 3;
  return std::max<std::size_t>(bar, rules.min_size - 1);
}

}  // namespace

/// From `sparse_`.
void AllPairs::fill(std::span<const Vertex> slots, std::span<const Vertex> vertex_of) {
  if (graph_.size() > slots.size() + kMostUnused) graph_ = Graph();
  graph_.grow(slots.size());
  const std::size_t width = graph_.row_words();
  const auto fill_rows = [&](std::uint64_t* matrix) {
    std::fill_n(matrix, graph_.size() * width, 0);
    crew_.for_each(count_pieces(slots.size(), kTaskRows), [&](std::size_t task) {
      for (const Vertex slot : piece(slots, task, kTaskRows)) {
        const Vertex row = vertex_of[slot];
        for (const Vertex neighbour : sparse_.neighbours(slot)) {
          const Vertex u = vertex_of[neighbour];
          if (u < row) matrix[row * width + u / 64] |= std::uint64_t{1} << u % 64;
        }
      }
    });
  };
  graph_.rewrite(fill_rows, crew_);
}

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
  // In the whole market's matrix each tile has its own words, and so many of them a cache line.
  constexpr std::size_t kTaskTiles = 8;
  Crew& crew = is_whole && slots.size() >= limits_.least_to_prospect ? crew_ : Crew::alone();
  const auto fill_all = [&](std::uint64_t* matrix) {
    crew.for_each(count_pieces(graph_.size(), kTaskRows), [&](std::size_t task) {
      const std::size_t first = task * kTaskRows;
      std::fill_n(matrix + first * width, std::min(kTaskRows, graph_.size() - first) * width, 0);
    });
    crew.for_each(count_pieces(edges.size(), kTaskTiles), [&](std::size_t task) {
      const std::size_t end = std::min(edges.size(), (task + 1) * kTaskTiles);
      for (Vertex tile = task * kTaskTiles; tile < end; ++tile) fill_tile(matrix, tile);
    });
  };
  graph_.rewrite(fill_all, crew_);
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
  to_slots(choice.groups, searched_);
  choice.searched = searched_.size();
  return choice;
}

std::optional<AllPairs::Choice> AllPairs::among_peeled(const Bundles& edges, Vertex market,
                                                       std::size_t most, GroupRules rules,
                                                       const Groups& previous, const Groups& leads,
                                                       Work work) {
  const std::size_t fewest = rules.min_size - 1;
  for (std::size_t least = bar_after(previous, rules);;) {
    const std::vector<Vertex> slots = with_members(peel(edges, market, least), previous, market);
    if (slots.size() > most) return std::nullopt;
    Choice choice = search(edges, slots, market, rules, previous, leads, work);
    const std::size_t last = choice.groups.size() < rules.groups ? 0 : choice.groups.back().size();
    if (least <= std::max(last, fewest)) return choice;
    // A list that the bar has cut short says nothing of the size at which it would be full.
    least = std::max({last, 2 * least / 3, fewest});
  }
}

/// It ends because each round has more slots than the last. Only a full list is of use.
AllPairs::Choice AllPairs::among_prospects(GroupRules rules, const Groups& previous, Groups leads,
                                           Work work) {
  Groups known = previous;
  known.insert(known.end(), leads.begin(), leads.end());
  auto [slots, seeds] =
      prospect(sparse_, known, bar_after(previous, rules) + 1, limits_.prospects, random_(), crew_);
  std::ranges::stable_sort(seeds, std::greater{}, &Clique::size);
  seeds.resize(std::min(seeds.size(), kSeedsPerGroup * rules.groups));
  leads.insert(leads.end(), seeds.rbegin(), seeds.rend());
  searched_.clear();
  for (work /= kProspectsDivisor;; work = 0) {
    const std::vector<Vertex> vertex_of = number_slots(slots, sparse_.size());
    fill(slots, vertex_of);
    Choice choice =
        rank_in_turn(rules, to_vertices(previous, vertex_of), to_vertices(leads, vertex_of), work);
    to_slots(choice.groups, slots);
    choice.searched = slots.size();
    const std::vector<Vertex> joiners = list_joiners(sparse_, choice.groups);
    if (joiners.empty()) return choice;
    slots = with_members(slots, {joiners}, sparse_.size());
    invariant(slots.size() > choice.searched, "groups are maximal among the slots searched");
    leads = std::move(choice.groups);
  }
}

AllPairs::Choice AllPairs::choose(const Window& window, const Bundles& edges,
                                  const Groups& previous, const Groups& leads, Work work) {
  const GroupRules rules = GroupRules::of(window.settings());
  const Vertex market = window.instruments();
  const auto peeled = [&](std::size_t most, const Groups& starts) {
    return among_peeled(edges, market, most, rules, previous, starts, work);
  };
  if (market < limits_.least_to_prospect) return *peeled(market, leads);
  const std::size_t count = count_edges(edges, crew_);
  if (count > kMostSparseEdges * market) return *peeled(market, leads);
  if (count <= kMostEdgesToTryPeeling * market) {
    if (std::optional<Choice> choice = peeled(limits_.prospects, leads)) return std::move(*choice);
  }
  sparse_.assign(edges, market, crew_);
  Choice choice = among_prospects(rules, previous, leads, work);
  if (choice.groups.size() == rules.groups) return choice;
  return *peeled(market, choice.groups);
}

}  // namespace comove
