#include "round/round.hpp"

#include <algorithm>
#include <functional>
#include <mutex>
#include <utility>

#include "base/error.hpp"
#include "groups/pool.hpp"
#include "search/cliques.hpp"
#include "view/digest.hpp"

namespace comove {
namespace {

constexpr Vertex kSlotsPerBudget = 4000;

/// Takes numbered steps one at a time and in order, on the threads that allow them. None waits.
class InOrder {
 public:
  InOrder(std::size_t steps, std::function<void(std::size_t)> take)
      : take_(std::move(take)), allowed_(steps + 1) {}

  void allow(std::size_t step) {
    std::unique_lock lock(mutex_);
    allowed_[step] = true;
    if (step != next_) return;
    for (; allowed_[step]; next_ = ++step) {
      lock.unlock();
      take_(step);
      lock.lock();
    }
  }

 private:
  std::function<void(std::size_t)> take_;
  std::mutex mutex_;
  std::vector<bool> allowed_;
  std::size_t next_ = 0;
};

wire::Result conclude(Team& team, const Graph& graph, std::uint64_t hash, const WindowPtr& window,
                      const ResultPtr& previous, Drafter& drafter, Crew& crew) {
  const bool complete = team.finish();
  const Groups& groups = team.groups();
  wire::Result result;
  crew.for_each(groups.size() + 1, [&](std::size_t task) {
    if (task == 0) {
      result = drafter.draft(window, previous, {groups, complete}, crew);
    } else {
      invariant(graph.is_clique(groups[task - 1]), "a chosen group is a clique");
    }
  });
  result.set_edges(graph.edges());
  result.set_digest(digest(*window, hash));
  return result;
}

}  // namespace

void Round::move_to(WindowPtr window, const wire::GraphUpdate& update,
                    const wire::Result& previous) {
  // The searches remember vertices, which a smaller graph may not have.
  const bool fresh = stage_ == Stage::kNoGraph || window->instruments() < window_->instruments();
  if (fresh) team_ = Team(seed_++, crew_);
  if (fresh || !window->step().in_turn()) passed_.clear();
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
  return conclude(team_, copy_.graph(), copy_.hash(), window_, previous, drafter, crew_);
}

void Round::decide_stretch(std::span<const Leg> next, Work work, const ResultPtr& previous,
                           Drafter& drafter, std::vector<wire::Result>& results) {
  if (next.empty()) return results.push_back(decide(work, previous, drafter));
  std::deque<Passed> passed = std::exchange(passed_, {});
  while (passed.size() < next.size()) passed.push_back({.team = Team(seed_++, crew_)});
  ResultPtr last = previous;
  const auto add = [&](Team& team, const Graph& graph, std::uint64_t hash,
                       const WindowPtr& window) {
    if (!results.empty()) team.prefer(groups_of(*last, window->symbols()));
    results.push_back(conclude(team, graph, hash, window, last, drafter, crew_));
    last = std::make_shared<wire::Result>(results.back());
  };
  InOrder concluding(next.size() + 1, [&](std::size_t i) {
    if (i == next.size()) return add(team_, copy_.graph(), copy_.hash(), window_);
    add(passed[i].team, passed[i].graph, passed[i].hash, std::exchange(passed[i].window, nullptr));
  });
  // This thread moves from graph to graph, and leaves each but the last to a helper.
  const std::function<void(std::size_t)> go_on = [&](std::size_t i) {
    if (i == next.size()) {
      search(copy_.rules(), work);
      return concluding.allow(i);
    }
    Passed& each = passed[i];
    set_aside(each);
    crew_.for_each(2, [&](std::size_t task) {
      if (task == 0) {
        move_to(next[i].window, next[i].update, *previous);
        return go_on(i + 1);
      }
      each.team.search(each.graph, each.rules, each.previous,
                       Team::allow_for_cold_start(work, each.previous));
      concluding.allow(i);
    });
  };
  go_on(0);
  passed_ = std::move(passed);
}

void Round::set_aside(Passed& passed) {
  const Graph& graph = copy_.graph();
  if (graph.size() < passed.graph.size()) passed = {.team = Team(seed_++, crew_)};
  passed.graph.grow(graph.size());
  const auto copy_rows = [&](std::uint64_t* rows) {
    for (Vertex v = 0; v < graph.size(); ++v) {
      std::ranges::copy(graph.row(v).first(v / 64 + 1), rows + v * passed.graph.row_words());
    }
  };
  passed.graph.rewrite(copy_rows, crew_);
  passed.rules = copy_.rules();
  passed.hash = copy_.hash();
  passed.window = window_;
  passed.previous = previous_;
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
