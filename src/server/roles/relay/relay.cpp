#include "roles/relay/relay.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/schedule.hpp"
#include "farm/shedding.hpp"
#include "farm/tree.hpp"
#include "farm/uplink.hpp"
#include "roles/relay/root.hpp"

namespace comove {
namespace {

/// Snapshots leave one at a time, so that many children joining at once delay no update.
constexpr Duration kSnapshotSpacing = 10ms;
/// How often a relay looks whether an update has left.
constexpr Duration kSentCheck = 2ms;
constexpr unsigned kMaxHands = 4;
/// More than a message adds to an update.
constexpr std::size_t kHeadingBytes = 1024;
/// A relay found cut off twice in a row, this far apart, sends its children elsewhere.
constexpr Duration kWatchPeriod = 500ms;

}  // namespace

Relay::View::View(Relay& relay, const std::string& name)
    : copy(relay.cluster_.tuning.stripes, relay.crew_),
      collector(relay.env_, [this, &relay, name] { relay.pass_up(name, *this); }) {}

Relay::Relay(Env& env, const Cluster& cluster, const NodeSpec& self)
    : env_(env),
      cluster_(cluster),
      patience_(Tree(cluster).patience(self)),
      crew_(std::min(env.cores(), kMaxHands)),
      children_(env, {
                         .on_message = std::bind_front(&Relay::hear, this),
                         .on_leave =
                             [this](const std::string& child) {
                               for (auto& [name, view] : views_) {
                                 view.current.erase(child);
                                 view.collector.forget(child);
                               }
                             },
                     }) {
  for (const NodeSpec& node : cluster.nodes) {
    voices_[node.name] = node.role == RoleKind::kRelay ? Tally::kMaxSearchers : node.searchers;
  }
  upstream_ = dial_upstream(self);
  watch_timer_ = env.every(kWatchPeriod, [this] {
    const bool connected = upstream_->is_connected();
    if (!std::exchange(was_connected_, connected) && !connected) children_.dismiss_all();
    env_.metrics().set("children", children_.size());
  });
}

std::unique_ptr<Upstream> Relay::dial_upstream(const NodeSpec& self) {
  const Upstream::Handlers handlers{
      .graph_held =
          [this](const std::string& name) {
            const View* view = views_.find(name);
            return view != nullptr ? view->name() : GraphName{};
          },
      .on_update = [this](wire::GraphUpdate& update,
                          Instant started_at) { pass_down(std::move(update), started_at); },
      .on_published = [this](wire::Cliques& published) { pass_down(published); },
  };
  if (Tree(cluster_).is_root(self)) return std::make_unique<Root>(env_, cluster_, self, handlers);
  return std::make_unique<Uplink>(env_, cluster_, self, handlers);
}

void Relay::follow(const Cluster& cluster) {
  if (auto* root = dynamic_cast<Root*>(upstream_.get())) root->follow(cluster);
}

void Relay::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  if (hello.purpose() != wire::Hello::GRAPH) throw Error("a relay serves only the graph");
  if (!upstream_->is_connected()) throw Error("this relay is cut off from the graph or the judges");
  children_.admit(std::move(link), hello.name());
  plan_snapshot();
}

void Relay::describe(wire::NodeStatus& status) const {
  status.set_ready(upstream_->is_connected());
  status.set_state(upstream_->is_connected() ? "ready" : "cut off");
  status.set_version(count(views_.newest()));
  status.set_detail(fmt::format("{} children, {}", children_.size(), upstream_->describe()));
}

