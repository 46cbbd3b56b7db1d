#include "arena/near_clique.hpp"

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "base/random.hpp"

namespace comove {
namespace {

/// An exchange takes about this long.
constexpr Work kWorkPerExchange = 60;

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

/// A clique that changes by exchanges, each of an outsider for the one member that it misses. That
/// never makes it smaller, and now and then lets another outsider join.
class Exchanges {
 public:
  Exchanges(const Misses& misses, const std::vector<bool>& is_member)
      : misses_(misses), places_(misses.size()) {
    for (Vertex place = 0; place < misses.size(); ++place) {
      if (is_member[place]) add(place);
    }
    for (Vertex place = 0; place < misses.size(); ++place) list(place);
  }

  bool is_member(Vertex place) const { return places_[place].is_member; }
  bool misses_member(Vertex place) const { return places_[place].conflicts > 0; }

  void wander(std::size_t exchanges, Random& random) {
    while (exchanges > 0 && !listed_.empty()) {
      Vertex& place = listed_[random.below(listed_.size())];
      if (places_[place].conflicts == 1) {
        exchange(place);
        --exchanges;
      } else {
        places_[place].is_listed = false;
        place = listed_.back();
        listed_.pop_back();
      }
    }
  }

  /// Exchanges until no favoured outsider can take the place of a member that is not favoured.
  void favour(const std::vector<bool>& is_favoured) {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const Vertex place : std::vector(listed_)) {
        const Place& outsider = places_[place];
        if (outsider.conflicts != 1 || !is_favoured[place] || is_favoured[outsider.missed])
          continue;
        exchange(place);
        has_changed = true;
      }
    }
  }

 private:
  struct Place {
    /// How many members it misses, and the exclusive or of their places.
    std::uint32_t conflicts = 0;
    Vertex missed = 0;
    bool is_member = false;
    bool is_listed = false;
  };

  void add(Vertex place) {
    places_[place].is_member = true;
    for (const Vertex other : misses_.of(place)) {
      ++places_[other].conflicts;
      places_[other].missed ^= place;
    }
  }

  void list(Vertex place) {
    if (places_[place].conflicts == 1 && !std::exchange(places_[place].is_listed, true))
      listed_.push_back(place);
  }

  void exchange(Vertex outsider) {
    const Vertex member = places_[outsider].missed;
    places_[member].is_member = false;
    add(outsider);
    for (const Vertex other : misses_.of(member)) {
      --places_[other].conflicts;
      places_[other].missed ^= member;
    }
    list(member);
    for (const Vertex other : misses_.of(member)) {
      if (places_[other].conflicts == 0 && !places_[other].is_member) add(other);
      list(other);
    }
  }

  const Misses& misses_;
  std::vector<Place> places_;
  /// Every outsider that misses exactly one member, and some that did.
  std::vector<Vertex> listed_;
};

}  // namespace

Candidate clique_within(const NearClique& near, const Clique& favoured, Work work,
                        std::uint64_t seed) {
  if (near.slots.empty()) return {};
  const Misses misses(near);
  Exchanges clique(misses, take_least_missing(misses));
  Random random(seed);
  clique.wander(work / kWorkPerExchange, random);

  std::vector<bool> marks(std::ranges::max(near.slots) + 1);
  for (const Vertex v : favoured) {
    if (v < marks.size()) marks[v] = true;
  }
  std::vector<bool> is_favoured(misses.size());
  for (Vertex place = 0; place < misses.size(); ++place)
    is_favoured[place] = marks[near.slots[place]];
  clique.favour(is_favoured);

  Candidate found;
  marks.assign(marks.size(), false);
  for (Vertex place = 0; place < misses.size(); ++place) {
    marks[near.slots[place]] = clique.is_member(place);
    if (clique.misses_member(place)) found.ruled_out.push_back(near.slots[place]);
  }
  for (Vertex v = 0; v < marks.size(); ++v) {
    if (marks[v]) found.members.push_back(v);
  }
  return found;
}

}  // namespace comove
