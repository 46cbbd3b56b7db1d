#include "round/round.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "groups/pool.hpp"
#include "round/result.hpp"

namespace comove {
namespace {

constexpr Vertex kSlotsPerBudget = 4000;
constexpr Work kColdStartBudgets = 8;

}  // namespace

void Round::move_to(WindowPtr window, const wire::GraphUpdate& update,
                    const wire::Result& previous) {
  // The searches remember vertices, which a smaller graph may not have.
  const bool fresh = stage_ == Stage::kNoGraph || window->instruments() < window_->instruments();
  if (fresh) team_ = Team(seed_++, crew_);
  stage_ = Stage::kNoGraph;
  if (GraphName::of(update) != GraphName{window->version(), window->id()}) {
    throw Error("the graph of version {} came from another window", update.version());
  }
  const WindowPtr last = std::exchange(window_, std::move(window));
  if (fresh) statistics_.emplace(*window_);
  crew_.for_each(3, [&](std::size_t task) {
    if (task == 0) return copy_.apply(update, &window_->symbols());
    if (task == 1) return statistics_->move_to(*window_, crew_);
    previous_ = groups_of(previous, window_->symbols());
    watched_ = events::still_watched(previous);
  });
  stage_ = Stage::kMoved;
}

wire::Result Round::decide(Work work) {
  invariant(stage_ == Stage::kMoved, "a graph is decided once, and before offers for the next");
  stage_ = Stage::kSearched;
  team_.search(copy_.graph(), copy_.rules(), previous_,
               work * (previous_.empty() ? kColdStartBudgets : 1));
  const bool complete = team_.finish();
  return draft_result(*statistics_, copy_.graph(), copy_.hash(), team_.groups(), complete, watched_,
                      crew_);
}

std::size_t Round::offer(std::vector<Clique> cliques) {
  invariant(stage_ != Stage::kNoGraph, "cliques are offered for a graph");
  CliquePool pool(copy_.graph(), copy_.rules());
  std::size_t dropped = 0;
  for (Clique& clique : cliques) dropped += pool.add(std::move(clique)) ? 0 : 1;
  if (std::exchange(stage_, Stage::kSearched) == Stage::kMoved) {
    team_.search(copy_.graph(), copy_.rules(), previous_, 0);
  }
  team_.offer(pool.best());
  statistics_->gather(team_.groups(), crew_);
  return dropped;
}

Work Round::work_alone(const Window& window, Work budget) {
  return budget * std::max<Work>(1, window.instruments() / kSlotsPerBudget);
}

}  // namespace comove
