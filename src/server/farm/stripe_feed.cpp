#include "farm/stripe_feed.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Duration kAskAgainAfter = 1s;

}  // namespace

StripeFeed::StripeFeed(Env& env, const Cluster& cluster, const NodeSpec& self,
                       Assembly::Check check, std::function<void(const std::string&)> on_change)
    : env_(env),
      stripes_(cluster.tuning.stripes),
      check_(check),
      on_change_(std::move(on_change)),
      hello_(cluster.hello(self.name, wire::Hello::STRIPES)) {
  follow(cluster);
}

void StripeFeed::follow(const Cluster& cluster) {
  std::map<Address, std::size_t> unlisted;
  for (const auto& [number, copy] : copies_) unlisted[copy.dialer->address()] = number;
  for (const NodeSpec* node : cluster.with_role(RoleKind::kCorrelator)) {
    if (unlisted.erase(node->address) == 0) dial(node->address, cluster.rank(*node) % stripes_);
  }
  for (const auto& [address, number] : unlisted) {
    forget(number);
    copies_.erase(number);
  }
}

void StripeFeed::dial(const Address& address, std::uint32_t stripe) {
  const std::size_t copy = dialled_++;
  const Dialer::Handlers handlers{
      .on_message = [this, copy](wire::Message& message) { receive(copy, message); },
      .on_close = [this, copy](std::string_view) { forget(copy); },
  };
  copies_[copy] = {
      .stripe = stripe,
      .dialer = std::make_unique<Dialer>(env_, std::vector{address}, hello_, handlers)};
}

void StripeFeed::forget(std::size_t copy) {
  copies_[copy].newest = {};
  for (auto& entry : views_) entry.second.copies.erase(copy);
}

std::vector<GraphName> StripeFeed::complete(const std::string& view) {
  const View* found = views_.find(view);
  return found != nullptr ? found->assembly.complete() : std::vector<GraphName>{};
}

wire::GraphUpdate StripeFeed::take(const std::string& view, GraphName graph) {
  View& found = *views_.find(view);
  wire::GraphUpdate update = found.assembly.take(graph);
  ask_for_snapshots(view, found);
  return update;
}

void StripeFeed::restart(const std::string& view) {
  View* found = views_.find(view);
  if (found == nullptr) return;
  found->assembly = Assembly(stripes_);
  ask_for_snapshots(view, *found);
}

void StripeFeed::start_afresh() {
  views_.clear();
  for (const auto& [number, copy] : std::exchange(copies_, {})) {
    dial(copy.dialer->address(), copy.stripe);
  }
}

void StripeFeed::ask_again(const std::string& view, Version version) {
  for (const auto& [number, copy] : copies_) {
    copy.dialer->send(snapshot_request_frame(view, version));
  }
}

bool StripeFeed::is_connected() const {
  std::set<std::uint32_t> linked;
  for (const auto& [number, copy] : copies_) {
    if (copy.dialer->is_open()) linked.insert(copy.stripe);
  }
  return linked.size() == stripes_;
}

void StripeFeed::receive(std::size_t copy, wire::Message& message) {
  if (!message.farm().has_stripe_update()) throw Error("expected a stripe's update");
  wire::StripeUpdate& update = *message.mutable_farm()->mutable_stripe_update();
  check_update(update, stripes_);
  // A correlator's stripe follows from its own cluster file, which may be newer than ours.
  copies_[copy].stripe = update.stripe();
  const std::string name = update.view();
  const GraphName graph = GraphName::of(update);
  copies_[copy].newest = std::max(copies_[copy].newest, graph.version);
  const auto is_ahead = [&](const auto& entry) { return entry.second.newest > graph.version; };
  if (std::ranges::none_of(copies_, is_ahead)) {
    views_.keep_only(update.views());
  } else if (views_.find(name) == nullptr && views_.size() >= wire::kMaxViews) {
    return;
  }
  View& view = views_.find_or_add(name, stripes_, check_);
  Progress& progress = view.copies[copy];
  progress.newest = graph;
  if (update.base() == 0) progress.asked_at.reset();
  const auto is_behind = [&](const auto& entry) {
    return entry.second.newest.version < view.assembly.version();
  };
  if (std::ranges::all_of(view.copies, is_behind)) view.assembly = Assembly(stripes_, check_);
  view.assembly.add(std::move(update));
  ask_for_snapshots(name, view);
  on_change_(name);
}

void StripeFeed::ask_for_snapshots(const std::string& name, View& view) {
  for (auto& [copy, progress] : view.copies) {
    if (progress.asked_at && env_.now() - *progress.asked_at < kAskAgainAfter) continue;
    if (view.assembly.reaches(copies_[copy].stripe, progress.newest)) continue;
    progress.asked_at = env_.now();
    copies_[copy].dialer->send(snapshot_request_frame(name));
    env_.metrics().add("snapshots_requested", 1);
  }
}

}  // namespace comove
