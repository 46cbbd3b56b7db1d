#include "roles/judge/judge.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/schedule.hpp"
#include "farm/tree.hpp"
#include "groups/result.hpp"

namespace comove {
namespace {

/// What a judge searches by itself while the searchers work, and then if none was heard.
constexpr Work kWarmUpWork = 2'000'000;
constexpr Work kSoloWork = 10'000'000;

}  // namespace

Judge::View::View(Judge& judge, const std::string& name)
    : copy(judge.cluster_.tuning.stripes),
      search(judge.env_.entropy()),
      collector(judge.env_,
                [this, &judge, name] {
                  judge.decide(*this);
                  judge.advance(name);
                }),
      proposals(judge.env_, [&judge](const wire::Result& result) { judge.log_.propose(result); }) {}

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
               .on_restart =
                   [this] {
                     tape_ = Tape();
                     tape_filled_ = false;
                   },
               .on_step = std::bind_front(&Judge::take_step, this),
               .on_result = std::bind_front(&Judge::take_result, this),
           }) {}

void Judge::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  if (hello.purpose() != wire::Hello::REPORT) throw Error("a judge takes only reports");
  relays_.admit(std::move(link), hello.name());
}

void Judge::describe(wire::NodeStatus& status) const {
  status.set_ready(log_.is_connected() && feed_.is_connected());
  status.set_state(!log_.is_connected() ? "no gateway"
                   : status.ready()     ? "ready"
                                        : "stripe missing");
  status.set_version(count(views_.newest()));
  status.set_detail(fmt::format("{} relays, {} searchers heard", relays_.size(), searchers_heard_));
}

void Judge::take_step(const wire::Step& step, bool more) {
  tape_.push(step);
  newest_empty_ = EmptyRun::before(step).value_or(newest_empty_);
  tape_filled_ = tape_filled_ || !more;
  if (!tape_filled_) return;
  for (const WindowPtr& window : tape_.windows()) {
    const std::string& name = window->view().name();
    View& view = views_.find_or_add(name, *this, name);
    view.waiting[window->version()] = {window, newest_empty_};
    if (view.waiting.size() > Assembly::kMaxUpdates) view.waiting.erase(view.waiting.begin());
    if (!more) advance(name);
  }
}

void Judge::take_result(const wire::Result& result) {
  views_.find_or_add(result.view(), *this, result.view()).proposals.note_committed(result);
  const WindowPtr window = tape_.window(result.view());
  if (!window) return;
  const Groups groups = groups_of(result, window->symbols());
  relays_.broadcast(published_frame(
      pack_cliques(result.view(), to_version(result.version()), groups), env_.now()));
}

void Judge::take_report(const std::string& relay, const wire::FarmMessage& message) {
  if (!message.has_report()) throw Error("expected a report");
  const wire::Cliques& report = message.report();
  if (View* view = views_.find(report.view())) view->collector.take(relay, report);
}

/// Opens the next version that has both its window and its graph, unless one is open.
void Judge::advance(const std::string& name) {
  View* view = views_.find(name);
  if (view == nullptr || view->collector.is_open()) return;
  std::vector<Version> ready = feed_.complete(name);
  std::erase_if(ready, [&](Version version) { return !view->waiting.contains(version); });
  if (ready.empty()) return;

  const auto undecided = std::ranges::upper_bound(ready, view->version());
  const std::size_t behind = ready.end() - undecided;
  const Version next = behind == 0 || behind > kMaxBehind ? ready.back() : *undecided;
  if (behind > kMaxBehind) env_.metrics().add("versions_jumped", behind - 1);
  try {
    open(*view, feed_.take(name, next));
  } catch (const Error& error) {
    spdlog::error("view {}: {}; starting again from snapshots", name, error.what());
    feed_.restart(name);
  }
}

void Judge::open(View& view, const wire::GraphUpdate& update) {
  const Version version = to_version(update.version());
  view.opened_at = env_.now();
  view.sealed = view.waiting.at(version);
  view.waiting.erase(view.waiting.begin(), view.waiting.upper_bound(version));
  const Window& window = *view.sealed.window;
  view.copy.apply(update, &window.symbols());
  view.graph_at = env_.wall_clock();
  env_.metrics().time("judge_apply", env_.now() - view.opened_at);
  if (version <= view.version()) return;

  const Instant deadline = view.opened_at + stretch(patience_, update.instruments());
  view.collector.open(view.copy, relays_.names(), deadline);
  view.search.begin(view.copy.graph(), GroupRules::of(window.settings()),
                    groups_of(view.proposals.newest(), window.symbols()));
  view.search.run(stretch(kWarmUpWork, update.instruments()));
  // Most of these members will be in the result, and now is the time to spare.
  view.statistics.emplace(window).gather(view.search.groups());
}

void Judge::decide(View& view) {
  const Instant start = env_.now();
  const Tally tally = view.collector.close();
  searchers_heard_ = tally.searchers;
  env_.metrics().set("searchers_heard", tally.searchers);
  env_.metrics().time("reports", start - view.opened_at);
  if (view.copy.version() <= view.version()) return;  // Another judge was first.

  view.search.offer(tally.cliques);
  if (tally.searchers == 0) view.search.run(stretch(kSoloWork, view.copy.graph().size()));
  const Window& window = *view.sealed.window;
  wire::Result draft =
      draft_result(*view.statistics, view.copy.graph(), view.copy.hash(), view.search);
  draft.set_searchers(tally.searchers);
  view.sealed.empty.write_to(draft);
  draft.set_graph_at_ns(count(view.graph_at));
  draft.set_chosen_at_ns(count(env_.wall_clock()));
  view.proposals.add(std::move(draft), to_version(window.step().previous()));
  env_.metrics().time("choose", env_.now() - start);
}

}  // namespace comove
