#pragma once

#include <map>
#include <string>

#include "cluster/cluster.hpp"
#include "node/reception.hpp"
#include "sim/cluster/history.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

/// A plain view and a market-neutral one with a horizon, over a short window.
wire::Settings usual_settings();

/// Every role, each node on a machine of its own name.
class Deployment {
 public:
  Deployment(World& world, History& history, int gateways, const wire::Settings& settings);
  ~Deployment();

  const Cluster& cluster() const { return cluster_; }

  /// Empty while the node is down.
  wire::NodeStatus status(const std::string& name) const;

  /// The leading gateway, or else the first.
  std::string leader() const;

  /// As SIGTERM: the role hands over, and then the node stops.
  void stop_gracefully(const std::string& name);

 private:
  struct Node;

  World& world_;
  Cluster cluster_;
  std::map<std::string, std::weak_ptr<Node>> nodes_;
};

}  // namespace comove::sim
