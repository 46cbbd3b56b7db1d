#include "round/early_round.hpp"

#include <utility>
#include <vector>

namespace comove {

void EarlyRound::move_to(const WindowPtr& window, const ResultPtr& previous) {
  const bool is_renumbered = window_ && &window->symbols() != &window_->symbols();
  if (std::exchange(previous_, previous) != previous || is_renumbered) {
    hints_.previous = groups_of(*previous, window->symbols());
    watched_ = events::still_watched(*previous);
  }
  window_ = window;
}

void EarlyRound::prepare(const WindowPtr& last, const ResultPtr& previous, const Leads& leads,
                         Work work, const std::stop_token& stop) {
  move_to(last, previous);
  hints_.leads = leads.slots_in(*last);
  statistics_.move_to(last, crew_);
  (*statistics_).gather(hints_.all(), crew_);
  chooser_.prepare(last, hints_, work, stop);
}

wire::Result EarlyRound::decide(const WindowPtr& window, const ResultPtr& previous,
                                const Leads& leads, Work work) {
  move_to(window, previous);
  hints_.leads = leads.slots_in(*window);
  Chooser::Choice choice;
  crew_.for_each(2, [&](std::size_t task) {
    if (task == 1) return statistics_.move_to(window, crew_);
    choice = chooser_.choose(window, hints_, work);
  });
  searched_ = choice.searched;
  wire::Result result = draft_result(*statistics_, choice.groups, choice.complete, watched_, crew_);
  result.set_graph_pending(true);
  return result;
}

}  // namespace comove
