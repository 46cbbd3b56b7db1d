#include "round/early_round.hpp"

#include <utility>
#include <vector>

namespace comove {

Way way_after(const wire::Result& previous, const Window& window, const ArenaLimits& limits) {
  std::vector<std::size_t> sizes;
  for (const wire::Group& group : previous.groups()) sizes.push_back(group.members_size());
  return choose_way(window, sizes, limits);
}

void EarlyRound::move_to(const WindowPtr& window, const ResultPtr& previous) {
  const bool is_renumbered = window_ && &window->symbols() != &window_->symbols();
  if (std::exchange(previous_, previous) != previous || is_renumbered) {
    hints_.previous = groups_of(*previous, window->symbols());
    watched_ = events::still_watched(*previous);
  }
  if (std::exchange(window_, window) == window) return;
  crew_.for_each(2, [&](std::size_t task) {
    task == 0 ? chooser_.move_to(window) : statistics_.move_to(window, crew_);
  });
}

void EarlyRound::prepare(const WindowPtr& last, const ResultPtr& previous, const Leads& leads) {
  move_to(last, previous);
  hints_.leads = leads.slots_in(*last);
  (*statistics_).gather(hints_.all(), crew_);
  if (way_after(*previous, *last, limits_) == Way::kArena) chooser_.prepare(hints_);
}

wire::Result EarlyRound::decide(const WindowPtr& window, const ResultPtr& previous,
                                const Leads& leads, Work work) {
  const Crew::Alert alert(crew_);
  move_to(window, previous);
  hints_.leads = leads.slots_in(*window);
  work = Team::allow_for_cold_start(work, hints_.previous);
  // The steady groups of an arena need half the search of those that change fast.
  const bool all_pairs = way_after(*previous, *window, limits_) == Way::kAllPairs;
  Chooser::Choice choice =
      all_pairs ? chooser_.among_all(hints_, work) : chooser_.in_arena(hints_, work / 2);
  if (!all_pairs && !choice.complete && count_products(*window) <= limits_.most_products) {
    hints_.leads = choice.groups;
    choice = chooser_.among_all(hints_, work);
  }
  searched_ = choice.searched;
  wire::Result result = draft_result(*statistics_, choice.groups, choice.complete, watched_, crew_);
  result.set_graph_pending(true);
  return result;
}

}  // namespace comove
