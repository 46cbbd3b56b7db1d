#include "roles/judge/judge.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/schedule.hpp"
#include "round/result.hpp"

namespace comove {
namespace {

/// Of one view's windows that wait for their graphs. Beyond this the oldest is dropped.
constexpr std::size_t kMaxWaiting = wire::kMaxInTurnAhead + 8;
/// More threads than this find too few tasks.
constexpr unsigned kMaxHands = 8;

}  // namespace

Judge::View::View(Judge& judge, const std::string& name)
    : round(judge.cluster_.tuning.stripes, judge.env_.entropy(), judge.crew_),
      reports(judge.env_.metrics()),
      proposals(
          judge.env_, [&judge](const wire::Result& result) { judge.log_.propose(result); },
          judge.committed_[name]),
      lane(judge.env_.make_lane("view")) {}

Judge::Judge(Env& env, const Cluster& cluster, const NodeSpec& self)
    : env_(env),
      cluster_(cluster),
      crew_(std::min(env.cores(), kMaxHands)),
      relays_(env, {.on_message = std::bind_front(&Judge::take_report, this),
                    .on_leave = [](const std::string& /*relay*/) {}}),
      feed_(env, cluster, self, Assembly::Check::kWhenApplied,
            std::bind_front(&Judge::advance, this)),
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
  if (View* view = views_.find(report.view())) view->reports.add(relay, report);
  advance(report.view());
}

void Judge::drop_everything() {
  steps_ = {};
  committed_.clear();
  views_.clear();
}

/// Gives an idle view its next job. A graph comes before any report, so that none delays a result.
void Judge::advance(const std::string& name) {
  View* view = views_.find(name);
  if (view == nullptr || view->stage != View::Stage::kIdle) return;
  if (const auto graph = next_graph(name, *view)) return move(name, *view, *graph);
  if (view->round.stage() == Round::Stage::kNoGraph) return;
  if (auto report = view->reports.next()) hear(name, *view, std::move(*report));
}

/// The version to go to, among those that have both their window and their graph.
std::optional<GraphName> Judge::next_graph(const std::string& name, View& view) {
  std::vector<GraphName> ready = feed_.complete(name);
  std::erase_if(ready, [&](GraphName graph) {
    const auto window = view.waiting.find(graph.version);
    return window == view.waiting.end() || window->second->id() != graph.window_id;
  });
  if (ready.empty()) return std::nullopt;

  // History that is to be browsed goes in turn, and at the pace at which the log takes results.
  const bool in_turn = view.waiting.rbegin()->second->step().in_turn();
  if (in_turn && view.proposals.size() == Proposals::kMaxDrafts) return std::nullopt;
  const auto undecided = std::ranges::upper_bound(ready, view.version(), {}, &GraphName::version);
  const std::size_t behind = ready.end() - undecided;
  const bool jumps = behind > kMaxBehind && !in_turn;
  if (jumps) env_.metrics().add("versions_jumped", behind - 1);
  return behind == 0 || jumps ? ready.back() : *undecided;
}

void Judge::move(const std::string& name, View& view, GraphName graph) {
  const Instant start = env_.now();
  const WindowPtr window = view.waiting.at(graph.version);
  view.waiting.erase(view.waiting.begin(), view.waiting.upper_bound(graph.version));
  view.waiting_since = view.waiting.empty() ? std::nullopt : std::optional(start);
  const std::uint32_t searchers = view.reports.move_to(graph.version);
  // Shared, because a lane's jobs may be copied.
  const auto update = std::make_shared<wire::GraphUpdate>(feed_.take(name, graph));
  const auto previous = std::make_shared<wire::Result>(view.proposals.newest());
  const auto failure = std::make_shared<std::optional<Error>>();
  view.stage = View::Stage::kMoving;
  view.lane->post(
      [=, &round = view.round] {
        try {
          round.move_to(window, *update, *previous);
        } catch (const Error& error) {
          failure->emplace(error);
        }
      },
      [=, this, &view] {
        env_.metrics().time("judge_apply", env_.now() - start);
        if (*failure) {
          spdlog::warn("view {}: {}; starting again from snapshots", name, (*failure)->what());
          feed_.restart(name);
        } else if (graph.version > view.version()) {
          return decide(name, view, *window, searchers);
        }
        view.stage = View::Stage::kIdle;
        advance(name);
      });
}

/// If another judge is first meanwhile, the draft goes no further.
void Judge::decide(const std::string& name, View& view, const Window& window,
                   std::uint32_t searchers) {
  invariant(view.stage == View::Stage::kMoving, "a version is decided right after its graph");
  Work work = judge_work(cluster_.tuning, window.instruments());
  if (window.step().in_turn()) {
    // The farm cannot keep up with history, which is searched as a replay would.
    work = Round::work_alone(window);
    searchers = 1;
  } else {
    searchers_heard_ = searchers;
    env_.metrics().set("searchers_heard", searchers);
  }
  const Instant start = env_.now();
  const UnixNanos graph_at = env_.wall_clock();
  const Version follows = to_version(window.step().previous());
  const auto draft = std::make_shared<wire::Result>();
  view.stage = View::Stage::kDeciding;
  view.lane->post([=, &round = view.round] { *draft = round.decide(work); },
                  [=, this, &view] {
                    draft->set_searchers(searchers);
                    draft->set_graph_at_ns(count(graph_at));
                    draft->set_chosen_at_ns(count(env_.wall_clock()));
                    view.proposals.drop_until(log_.closed_until(name));
                    view.proposals.add(std::move(*draft), follows);
                    env_.metrics().time("choose", env_.now() - start);
                    view.stage = View::Stage::kIdle;
                    advance(name);
                  });
}

void Judge::hear(const std::string& name, View& view, Tally report) {
  const auto dropped = std::make_shared<std::size_t>();
  view.stage = View::Stage::kHearing;
  view.lane->post(
      [=, &round = view.round, cliques = std::move(report.cliques)]() mutable {
        *dropped = round.offer(std::move(cliques));
      },
      [=, this, &view] {
        env_.metrics().add("false_cliques", *dropped);
        view.stage = View::Stage::kIdle;
        advance(name);
      });
}

}  // namespace comove
