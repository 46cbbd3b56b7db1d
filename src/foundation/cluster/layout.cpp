#include "cluster/layout.hpp"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/judges.hpp"

namespace comove {
namespace {

/// From this many machines up there are five gateways, and a third judge and publisher.
constexpr std::size_t kPlentyOfMachines = 8;
/// A correlator's cores each get about this many pairs, over all views, while machines are left.
constexpr std::uint64_t kQuickPairsPerCore = 10'000'000;
constexpr std::size_t kMachinesPerQuickStripe = 4;
constexpr std::size_t kCopies = 2;
/// With fewer zones, one of them has a majority of the gateways.
constexpr std::size_t kEnoughZones = 3;
/// A second publisher on a machine shares its network and keeps the same windows again, so it is
/// added only beyond the second figure.
constexpr std::size_t kScreensPerPublisher = 2000;
constexpr std::size_t kMaxScreensPerPublisher = 5000;
/// A publisher checks the rules of so many books on half a core.
constexpr std::size_t kBooksPerPublisher = 5000;
/// A core answers so many list views of the usual sizes in about 10 ms.
constexpr std::size_t kListViewsPerCore = 20;
/// Searchers that share their machines with other roles take half the cores, up to this many.
constexpr unsigned kMaxGuestSearchers = 8;
constexpr std::size_t kSearchersWorthARelay = 4;
/// While the graphs are smaller than this, each searcher is a process that can fail by itself.
/// Beyond it a machine's searchers are one node, with one copy.
constexpr std::uint64_t kMaxPrivateGraphBytes = 16'000'000;
/// Beyond this, a crash takes all of a judge's cores for a good part of each step.
constexpr std::uint32_t kMostInstrumentsInCompany = 50'000;
/// Fewer machines cannot spare any for the judges alone.
constexpr std::size_t kMachinesToKeepApart = 13;

constexpr std::size_t divide_up(std::size_t a, std::size_t b) { return (a + b - 1) / b; }

constexpr std::uint64_t square(std::uint64_t x) { return x * x; }

/// How many of each role a version must pass through.
struct Counts {
  std::size_t gateways;
  std::size_t stripes;
  std::size_t judges;
  std::size_t publishers;
  /// Of each stripe, and of the relays at the root.
  std::size_t copies = kCopies;

