#include "arena/near_clique.hpp"

#include <algorithm>
#include <numeric>
#include <span>

#include "groups/team.hpp"

namespace comove {
namespace {

/// An outsider is contested if it misses at most this many members, and so are those members.
constexpr std::size_t kMostConflicts = 4;
/// The search is given no more than about this many.
constexpr std::size_t kMostContested = 3000;
constexpr Vertex kUncontested = UINT32_MAX;

/// The missing edges by place, without those of the strays.
class Misses {
 public:
  explicit Misses(const NearClique& near) : is_stray_(near.slots.size()), starts_(size() + 1) {
    for (const Vertex place : near.strays) is_stray_[place] = true;
    const auto counts = [&](Edge pair) { return !is_stray_[pair.a] && !is_stray_[pair.b]; };
    for (const Edge pair : near.missing) {
      if (!counts(pair)) continue;
      ++starts_[pair.a];
      ++starts_[pair.b];
    }
    std::inclusive_scan(starts_.begin(), starts_.end(), starts_.begin());
    missed_.resize(starts_.back());
    for (const Edge pair : near.missing) {
      if (!counts(pair)) continue;
      missed_[--starts_[pair.a]] = pair.b;
      missed_[--starts_[pair.b]] = pair.a;
    }
  }

  Vertex size() const { return is_stray_.size(); }
  bool is_stray(Vertex place) const { return is_stray_[place]; }
  std::span<const Vertex> of(Vertex place) const {
    return std::span(missed_).subspan(starts_[place], starts_[place + 1] - starts_[place]);
  }

 private:
  std::vector<bool> is_stray_;
  /// Those that a place misses are in `missed_`, from its start up to the next place's.
  std::vector<std::size_t> starts_;
  std::vector<Vertex> missed_;
};

/// Again and again, takes a place that misses fewest of those left, and strikes out those it
/// misses.
std::vector<bool> take_least_missing(const Misses& misses) {
  std::vector<std::size_t> counts(misses.size());
  std::vector<bool> is_left(misses.size());
  // A place is listed again whenever its count falls, so its first turn is at its true count.
  std::vector<std::vector<Vertex>> by_count;
  for (Vertex place = misses.size(); place-- > 0;) {
    is_left[place] = !misses.is_stray(place);
    counts[place] = misses.of(place).size();
    by_count.resize(std::max(by_count.size(), counts[place] + 1));
    by_count[counts[place]].push_back(place);
  }
  std::vector<bool> is_member(misses.size());
  for (std::size_t least = 0; least < by_count.size();) {
    if (by_count[least].empty()) {
      ++least;
      continue;
    }
    const Vertex taken = by_count[least].back();
    by_count[least].pop_back();
    if (!is_left[taken]) continue;
    is_left[taken] = false;
    is_member[taken] = true;
    for (const Vertex struck : misses.of(taken)) {
      if (!is_left[struck]) continue;
      is_left[struck] = false;
      for (const Vertex other : misses.of(struck)) {
        if (!is_left[other]) continue;
        by_count[--counts[other]].push_back(other);
        least = std::min(least, counts[other]);
      }
    }
  }
  return is_member;
}

/// The outsiders that miss fewest members, and those members. Every other member fits them all.
std::vector<Vertex> list_contested(const Misses& misses, const std::vector<bool>& is_member) {
  const auto member = [&](Vertex place) { return is_member[place]; };
  std::vector<std::vector<Vertex>> by_conflicts(kMostConflicts + 1);
  for (Vertex place = 0; place < misses.size(); ++place) {
    const std::size_t conflicts = std::ranges::count_if(misses.of(place), member);
    if (conflicts > 0 && conflicts <= kMostConflicts) by_conflicts[conflicts].push_back(place);
  }
  std::vector<Vertex> contested;
  std::vector<bool> is_listed(misses.size());
  for (const std::vector<Vertex>& outsiders : by_conflicts) {
    for (const Vertex outsider : outsiders) {
      if (contested.size() >= kMostContested) return contested;
      contested.push_back(outsider);
      for (const Vertex place : misses.of(outsider)) {
        if (is_member[place] && !is_listed[place]) contested.push_back(place);
        is_listed[place] = true;
      }
    }
  }
  return contested;
}

void exchange(const Misses& misses, std::vector<bool>& is_member, Work work, std::uint64_t seed,
              Crew& crew) {
  const std::vector<Vertex> contested = list_contested(misses, is_member);
  if (contested.empty()) return;
  std::vector<Vertex> vertex_of(misses.size(), kUncontested);
  Clique start;
  for (Vertex v = 0; v < contested.size(); ++v) {
    vertex_of[contested[v]] = v;
    if (is_member[contested[v]]) start.push_back(v);
  }
  Graph graph(contested.size());
  const auto fill_rows = [&](std::uint64_t* matrix) {
    for (Vertex v = 0; v < contested.size(); ++v) {
      std::uint64_t* const row = matrix + v * graph.row_words();
      std::fill_n(row, v / 64 + 1, UINT64_MAX);
      for (const Vertex place : misses.of(contested[v])) {
        if (const Vertex u = vertex_of[place]; u < v) row[u / 64] &= ~(std::uint64_t{1} << u % 64);
      }
    }
  };
  graph.rewrite(fill_rows, crew);

  Random seeds(seed);
  std::vector<Search> searches;
  while (searches.size() < Team::kSearches)
    searches.emplace_back(seeds(), Search::Terrain::kAroundOneGroup);
  crew.for_each(searches.size(), [&](std::size_t i) {
    searches[i].rebase(graph, VertexSet::all(graph));
    searches[i].offer(start);
    searches[i].run(work);
  });
  const auto size = [](const Search& search) { return search.best().size(); };
  for (const Vertex v : start) is_member[contested[v]] = false;
  for (const Vertex v : std::ranges::max_element(searches, {}, size)->best())
    is_member[contested[v]] = true;
}

}  // namespace

Candidate clique_within(const NearClique& near, Work work, std::uint64_t seed, Crew& crew) {
  const Misses misses(near);
  std::vector<bool> is_member = take_least_missing(misses);
  if (work > 0) exchange(misses, is_member, work, seed, crew);
  Candidate found;
  for (Vertex place = 0; place < misses.size(); ++place) {
    if (is_member[place]) {
      found.members.push_back(near.slots[place]);
    } else if (std::ranges::any_of(misses.of(place),
                                   [&](Vertex other) { return is_member[other]; })) {
      found.ruled_out.push_back(near.slots[place]);
    }
  }
  std::ranges::sort(found.members);
  return found;
}

}  // namespace comove
