#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove {

/// Which further losses a cluster can take, and still give results. Relays and searchers do not
/// count, since no result waits for them.
struct Survival {
  /// What is lacking already, such as "a judge". If anything is, the rest says nothing.
  std::vector<std::string> lacking;
  /// Any this many machines can go at once.
  std::size_t machines = 0;
  /// If that is none, one that must stay, and for what.
  std::string needed_machine;
  /// Every zone, with what the cluster would lack without it. That is empty if it can go.
  std::map<std::string, std::string> zones;
  /// Where other hosts have a zone, those that have none. They are taken to go with any zone.
  std::vector<std::string> hosts_without_zone;
};

/// What running gateways know better than the cluster file does.
struct Electorate {
  std::function<bool(const NodeSpec&)> votes = [](const NodeSpec&) { return true; };
  /// Whether two gateways of one log hear each other.
  std::function<bool(const NodeSpec&, const NodeSpec&)> are_linked =
      [](const NodeSpec&, const NodeSpec&) { return true; };

  /// Whether a majority of so many voters are among `gateways` and all hear each other. It is not
  /// enough that one hears the rest, since another may have the longest log.
  bool can_elect(const std::vector<const NodeSpec*>& gateways, std::size_t voters) const;
};

/// Has those hosts that are containers.
using MachineOfHost = std::map<std::string, std::string>;

/// Of the nodes for which `is_up` holds. A gateway's name may come twice, and counts once.
Survival assess_survival(const Cluster& cluster, const std::function<bool(const NodeSpec&)>& is_up,
                         const Electorate& electorate = {}, const MachineOfHost& machines = {});

/// Whether `one` is another node that does what results need `other` for.
bool stands_in_for(const Cluster& cluster, const NodeSpec& one, const NodeSpec& other);

/// A few sentences, each on a line. Nothing if something is lacking.
std::string to_text(const Survival& survival);

}  // namespace comove
