#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>

#include "arena/limits.hpp"
#include "cluster/cluster.hpp"
#include "node/reception.hpp"
#include "sim/cluster/history.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

/// Makes a judge treat a simulated market as a large one, with rings that leave much of it out.
inline constexpr ArenaLimits kTinyArenas{.steady_members = 0,
                                         .most_products = 0,
                                         .many_members = 12,
                                         .large = 6,
                                         .least_for_stretches = 0};

/// A plain view and a market-neutral one with a horizon, over a short window.
wire::Settings usual_settings();

inline constexpr std::array kZones{"a", "b", "c"};

/// What a node that `up` runs says of itself.
wire::NodeStatus supervised();

/// Every role, each node on a machine of its own name.
class Deployment {
 public:
  /// With `grows`, the first gateway starts with lone_cluster(), and keeps the log alone.
  /// `weight` is as a Gateway's. With `has_zones`, a role's nodes take the zones in turn.
  /// With `starts_older`, every node speaks only the oldest of this program's formats.
  Deployment(World& world, History& history, int gateways, const wire::Settings& settings,
             bool grows = false, std::size_t weight = 1, bool has_zones = false,
             bool starts_older = false);
  ~Deployment();

  const Cluster& cluster() const { return cluster_; }

  /// The same with only the first gateway.
  const Cluster& lone_cluster() const { return lone_cluster_; }

  /// As `comove gateways found`. The gateways must be running.
  void found();
  /// The same, after `comove restore` has joined their folders.
  void restore();

  using Companion = std::function<Handle(Env&, const NodeSpec&, Role&)>;
  /// What `companion` makes runs beside each node, from now on and after every start.
  void accompany(Companion companion);

  /// Empty while the node is down.
  wire::NodeStatus status(const std::string& name) const;

  /// The leading gateway, or else the first.
  std::string leader() const;

  /// From its next start on, the node runs a release that speaks those formats.
  void install(const std::string& name, wire::Formats formats) { installed_[name] = formats; }

  /// As SIGTERM: the role hands over, and then the node stops.
  void stop_gracefully(const std::string& name);

  /// A judge takes one of these at each start.
  std::vector<ArenaLimits> judge_limits{ArenaLimits{}, kTinyArenas};
  /// Whether the first gateway is started with lone_cluster(), which is asked at each start.
  std::function<bool()> has_lone_file;

 private:
  struct Node;

  const Cluster& read_file(const std::string& name);

  World& world_;
  Cluster cluster_;
  Cluster lone_cluster_;
  Companion companion_;
  std::map<std::string, std::weak_ptr<Node>> nodes_;
  std::map<std::string, wire::Formats> installed_;
  std::map<std::string, Cluster> own_files_;
};

}  // namespace comove::sim
