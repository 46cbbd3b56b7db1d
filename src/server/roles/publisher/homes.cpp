#include "roles/publisher/homes.hpp"

#include <algorithm>

#include "screen/address.hpp"
#include "screen/rotation.hpp"

namespace comove::publisher {

Homes::Homes(const Cluster& cluster, std::string_view name) {
  for (const NodeSpec* node : cluster.with_role(RoleKind::kPublisher)) {
    if (node->name == name) own_ = addresses_.size();
    addresses_.push_back(screen::url_authority({node->address.host, node->http_port}));
    zones_.push_back(node->zone);
  }
}

std::vector<std::size_t> Homes::order(std::string_view view) const {
  std::vector<std::size_t> order = screen::order_for(view, addresses_);
  if (order.size() <= kHomes) return order;
  std::vector<std::string> zones;
  zones.reserve(order.size());
  for (const std::size_t place : order) zones.push_back(zones_[place]);
  const auto second = order.begin() + screen::first_choices(zones, 0, kHomes).back();
  std::rotate(order.begin() + 1, second, second + 1);
  return order;
}

bool Homes::is_home(std::string_view view) const {
  const std::vector<std::size_t> all = order(view);
  return all.size() <= kHomes || std::count(all.begin(), all.begin() + kHomes, own_) > 0;
}

}  // namespace comove::publisher
