// The log's word on who does what, laid over the cluster file. It is only advice on who should
// work: the log takes a result from any judge, so a wrong one costs time and never an answer.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "catalog/machine_keys.hpp"
#include "cluster/cluster.hpp"
#include "comove/assignment.pb.h"
#include "monitoring/survey.hpp"

namespace comove::machines {

using Assignment = wire::Assignment;
using MachineState = Assignment::Machine::State;

/// Each agent is linked to every gateway, so a large farm has none beyond this many machines.
inline constexpr std::size_t kMaxFarmAgents = 64;
/// Longer than a reboot, so that one moves nothing.
inline constexpr Duration kDefaultPatience = 3min;

/// Empty if the bytes are not one.
Assignment parse_assignment(const std::string& bytes);
/// Empty if the file cannot be read, which leaves a machine with the nodes of the cluster file.
Assignment load_assignment(const std::filesystem::path& file);
Assignment find_assignment(const Catalog& catalog);
/// That of the gateway which leads the main log, or else of the one that is furthest.
Assignment find_assignment(const std::vector<NodeReport>& reports);
/// A change that is made only if the assignment is still that of `catalog`.
wire::CatalogChange replace_assignment(const Catalog& catalog, const Assignment& next);

/// How long a node is silent before it gets a substitute, and ready before that goes again.
Duration patience_of(const Assignment& assignment);
/// Null if it says nothing of that host.
const Assignment::Machine* find_machine(const Assignment& assignment, std::string_view host);
MachineState state_of(const Assignment& assignment, std::string_view host);
bool has_node_on(const Cluster& cluster, std::string_view host);
std::string zone_of(const Cluster& file, const Assignment& assignment, std::string_view host);

std::vector<NodeSpec> assigned_nodes(const Cluster& file, const Assignment& assignment);
/// The file's nodes, and after them those of the assignment. Those of drained machines stay, since
/// ranks follow from them.
Cluster with_assigned_nodes(const Cluster& file, const Assignment& assignment);
/// Whether the node has been stopped, with its machine drained.
bool is_drained(const Assignment& assignment, const NodeSpec& node);

/// Whether `up` runs an Agent there. A site's machines have none, and so get no other work.
bool has_agent(const Cluster& file, std::string_view host);

}  // namespace comove::machines
