#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cluster/cluster.hpp"
#include "farm/callers.hpp"
#include "farm/collector.hpp"
#include "farm/follows_nodes.hpp"
#include "farm/upstream.hpp"
#include "round/graph_copy.hpp"
#include "runtime/role.hpp"
#include "view/view_table.hpp"

namespace comove {

/// Passes each version's graph down to its children, and their best cliques up.
///
/// Its Upstream is a Root at the top of the tree, and an Uplink to its parent anywhere else.
/// No child is waited for: one that cannot take an update is passed over, and gets
/// a snapshot once it has caught up. The relay's own copy of the graph, from which it checks
/// cliques and makes snapshots, is brought up to date only after the update has left.
class Relay : public Role, public FollowsNodes {
 public:
  Relay(Env& env, const Cluster& cluster, const NodeSpec& self);

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;
  void follow(const Cluster& cluster) override;

 private:
  struct View {
    View(Relay& relay, const std::string& name);
    GraphName name() const { return unapplied ? GraphName::of(*unapplied) : copy.name(); }
    Version version() const { return name().version; }

    GraphCopy copy;
    /// The newest update, while it is still being sent on.
    std::optional<wire::GraphUpdate> unapplied;
    Handle apply_timer;
    Collector collector;
    /// The children that have been sent this version, and so can take the next as a change.
    std::set<std::string> current;
    /// Of this version, once a child has needed it.
    wire::Frame snapshot;
    Version published;
    Instant started_at;
    std::uint32_t period_ms = 0;
  };

  std::unique_ptr<Upstream> dial_upstream(const NodeSpec& self);
  void pass_down(wire::GraphUpdate update, Instant started_at);
  void apply_once_sent(View& view, Instant limit);
  void apply(View& view);
  void pass_down(wire::Cliques& published);
  void pass_up(const std::string& name, View& view);
  void hear(const std::string& child, wire::FarmMessage& message);
  void plan_snapshot();
  void send_snapshot();

  Env& env_;
  const Cluster& cluster_;
  Duration patience_;
  /// The most searchers that each node in the cluster file may speak for. Any other is one.
  std::map<std::string, std::uint32_t> voices_;
  Crew crew_;
  ViewTable<View> views_;
  Callers children_;
  std::unique_ptr<Upstream> upstream_;
  Handle snapshot_timer_;
  bool was_connected_ = false;
  Handle watch_timer_;
};

}  // namespace comove
