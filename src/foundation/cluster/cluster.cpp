#include "cluster/cluster.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <ranges>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "cluster/footprint.hpp"
#include "wire/rules.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Over all windows. That is 0.9 GB, and about what one core can keep up with at a step a second.
constexpr double kMaxPairsOfCore = 800e6;

/// An emerging view has two windows.
double count_windows(const wire::Settings& settings) {
  return settings.views_size() + std::ranges::count_if(settings.views(), &wire::View::emerging);
}

}  // namespace

std::string_view to_string(RoleKind role) {
  constexpr std::array kNames{"gateway", "correlator", "relay", "searcher", "judge", "publisher"};
  return kNames.at(static_cast<std::size_t>(role));
}

RoleKind parse_role(std::string_view name) {
  for (const RoleKind role : kRoles) {
    if (to_string(role) == name) return role;
  }
  throw Error("role is \"{}\", but must be {}", name,
              "gateway, correlator, relay, searcher, judge or publisher");
}

std::string node_name(RoleKind role, std::size_t rank, std::string_view site) {
  return fmt::format("{}{}{}-{}", site, site.empty() ? "" : "-", to_string(role), rank + 1);
}

void require_host(const std::string& host) {
  constexpr std::size_t kMaxHostBytes = 253;
  const auto in_name = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  in6_addr ipv6{};
  const bool is_name = !host.empty() && std::ranges::all_of(host, in_name);
  const bool is_ipv6 = ::inet_pton(AF_INET6, host.c_str(), &ipv6) == 1;
  if (!(is_name || is_ipv6) || host.size() > kMaxHostBytes || host == "0.0.0.0" || host == "::") {
    throw Error("host \"{}\" must be one machine's name or IP address, without a port", host);
  }
}

void require_zone_name(const std::string& name) {
  if (wire::is_name(name)) return;
  throw Error("zone \"{}\" must be named by 1 to 64 letters, digits, dots, dashes or underscores",
              name);
}

bool is_loopback(const std::string& host) {
  in_addr ipv4{};
  if (::inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return ntohl(ipv4.s_addr) >> 24 == 127;
  return host == "localhost" || host == "::1";
}

std::vector<Address> listeners(const NodeSpec& node) {
  std::vector<Address> found;
  for (const std::uint16_t port : {node.http_port, node.address.port, node.metrics_port}) {
    if (port != 0) found.push_back({node.address.host, port});
  }
  return found;
}

Cluster Cluster::at_site(std::string_view name) const {
  if (!name.empty()) require_site(sites, name);
  Cluster seen = *this;
  seen.site = name;
  return seen;
}

wire::Settings Cluster::own_settings(const wire::Settings& main) const {
  if (site.empty()) return main;
  wire::Settings own = main;
  own.set_site(site);
  own.clear_lines();
  for (const std::string& line : main.lines()) {
    if (site_of(sites, line) == site) own.add_lines(line);
  }
  return own;
}

std::vector<const NodeSpec*> Cluster::with_role(RoleKind role) const {
  std::vector<const NodeSpec*> found;
  for (const NodeSpec& spec : nodes) {
    if (spec.role != role || (role == RoleKind::kGateway && spec.site != site)) continue;
    found.push_back(&spec);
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
  // A substitute, such as judge-2.7, has the rank of judge-2.
  const std::size_t end = node.site.empty() ? node.name.find('.') : std::string::npos;
  return std::ranges::find(peers, node.name.substr(0, end), &NodeSpec::name) - peers.begin();
}

std::uint32_t Cluster::max_instruments(const wire::Settings& views) const {
  const double pairs = kMaxPairsOfCore * tuning.stripe_cores * tuning.stripes;
  const double fits = std::sqrt(2 * pairs / count_windows(views));
  const std::uint32_t in_stripes = std::min(kMaxInstruments, static_cast<std::uint32_t>(fits));
  const auto counts = std::views::iota(2U, in_stripes + 1);
  const auto fits_memory = [&](std::uint32_t count) { return !find_shortage(*this, views, count); };
  return 1 + (std::ranges::partition_point(counts, fits_memory) - counts.begin());
}

void Cluster::require_room(std::uint32_t instruments, const wire::Settings& views) const {
  if (instruments <= max_instruments(views)) return;
  if (instruments > kMaxInstruments) {
    throw Error("{} instruments could have edges, and the limit is {}: raise min_moves",
                instruments, kMaxInstruments);
  }
  if (const auto shortage = find_shortage(*this, views, instruments)) {
    throw Error(
        "with these settings, {} instruments would need {:.1f} GB on {} in a market crash, and its "
        "memory_gb is {}: use fewer views or a shorter window, or give it more memory, say so in "
        "the cluster file and restart the nodes",
        instruments, shortage->needed_gb, shortage->host, machines.memory_gb.at(shortage->host));
  }
  const double pairs = 0.5 * instruments * instruments * count_windows(views);
  throw Error(
      "with these views, stripes = {} holds {} instruments, and there are {}: use fewer views, or "
      "set stripes = {} in the cluster file, list at least as many correlators there and restart "
      "the nodes",
      tuning.stripes, max_instruments(views), instruments,
      std::ceil(pairs / kMaxPairsOfCore / tuning.stripe_cores));
}

wire::Hello Cluster::hello(std::string_view name, wire::Hello::Purpose purpose) const {
  wire::Hello greeting;
  const bool writes = purpose == wire::Hello::REPLICA || purpose == wire::Hello::PROPOSE ||
                      purpose == wire::Hello::CATALOG || purpose == wire::Hello::LISTS;
  greeting.set_protocol(writes ? wire::kWritersProtocol : wire::kProtocol);
  greeting.set_rules(wire::kRules);
  // A producer is named after its line, which may be named like a node.
  const bool is_node =
      purpose != wire::Hello::FEED && std::ranges::count(nodes, name, &NodeSpec::name) > 0;
  if (writes || is_node) wire::state_formats(formats, greeting);
  greeting.set_cluster_id(log_id());
  greeting.set_name(std::string(name));
  greeting.set_purpose(purpose);
  const bool feeds = purpose == wire::Hello::FEED || credentials.view_token.empty();
  const std::string& client_token = feeds ? credentials.feed_token : credentials.view_token;
  greeting.set_token(credentials.node_token.empty() ? client_token : credentials.node_token);
  return greeting;
}

std::string founding_command(std::string_view file, std::string_view site) {
  return fmt::format("comove gateways found --cluster {}{}{}", file, site.empty() ? "" : " --site ",
                     site);
}

std::string screen_url(const Cluster& cluster, const NodeSpec& publisher) {
  const std::string& host = publisher.address.host;
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return fmt::format("{}://{}:{}/", cluster.credentials.secured() ? "https" : "http",
                     is_ipv6 ? "[" + host + "]" : host, publisher.http_port);
}

}  // namespace comove
