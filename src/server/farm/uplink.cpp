#include "farm/uplink.hpp"

#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/tree.hpp"

namespace comove {
namespace {

constexpr Duration kLongestLag = 2s;

}  // namespace

Uplink::Uplink(Env& env, const Cluster& cluster, const NodeSpec& self, Handlers handlers)
    : env_(env),
      hello_(cluster.hello(self.name, wire::Hello::GRAPH)),
      stripes_(cluster.tuning.stripes),
      handlers_(std::move(handlers)) {
  const std::vector<Address> parents = Tree(cluster).parents(self);
  if (parents.empty()) throw Error("{} needs a relay, but the cluster file has none", self.name);
  foster_addresses_.assign(parents.begin() + 1, parents.end());
  Dialer::Handlers from_home{
      .on_open = [this] { home_clock_ = {}; },
      .on_message =
          [this](wire::Message& message) {
            if (message.farm().has_graph_update()) foster_.reset();
            receive(*home_, home_clock_, *message.mutable_farm());
          },
      .on_close = [this](std::string_view) { dial_foster_parents(); },
  };
  home_ = std::make_unique<Dialer>(env, std::vector{parents.front()}, hello_, from_home);
}

void Uplink::report(wire::Frame frame) { parent()->send(std::move(frame)); }

void Uplink::restart(const std::string& view) { parent()->send(snapshot_request_frame(view)); }

bool Uplink::is_connected() const { return parent()->is_open(); }

std::string Uplink::describe() const {
  if (!is_connected()) return "no relay takes this node";
  return (parent() == home_.get() ? "parent " : "foster parent ") + to_string(parent()->address());
}

void Uplink::dial_foster_parents() {
  if (foster_ || foster_addresses_.empty()) return;
  Dialer::Handlers handlers{
      .on_open =
          [this] {
            foster_clock_ = {};
            env_.metrics().add("foster_parents", 1);
          },
      .on_message =
          [this](wire::Message& message) {
            receive(*foster_, foster_clock_, *message.mutable_farm());
          },
  };
  foster_ = std::make_unique<Dialer>(env_, foster_addresses_, hello_, handlers);
}

void Uplink::receive(Dialer& from, ParentClock& clock, wire::FarmMessage& message) {
  const Instant now = env_.now();
  clock.observe(message.sent_ns(), now);
  if (message.has_published()) return handlers_.on_published(*message.mutable_published());
  if (!message.has_graph_update()) throw Error("expected a graph or its published groups");
  wire::GraphUpdate& update = *message.mutable_graph_update();
  check_update(update, stripes_);
  const GraphName held = handlers_.graph_held(update.view());
  const GraphName offered = GraphName::of(update);
  if (offered == held) return;
  // A new parent may be a moment behind the last one.
  if (offered.version <= held.version && now - last_update_at_ < kLongestLag) return;
  if (update.base() == 0 || GraphName::base_of(update) == held) {
    last_update_at_ = now;
    return handlers_.on_update(update, clock.translate(update.started_ns(), now));
  }
  from.send(snapshot_request_frame(update.view()));
  env_.metrics().add("snapshots_requested", 1);
}

}  // namespace comove