  std::size_t nodes() const { return gateways + copies * stripes + judges + publishers; }
};

/// 0 if none is given.
std::size_t count_zones(std::span<const Machine> machines) {
  std::set<std::string> zones;
  for (const Machine& machine : machines) zones.insert(machine.zone);
  if (zones.erase("") == 0 || zones.empty()) return zones.size();
  throw Error("{} has no zone, though other hosts have one; add zone=NAME to its line",
              std::ranges::find(machines, "", &Machine::zone)->host);
}

/// Adds what it takes to lose a zone and, with five gateways, any two machines.
void provide_for_zones(Counts& counts, std::span<const Machine> machines, const Demand& demand) {
  const std::size_t zones = count_zones(machines);
  if (zones < 2) return;
  if (zones >= kEnoughZones && machines.size() >= 5) counts.gateways = demand.gateways.value_or(5);
  if (counts.gateways == 5) {
    counts.judges = 3;
    counts.publishers = std::max<std::size_t>(counts.publishers, 3);
    // A third copy that shared a machine with another correlator would slow both.
    if (3 * counts.stripes <= machines.size()) counts.copies = 3;
  }
  const std::size_t needed = std::max(divide_up(demand.screens, kMaxScreensPerPublisher),
                                      std::min(machines.size() - divide_up(machines.size(), zones),
                                               divide_up(demand.screens, kScreensPerPublisher)));
  while (counts.publishers - divide_up(counts.publishers, zones) < needed) ++counts.publishers;
}

/// The fewest stripes, from the cluster's own number up, that hold the instruments.
std::uint32_t count_stripes_needed(Cluster cluster, std::uint32_t instruments) {
  std::uint32_t& stripes = cluster.tuning.stripes;
  while (stripes < kMaxStripes && cluster.max_instruments(cluster.settings) < instruments)
    ++stripes;
  return stripes;
}

Counts count_roles(Cluster cluster, std::span<const Machine> machines, const Demand& demand) {
  const bool plenty = machines.size() >= kPlentyOfMachines;
  const std::uint64_t pairs = cluster.settings.views_size() * square(demand.instruments) / 2;
  const unsigned cores = std::ranges::max(machines, {}, &Machine::cores).cores;
  // A correlator uses all its machine's cores, so more stripes than machines gain nothing.
  const std::size_t most =
      plenty ? std::max(kPlentyOfMachines / kCopies, machines.size() / kMachinesPerQuickStripe)
             : machines.size();
  cluster.tuning.stripes =
      std::clamp<std::size_t>(divide_up(pairs, cores * kQuickPairsPerCore), 1, most);
  const std::size_t spares = plenty ? 3 : 2;
  return {
      .gateways = demand.gateways.value_or(plenty ? 5 : 3),
      .stripes = demand.stripes.value_or(count_stripes_needed(cluster, demand.instruments)),
      // Judges share the views among them, so a third helps as soon as there is one for it.
      .judges = cluster.settings.views_size() >= 3 && machines.size() >= 3 ? 3 : spares,
      .publishers =
          std::max({spares, divide_up(demand.screens, kMaxScreensPerPublisher) + 1,
                    std::min(machines.size(), divide_up(demand.screens, kScreensPerPublisher) + 1),
                    std::min(machines.size(), divide_up(demand.books, kBooksPerPublisher) + 1)}),
  };
}

/// With all that is added for zones, or asked for.
Counts settle_counts(const Cluster& cluster, std::span<const Machine> machines,
                     const Demand& demand) {
  Counts counts = count_roles(cluster, machines, demand);
  provide_for_zones(counts, machines, demand);
  counts.judges = std::min<std::size_t>(demand.judges.value_or(counts.judges), kMaxMarketJudges);
  counts.publishers = demand.publishers.value_or(counts.publishers);
  return counts;
}

struct Slot {
  Machine machine;
  /// Nodes placed here, a gateway counting double.
  unsigned load = 0;
};

/// Places `count` nodes that stand in for each other: `per_zone` in each zone before any has more,
/// on different machines while there are any, and otherwise where there is most room.
std::vector<std::string> place(std::span<Slot> slots, std::size_t count, unsigned weight = 1,
                               std::size_t per_zone = 1) {
  std::vector<std::string> hosts;
  std::vector<std::size_t> placed(slots.size());
  std::map<std::string, std::size_t> in_zone;
  const auto crowding = [&](const Slot& slot) {
    return std::tuple(in_zone[slot.machine.zone] / per_zone, placed[&slot - slots.data()],
                      1.0 * slot.load / slot.machine.cores);
  };
  while (hosts.size() < count) {
    const auto best = std::ranges::min_element(slots, {}, crowding);
    ++placed[best - slots.begin()];
    ++in_zone[best->machine.zone];
    best->load += weight;
    hosts.push_back(best->machine.host);
  }
  return hosts;
}

/// Adds further judges, on the least busy machines that have
/// none, until there are as many as wanted, or cores enough for the list views.
void add_list_judges(std::vector<std::string>& judges, std::span<Slot> slots,
                     const Demand& demand) {
  const auto judges_on = [&](const Slot& slot) {
    return std::ranges::count(judges, slot.machine.host);
  };
  const auto has_none = [&](const Slot& slot) { return judges_on(slot) == 0; };
  std::map<std::string, std::size_t> in_zone;
  double cores = 0;
  for (const Slot& slot : slots) {
    in_zone[slot.machine.zone] += judges_on(slot);
    // The whole market takes about half of its judges' time.
    if (judges_on(slot) > 0) cores += slot.machine.cores / 2.0;
  }
  const auto crowding = [&](const Slot& slot) {
    return std::tuple(judges_on(slot), in_zone[slot.machine.zone],
                      (slot.load + 1.0) / slot.machine.cores);
  };
  while (demand.judges ? judges.size() < *demand.judges
                       : std::ranges::any_of(slots, has_none) &&
                             cores * kListViewsPerCore < demand.list_views) {
    Slot& best = *std::ranges::min_element(slots, {}, crowding);
    judges.push_back(best.machine.host);
    ++in_zone[best.machine.zone];
    ++best.load;
    cores += best.machine.cores;
  }
}

/// How many of the largest machines are kept for the roles that a version must pass through: one
/// each while that leaves a third to the searchers, and in any case a core each and a machine for
/// each copy of a stripe. If that leaves the searchers under a quarter, all are shared.
std::size_t count_reserved(std::span<const Slot> slots, const Counts& counts) {
  const std::size_t least = std::max({counts.gateways, counts.copies * counts.stripes,
                                      std::min(counts.nodes(), 2 * slots.size() / 3)});
  std::size_t reserved = 0;
  std::size_t cores = 0;
  while (reserved < slots.size() && (reserved < least || cores < counts.nodes())) {
    cores += slots[reserved++].machine.cores;
  }
  return 4 * (slots.size() - reserved) < slots.size() ? slots.size() : reserved;
}

/// Deals searchers out in proportion to cores, and lists them machine by machine.
std::vector<std::string> place_searchers(std::span<const Slot> slots, bool shared,
                                         std::optional<std::size_t> wanted) {
  const auto share = [shared](const Slot& slot) {
    const unsigned cores = slot.machine.cores;
    return shared ? std::clamp(cores / 2, 1U, kMaxGuestSearchers) : cores;
  };
  std::size_t total = 0;
  for (const Slot& slot : slots) total += share(slot);
  const std::size_t count = wanted.value_or(total);
  std::vector<std::string> hosts;
  std::size_t extra = count;
  for (const Slot& slot : slots) extra -= count * share(slot) / total;
  for (const Slot& slot : slots) {
    const std::size_t one_more = std::min<std::size_t>(extra, 1);
    extra -= one_more;
    hosts.insert(hosts.end(), count * share(slot) / total + one_more, slot.machine.host);
  }
  return hosts;
}

/// The relays beyond the first two live among the searchers. A machine with several searchers has
/// its own, so that the graph crosses the network to it once. The other searchers share relays.
std::vector<std::string> place_farm_relays(const std::vector<std::string>& searchers,
                                           std::size_t fan_out) {
  std::vector<std::string> hosts;
  if (searchers.size() <= kCopies * (fan_out - 1)) return hosts;
  std::map<std::string, std::size_t> crowds;
  for (const std::string& host : searchers) ++crowds[host];
  std::map<std::string, std::size_t> served;
  std::size_t scattered = 0;
  for (const std::string& host : searchers) {
    std::size_t& earlier = crowds[host] >= kSearchersWorthARelay ? served[host] : scattered;
    if (earlier++ % (fan_out - 1) == 0) hosts.push_back(host);
  }
  return hosts;
}

/// Each copy of all the stripes, one after the other.
std::vector<std::string> place_correlators(std::span<Slot> slots, std::size_t stripes,
                                           std::size_t copies) {
  std::vector<std::string> hosts(copies * stripes);
  for (std::size_t stripe = 0; stripe < stripes; ++stripe) {
    const std::vector<std::string> own = place(slots, copies, 1, copies - 1);
    for (std::size_t i = 0; i < copies; ++i) hosts[i * stripes + stripe] = own[i];
  }
  return hosts;
}

/// Where the nodes go, but for the relays among the searchers.
struct Posts {
  /// Makes one node of each machine's searchers, unless the graphs are small.
  void add_searchers(std::vector<std::string> searchers, const Cluster& cluster,
                     const Demand& demand) {
    if (cluster.settings.views_size() * square(demand.instruments) / 8 > kMaxPrivateGraphBytes) {
      for (const std::string& host : searchers) ++search_threads[host];
      searchers.erase(std::unique(searchers.begin(), searchers.end()), searchers.end());
    }
    hosts[RoleKind::kSearcher] = std::move(searchers);
  }

