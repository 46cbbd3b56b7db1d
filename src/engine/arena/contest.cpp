#include "arena/contest.hpp"

#include <algorithm>
#include <bit>
#include <iterator>

#include "groups/crossover.hpp"
#include "search/cliques.hpp"

namespace comove {
namespace {

constexpr Vertex kUncontested = UINT32_MAX;
/// Among more vertices than this, the work that a search needs grows with their pairs.
constexpr Work kFew = 384;
/// A search that has a rival first gets this share of its work.
constexpr Work kTrialDivisor = 6;

constexpr std::uint64_t bit(std::size_t place) { return std::uint64_t{1} << place % 64; }

}  // namespace

Clique Contest::run(const Ring& ring, const FreeSlots& free, const Clique& start,
                    const Clique& favoured, const Effort& effort) {
  const std::span<const Vertex> slots = ring.slots();
  const auto is_barred = [&](std::uint32_t place) {
    return free[slots[place]] == 0 || !series_.is_eligible(slots[place]);
  };
  Places members = ring.places_of(start);
  Places wanted = ring.places_of(favoured);
  std::erase_if(members, is_barred);
  std::erase_if(wanted, is_barred);
  is_member_.assign(count_tiles(slots.size()), 0);
  for (const std::uint32_t place : members) is_member_[place / 64] |= bit(place);
  const auto is_member = [&](std::uint32_t place) {
    return (is_member_[place / 64] & bit(place)) != 0;
  };

  Places outsiders;
  for (std::uint32_t place = 0; place < slots.size(); ++place) {
    if (!is_member(place) && !is_barred(place)) outsiders.push_back(place);
  }
  const auto size = static_cast<double>(members.size());
  outsiders = list_near(ring, std::move(outsiders),
                        effort.misses + static_cast<std::size_t>(effort.misses_per_member * size));
  keep_cheapest(outsiders, effort.room + static_cast<std::size_t>(effort.room_per_member * size));
  std::ranges::remove_copy_if(wanted, std::back_inserter(outsiders), is_member);
  std::ranges::sort(outsiders);
  outsiders.erase(std::ranges::unique(outsiders).begin(), outsiders.end());
  list_missing(ring, members, outsiders);

  std::vector<Vertex> vertex_of(slots.size(), kUncontested);
  for (const std::uint32_t place : outsiders) vertex_of[place] = 0;
  for (const auto [a, b] : missing_) vertex_of[a] = vertex_of[b] = 0;
  Places contested;
  Clique kept;
  Clique best;
  for (std::uint32_t place = 0; place < slots.size(); ++place) {
    if (vertex_of[place] == kUncontested) {
      if (is_member(place)) kept.push_back(place);
      continue;
    }
    if (is_member(place)) best.push_back(contested.size());
    vertex_of[place] = contested.size();
    contested.push_back(place);
  }

  if (!contested.empty()) {
    for (Edge& pair : missing_) pair = {vertex_of[pair.a], vertex_of[pair.b]};
    for (Vertex& place : wanted) place = vertex_of[place];
    std::erase(wanted, kUncontested);
    best = favour(contested.size(), search(contested.size(), best, kept.size(), effort), wanted,
                  effort);
    for (const Vertex v : best) kept.push_back(contested[v]);
  }
  return ring.slots_at(kept);
}

/// Among `size` vertices that have all edges but the missing ones.
Clique Contest::search(Vertex size, const Clique& start, std::size_t uncontested,
                       const Effort& effort) {
  reduction_.reduce(size, missing_, start);
  const Vertex left = reduction_.size();
  if (left == 0) return reduction_.lift({});
  const Graph& graph = make_graph(left, reduction_.missing());
  Search search(random_(), Search::Terrain::kAroundOneGroup);
  search.rebase(graph, VertexSet::first(left, graph.row_words()));
  search.offer(reduction_.start());
  const Work work =
      std::min(effort.most_work, effort.work_per_vertex * left * (kFew + left) / kFew);
  const Work trial = effort.rival == 0 ? work : work / kTrialDivisor;
  search.run(trial);
  if (trial < work && may_beat(uncontested + reduction_.lift(search.best()).size(), effort)) {
    search.run(work - trial);
  }
  return reduction_.lift(search.best());
}

/// Gives back to the `wanted` whatever changes gain nothing, or too little.
Clique Contest::favour(Vertex size, Clique best, const Clique& wanted, const Effort& effort) {
  if (std::ranges::includes(best, wanted)) return best;
  const Graph& graph = make_graph(size, missing_);
  const VertexSet all = VertexSet::first(size, graph.row_words());
  Clique mended = repair_clique(graph, all, wanted);
  best = extend_clique(graph, all, cross(graph, mended, best));
  if (!effort.newcomers_per_gain) return best;
  mended = extend_clique(graph, all, std::move(mended));
  const std::size_t gain = best.size() - std::min(best.size(), mended.size());
  return best.size() - overlap(best, mended) <= gain * *effort.newcomers_per_gain ? best : mended;
}

/// The outsiders that surely miss no more members than that.
Ring::Places Contest::list_near(const Ring& ring, Places outsiders, std::size_t most_misses) {
  missed_stride_ = most_misses;
  counts_.assign(ring.slots().size(), 0);
  missed_.resize(std::max(missed_.size(), counts_.size() * missed_stride_));
  misses_.resize(std::max(misses_.size(), counts_.size()));
  for (std::size_t b = 0; b < is_member_.size(); ++b) {
    if (is_member_[b] == 0) continue;
    ring.find_misses(b, outsiders, misses_.data());
    std::size_t kept = 0;
    for (std::size_t i = 0; i < outsiders.size(); ++i) {
      const std::uint32_t place = outsiders[i];
      const std::uint64_t word = misses_[i].sure & is_member_[b];
      std::uint16_t* next = missed_.data() + place * missed_stride_ + counts_[place];
      counts_[place] += word == 0 ? 0 : std::popcount(word);
      if (counts_[place] > most_misses) continue;
      outsiders[kept++] = place;
      for (auto rest = word; rest != 0; rest &= rest - 1)
        *next++ = b * kTile + std::countr_zero(rest);
    }
    outsiders.resize(kept);
  }
  return outsiders;
}

/// A member that many outsiders miss is cheap to give up, since they may all come in its place. So
/// each outsider pays its share of the members that it misses.
void Contest::keep_cheapest(Places& near, std::size_t room) {
  const auto missed_by = [&](std::uint32_t place) {
    return std::span(missed_).subspan(place * missed_stride_, counts_[place]);
  };
  for (const std::size_t kept : {(near.size() + room) / 2, room}) {
    if (near.size() <= room) return;
    std::vector<float> prices(counts_.size(), 0.1F);
    for (const std::uint32_t place : near) {
      const float share = 1 / static_cast<float>(1 + counts_[place]);
      for (const std::uint16_t member : missed_by(place)) prices[member] += share;
    }
    for (float& price : prices) price = 1 / price;
    std::vector<std::pair<float, std::uint32_t>> costs;
    costs.reserve(near.size());
    for (const std::uint32_t place : near) {
      float cost = 0;
      for (const std::uint16_t member : missed_by(place)) cost += prices[member];
      costs.emplace_back(cost, place);
    }
    std::nth_element(costs.begin(), costs.begin() + static_cast<std::ptrdiff_t>(kept), costs.end());
    near.resize(kept);
    for (std::size_t i = 0; i < kept; ++i) near[i] = costs[i].second;
  }
}

/// Lists exactly the missing edges among both, with the later place first.
void Contest::list_missing(const Ring& ring, const Places& members, const Places& outsiders) {
  Places places;
  std::ranges::merge(members, outsiders, std::back_inserter(places));
  missing_.clear();
  for (std::span<const std::uint32_t> rest = places; !rest.empty();) {
    const std::size_t block = rest.front() / kTile;
    const auto columns = piece(ring.slots(), block, kTile);
    ring.find_misses(block, rest, misses_.data());
    std::uint64_t among = 0;
    for (std::size_t i = 0; i < rest.size(); ++i) {
      if ((misses_[i].possible & among) != 0) {
        std::uint64_t word = series_.settle(columns, ring.slots()[rest[i]], misses_[i], among);
        for (; word != 0; word &= word - 1) {
          missing_.push_back(
              {rest[i], static_cast<Vertex>(block * kTile + std::countr_zero(word))});
        }
      }
      if (rest[i] / kTile == block) among |= bit(rest[i]);
    }
    rest = rest.subspan(std::popcount(among));
  }
}

/// Its first `size` vertices have all edges but the missing ones. It lasts until the next call.
const Graph& Contest::make_graph(Vertex size, std::span<const Edge> missing) {
  const std::size_t tiles = count_pieces(size, bit_matrix::kTileBits);
  graphs_.resize(std::max(graphs_.size(), tiles));
  auto& [graph, taken_out] = graphs_[tiles - 1];
  if (graph.size() == 0) {
    graph.grow(tiles * bit_matrix::kTileBits);
    const std::size_t words = graph.size() * graph.row_words();
    graph.rewrite([&](std::uint64_t* rows) { std::fill_n(rows, words, UINT64_MAX); },
                  Crew::alone());
  }
  for (const auto [a, b] : taken_out) graph.flip(a, b);
  taken_out.assign(missing.begin(), missing.end());
  for (const auto [a, b] : taken_out) graph.flip(a, b);
  return graph;
}

}  // namespace comove
