// Decides which machines have which correlators and judges.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "machines/assignment.hpp"

namespace comove::machines {

/// Nodes are given by name.
struct Findings {
  /// These answer, and have not lost the log. Each that is ready is among them.
  std::set<std::string> working;
  std::set<std::string> ready;
  /// These have been ready, or silent, for the whole of the patience.
  std::set<std::string> steady;
  std::set<std::string> away;
  /// By host, the machines that would start a node if they were given one.
  std::map<std::string, wire::Capacity> willing;
  /// The size of the market, for which a new node must have room under the settings of the cluster.
  std::uint32_t instruments = 0;
};

/// The assignment that is to follow, which may be the same.
///
/// The copies of a stripe are a team, and so are the judges. A team that has fewer members than in
/// the file, or has come down to one zone, gets substitutes where there is room. They go once its
/// other members are enough, and steady. A draining machine's nodes count as lost, and it is
/// drained once their teams are ready without them. An added machine gets a judge.
Assignment reassign(const Cluster& file, Assignment assignment, const Findings& findings);

}  // namespace comove::machines
