#include "round/round.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "groups/pool.hpp"
#include "search/cliques.hpp"
#include "view/digest.hpp"

namespace comove {
namespace {

constexpr Vertex kSlotsPerBudget = 4000;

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
  window_ = std::move(window);
  crew_.for_each(2, [&](std::size_t task) {
    if (task == 0) return copy_.apply(update, &window_->symbols());
    previous_ = groups_of(previous, window_->symbols());
  });
  stage_ = Stage::kMoved;
}

void Round::search(GroupRules rules, Work work) {
  invariant(stage_ == Stage::kMoved, "a graph is searched once, and before offers for the next");
  stage_ = Stage::kSearched;
  searched_ = window_;
  team_.search(copy_.graph(), rules, previous_, Team::allow_for_cold_start(work, previous_));
}

wire::Result Round::decide(Work work, const ResultPtr& previous, Drafter& drafter) {
  crew_.for_each(2, [&](std::size_t task) {
    task == 0 ? search(copy_.rules(), work) : drafter.prepare(window_, previous);
  });
  const bool complete = team_.finish();
  const Groups& groups = team_.groups();
  wire::Result result;
  crew_.for_each(groups.size() + 1, [&](std::size_t task) {
    if (task == 0) {
      result = drafter.draft(window_, previous, {groups, complete}, crew_);
    } else {
      invariant(copy_.graph().is_clique(groups[task - 1]), "a chosen group is a clique");
    }
  });
  result.set_edges(copy_.graph().edges());
  result.set_digest(digest(*window_, copy_.hash()));
  return result;
}

wire::GraphReport Round::check(const wire::Result& early) const {
  invariant(stage_ != Stage::kNoGraph && to_version(early.version()) == version(),
            "a result is checked in its own graph");
  const Graph& graph = copy_.graph();
  wire::GraphReport report;
  report.set_view(early.view());
  report.set_version(early.version());
  report.set_edges(graph.edges());
  report.set_digest(digest(*window_, copy_.hash()));
  const Groups groups = groups_of(early, window_->symbols());
  VertexSet left = VertexSet::all(graph);
  for (int rank = 0; const Clique& group : groups) {
    const wire::Group& shown = early.groups(rank++);
    if (std::ssize(group) != shown.members_size() || !graph.is_clique(group) ||
        extend_clique(graph, left, group) != group) {
      report.add_disputed(shown.id());
    }
    left.erase(group);
  }
  return report;
}

void Round::survey(Work work) {
  search({copy_.rules().groups + kSpareGroups, copy_.rules().min_size}, work);
}

std::size_t Round::offer(std::vector<Clique> cliques) {
  invariant(stage_ == Stage::kSearched, "cliques are offered to a search");
  CliquePool pool(copy_.graph(), copy_.rules());
  std::size_t dropped = 0;
  for (Clique& clique : cliques) dropped += pool.add(std::move(clique)) ? 0 : 1;
  team_.offer(pool.best());
  return dropped;
}

Work Round::work_alone(const Window& window, Work budget) {
  return budget * std::max<Work>(1, window.instruments() / kSlotsPerBudget);
}

}  // namespace comove