  std::map<RoleKind, std::vector<std::string>> hosts;
  /// By host, or empty if each searcher is a node.
  std::map<std::string, std::uint32_t> search_threads;
};

/// It sets the stripes, and the searchers' duty.
Posts place_together(Cluster& cluster, std::span<Slot> slots, const Counts& counts,
                     const Demand& demand) {
  const std::span reserved = slots.first(count_reserved(slots, counts));
  const bool shared = reserved.size() == slots.size();
  const std::span farm = slots.subspan(shared ? 0 : reserved.size());
  Posts posts;
  auto& hosts = posts.hosts;
  // A whole result waits for the busiest machine, so the correlators are placed first, and level.
  hosts[RoleKind::kCorrelator] = place_correlators(reserved, counts.stripes, counts.copies);
  hosts[RoleKind::kGateway] = place(reserved, counts.gateways, 2);
  hosts[RoleKind::kJudge] = place(reserved, counts.judges);
  hosts[RoleKind::kPublisher] = place(reserved, counts.publishers);
  add_list_judges(hosts[RoleKind::kJudge], slots, demand);
  posts.add_searchers(place_searchers(farm, shared, demand.searchers), cluster, demand);

  // No result waits for a relay, so they keep away from the roles that it does wait for.
  const auto is_elsewhere = [&](const Slot& slot) {
    return slot.machine.zone.empty() || slot.machine.zone != farm.front().machine.zone;
  };
  const bool is_wide = farm.size() >= counts.copies && std::ranges::any_of(farm, is_elsewhere);
  hosts[RoleKind::kRelay] = place(is_wide ? farm : reserved, counts.copies);
  cluster.tuning.stripes = counts.stripes;
  if (!shared) cluster.tuning.search_duty = 1;
  return posts;
}

/// Moves the slots of those hosts to the end, and returns the others.
std::span<Slot> set_aside(std::span<Slot> slots, const std::vector<std::string>& hosts) {
  const auto is_other = [&](const Slot& slot) {
    return std::ranges::count(hosts, slot.machine.host) == 0;
  };
  return {slots.begin(), std::ranges::stable_partition(slots, is_other).begin()};
}

/// Every correlator follows the log and keeps all the returns, so a machine gets as few as can be.
void cut_large_stripes(Cluster& cluster, std::size_t machines, const Demand& demand) {
  Tuning& tuning = cluster.tuning;
  tuning.stripes = tuning.stripe_cores = 1;
  const std::size_t cores = count_stripes_needed(cluster, demand.instruments);
  const std::size_t turn = machines / kCopies;
  tuning.stripes = demand.stripes.value_or(divide_up(cores, kMaxStripeCores * turn) * turn);
  tuning.stripe_cores = std::min<std::size_t>(divide_up(cores, tuning.stripes), kMaxStripeCores);
}

/// It sets the stripes. Each copy of the graphs takes gigabytes, which a crash sends over the
/// network, so searchers are only beside the root relays unless more are asked for.
Posts place_apart(Cluster& cluster, std::span<Slot> slots, const Counts& counts,
                  const Demand& demand) {
  Posts posts;
  auto& hosts = posts.hosts;
  hosts[RoleKind::kJudge] = place(slots, counts.judges);
  const std::span others = set_aside(slots, hosts[RoleKind::kJudge]);
  hosts[RoleKind::kGateway] = place(others, counts.gateways, 0);
  const std::span rest = set_aside(others, hosts[RoleKind::kGateway]);
  cut_large_stripes(cluster, others.size(), demand);
  hosts[RoleKind::kCorrelator] = place_correlators(others, cluster.tuning.stripes, kCopies);

  std::vector<Machine> machines;
  for (const Slot& slot : rest) machines.push_back(slot.machine);
  const std::size_t publishers = settle_counts(cluster, machines, demand).publishers;
  hosts[RoleKind::kPublisher] = place(publishers > rest.size() ? others : rest, publishers);
  const bool wants_more = demand.judges && *demand.judges > counts.judges + rest.size();
  add_list_judges(hosts[RoleKind::kJudge], wants_more ? others : rest, demand);
  hosts[RoleKind::kRelay] = place(rest, kCopies);
  const std::span roots = rest.subspan(set_aside(rest, hosts[RoleKind::kRelay]).size());
  posts.add_searchers(place_searchers(demand.searchers ? rest : roots, true, demand.searchers),
                      cluster, demand);
  return posts;
}

/// Gives each role a block of ports as long as its largest number on one machine, so that a role
/// has the same ports everywhere.
std::vector<NodeSpec> assign_ports(const std::map<RoleKind, std::vector<std::string>>& hosts,
                                   std::uint16_t first_port) {
  std::vector<NodeSpec> nodes;
  std::map<RoleKind, std::size_t> widths;
  for (const auto& [role, list] : hosts) {
    std::map<std::string, std::uint16_t> on_host;
    for (std::size_t rank = 0; rank < list.size(); ++rank) {
      const std::uint16_t offset = on_host[list[rank]]++;
      widths[role] = std::max<std::size_t>(widths[role], offset + 1);
      nodes.push_back({node_name(role, rank), role, {list[rank], offset}});
    }
  }
  const std::size_t first_node_port = first_port + widths[RoleKind::kPublisher];
  std::map<RoleKind, std::size_t> starts;
  std::size_t width = 0;
  for (const auto& [role, role_width] : widths) {
    starts[role] = first_node_port + std::exchange(width, width + role_width);
  }
  if (first_node_port + 2 * width > 65'536) {
    throw Error("the nodes need {} ports from {} up; choose a lower --port",
                first_node_port - first_port + 2 * width, first_port);
  }
  for (NodeSpec& node : nodes) {
    if (node.role == RoleKind::kPublisher) node.http_port = first_port + node.address.port;
    node.address.port += starts[node.role];
    node.metrics_port = node.address.port + width;
  }
  return nodes;
}

}  // namespace

std::vector<Machine> in_turns_by_zone(std::vector<Machine> machines) {
  std::map<std::string, std::size_t> earlier;
  std::multimap<std::size_t, Machine> by_turn;
  for (const Machine& machine : machines) by_turn.emplace(earlier[machine.zone]++, machine);
  std::ranges::copy(std::views::values(by_turn), machines.begin());
  return machines;
}

void lay_out(Cluster& cluster, std::span<const Machine> machines, const Demand& demand) {
  const Counts counts = settle_counts(cluster, machines, demand);
  std::vector<Machine> largest_first(machines.begin(), machines.end());
  std::ranges::stable_sort(largest_first, std::greater{}, &Machine::cores);
  std::vector<Slot> slots;
  std::map<std::string, std::string> zone_of;
  for (const Machine& machine : in_turns_by_zone(largest_first)) {
    slots.push_back({machine});
    zone_of[machine.host] = machine.zone;
  }
  const bool keeps_apart = demand.instruments > kMostInstrumentsInCompany &&
                           slots.size() >= kMachinesToKeepApart &&
                           count_reserved(slots, counts) == slots.size();
  Posts posts = keeps_apart ? place_apart(cluster, slots, counts, demand)
                            : place_together(cluster, slots, counts, demand);
  std::ranges::copy(place_farm_relays(posts.hosts[RoleKind::kSearcher], cluster.tuning.fan_out),
                    std::back_inserter(posts.hosts[RoleKind::kRelay]));

  cluster.nodes = assign_ports(posts.hosts, demand.port);
  for (NodeSpec& node : cluster.nodes) {
    node.zone = zone_of.at(node.address.host);
    if (node.role == RoleKind::kSearcher && !posts.search_threads.empty()) {
      node.searchers = posts.search_threads.at(node.address.host);
    }
  }
  if (cluster.nodes.size() > kMaxNodes) {
    throw Error("that makes {} nodes, but a cluster has at most {}; ask for fewer --searchers",
                cluster.nodes.size(), kMaxNodes);
  }
}

}  // namespace comove
