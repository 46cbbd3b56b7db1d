#include "roles/relay/relay.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/schedule.hpp"
#include "farm/tree.hpp"

namespace comove {
namespace {

/// Snapshots leave one at a time, so that many children joining at once delay no update.
constexpr Duration kSnapshotSpacing = 10ms;
/// How often a relay looks whether an update has left.
constexpr Duration kSentCheck = 250us;
/// A relay found cut off twice in a row, this far apart, sends its children elsewhere.
constexpr Duration kWatchPeriod = 500ms;

}  // namespace

Relay::View::View(Relay& relay, const std::string& name)
    : copy(relay.cluster_.tuning.stripes),
      collector(relay.env_, [this, &relay, name] { relay.pass_up(name, *this); }) {}

Relay::Relay(Env& env, const Cluster& cluster, const NodeSpec& self)
    : env_(env),
      cluster_(cluster),
      patience_(Tree(cluster).patience(self)),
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
  for (const NodeSpec* relay : cluster.with_role(RoleKind::kRelay))
    relay_names_.insert(relay->name);
  if (Tree(cluster).is_root(self)) {
    dial_as_root(self);
  } else {
    Uplink::Handlers handlers{
        .graph_held =
            [this](const std::string& name) {
              const View* view = views_.find(name);
              return view != nullptr ? view->name() : GraphName{};
            },
        .on_update = [this](wire::GraphUpdate& update,
                            Instant started_at) { pass_down(std::move(update), started_at); },
        .on_published = [this](wire::Cliques& published) { pass_down(published); },
    };
    uplink_.emplace(env, cluster, self, handlers);
  }
  watch_timer_ = env.every(kWatchPeriod, [this] {
    if (!std::exchange(was_connected_, is_connected()) && !is_connected()) children_.dismiss_all();
    env_.metrics().set("children", children_.size());
  });
}

void Relay::dial_as_root(const NodeSpec& self) {
  feed_.emplace(env_, cluster_, self, [this](const std::string& view) {
    const std::vector<GraphName> complete = feed_->complete(view);
    if (!complete.empty()) pass_down(feed_->take(view, complete.back()), env_.now());
  });
  const wire::Hello hello = cluster_.hello(self.name, wire::Hello::REPORT);
  const Dialer::Handlers handlers{.on_message = [this](wire::Message& message) {
    if (!message.farm().has_published()) throw Error("expected published groups");
    pass_down(*message.mutable_farm()->mutable_published());
  }};
  for (const Address& judge : cluster_.addresses(RoleKind::kJudge)) {
    judges_.push_back(std::make_unique<Dialer>(env_, std::vector{judge}, hello, handlers));
  }
}

void Relay::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  if (hello.purpose() != wire::Hello::GRAPH) throw Error("a relay serves only the graph");
  if (!is_connected()) throw Error("this relay is cut off from the graph or the judges");
  children_.admit(std::move(link), hello.name());
  plan_snapshot();
}

void Relay::describe(wire::NodeStatus& status) const {
  status.set_ready(is_connected());
  status.set_state(is_connected() ? "ready" : "cut off");
  status.set_version(count(views_.newest()));
  status.set_detail(
      fmt::format("{} children, {}", children_.size(), uplink_ ? uplink_->describe() : "a root"));
}

bool Relay::is_connected() const {
  if (uplink_) return uplink_->is_connected();
  return feed_->is_connected() && std::ranges::any_of(judges_, &Dialer::is_open);
}

void Relay::pass_down(wire::GraphUpdate update, Instant started_at) {
  drop_outdated(views_, update);
  View& view = views_.find_or_add(update.view(), *this, update.view());
  if (view.unapplied) apply(view);
  if (view.collector.is_open()) pass_up(update.view(), view);
  view.started_at = started_at;

  const wire::Frame frame = update_frame(update, started_at, env_.now());
  std::set<std::string> served;
  for (const std::string& child : children_.names()) {
    if (!children_.keeps_up(child) || (update.base() != 0 && !view.current.contains(child)))
      continue;
    children_.send(child, frame);
    served.insert(child);
  }
  env_.metrics().add("children_passed_over", children_.size() - served.size());
  env_.metrics().add("graph_bytes_sent", frame->size() * served.size());
  view.current = std::move(served);
  view.snapshot.reset();
  const Duration sending = stretch(cluster_.tuning.search_budget, update.instruments()) / 2;
  view.unapplied = std::move(update);
  apply_once_sent(view, env_.now() + sending);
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
    if (feed_) feed_->restart(update.view());
    return;
  }
  const Instant deadline = view.started_at + stretch(patience_, update.instruments());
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
  if (uplink_) uplink_->send(frame);
  for (const auto& judge : judges_) {
    if (judge->backlog_bytes() <= Callers::kMaxBacklogBytes) judge->send(frame);
  }
  env_.metrics().time("relay", env_.now() - view.started_at);
}

void Relay::hear(const std::string& child, wire::FarmMessage& message) {
  if (message.has_snapshot_request()) {
    if (View* view = views_.find(message.snapshot_request().view())) view->current.erase(child);
    return plan_snapshot();
  }
  if (!message.has_report()) throw Error("expected a report or a request for a snapshot");
  wire::Cliques& report = *message.mutable_report();
  if (!relay_names_.contains(child)) report.set_searchers(1);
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
      // Encoding one takes a while, so it waits until the reports have gone up.
      if (view.unapplied || view.collector.is_open() || !children_.keeps_up(child)) continue;
      if (!view.snapshot) {
        wire::GraphUpdate whole = view.copy.snapshot();
        view.snapshot = update_frame(whole, view.started_at, env_.now());
      }
      children_.send(child, view.snapshot);
      view.current.insert(child);
      env_.metrics().add("snapshots_sent", 1);
      return;
    }
  }
}

}  // namespace comove
