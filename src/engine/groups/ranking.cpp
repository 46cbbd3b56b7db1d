#include "groups/ranking.hpp"

#include <algorithm>
#include <utility>

#include "groups/crossover.hpp"
#include "search/cliques.hpp"

namespace comove {
namespace {

constexpr std::size_t kMaxCandidatesPerGroup = 6;
/// For each rank, only this many of the largest candidates are looked at closely.
constexpr std::size_t kShortlist = 6;
constexpr std::size_t kMostSettled = 4 * kShortlist;

Clique part_in(const VertexSet& set, const Clique& clique) {
  Clique part = clique;
  std::erase_if(part, [&](Vertex v) { return !set.contains(v); });
  return part;
}

std::size_t count_in(const VertexSet& set, const Clique& clique) {
  std::size_t count = 0;
  for (const Vertex v : clique) count += set.contains(v) ? 1 : 0;
  return count;
}

/// Whether two cliques are variants of one group, and so both worth crossing and cheap to cross.
bool related(const Clique& a, const Clique& b) {
  return 2 * overlap(a, b) > std::min(a.size(), b.size());
}

}  // namespace

void Ranking::prefer(std::span<const Clique> previous, std::span<const Clique> cliques) {
  const VertexSet all = VertexSet::all(*graph_);
  previous_.clear();
  settled_.clear();
  previous_members_ = VertexSet::none(*graph_);
  for (const Clique& group : previous) {
    previous_.push_back(repair_clique(*graph_, all, group));
    previous_members_.insert(part_in(all, group));
  }
  add(cliques);
}

void Ranking::add(std::span<const Clique> cliques, std::size_t rank) {
  candidates_.insert(candidates_.end(), cliques.begin(), cliques.end());
  rank_from(std::min(rank, groups_.size()));
  const std::size_t limit = kMaxCandidatesPerGroup * rules_.groups;
  if (candidates_.size() > limit) candidates_.erase(candidates_.begin(), candidates_.end() - limit);
}

bool Ranking::fill() {
  while (!full()) {
    const std::size_t rank = groups_.size();
    const ExactAnswer answer = find_clique(*graph_, left_for(rank), rules_.min_size);
    if (!answer.clique) return answer.complete;
    add({&*answer.clique, 1}, rank);
  }
  return true;
}

VertexSet Ranking::left_for(std::size_t rank) const {
  VertexSet left = VertexSet::all(*graph_);
  for (std::size_t i = 0; i < std::min(rank, groups_.size()); ++i) left.erase(groups_[i]);
  return left;
}

std::size_t Ranking::size_to_beat(std::size_t rank) const {
  return rank < groups_.size() ? groups_[rank].size() : rules_.min_size - 1;
}

void Ranking::rank_from(std::size_t rank) {
  const auto withdraw_last = [&] {
    std::erase(candidates_, groups_.back());
    candidates_.push_back(std::move(groups_.back()));
    groups_.pop_back();
    std::erase_if(settled_, [&](const Settled& known) { return known.rank > groups_.size(); });
  };
  while (groups_.size() > rank) withdraw_last();
  while (!full()) {
    Clique best = best_among(left_for(groups_.size()));
    if (best.size() < rules_.min_size) return;
    if (groups_.empty() || best.size() <= groups_.back().size()) {
      groups_.push_back(std::move(best));
      continue;
    }
    // It belongs higher up. That rank then gets a larger group than before, so this ends.
    while (!groups_.empty() && groups_.back().size() < best.size()) withdraw_last();
    candidates_.push_back(std::move(best));
  }
}

Clique Ranking::best_among(const VertexSet& left) {
  Clique best;
  std::size_t most_kept = 0;
  for (Clique& lead : leads_among(left)) {
    const Settled& settled = settle_once(std::move(lead), left);
    if (std::pair{settled.clique.size(), settled.kept} <= std::pair{best.size(), most_kept})
      continue;
    best = settled.clique;
    most_kept = settled.kept;
  }
  return best;
}

const Ranking::Settled& Ranking::settle_once(Clique lead, const VertexSet& left) {
  const auto known = std::ranges::find_if(settled_, [&](const Settled& other) {
    return other.lead == lead && count_in(left, other.clique) == other.clique.size();
  });
  if (known != settled_.end()) return *known;
  if (settled_.size() >= kMostSettled) settled_.erase(settled_.begin());
  Clique clique = settle(lead, left);
  const std::size_t kept = count_in(previous_members_, clique);
  return settled_.emplace_back(std::move(lead), groups_.size(), std::move(clique), kept);
}

/// The largest few candidates within `left`, with the variants of each group crossed into one.
std::vector<Clique> Ranking::leads_among(const VertexSet& left) const {
  using Sized = std::pair<std::size_t, const Clique*>;
  std::vector<Sized> sized;
  sized.reserve(previous_.size() + candidates_.size());
  for (const Clique& clique : previous_) sized.emplace_back(count_in(left, clique), &clique);
  for (auto it = candidates_.rbegin(); it != candidates_.rend(); ++it) {
    sized.emplace_back(count_in(left, *it), &*it);
  }
  std::ranges::stable_sort(sized, std::greater{}, &Sized::first);
  sized.resize(std::min(sized.size(), kShortlist));

  std::vector<Clique> leads;
  leads.reserve(sized.size());
  // The previous groups share no member.
  bool are_previous = true;
  for (const auto& [size, clique] : sized) {
    if (size == 0 || 3 * (size + 1) < 2 * sized.front().first) break;
    Clique part = part_in(left, *clique);
    are_previous &= std::ranges::any_of(previous_, [own = clique](auto& c) { return &c == own; });
    const auto is_kin = [&](const Clique& other) { return !are_previous && related(other, part); };
    const auto kin = std::ranges::find_if(leads, is_kin);
    if (kin == leads.end()) {
      leads.push_back(std::move(part));
    } else {
      *kin = cross(*graph_, *kin, part);
    }
  }
  return leads;
}

/// Makes `lead` maximal, and as like the previous groups as it can be without getting smaller.
Clique Ranking::settle(Clique lead, const VertexSet& left) const {
  lead = extend_clique(*graph_, left, std::move(lead));
  VertexSet members = VertexSet::none(*graph_);
  members.insert(lead);
  for (const Clique& group : previous_) {
    if (count_in(members, group) == 0) continue;
    const Clique part = part_in(left, group);
    if (part == lead || !related(part, lead)) continue;
    Clique crossed = cross(*graph_, part, lead);
    if (crossed != lead) lead = extend_clique(*graph_, left, std::move(crossed));
  }
  return lead;
}

}  // namespace comove
