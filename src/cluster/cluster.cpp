#include "cluster/cluster.hpp"

#include <algorithm>
#include <array>

#include "base/error.hpp"

namespace comove {

std::string_view to_string(RoleKind role) {
  constexpr std::array kNames{"gateway", "correlator", "relay", "searcher", "judge", "publisher"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::vector<const NodeSpec*> Cluster::with_role(RoleKind role) const {
  std::vector<const NodeSpec*> found;
  for (const NodeSpec& spec : nodes) {
    if (spec.role == role) found.push_back(&spec);
  }
  return found;
}

std::vector<Address> Cluster::addresses(RoleKind role) const {
  std::vector<Address> found;
  for (const NodeSpec* spec : with_role(role)) found.push_back(spec->address);
  return found;
}

const NodeSpec& Cluster::node(std::string_view name) const {
  const auto found = std::ranges::find(nodes, name, &NodeSpec::name);
  if (found == nodes.end()) throw Error("the cluster file has no node named \"{}\"", name);
  return *found;
}

std::size_t Cluster::rank(const NodeSpec& node) const {
  const auto peers = with_role(node.role);
  return std::ranges::find(peers, node.name, &NodeSpec::name) - peers.begin();
}

wire::Hello Cluster::hello(std::string_view name, wire::Hello::Purpose purpose) const {
  wire::Hello greeting;
  greeting.set_protocol(wire::kProtocol);
  greeting.set_cluster_id(id);
  greeting.set_name(std::string(name));
  greeting.set_purpose(purpose);
  const bool feeds = purpose == wire::Hello::FEED || credentials.view_token.empty();
  const std::string& client_token = feeds ? credentials.feed_token : credentials.view_token;
  greeting.set_token(credentials.node_token.empty() ? client_token : credentials.node_token);
  return greeting;
}

}  // namespace comove
