#include "arena/prospect.hpp"

#include <algorithm>
#include <queue>
#include <span>
#include <utility>

#include "base/random.hpp"

namespace comove {
namespace {

constexpr std::size_t kTaskSlots = 512;
/// A dive ends at this many members. Few get so far, and only the best of those are extended.
constexpr std::size_t kDeepest = 32;
/// A slot gets one dive, and more while the graph has so few edges that all together cost as much
/// as one each among this many.
constexpr std::size_t kEdgesForOneDive = 3'000'000;
constexpr std::size_t kMostDives = 4;
/// A dive takes longer the more neighbours its slots have, but those also lead to the same groups.
/// So of the slots with more than this, fewer dive in proportion.
constexpr std::size_t kMostDegree = 192;
/// Only so many of a large seed's members have a say in who is near it.
constexpr std::size_t kMostVoters = 256;

/// A clique that grows, with the slots that fit all its members.
class Dive {
 public:
  explicit Dive(const SparseGraph& graph) : graph_(graph), marks_(graph.size()) {}

  const Clique& members() const { return members_; }
  std::span<const Vertex> fitting() const { return std::span(fitting_).first(count_); }

  /// `is_barred` is by slot.
  void start(Vertex v, std::span<const std::uint8_t> is_barred) {
    members_.assign(1, v);
    const std::span<const Vertex> neighbours = graph_.neighbours(v);
    fitting_.resize(std::max(fitting_.size(), neighbours.size() + 1));
    keep(neighbours, [&](Vertex u) { return is_barred[u] == 0; });
  }

  void add(Vertex v) {
    members_.push_back(v);
    keep(graph_.neighbours(v),
         [marks = marks_.data(), mark = mark_](Vertex u) { return marks[u] == mark; });
  }

  /// Adds random slots, while it has fewer than `most` and could reach `least`.
  void descend(std::size_t least, std::size_t most, Random& random) {
    while (count_ > 0 && members_.size() < most && members_.size() + count_ >= least)
      add(fitting_[random.below(count_)]);
  }

 private:
  /// Those that are kept come in no pattern, so a branch would be guessed wrong for each.
  void keep(std::span<const Vertex> slots, auto is_kept) {
    Vertex* end = fitting_.data();
    for (const Vertex u : slots) {
      *end = u;
      end += is_kept(u) ? 1 : 0;
    }
    count_ = end - fitting_.data();
    if (++mark_ == 0) {
      std::ranges::fill(marks_, 0);
      mark_ = 1;
    }
    for (const Vertex u : fitting()) marks_[u] = mark_;
  }

  const SparseGraph& graph_;
  Clique members_;
  std::vector<Vertex> fitting_;
  std::size_t count_ = 0;
  /// By slot. Those that fit have the present mark.
  std::vector<std::uint16_t> marks_;
  std::uint16_t mark_ = 0;
};

/// The best dive from each slot that is not barred, if it has `least` members.
Groups dive_everywhere(const SparseGraph& graph, std::span<const std::uint8_t> is_barred,
                       std::size_t least, std::uint64_t seed, Crew& crew) {
  const std::size_t dives =
      std::clamp<std::size_t>(kEdgesForOneDive / (graph.edges() + 1), 1, kMostDives);
  std::vector<Groups> found(count_pieces(graph.size(), kTaskSlots));
  crew.for_each(found.size(), [&](std::size_t task) {
    Random random(seed + task);
    Dive dive(graph);
    const Vertex end = std::min<std::size_t>(graph.size(), (task + 1) * kTaskSlots);
    for (Vertex v = task * kTaskSlots; v < end; ++v) {
      if (is_barred[v] != 0 || graph.neighbours(v).size() + 1 < least) continue;
      const std::size_t degree = graph.neighbours(v).size();
      if (degree > kMostDegree && random.below(degree) >= kMostDegree) continue;
      Clique best;
      for (std::size_t i = 0; i < dives && best.size() < kDeepest; ++i) {
        const std::size_t wanted = std::max(least, best.size() + 1);
        dive.start(v, is_barred);
        dive.descend(wanted, kDeepest, random);
        if (dive.members().size() >= wanted) best = dive.members();
      }
      if (!best.empty()) found[task].push_back(std::move(best));
    }
  });
  Groups all;
  for (Groups& some : found) std::ranges::move(some, std::back_inserter(all));
  return all;
}

/// Takes seeds one at a time, each among the slots that the earlier ones leave.
class Claims {
 public:
  Claims(const SparseGraph& graph, std::uint64_t seed)
      : graph_(graph),
        random_(seed),
        dive_(graph),
        is_taken_(graph.size()),
        is_searched_(graph.size()),
        votes_(graph.size()) {}

