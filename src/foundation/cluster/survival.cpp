#include "cluster/survival.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/judges.hpp"

namespace comove {
namespace {

/// Nodes that stand in for each other.
struct Team {
  /// Only gateways have one.
  const Electorate* electorate = nullptr;
  std::set<std::string> names;
  std::map<std::string, const NodeSpec*> up;
  const MachineOfHost* machines = nullptr;

  const std::string& machine_of(const NodeSpec& node) const {
    const auto found = machines->find(node.address.host);
    return found != machines->end() ? found->second : node.address.host;
  }

  /// How many more may go. Negative if too few are left.
  std::ptrdiff_t spare() const {
    return std::ssize(up) - (electorate != nullptr ? std::ssize(names) / 2 + 1 : 1);
  }

  bool does_without(const auto& is_lost) const {
    std::vector<const NodeSpec*> left;
    for (const auto& [name, node] : up) {
      if (!is_lost(*node)) left.push_back(node);
    }
    return electorate != nullptr ? electorate->can_elect(left, names.size()) : !left.empty();
  }
};

/// What the cluster lacks without the node's team. Empty if it can do without.
std::string purpose_of(const Cluster& cluster, const NodeSpec& node) {
  switch (node.role) {
    case RoleKind::kGateway:
      return node.site.empty() ? "a majority of the gateways"
                               : "a majority of the gateways of site " + node.site;
    case RoleKind::kCorrelator:
      return fmt::format("a correlator for stripe {}",
                         cluster.rank(node) % cluster.tuning.stripes + 1);
    case RoleKind::kJudge:
      return judges_market(cluster, node) ? "a judge" : "";
    case RoleKind::kPublisher:
      return "a publisher";
    default:
      return {};
  }
}

void weigh_machines(const std::string& purpose, const Team& team, Survival& survival) {
  std::map<std::string, std::ptrdiff_t> on_host;
  for (const auto& [name, node] : team.up) ++on_host[team.machine_of(*node)];
  std::multimap<std::ptrdiff_t, std::string, std::greater<>> fullest_first;
  for (const auto& [host, nodes] : on_host) fullest_first.emplace(nodes, host);
  std::ptrdiff_t spare = team.spare();
  std::size_t machines = 0;
  for (const auto& [nodes, host] : fullest_first) {
    spare -= nodes;
    if (spare >= 0) {
      ++machines;
    } else if (survival.needed_machine.empty() && machines == 0) {
      survival.needed_machine = fmt::format("{}, which it needs for {}", host, purpose);
    }
  }
  survival.machines = std::min(survival.machines, machines);
}

/// Enough gateways may be left, and yet not hear each other.
void weigh_links(const std::string& purpose, const Team& team, Survival& survival) {
  for (const auto& [name, one] : team.up) {
    for (const auto& [other_name, other] : team.up) {
      const std::set<std::string> hosts{team.machine_of(*one), team.machine_of(*other)};
      if (team.does_without(
              [&](const NodeSpec& node) { return hosts.contains(team.machine_of(node)); })) {
        continue;
      }
      survival.machines = std::min(survival.machines, hosts.size() - 1);
      if (hosts.size() > 1 || !survival.needed_machine.empty()) continue;
      survival.needed_machine = fmt::format("{}, which it needs for {}", *hosts.begin(), purpose);
    }
  }
}

void weigh_zones(const std::string& purpose, const Team& team, Survival& survival) {
  // A site at another place stands in none of the zones.
  const auto is_elsewhere = [](const auto& up) {
    return up.second->zone.empty() && !up.second->site.empty();
  };
  if (std::ranges::all_of(team.up, is_elsewhere)) return;
  for (auto& [zone, lack] : survival.zones) {
    const auto is_lost = [&](const NodeSpec& node) {
      return node.zone.empty() || node.zone == zone;
    };
    if (lack.empty() && !team.does_without(is_lost)) lack = purpose;
  }
}

std::string zones_text(const Survival& survival) {
  std::string text;
  for (const auto& [zone, lack] : survival.zones) {
    if (lack.empty()) continue;
    text += fmt::format("It would NOT survive the loss of zone {}, which it needs for {}.\n", zone,
                        lack);
  }
  if (survival.zones.size() == 2) {
    text +=
        "With two zones, one always has most of the gateways. Without it the log stops until it "
        "returns,\nor until you restore the log in the other zone, which may lose acknowledged "
        "quotes. One machine\nin a third zone avoids that.\n";
  }
  if (!survival.hosts_without_zone.empty()) {
    text += fmt::format("Add {} to the [[zones]] of the cluster file.\n",
                        fmt::join(survival.hosts_without_zone, ", "));
  }
  return text;
}

}  // namespace

bool Electorate::can_elect(const std::vector<const NodeSpec*>& gateways, std::size_t voters) const {
  // Each team is extended by the later gateways that all its members hear.
  std::vector<std::vector<const NodeSpec*>> teams(1);
  for (const NodeSpec* gateway : gateways) {
    const auto hears = [&](const NodeSpec* member) { return are_linked(*member, *gateway); };
    for (std::vector<const NodeSpec*> team : std::vector(teams)) {
      if (!std::ranges::all_of(team, hears)) continue;
      team.push_back(gateway);
      if (team.size() > voters / 2) return true;
      teams.push_back(std::move(team));
    }
  }
  return false;
}

bool stands_in_for(const Cluster& cluster, const NodeSpec& one, const NodeSpec& other) {
  const std::string purpose = purpose_of(cluster, other);
  return one.name != other.name && !purpose.empty() && purpose_of(cluster, one) == purpose;
}

Survival assess_survival(const Cluster& cluster, const std::function<bool(const NodeSpec&)>& is_up,
                         const Electorate& electorate, const MachineOfHost& machines) {
  Survival survival{.machines = cluster.nodes.size()};
  std::map<std::pair<RoleKind, std::string>, Team> teams;
  std::set<std::string> without_zone;
  for (const NodeSpec& node : cluster.nodes) {
    const std::string purpose = purpose_of(cluster, node);
    const bool is_gateway = node.role == RoleKind::kGateway;
    if (purpose.empty() || (is_gateway && !electorate.votes(node))) continue;
    if (!node.zone.empty()) survival.zones[node.zone];
    if (node.zone.empty() && node.site.empty()) without_zone.insert(node.address.host);
    Team& team = teams[{node.role, purpose}];
    if (is_gateway) team.electorate = &electorate;
    team.machines = &machines;
    team.names.insert(node.name);
    if (is_up(node)) team.up[node.name] = &node;
  }
  if (!survival.zones.empty()) {
    survival.hosts_without_zone.assign(without_zone.begin(), without_zone.end());
  }
  for (const auto& [key, team] : teams) {
    if (team.spare() < 0) {
      survival.lacking.push_back(key.second);
      continue;
    }
    weigh_machines(key.second, team, survival);
    if (team.electorate != nullptr) weigh_links(key.second, team, survival);
    weigh_zones(key.second, team, survival);
  }
  return survival;
}

std::string to_text(const Survival& survival) {
  if (!survival.lacking.empty()) return {};
  std::vector<std::string> losses;
  const auto can_go = [](const auto& zone) { return zone.second.empty(); };
  if (!survival.zones.empty() && std::ranges::all_of(survival.zones, can_go)) {
    losses.emplace_back("any one zone");
  }
  // A log has at most five gateways.
  if (survival.machines > 0) {
    losses.emplace_back(survival.machines == 1 ? "any one machine" : "any two machines");
  }
  std::string text;
  if (!losses.empty()) {
    text += fmt::format("It would survive the loss of {}.\n", fmt::join(losses, ", or of "));
  }
  if (survival.machines == 0) {
    text += fmt::format("It would NOT survive the loss of {}.\n", survival.needed_machine);
  }
  return text + zones_text(survival);
}

}  // namespace comove
