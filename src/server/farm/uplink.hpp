#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "farm/schedule.hpp"
#include "farm/upstream.hpp"
#include "runtime/dialer.hpp"
#include "runtime/env.hpp"

namespace comove {

/// A searcher's or lower relay's link to its parent. While the parent is away it uses a foster
/// parent, keeps dialling its own, and goes back once that sends it a graph.
class Uplink final : public Upstream {
 public:
  Uplink(Env& env, const Cluster& cluster, const NodeSpec& self, Handlers handlers);

  /// Sends to one parent only, so that no searcher is counted twice.
  void report(wire::Frame frame) override;
  void restart(const std::string& view) override;
  bool is_connected() const override;
  std::string describe() const override;

 private:
  Dialer* parent() const { return foster_ && foster_->is_open() ? foster_.get() : home_.get(); }
  void dial_foster_parents();
  void receive(Dialer& from, ParentClock& clock, wire::FarmMessage& message);

  Env& env_;
  wire::Hello hello_;
  std::uint32_t stripes_;
  Handlers handlers_;
  std::vector<Address> foster_addresses_;
  ParentClock home_clock_;
  ParentClock foster_clock_;
  Instant last_update_at_;
  std::unique_ptr<Dialer> home_;
  std::unique_ptr<Dialer> foster_;
};

}  // namespace comove
