#include "system/own_host.hpp"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>

namespace comove {
namespace {

using boost::algorithm::iequals;

std::string_view host_of(std::string_view authority) {
  if (authority.starts_with('[')) {
    return authority.substr(1, authority.find(']') - 1);
  }
  return authority.substr(0, authority.find(':'));
}

}  // namespace

bool is_own_host(const Cluster& cluster, std::string_view authority) {
  // A foreign name can be made to resolve to us, and its pages are then of the same origin. A
  // number cannot, and under TLS a browser accepts no name that our certificate lacks.
  const std::string_view host = host_of(authority);
  boost::system::error_code is_name;
  boost::asio::ip::make_address(host, is_name);
  return cluster.credentials.secured() || !is_name || iequals(host, "localhost") ||
         std::ranges::any_of(
             cluster.nodes, [&](const NodeSpec& node) { return iequals(host, node.address.host); });
}

}  // namespace comove
