#include "cluster/pods.hpp"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <map>

#include "base/error.hpp"
#include "cluster/footprint.hpp"
#include "cluster/judges.hpp"

namespace comove {
namespace {

/// A pod is killed at its limit, where a machine's nodes would share their slack.
constexpr double kHeadroom = 1.5;
/// A gateway's files need a page cache, and a judge gives a quarter of its memory to list views.
constexpr unsigned kLeastGb = 1;
constexpr unsigned kLeastGbOfGatewayOrJudge = 4;
/// It shares a ConfigMap of 1 MiB with the cluster file.
constexpr std::size_t kMaxNamesBytes = 900'000;

/// Kubernetes adds to a set's name, and allows 63 characters in all.
bool is_label(std::string_view name, std::size_t longest) {
  const auto fits = [](unsigned char c) { return std::islower(c) || std::isdigit(c) || c == '-'; };
  return !name.empty() && name.size() <= longest && std::ranges::all_of(name, fits) &&
         name.front() != '-' && name.back() != '-';
}

std::string set_of(const Cluster& cluster, const NodeSpec& node) {
  if (node.role == RoleKind::kCorrelator) {
    return fmt::format("stripe{}", cluster.rank(node) % cluster.tuning.stripes + 1);
  }
  if (node.role == RoleKind::kJudge && !judges_market(cluster, node)) return "list-judge";
  return std::string(to_string(node.role));
}

}  // namespace

std::vector<std::string> move_into_pods(Cluster& cluster, const std::string& service,
                                        const Demand& demand) {
  const std::size_t dot = std::min(service.find('.'), service.size());
  const std::string name = service.substr(0, dot);
  const std::string space = service.substr(std::min(dot + 1, service.size()));
  if (!is_label(name, 40) || std::isdigit(name.front()) != 0 || !is_label(space, 63)) {
    throw Error("--kubernetes must be NAME.NAMESPACE, such as comove.markets, in lower case");
  }
  if (!cluster.sites.empty()) throw Error("a cluster with sites cannot be laid out in pods");
  if (cluster.names_csv.size() > kMaxNamesBytes) {
    throw Error("the file of names has {} bytes, and under Kubernetes the limit is {}",
                cluster.names_csv.size(), kMaxNamesBytes);
  }

  // Each node has a host of its own first, since that decides which judges take the whole market.
  for (NodeSpec& node : cluster.nodes) {
    node.address = {node.name, static_cast<std::uint16_t>(demand.port + 1)};
    node.metrics_port = demand.port + 2;
    node.http_port = node.role == RoleKind::kPublisher ? demand.port : 0;
    node.zone.clear();
  }
  std::map<std::string, std::vector<NodeSpec*>> sets;
  for (NodeSpec& node : cluster.nodes) sets[set_of(cluster, node)].push_back(&node);
  cluster.machines = {.screens = demand.screens};
  for (const auto& [set, nodes] : sets) {
    const RoleKind role = nodes.front()->role;
    unsigned memory_gb = role == RoleKind::kGateway || role == RoleKind::kJudge
                             ? kLeastGbOfGatewayOrJudge
                             : kLeastGb;
    for (const NodeSpec* node : nodes) {
      const auto bytes =
          static_cast<double>(in_a_crash(memory_needed(cluster, node->name, demand)));
      memory_gb = std::max(memory_gb, static_cast<unsigned>(std::ceil(bytes * kHeadroom / 1e9)));
    }
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      nodes[i]->address.host = fmt::format("{}-{}-{}.{}.svc", name, set, i + 1, service);
      cluster.machines.memory_gb[nodes[i]->address.host] = memory_gb;
    }
  }
  return {fmt::format("*.{}.svc", service), fmt::format("{}-screens.{}.svc", name, space),
          "localhost"};
}

}  // namespace comove
