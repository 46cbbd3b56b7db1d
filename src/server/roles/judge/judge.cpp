#include "roles/judge/judge.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/schedule.hpp"
#include "farm/tree.hpp"
#include "round/result.hpp"

namespace comove {
namespace {

/// Of one view's windows that wait for their graphs. Beyond this the oldest is dropped.
constexpr std::size_t kMaxWaiting = wire::kMaxInTurnAhead + 8;
/// What a judge searches by itself while the searchers work, and then if none was heard.
constexpr Work kWarmUpWork = 2'000'000;
constexpr Work kSoloWork = 10'000'000;

}  // namespace

Judge::View::View(Judge& judge, const std::string& name)
    : round(judge.cluster_.tuning.stripes, judge.env_.entropy()),
      collector(judge.env_,
                [this, &judge, name] {
                  judge.take_tally(*this);
                  judge.advance(name);
                }),
      proposals(
          judge.env_, [&judge](const wire::Result& result) { judge.log_.propose(result); },
          judge.committed_[name]) {}

Judge::Judge(Env& env, const Cluster& cluster, const NodeSpec& self)
    : env_(env),
      cluster_(cluster),
      patience_(Tree(cluster).patience(self)),
      relays_(env,
              {
                  .on_message = std::bind_front(&Judge::take_report, this),
                  .on_leave =
                      [this](const std::string& relay) {
                        for (auto& entry : views_) entry.second.collector.forget(relay);
                      },
              }),
      feed_(env, cluster, self, std::bind_front(&Judge::advance, this)),
      log_(env, cluster, self.name,
           {
               .on_restart = [this] { steps_ = {}; },
               .on_step = std::bind_front(&Judge::take_step, this),
               .on_result = std::bind_front(&Judge::take_result, this),
               .on_rewind = [this] { drop_everything(); },
           }) {}

void Judge::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  if (hello.purpose() != wire::Hello::REPORT) throw Error("a judge takes only reports");
  relays_.admit(std::move(link), hello.name());
}

void Judge::describe(wire::NodeStatus& status) const {
  std::string state = !log_.is_connected()    ? "no gateway"
                      : !feed_.is_connected() ? "stripe missing"
                                              : "ready";
  std::string detail =
      fmt::format("{} relays, {} searchers heard", relays_.size(), searchers_heard_);
  for (const auto& [name, view] : views_) {
    if (!view.waiting_since || env_.now() - *view.waiting_since < kStallLimit) continue;
    if (state == "ready") state = "view stalled";
    detail += fmt::format("; no graph for view {}", name);
  }
  status.set_ready(state == "ready");
  status.set_state(state);
  status.set_version(count(views_.newest()));
  status.set_detail(detail);
}

void Judge::take_step(const wire::Step& step, bool more) {
  const auto windows = steps_.push(step, more);
  if (windows.empty()) return;
  std::vector<std::string> names;
  for (const WindowPtr& window : windows) names.push_back(window->view().name());
  views_.keep_only(names);
  log_.withdraw_all_but(names);
  for (const WindowPtr& window : windows) {
    const std::string& name = window->view().name();
    View& view = views_.find_or_add(name, *this, name);
    view.waiting[window->version()] = window;
    if (view.waiting.size() > kMaxWaiting) view.waiting.erase(view.waiting.begin());
    if (!view.waiting_since) view.waiting_since = env_.now();
    if (!more || step.in_turn()) advance(name);
  }
}

void Judge::take_result(const wire::Result& result) {
  committed_[result.view()] = result;
  View* view = views_.find(result.view());
  if (view == nullptr) return;
  view->proposals.note_committed(result);
  if (const WindowPtr window = steps_.tape().window(result.view())) {
    const Groups groups = groups_of(result, window->symbols());
    relays_.broadcast(published_frame(
        pack_cliques(result.view(), to_version(result.version()), groups), env_.now()));
  }
  advance(result.view());
}

