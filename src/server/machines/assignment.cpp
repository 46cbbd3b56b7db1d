#include "machines/assignment.hpp"

#include <algorithm>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>
#include <tuple>

namespace comove::machines {

Assignment parse_assignment(const std::string& bytes) {
  Assignment assignment;
  return assignment.ParseFromString(bytes) ? assignment : Assignment();
}

Assignment load_assignment(const std::filesystem::path& file) {
  std::ostringstream bytes;
  bytes << std::ifstream(file, std::ios::binary).rdbuf();
  return parse_assignment(bytes.str());
}

Assignment find_assignment(const std::vector<NodeReport>& reports) {
  const auto standing = [](const NodeReport& report) {
    return std::tuple(
        report.spec->role == RoleKind::kGateway && report.spec->site.empty() && report.answered,
        report.status.leader(), report.status.version());
  };
  return parse_assignment(std::ranges::max_element(reports, {}, standing)->status.assignment());
}

Assignment find_assignment(const Catalog& catalog) {
  const wire::CatalogEntry* entry = catalog.find(kAssignmentKey);
  return entry != nullptr ? parse_assignment(entry->value()) : Assignment();
}

wire::CatalogChange replace_assignment(const Catalog& catalog, const Assignment& next) {
  wire::CatalogChange change;
  wire::CatalogChange::Condition& condition = *change.add_conditions();
  condition.set_key(kAssignmentKey);
  if (const auto* former = catalog.find(kAssignmentKey)) condition.set_revision(former->revision());
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(kAssignmentKey);
  entry.set_value(next.SerializeAsString());
  return change;
}

Duration patience_of(const Assignment& assignment) {
  return assignment.patience_s() != 0 ? assignment.patience_s() * 1s : kDefaultPatience;
}

const Assignment::Machine* find_machine(const Assignment& assignment, std::string_view host) {
  for (const Assignment::Machine& machine : assignment.machines()) {
    if (machine.host() == host) return &machine;
  }
  return nullptr;
}

MachineState state_of(const Assignment& assignment, std::string_view host) {
  const Assignment::Machine* machine = find_machine(assignment, host);
  return machine != nullptr ? machine->state() : Assignment::Machine::IN_USE;
}

bool has_node_on(const Cluster& cluster, std::string_view host) {
  return std::ranges::any_of(cluster.nodes,
                             [&](const NodeSpec& node) { return node.address.host == host; });
}

std::string zone_of(const Cluster& file, const Assignment& assignment, std::string_view host) {
  for (const NodeSpec& node : file.nodes) {
    if (node.address.host == host && !node.zone.empty()) return node.zone;
  }
  const Assignment::Machine* machine = find_machine(assignment, host);
  return machine != nullptr ? machine->zone() : "";
}

std::vector<NodeSpec> assigned_nodes(const Cluster& file, const Assignment& assignment) {
  std::vector<NodeSpec> nodes;
  const bool has_metrics = std::ranges::any_of(file.nodes, &NodeSpec::metrics_port);
  for (const Assignment::Node& node : assignment.nodes()) {
    const bool is_judge = node.name().starts_with(to_string(RoleKind::kJudge));
    nodes.push_back({.name = node.name(),
                     .role = is_judge ? RoleKind::kJudge : RoleKind::kCorrelator,
                     .address = {node.host(), static_cast<std::uint16_t>(node.port())},
                     .metrics_port = static_cast<std::uint16_t>(has_metrics ? node.port() + 1 : 0),
                     .zone = zone_of(file, assignment, node.host())});
  }
  return nodes;
}

Cluster with_assigned_nodes(const Cluster& file, const Assignment& assignment) {
  Cluster cluster = file;
  std::ranges::copy(assigned_nodes(file, assignment), std::back_inserter(cluster.nodes));
  return cluster;
}

bool is_drained(const Assignment& assignment, const NodeSpec& node) {
  return node.role != RoleKind::kGateway &&
         state_of(assignment, node.address.host) == Assignment::Machine::DRAINED;
}

bool has_agent(const Cluster& file, std::string_view host) {
  std::set<std::string_view> farm;
  for (const NodeSpec& node : file.nodes) {
    const bool is_of_farm = node.role == RoleKind::kRelay || node.role == RoleKind::kSearcher;
    if (is_of_farm && farm.size() < kMaxFarmAgents) farm.insert(node.address.host);
    if (!is_of_farm && node.site.empty() && node.address.host == host) return true;
  }
  return farm.contains(host) || !has_node_on(file, host);
}

}  // namespace comove::machines
