#include "cluster/site_layout.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/error.hpp"

namespace comove {
namespace {

constexpr std::size_t kUsualGateways = 3;

std::string main_place(std::span<const Machine> machines) {
  return std::ranges::count(machines, "", &Machine::place) > 0 ? "" : machines.front().place;
}

void add_if_new(std::vector<Site>& sites, const Site& site) {
  if (std::ranges::count(sites, site.name, &Site::name) == 0) sites.push_back(site);
}

/// These share all lines that no other site lists. Declared ones are dealt out evenly.
void add_sites_for_rate(Cluster& cluster, std::uint64_t rate) {
  const std::size_t needed = (rate + kRatePerLog - 1) / kRatePerLog;
  const std::size_t first = cluster.sites.size();
  if (needed <= first + 1) return;
  if (needed > kMaxSites) {
    throw Error("that rate needs {} sites, but a cluster has at most {}", needed, kMaxSites);
  }
  std::vector<std::string> undealt;
  for (const std::string& line : cluster.settings.lines()) {
    if (site_of(cluster.sites, line).empty()) undealt.push_back(line);
  }
  while (cluster.sites.size() < needed) {
    cluster.sites.push_back({fmt::format("site-{}", cluster.sites.size() - first + 1), {"*"}});
  }
  for (std::size_t i = 0; i < undealt.size(); ++i) {
    cluster.sites[first + i % (needed - first)].lines.push_back(undealt[i]);
  }
}

/// Takes a site's machines from the end of `main`, in as many zones as there are. The last machine
/// of a zone serves both, since the main log needs that zone too.
std::vector<Machine> take_for_site(std::vector<Machine>& main) {
  std::vector<Machine> taken;
  while (taken.size() < kUsualGateways) {
    const auto crowding = [&](const Machine& machine) {
      return std::pair(std::ranges::count(taken, machine.zone, &Machine::zone),
                       std::ranges::count(main, machine.zone, &Machine::zone) == 1);
    };
    auto free = main | std::views::reverse | std::views::filter([&](const Machine& machine) {
                  return std::ranges::count(taken, machine.host, &Machine::host) == 0;
                });
    const auto best = std::ranges::min_element(free, {}, crowding).base();
    const bool is_shared = crowding(*best).second;
    taken.insert(taken.begin(), *best);
    if (!is_shared) main.erase(std::next(best).base());
  }
  return taken;
}

}  // namespace

void lay_out_with_sites(Cluster& cluster, std::span<const Machine> machines, const Demand& demand) {
  const std::string home = main_place(machines);
  std::vector<Machine> main;
  std::map<std::string, std::vector<Machine>> placed;
  for (const Machine& machine : machines) {
    if (machine.place != home) add_if_new(cluster.sites, make_site(machine.place));
    (machine.place == home ? main : placed[machine.place]).push_back(machine);
  }
  main = in_turns_by_zone(main);
  const std::size_t named = cluster.sites.size();
  add_sites_for_rate(cluster, demand.rate);
  validate(cluster.sites);

  const std::size_t unplaced = cluster.sites.size() - placed.size();
  const bool has_spare = main.size() >= kUsualGateways * (unplaced + 1);
  if (!has_spare && cluster.sites.size() > named) {
    throw Error(
        "{} quotes a second need {} sites, and so {} machines with the main log's, where "
        "the hosts file has {}",
        demand.rate, cluster.sites.size(), kUsualGateways * (unplaced + 1), main.size());
  }
  for (const Site& site : cluster.sites | std::views::reverse) {
    if (!placed.contains(site.name)) placed[site.name] = has_spare ? take_for_site(main) : main;
  }
  lay_out(cluster, main, demand);

  for (const Site& site : cluster.sites) {
    std::vector<Machine> own = placed.at(site.name);
    std::ranges::stable_sort(own, std::greater{}, &Machine::cores);
    own = in_turns_by_zone(own);
    const std::size_t wanted = demand.gateways.value_or(kUsualGateways);
    std::vector<std::string> hosts(own.size() >= wanted ? wanted
                                                        : std::min(wanted, kUsualGateways));
    for (std::size_t i = 0; i < hosts.size(); ++i) hosts[i] = own[i % own.size()].host;
    std::vector<NodeSpec> gateways = make_site_gateways(cluster, site.name, hosts);
    for (std::size_t i = 0; i < hosts.size(); ++i) gateways[i].zone = own[i % own.size()].zone;
    cluster.nodes.insert(cluster.nodes.end(), gateways.begin(), gateways.end());
  }
}

std::vector<NodeSpec> make_site_gateways(const Cluster& cluster, const std::string& site,
                                         std::span<const std::string> hosts,
                                         std::uint16_t first_port) {
  std::size_t first = first_port;
  for (const NodeSpec& node : cluster.nodes) {
    for (const Address& address : listeners(node)) {
      if (first_port == 0) first = std::max<std::size_t>(first, address.port + 1);
    }
  }
  std::size_t width = 0;
  for (const std::string& host : hosts) {
    width = std::max<std::size_t>(width, std::ranges::count(hosts, host));
  }
  if (first + 2 * width > 65'536) {
    throw Error("site {} needs {} ports from {} up; choose a lower --port", site, 2 * width, first);
  }
  std::vector<NodeSpec> gateways;
  std::map<std::string, std::size_t> on_host;
  for (const std::string& host : hosts) {
    const auto port = static_cast<std::uint16_t>(first + on_host[host]++);
    gateways.push_back({.name = node_name(RoleKind::kGateway, gateways.size(), site),
                        .address = {host, port},
                        .metrics_port = static_cast<std::uint16_t>(port + width),
                        .site = site});
  }
  return gateways;
}

}  // namespace comove
