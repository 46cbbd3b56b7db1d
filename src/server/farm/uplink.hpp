#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "farm/schedule.hpp"
#include "round/graph_name.hpp"
#include "runtime/dialer.hpp"
#include "runtime/env.hpp"

namespace comove {

/// A searcher's or lower relay's link to its parent. While the parent is away it uses a foster
/// parent, keeps dialling its own, and goes back once that sends it a graph.
class Uplink {
 public:
  struct Handlers {
    /// The view's graph that the node holds, with a version of 0 if there is none.
    std::function<GraphName(const std::string& view)> graph_held;
    /// A snapshot or an update of the graph held, and when its round started. It is of a newer
    /// version, unless the parent has stayed behind for so long that the log must have gone back.
    std::function<void(wire::GraphUpdate&, Instant started_at)> on_update;
    std::function<void(wire::Cliques&)> on_published;
  };

  Uplink(Env& env, const Cluster& cluster, const NodeSpec& self, Handlers handlers);

  /// Sends to one parent only, so that no searcher is counted twice. Dropped if there is none.
  void send(wire::Frame frame);

  bool is_connected() const;

  /// Where reports go, in words.
  std::string describe() const;

 private:
  Dialer* parent() const { return foster_ && foster_->is_open() ? foster_.get() : home_.get(); }
  void dial_foster_parents();
  void receive(Dialer& from, ParentClock& clock, wire::FarmMessage& message);

  Env& env_;
  wire::Hello hello_;
  Handlers handlers_;
  std::vector<Address> foster_addresses_;
  ParentClock home_clock_;
  ParentClock foster_clock_;
  Instant last_update_at_;
  std::unique_ptr<Dialer> home_;
  std::unique_ptr<Dialer> foster_;
};

}  // namespace comove
