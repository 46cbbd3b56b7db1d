#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "farm/callers.hpp"
#include "farm/collector.hpp"
#include "farm/stripe_feed.hpp"
#include "farm/uplink.hpp"
#include "round/graph_copy.hpp"
#include "runtime/role.hpp"
#include "view/view_table.hpp"

namespace comove {

/// Passes each version's graph down to its children, and their best cliques up.
///
/// A root takes the graph from the correlators and reports to every judge; any other relay has a
/// parent for both. No child is waited for: one that cannot take an update is passed over, and gets
/// a snapshot once it has caught up. The relay's own copy of the graph, from which it checks
/// cliques and makes snapshots, is brought up to date only after the update has left.
class Relay : public Role {
 public:
  Relay(Env& env, const Cluster& cluster, const NodeSpec& self);

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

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
  };

  void dial_as_root(const NodeSpec& self);
  bool is_connected() const;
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
  /// Only these may speak for more than one searcher.
  std::set<std::string> relay_names_;
  ViewTable<View> views_;
  Callers children_;
  /// A root has the first two, and any other relay the third.
  std::optional<StripeFeed> feed_;
  std::vector<std::unique_ptr<Dialer>> judges_;
  std::optional<Uplink> uplink_;
  Handle snapshot_timer_;
  bool was_connected_ = false;
  Handle watch_timer_;
};

}  // namespace comove