void Relay::pass_down(wire::GraphUpdate update, Instant started_at) {
  let_loop_shed(Shed::kFarm, update.instruments());
  drop_outdated(views_, update);
  View& view = views_.find_or_add(update.view(), *this, update.view());
  if (view.unapplied) apply(view);
  if (view.collector.is_open()) pass_up(update.view(), view);
  view.started_at = started_at;
  view.period_ms = update.period_ms();

  // The flips of several versions in a crash may not fit a frame. The children then get snapshots.
  const bool fits = update.ByteSizeLong() < wire::kMaxFrameBytes - kHeadingBytes;
  const wire::Frame frame = fits ? update_frame(update, started_at, env_.now()) : nullptr;
  std::set<std::string> served;
  for (const std::string& child : children_.names()) {
    if (!fits || !children_.keeps_up(child) ||
        (update.base() != 0 && !view.current.contains(child)))
      continue;
    children_.send(child, frame);
    served.insert(child);
  }
  env_.metrics().add("children_passed_over", children_.size() - served.size());
  if (fits) env_.metrics().add("graph_bytes_sent", frame->size() * served.size());
  view.current = std::move(served);
  view.snapshot.reset();
  const Instant limit = started_at + report_time(update);
  view.unapplied = std::move(update);
  apply_once_sent(view, limit);
}

/// A link writes a long frame piece by piece on this thread, so applying first would hold it up.
void Relay::apply_once_sent(View& view, Instant limit) {
  const auto flushed = [this](const std::string& child) { return children_.flushed(child); };
  if (env_.now() >= limit || std::ranges::all_of(view.current, flushed)) return apply(view);
  view.apply_timer = env_.after(kSentCheck, [=, this, &view] { apply_once_sent(view, limit); });
}

void Relay::apply(View& view) {
  const wire::GraphUpdate update = std::move(*view.unapplied);
  view.unapplied.reset();
  view.apply_timer.reset();
  env_.metrics().time("relay_forward", env_.now() - view.started_at);
  try {
    view.copy.apply(update);
  } catch (const Error& error) {
    spdlog::error("view {}: {}; starting again from a snapshot", update.view(), error.what());
    return upstream_->restart(update.view());
  }
  const Instant deadline = view.started_at + report_time(update) + patience_;
  view.collector.open(view.copy, {view.current.begin(), view.current.end()}, deadline);
  plan_snapshot();
}

void Relay::pass_down(wire::Cliques& published) {
  View* view = views_.find(published.view());
  const Version version = to_version(published.version());
  // Every judge sends the same groups. Those of a version not yet passed down would come too soon.
  if (view == nullptr || version <= view->published || version > view->version()) return;
  view->published = version;
  children_.broadcast(published_frame(std::move(published), env_.now()));
}

void Relay::pass_up(const std::string& name, View& view) {
  const Tally tally = view.collector.close();
  const wire::Frame frame =
      report_frame(pack_cliques(name, view.version(), tally.cliques), tally.searchers);
  upstream_->report(frame);
  env_.metrics().time("relay", env_.now() - view.started_at);
}

void Relay::hear(const std::string& child, wire::FarmMessage& message) {
  if (message.has_snapshot_request()) {
    if (View* view = views_.find(message.snapshot_request().view())) view->current.erase(child);
    return plan_snapshot();
  }
  if (!message.has_report()) throw Error("expected a report or a request for a snapshot");
  wire::Cliques& report = *message.mutable_report();
  const auto voices = voices_.find(child);
  report.set_searchers(std::min(report.searchers(), voices != voices_.end() ? voices->second : 1));
  if (View* view = views_.find(report.view())) view->collector.take(child, report);
}

void Relay::plan_snapshot() {
  if (!snapshot_timer_) snapshot_timer_ = env_.after(kSnapshotSpacing, [this] { send_snapshot(); });
}

void Relay::send_snapshot() {
  snapshot_timer_.reset();
  for (auto& [name, view] : views_) {
    if (view.version() == Version{}) continue;
    for (const std::string& child : children_.names()) {
      if (view.current.contains(child)) continue;
      plan_snapshot();
      if (view.unapplied || !children_.has_drained(child)) continue;
      if (!view.snapshot) {
        wire::GraphUpdate whole = view.copy.snapshot();
        whole.set_period_ms(view.period_ms);
        view.snapshot = update_frame(whole, view.started_at, env_.now());
      }
      children_.send_snapshot(child, view.snapshot);
      view.current.insert(child);
      env_.metrics().add("snapshots_sent", 1);
      return;
    }
  }
}

}  // namespace comove
