#include "arena/large_groups.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "arena/joiners.hpp"
#include "arena/themes.hpp"

namespace comove {
namespace {

using Grain = RoundedSeries::Grain;

/// The search among the contested slots gets this share of the work, since more gains nothing.
constexpr Work kWorkDivisor = 8;
/// A smaller clique at the top of a ranking is chance, and ends the search for leads.
constexpr std::size_t kLeastLead = 16;
/// Themes are not swept in quite the order of their groups' sizes.
constexpr std::size_t kSpareSweeps = 2;

/// The sets that have `least` slots of this market, the largest first.
Groups large_among(const Groups& sets, std::size_t least, Vertex slots) {
  Groups large;
  for (const Clique& set : sets) {
    if (set.size() < least) continue;
    std::erase_if(large.emplace_back(set), [&](Vertex v) { return v >= slots; });
  }
  std::erase_if(large, [&](const Clique& set) { return set.size() < least; });
  std::ranges::stable_sort(large, std::greater{}, &Clique::size);
  return large;
}

/// The slots that can have edges, but for those that are marked.
std::vector<Vertex> list_unmarked(const auto& series, std::span<const std::uint8_t> marks) {
  std::vector<Vertex> slots;
  slots.reserve(marks.size());
  for (Vertex v = 0; v < marks.size(); ++v) {
    if (marks[v] == 0 && series.is_eligible(v)) slots.push_back(v);
  }
  return slots;
}

}  // namespace

void LargeGroups::prepare(const SlotSeries& series, const Groups& leads,
                          const std::stop_token& stop) {
  const Vertex slots = series.window().instruments();
  const Groups large = large_among(leads, least_, slots);
  if (large.empty()) {
    watched_.reset();
    renewal_.reset();
    if (slots >= least_) rounded_.reserve(series, Grain::kCoarse);
    return;
  }
  if (watched_) watched_->measure(series, crew_, stop);
  const bool goes_on =
      renewal_ && renewal_->sweep &&
      places_between(renewal_->series.window(), series.window(), WatchedPairs::kMostSteps - 1);
  if (!goes_on) {
    if (stop.stop_requested() || (watched_ && !watched_->is_due(series.window()))) return;
    begin_renewal(series.shared_window(), large.front());
  }
  Sweep& sweep = *renewal_->sweep;
  if (!sweep.go_on(crew_, stop) || !sweep.measure(crew_, stop)) return;
  watched_.emplace(renewal_->series, std::move(sweep).take());
  renewal_->sweep.reset();
}

void LargeGroups::settle(KnownSeries& known) {
  if (watched_) watched_->measure(known.whole(), crew_);
}

void LargeGroups::begin_renewal(const WindowPtr& window, const Clique& lead) {
  if (!renewal_ || window->instruments() < renewal_->series.window().instruments())
    renewal_ = std::make_unique<Renewal>();
  auto& [series, rounded, sweep] = *renewal_;
  series.move_to(window, 2 * WatchedPairs::kMostSteps, crew_);
  series.keep_last_steps(0);
  rounded.round(series, lead, Grain::kCoarse, crew_);
  const std::vector<std::uint8_t> none(window->instruments());
  sweep.emplace(rounded, rank_by_share(rounded, list_unmarked(series, none)),
                WatchedPairs::kMargin);
}

LargeGroups::Choice LargeGroups::choose(KnownSeries& known, const Groups& leads,
                                        const Groups& shocked, GroupRules rules, Work work) {
  const SlotSeries& series = known.whole();
  const Vertex slots = series.window().instruments();
  rules_ = rules;
  work_ = work / kWorkDivisor;
  found_.clear();
  is_taken_.assign(slots, 0);
  const auto is_new = [&](const Clique& set) {
    const auto taken = std::ranges::count_if(set, [&](Vertex v) { return is_taken_[v] != 0; });
    return 3 * taken < std::ssize(set);
  };
  const Groups large = large_among(leads, least_, slots);
  for (const Clique& lead : large) {
    if (&lead == &large.front()) follow(series, lead);
    if (is_new(lead)) sweep_off_top(known, lead, lead);
    if (found_.empty()) break;
  }
  for (const Clique& moved : large_among(shocked, 1, slots)) {
    if (is_new(moved)) sweep_off_top(known, moved, {});
  }
  Groups groups = make_maximal(known);
  return {std::move(groups), std::exchange(leads_, {})};
}

void LargeGroups::follow(const SlotSeries& series, const Clique& lead) {
  std::optional<NearClique> near = watched_ ? watched_->near_clique(series, crew_) : std::nullopt;
  if (!near) return;
  Candidate found = clique_within(*near, lead, work_, random_());
  if (found.members.size() >= least_) keep({std::move(found), std::move(near->slots)});
}

/// Sweeps a clique off the top of the ranking along the mean series of a set, and then one after
/// another off those along the themes of what that leaves.
/// The first sweep has a margin, since a second one might not end before the next close.
void LargeGroups::sweep_off_top(KnownSeries& known, const Clique& along, const Clique& favoured) {
  const SlotSeries& series = known.whole();
  rounded_.round(series, along, Grain::kCoarse, crew_);
  std::vector<std::uint8_t> is_swept = is_taken_;
  Slots ranking = rank_by_share(rounded_, list_unmarked(series, is_swept));
  std::optional<Themes> themes;
  for (std::size_t rank = found_.size(); rank < rules_.groups + kSpareSweeps; ++rank) {
    Swept swept = sweep_down(rounded_, ranking, rank == 0 ? WatchedPairs::kMargin : 0, crew_);
    NearClique near = swept.near_clique();
    // A smaller one will be searched in its ring.
    Candidate found =
        clique_within(near, favoured, near.slots.size() >= least_ ? work_ : 0, random_());
    if (found.members.size() < std::min(kLeastLead, least_)) return;
    if (rank == 0 && found.members.size() >= least_) {
      watched_.emplace(series, std::move(swept));
      if (renewal_) renewal_->sweep.reset();
    }
    for (const Vertex v : found.members) is_swept[v] = 1;
    if (!themes) {
      std::erase_if(ranking, [&](Vertex v) { return is_swept[v] != 0; });
      themes.emplace(known, ranking);
    }
    ranking = themes->best_ranking(is_swept);
    keep({std::move(found), std::move(near.slots)});
  }
}

void LargeGroups::keep(Found found) {
  if (found.members.size() < least_) return leads_.push_back(std::move(found.members));
  for (const Vertex v : found.members) is_taken_[v] = 1;
  found_.push_back(std::move(found));
}

void LargeGroups::add_joiners(const KnownSeries& series, Found& group) const {
  std::vector<std::uint8_t> marks(is_taken_.size());
  for (const Vertex v : group.members) marks[v] = 1;
  std::erase_if(group.ranking, [&](Vertex v) { return marks[v] == 0; });
  for (const Vertex v : group.ruled_out) marks[v] = 1;
  std::ranges::transform(marks, is_taken_, marks.begin(), std::bit_or{});
  const Slots loosest_first(group.ranking.rbegin(), group.ranking.rend());
  const Slots joiners = find_joiners(series, loosest_first, list_unmarked(series, marks));
  group.ranking.insert(group.ranking.end(), joiners.begin(), joiners.end());
  const auto added = group.members.insert(group.members.end(), joiners.begin(), joiners.end());
  std::inplace_merge(group.members.begin(), added, group.members.end());
}

/// A group may take members from a later one, and may outgrow an earlier one. Then all begins
/// again, and ends because the list of sizes only ever improves.
Groups LargeGroups::make_maximal(const KnownSeries& series) {
  const auto size = [](const Candidate& group) { return group.members.size(); };
  do {
    std::ranges::stable_sort(found_, std::greater{}, size);
    std::ranges::fill(is_taken_, 0);
    for (auto group = found_.begin(); group != found_.end();) {
      if (std::erase_if(group->members, [&](Vertex v) { return is_taken_[v] != 0; }) > 0)
        group->ruled_out.clear();
      if (size(*group) < std::max<std::size_t>(least_, rules_.min_size) ||
          group - found_.begin() == rules_.groups) {
        leads_.push_back(std::move(group->members));
        group = found_.erase(group);
        continue;
      }
      add_joiners(series, *group);
      for (const Vertex v : group++->members) is_taken_[v] = 1;
    }
  } while (!std::ranges::is_sorted(found_, std::greater{}, size));
  Groups groups;
  for (Candidate& group : found_) groups.push_back(std::move(group.members));
  return groups;
}

}  // namespace comove
