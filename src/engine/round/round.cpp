#include "round/round.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "round/result.hpp"

namespace comove {
namespace {

constexpr Vertex kSlotsPerBudget = 4000;
constexpr Work kColdStartBudgets = 8;

}  // namespace

void Round::move_to(WindowPtr window, const wire::GraphUpdate& update) {
  require(Stage::kIdle);
  // The search remembers vertices, which a smaller graph may not have.
  if (!window_ || window->instruments() < window_->instruments()) search_ = RankedSearch(seed_++);
  window_.reset();
  if (GraphName::of(update) != GraphName{window->version(), window->id()}) {
    throw Error("the graph of version {} came from another window", update.version());
  }
  copy_.apply(update, &window->symbols());
  window_ = std::move(window);
}

void Round::open(const wire::Result& previous) {
  require(Stage::kIdle);
  invariant(window_ != nullptr, "a round is opened on a graph");
  started_cold_ = previous.groups().empty();
  search_.begin(copy_.graph(), copy_.rules(), groups_of(previous, window_->symbols()));
  statistics_.emplace(*window_);
}

void Round::offer(std::span<const Clique> cliques) {
  require(Stage::kOpen);
  search_.offer(cliques);
}

void Round::search(Work work) {
  require(Stage::kOpen);
  search_.run(work);
}

Work Round::work_alone(Work budget) const {
  const Work scale = std::max<Work>(1, copy_.graph().size() / kSlotsPerBudget);
  return budget * scale * (started_cold_ ? kColdStartBudgets : 1);
}

void Round::prepare() {
  require(Stage::kOpen);
  statistics_->gather(search_.groups());
}

wire::Result Round::decide() {
  require(Stage::kOpen);
  wire::Result result = draft_result(*statistics_, copy_.graph(), copy_.hash(), search_);
  statistics_.reset();
  return result;
}

void Round::require(Stage stage) const {
  invariant(this->stage() == stage, "a round's calls come in order");
}

}  // namespace comove