void Judge::take_report(const std::string& relay, const wire::FarmMessage& message) {
  if (!message.has_report()) throw Error("expected a report");
  const wire::Cliques& report = message.report();
  if (View* view = views_.find(report.view())) view->collector.take(relay, report);
}

void Judge::drop_everything() {
  steps_ = {};
  committed_.clear();
  views_.clear();
}

/// Opens the next version that has both its window and its graph, unless one is open.
void Judge::advance(const std::string& name) {
  View* view = views_.find(name);
  while (view != nullptr && view->round.stage() == Round::Stage::kIdle) {
    std::vector<GraphName> ready = feed_.complete(name);
    std::erase_if(ready, [&](GraphName graph) {
      const auto window = view->waiting.find(graph.version);
      return window == view->waiting.end() || window->second->id() != graph.window_id;
    });
    if (ready.empty()) return;

    // History that is to be browsed goes in turn, and at the pace at which the log takes results.
    const bool in_turn = view->waiting.rbegin()->second->step().in_turn();
    if (in_turn && view->proposals.size() == Proposals::kMaxDrafts) return;
    const auto undecided =
        std::ranges::upper_bound(ready, view->version(), {}, &GraphName::version);
    const std::size_t behind = ready.end() - undecided;
    const bool jumps = behind > kMaxBehind && !in_turn;
    if (jumps) env_.metrics().add("versions_jumped", behind - 1);
    try {
      open(name, *view, behind == 0 || jumps ? ready.back() : *undecided);
    } catch (const Error& error) {
      spdlog::warn("view {}: {}; starting again from snapshots", name, error.what());
      feed_.restart(name);
    }
  }
}

void Judge::open(const std::string& name, View& view, GraphName graph) {
  view.opened_at = env_.now();
  const WindowPtr window = view.waiting.at(graph.version);
  view.round.move_to(window, feed_.take(name, graph));
  view.waiting.erase(view.waiting.begin(), view.waiting.upper_bound(graph.version));
  view.waiting_since = view.waiting.empty() ? std::nullopt : std::optional(view.opened_at);
  view.graph_at = env_.wall_clock();
  env_.metrics().time("judge_apply", env_.now() - view.opened_at);
  if (graph.version <= view.version()) return;

  view.round.open(view.proposals.newest());
  // Searchers are paced for one version a second, so history is searched as a replay would.
  if (window->step().in_turn()) return search_alone(name, view, view.round.work_alone());
  const Instant deadline = view.opened_at + stretch(patience_, window->instruments());
  view.collector.open(view.round.copy(), relays_.names(), deadline);
  view.round.search(stretch(kWarmUpWork, window->instruments()));
  view.round.prepare();
}

/// Searches in slices, so that the node goes on answering.
void Judge::search_alone(const std::string& name, View& view, Work left) {
  view.next_slice = env_.after(0ns, [=, this, &view] {
    const Work slice = std::min(left, Round::kDefaultBudget);
    view.round.search(slice);
    if (left > slice) return search_alone(name, view, left - slice);
    propose(view, 1);
    advance(name);
  });
}

void Judge::take_tally(View& view) {
  const Instant start = env_.now();
  const Tally tally = view.collector.close();
  searchers_heard_ = tally.searchers;
  env_.metrics().set("searchers_heard", tally.searchers);
  env_.metrics().time("reports", start - view.opened_at);
  view.round.offer(tally.cliques);
  const Window& window = *view.round.window();
  if (tally.searchers == 0 && window.version() > view.version()) {
    view.round.search(stretch(kSoloWork, window.instruments()));
  }
  propose(view, tally.searchers);
  env_.metrics().time("choose", env_.now() - start);
}

/// Ends the round. If another judge was first, the draft goes no further.
void Judge::propose(View& view, std::uint32_t searchers) {
  wire::Result draft = view.round.decide();
  draft.set_searchers(searchers);
  draft.set_graph_at_ns(count(view.graph_at));
  draft.set_chosen_at_ns(count(env_.wall_clock()));
  view.proposals.add(std::move(draft), to_version(view.round.window()->step().previous()));
}

}  // namespace comove
