#include "round/early_round.hpp"

#include <utility>
#include <vector>

namespace comove {

void EarlyRound::move_to(const WindowPtr& window, const ResultPtr& previous) {
  const bool is_renumbered = window_ && &window->symbols() != &window_->symbols();
  if (std::exchange(previous_, previous) != previous || is_renumbered) {
    hints_.previous = groups_of(*previous, window->symbols());
  }
  window_ = window;
}

void EarlyRound::prepare(const WindowPtr& last, const ResultPtr& previous, const Leads& leads,
                         Work work, const std::stop_token& stop) {
  move_to(last, previous);
  hints_.leads = leads.slots_in(*last);
  drafter_.prepare(last, previous, hints_.leads);
  chooser_.prepare(last, hints_, work, stop);
}

wire::Result EarlyRound::decide(const WindowPtr& window, const ResultPtr& previous,
                                const Leads& leads, Work work) {
  move_to(window, previous);
  hints_.leads = leads.slots_in(*window);
  const Chooser::Choice choice = chooser_.choose(window, hints_, work);
  searched_ = choice.searched;
  wire::Result result =
      drafter_.draft(window, previous, {choice.groups, choice.complete, chooser_.series()}, crew_);
  result.set_graph_pending(true);
  return result;
}

}  // namespace comove
