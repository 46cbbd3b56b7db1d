#include "arena/chooser.hpp"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include "arena/way.hpp"
#include "measure/signed_links.hpp"

namespace comove {
namespace {

/// Slots that one step moves this much may all be one group.
constexpr float kShockSine = 0.4F;
/// A large group that is left with less than this share of its edges holds no other.
constexpr float kRemnantDensity = 0.4F;

Groups at_least(const Groups& groups, std::size_t members) {
  Groups large;
  std::ranges::copy_if(groups, std::back_inserter(large),
                       [&](const Clique& group) { return group.size() >= members; });
  return large;
}

Groups fewer_than(const Groups& groups, std::size_t members) {
  Groups small;
  std::ranges::copy_if(groups, std::back_inserter(small),
                       [&](const Clique& group) { return group.size() < members; });
  return small;
}

/// Whether the next step could leave too few of these groups to fill the list.
bool may_run_short(const Groups& likely, GroupRules rules) {
  return likely.size() < rules.groups || likely[rules.groups - 1].size() < 2 * rules.min_size;
}

/// The whole graph of a residual view.
Bundles link_by_size(const Window& window, Crew& crew) {
  const SignedLinks pairs(window);
  std::vector<Vertex> slots(window.instruments());
  std::iota(slots.begin(), slots.end(), 0);
  Bundles bundles(count_tiles(slots.size()));
  crew.for_each(bundles.size(), [&](std::size_t tile) {
    pairs.after(piece<Vertex>(slots, tile, kTile), [&](Vertex slot, std::uint64_t rows) {
      bundles[tile].push_back({slot, rows});
    });
  });
  return bundles;
}

}  // namespace

Groups Chooser::Hints::all() const {
  Groups both = previous;
  both.insert(both.end(), leads.begin(), leads.end());
  return both;
}

void Chooser::forget_products() {
  graph_.forget_products();
  ranking_.clear();
  told_.reset();
  large_ahead_ = 0;
  has_sampled_ = false;
}

void Chooser::take_hints(const Hints& hints) {
  if (hints == told_) return;
  Groups leads = fewer_than(hints.leads, limits_.large);
  if (!told_) leads.insert(leads.end(), runners_up_.begin(), runners_up_.end());
  told_ = hints;
  ranking_.add(fewer_than(hints.previous, limits_.large), leads);
}

void Chooser::prepare(const WindowPtr& last, const Hints& hints, Work work,
                      const std::stop_token& stop) {
  if (last->view().residual()) return;
  const Way way = choose_way(*last, hints.previous, was_short_, limits_);
  if (series_.prepare(last)) forget_products();
  returns_ = &series_.whole();
  if (way == Way::kAllPairs) return graph_.prepare(stop);
  const Hints left = standing(hints);
  take_hints(left);
  GroupRules rules = GroupRules::of(last->settings());
  rules.groups += kSpareGroups;

  // The step that is about to leave is not among the known ones. If a large group rests on it, the
  // search for what comes after can begin now.
  const Groups large = at_least(left.previous, limits_.large);
  const bool is_lost =
      !has_sampled_ && large.size() < at_least(hints.previous, limits_.large).size();
  large_ahead_ = large.size();
  const RingRanking::Task task{
      .rules = rules, .given = large, .work = work, .is_lost = is_lost, .stop = stop};
  // Rings are mostly one thread's work, and a sweep takes all the others.
  Groups likely;
  (large.empty() ? Crew::alone() : series_.crew()).for_each(2, [&](std::size_t job) {
    if (job == 0) {
      likely = ranking_.rank(task);
    } else {
      large_.prepare(*returns_, left.all(), stop);
    }
  });
  if (is_lost && !stop.stop_requested()) {
    has_sampled_ = true;
    // One sample in a hundred misses a group of a hundredth of the market, so it takes two.
    ranking_.rank(task);
  } else if (large.empty() && may_run_short(likely, GroupRules::of(last->settings()))) {
    graph_.prepare(stop);
  }
}

float Chooser::density_of(Clique group) const {
  std::erase_if(group, [&](Vertex v) { return v >= series_.slots(); });
  return density(series_, group);
}

/// Most of the groups that a crash has made go with it, and a ring around one of those is costly.
Chooser::Hints Chooser::standing(Hints hints) {
  const auto has_gone = [&](const Clique& group) { return density_of(group) < kLeadDensity; };
  const auto has_crash_gone = [&](const Groups& groups) {
    return std::ranges::any_of(groups, [&](const Clique& group) {
      return group.size() >= limits_.large && has_gone(group);
    });
  };
  if (has_crash_gone(hints.previous) || has_crash_gone(hints.leads)) {
    std::erase_if(hints.previous, has_gone);
    std::erase_if(hints.leads, has_gone);
    std::erase_if(runners_up_, has_gone);
  }
  return hints;
}

/// The sets along which a large group may lie that no standing hint tells of.
Groups Chooser::shocked(const Hints& hints) const {
  if (hints.previous.empty()) {
    const std::span<const Vertex> all = series_.first(series_.slots());
    return all.size() < limits_.large ? Groups{} : Groups{{all.begin(), all.end()}};
  }
  const Groups sides{series_.falls_over(kShockSine), series_.rises_over(kShockSine)};
  Groups sets = at_least(sides, limits_.large / 2);
  for (const Clique& group : hints.previous) {
    if (group.size() < limits_.large) continue;
    const float left = density_of(group);
    if (left < kLeadDensity && (left >= kRemnantDensity || !has_sampled_)) sets.push_back(group);
  }
  return sets;
}

Chooser::Choice Chooser::in_rings(const WindowPtr& window, const Hints& hints, Work work) {
  const GroupRules rules = GroupRules::of(window->settings());
  const Groups moved = shocked(hints);
  const Hints left = standing(hints);
  const Groups leads = left.all();
  const auto is_large = [&](const Clique& group) { return group.size() >= limits_.large; };
  LargeGroups::Choice swept;
  if (!moved.empty() || std::ranges::any_of(leads, is_large))
    swept = large_.choose(series_, leads, moved, rules, work);

  // Rings that were drawn beside a large group lack the slots that it lets go.
  if (swept.large.size() < large_ahead_) forget_products();
  if ((told_ && moved.empty()) || (has_sampled_ && swept.large.empty())) swept.leads.clear();
  take_hints(left);
  // Below a large group, a sweep does as well as rings that are drawn in haste.
  if (swept.large.empty()) ranking_.add({}, std::exchange(swept.leads, {}));
  const bool is_lost =
      hints.previous.empty() ||
      (!has_sampled_ && std::ssize(swept.large) < std::ranges::count_if(hints.previous, is_large));
  Groups groups = ranking_.rank({.rules = rules,
                                 .given = std::move(swept.large),
                                 .found = std::move(swept.leads),
                                 .work = work,
                                 .is_lost = is_lost});
  runners_up_ = ranking_.runners_up();
  const bool complete = groups.size() == rules.groups;
  return {std::move(groups), complete, ranking_.ringed()};
}

Chooser::Choice Chooser::among_all(const Window& window, const Bundles& edges, const Hints& hints,
                                   Work work) {
  work = Team::allow_for_cold_start(work, hints.previous);
  return all_pairs_.choose(window, edges, hints.previous, hints.leads, work);
}

Chooser::Choice Chooser::choose(const WindowPtr& window, const Hints& hints, Work work) {
  if (window->view().residual()) {
    return all_pairs_.choose(*window, link_by_size(*window, series_.crew()), hints.previous,
                             hints.leads, Team::allow_for_cold_start(work, hints.previous));
  }
  const Way way = choose_way(*window, hints.previous, was_short_, limits_);
  large_.settle(series_);
  if (!graph_.close(window)) forget_products();
  Choice choice = way == Way::kRings ? in_rings(window, hints, work)
                                     : among_all(*window, graph_.edges(), hints, work);
  if (way == Way::kRings && !choice.complete) {
    const std::optional<Bundles> edges =
        affords_proof(*window, limits_) ? graph_.edges() : graph_.edges_if_foreseen();
    if (edges)
      choice = among_all(*window, *edges, {hints.previous, std::move(choice.groups)}, work);
  }
  was_short_ = choice.groups.size() < window->settings().groups();
  return choice;
}

}  // namespace comove