  std::size_t searched() const { return prospects_.slots.size(); }

  /// Returns whether it was whole.
  bool drop_taken(Clique& set) const {
    return std::erase_if(set, [&](Vertex v) { return is_taken_[v] != 0; }) == 0;
  }

  /// A dive that was cut short goes on to its end.
  void take_dive(Clique clique) {
    dive_.start(clique.front(), is_taken_);
    for (const Vertex v : std::span(clique).subspan(1)) dive_.add(v);
    dive_.descend(0, SIZE_MAX, random_);
    clique = dive_.members();
    std::ranges::sort(clique);
    surround(clique);
    for (const Vertex v : clique) is_taken_[v] = 1;
    prospects_.seeds.push_back(std::move(clique));
  }

  /// It need be no clique.
  void take_known(const Clique& set) {
    surround(set);
    for (const Vertex v : set) is_taken_[v] = 1;
  }

  Prospects finish() && {
    std::ranges::sort(prospects_.slots);
    return std::move(prospects_);
  }

 private:
  void search(Vertex v) {
    if (std::exchange(is_searched_[v], 1) == 0) prospects_.slots.push_back(v);
  }

  /// Adds the members, and the slots that are linked with most of them.
  void surround(const Clique& members) {
    for (const Vertex v : members) search(v);
    const std::size_t voters = std::min(members.size(), kMostVoters);
    std::vector<Vertex> near;
    for (std::size_t i = 0; i < voters; ++i) {
      for (const Vertex u : graph_.neighbours(members[i * members.size() / voters])) {
        if (votes_[u]++ == 0) near.push_back(u);
      }
    }
    std::vector<std::pair<std::size_t, Vertex>> ranking;
    for (const Vertex u : near) {
      const std::size_t votes = std::exchange(votes_[u], 0);
      if (3 * votes > voters && is_taken_[u] == 0) ranking.emplace_back(votes, u);
    }
    const auto end = ranking.begin() +
                     std::min<std::ptrdiff_t>(std::ssize(ranking), 3 * std::ssize(members) + 32);
    std::ranges::nth_element(ranking, end, std::greater{});
    for (const auto& [votes, u] : std::span(ranking.begin(), end)) search(u);
  }

  const SparseGraph& graph_;
  Random random_;
  Dive dive_;
  Prospects prospects_;
  /// By slot.
  std::vector<std::uint8_t> is_taken_;
  std::vector<std::uint8_t> is_searched_;
  std::vector<std::uint16_t> votes_;
};

}  // namespace

Prospects prospect(const SparseGraph& graph, const Groups& known, std::size_t least,
                   std::size_t room, std::uint64_t seed, Crew& crew) {
  Claims claims(graph, seed);
  // Dives in a large group are the longest, and would tell nothing new.
  std::vector<std::uint8_t> is_barred(graph.size());
  for (Clique set : known) {
    std::erase_if(set, [&](Vertex v) { return v >= graph.size(); });
    claims.take_known(set);
    for (const Vertex v : set) is_barred[v] |= set.size() > kDeepest ? 1 : 0;
  }
  room = std::max(room, claims.searched() + room / 2);

  Groups dives = dive_everywhere(graph, is_barred, std::min(least, kDeepest), mix(seed), crew);
  std::priority_queue<std::pair<std::size_t, std::size_t>> largest;
  for (std::size_t i = 0; i < dives.size(); ++i) largest.emplace(dives[i].size(), i);
  while (!largest.empty() && claims.searched() < room) {
    const std::size_t i = largest.top().second;
    largest.pop();
    if (claims.drop_taken(dives[i])) {
      claims.take_dive(std::move(dives[i]));
    } else if (dives[i].size() > least / 2) {
      largest.emplace(dives[i].size(), i);
    }
  }
  return std::move(claims).finish();
}

std::vector<Vertex> list_joiners(const SparseGraph& graph, const Groups& groups) {
  std::vector<Vertex> joiners;
  std::vector<std::uint8_t> is_taken(graph.size());
  Dive dive(graph);
  for (const Clique& group : groups) {
    for (const Vertex v : group) is_taken[v] = 1;
    dive.start(group.front(), is_taken);
    for (std::size_t i = 1; i < group.size() && !dive.fitting().empty(); ++i) dive.add(group[i]);
    std::ranges::copy(dive.fitting(), std::back_inserter(joiners));
  }
  std::ranges::sort(joiners);
  joiners.erase(std::ranges::unique(joiners).begin(), joiners.end());
  return joiners;
}

}  // namespace comove
