#include "cluster/footprint.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.hpp"
#include "cluster/correlator_memory.hpp"
#include "cluster/judges.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

// These are rounded up from running nodes; journal/figures/end-to-end.md has some of those.
constexpr std::uint64_t kProcessBytes = 30'000'000;
constexpr std::uint64_t kGatewayBytes = 100'000'000;
constexpr std::uint64_t kGatewayBytesPerInstrument = 1500;
/// A search packs the densest part of the graph for each rank, and that part stops growing.
constexpr std::uint64_t kSearchBytesPerInstrument = 1000;
constexpr std::uint64_t kMostInstrumentsPacked = 14'000;
constexpr std::uint64_t kRanksThatDoubleASearch = 60;
constexpr std::uint64_t kSymbolBytes = 500;
constexpr std::uint64_t kReturnBytes = 4;
constexpr std::uint64_t kScreenBytes = 80'000;
/// Its eight are short, and pack about half as much.
constexpr std::uint64_t kSearchesOfAJudge = 4;
/// It has each view's series as floats and in 16 bits, and the graph of an arena.
constexpr std::uint64_t kSeriesBytesPerPlace = 6;
constexpr std::uint64_t kMostArenaSlots = 16'000;
/// The windows and answers that a publisher holds while history is browsed hard.
constexpr std::uint64_t kHistoryBytesPerInstrument = 15'000;
/// A judge keeps a copy of the returns of those who were in a group lately.
constexpr std::uint64_t kMembersOfAGroup = 600;
/// The days that judges and publishers remember, which thin out in a wide market.
constexpr std::uint64_t kDaysBytesPerInstrument = 8500;
constexpr std::uint64_t kMostDaysBytes = 280'000'000;
/// A list view of the usual sizes, on the judge that answers it and on its standby together.
constexpr std::uint64_t kListViewBytes = 2'500'000;
/// For a book of 500 positions. A publisher holds them all once somebody ranks them.
constexpr std::uint64_t kPublisherBytesPerBook = 25'000;
constexpr std::uint64_t kGatewayBytesPerBook = 5000;

/// A correlator's time for one pair of one window in each step, and the share of a machine that
/// its correlators may take.
constexpr double kSecondsPerPair = 0.7e-9;
constexpr double kMaxCorrelatorShare = 0.6;

std::uint64_t arena_bytes(const wire::Settings& settings, std::uint64_t instruments) {
  const std::uint64_t slots = std::min(instruments, kMostArenaSlots);
  std::uint64_t bytes = 0;
  for (const wire::View& view : settings.views()) {
    const std::uint64_t places =
        window_of(view, settings) + (view.emerging() ? settings.window() : 0);
    bytes += instruments * places * kSeriesBytesPerPlace + slots * slots / 8;
  }
  return bytes;
}

/// They take over the screens or views of a node that is lost, or of all those in its zone.
std::uint64_t count_left(const Cluster& cluster, RoleKind role) {
  const auto nodes = cluster.with_role(role);
  std::map<std::string, std::uint64_t> in_zone;
  for (const NodeSpec* node : nodes) ++in_zone[node->zone];
  std::uint64_t lost = 1;
  for (const auto& [zone, count] : in_zone) {
    if (in_zone.size() > 1) lost = std::max(lost, count);
  }
  return std::max(nodes.size(), lost + 1) - lost;
}

std::uint64_t node_bytes(const Cluster& cluster, const wire::Settings& settings,
                         const NodeSpec& node, const Demand& demand) {
  const std::uint64_t instruments = demand.instruments;
  const std::uint64_t views = settings.views_size();
  const std::uint64_t graphs = views * instruments * instruments / 8;
  const std::uint64_t search =
      views * std::min(instruments, kMostInstrumentsPacked) * kSearchBytesPerInstrument *
      (kRanksThatDoubleASearch + settings.groups()) / kRanksThatDoubleASearch;
  const std::uint64_t windows =
      instruments * (views * kSymbolBytes + kReturnBytes * wire::reach(settings));
  const std::uint64_t days = std::min(kDaysBytesPerInstrument * instruments, kMostDaysBytes);
  switch (node.role) {
    case RoleKind::kGateway:
      return kProcessBytes + kGatewayBytes + instruments * kGatewayBytesPerInstrument;
    case RoleKind::kCorrelator:
      return correlator_bytes(demand.instruments, cluster.tuning.stripes, settings);
    case RoleKind::kRelay:
      return kProcessBytes + graphs + graphs / 4;
    case RoleKind::kSearcher:
      return kProcessBytes + graphs + node.searchers * search;
    case RoleKind::kJudge:
      // Its two workers each keep the steps.
      if (!judges_market(cluster, node)) return kProcessBytes + 2 * windows + days;
      return kProcessBytes + graphs + graphs / 8 + windows + 2 * days + kSearchesOfAJudge * search +
             arena_bytes(settings, instruments) +
             views * std::min(instruments, kMembersOfAGroup * settings.groups()) * kReturnBytes *
                 settings.window();
    case RoleKind::kPublisher:
      return kProcessBytes + windows + days + kHistoryBytesPerInstrument * instruments +
             kScreenBytes * demand.screens / count_left(cluster, node.role);
  }
  return 0;
}

/// What a plan adds for list views and books. The cluster itself admits those as it has room.
std::uint64_t users_bytes(const Cluster& cluster, RoleKind role, const Demand& demand) {
  if (role == RoleKind::kJudge)
    return kListViewBytes * demand.list_views / count_left(cluster, role);
  if (role == RoleKind::kPublisher) return kPublisherBytesPerBook * demand.books;
  return role == RoleKind::kGateway ? kGatewayBytesPerBook * demand.books : 0;
}

double correlator_cores(const Cluster& cluster, const std::string& host, const Demand& demand) {
  double windows = 0;
  for (const wire::View& view : cluster.settings.views()) windows += view.emerging() ? 2 : 1;
  const double pairs = 0.5 * demand.instruments * demand.instruments / cluster.tuning.stripes;
  const auto here =
      std::ranges::count(cluster.addresses(RoleKind::kCorrelator), host, &Address::host);
  return static_cast<double>(here) * windows * pairs * kSecondsPerPair / cluster.settings.step_s();
}

}  // namespace

std::uint64_t memory_needed(const Cluster& cluster, const std::string& host, const Demand& demand) {
  std::uint64_t bytes = 0;
  for (const NodeSpec& node : cluster.nodes) {
    if (node.address.host != host) continue;
    bytes += node_bytes(cluster, cluster.settings, node, demand) +
             users_bytes(cluster, node.role, demand);
  }
  return bytes;
}

std::optional<Shortage> find_shortage(const Cluster& cluster, const wire::Settings& settings,
                                      std::uint32_t instruments) {
  const Demand demand{.instruments = instruments, .screens = cluster.machines.screens};
  std::map<std::string_view, std::uint64_t> bytes;
  for (const NodeSpec& node : cluster.nodes) {
    if (!cluster.machines.memory_gb.contains(node.address.host)) continue;
    bytes[node.address.host] += node_bytes(cluster, settings, node, demand);
  }
  for (const auto& [host, has_gb] : cluster.machines.memory_gb) {
    const double needed_gb = static_cast<double>(in_a_crash(bytes[host])) / 1e9;
    if (needed_gb > has_gb) return Shortage{host, needed_gb};
  }
  return std::nullopt;
}

Machines declare(const Cluster& cluster, std::span<const Machine> machines, const Demand& demand) {
  Machines declared;
  for (const Machine& machine : machines) {
    if (!machine.memory_gb || memory_needed(cluster, machine.host, demand) == 0) continue;
    declared.memory_gb[machine.host] = *machine.memory_gb;
    declared.screens = demand.screens;
  }
  return declared;
}

void require_fit(const Cluster& cluster, std::span<const Machine> machines, const Demand& demand) {
  for (const Machine& machine : machines) {
    const double cores = correlator_cores(cluster, machine.host, demand) / kMaxCorrelatorShare;
    if (cores > machine.cores) {
      throw Error(
          "{} would need {} cores to keep up, and has {}: add machines, or use fewer views, fewer "
          "instruments or a longer step",
          machine.host, std::ceil(cores), machine.cores);
    }
    const double needed_gb =
        static_cast<double>(in_a_crash(memory_needed(cluster, machine.host, demand))) / 1e9;
    const unsigned has_gb = machine.memory_gb.value_or(kUsualGbPerCore * machine.cores);
    if (needed_gb <= has_gb) continue;
    throw Error(
        "{} would need {:.1f} GB of memory in a market crash, and {} {} GB: {}{}", machine.host,
        needed_gb, machine.memory_gb ? "has" : "is taken to have", has_gb,
        machine.memory_gb ? "" : "write its gigabytes after its cores in the hosts file, or ",
        "use more or larger machines, fewer views or fewer instruments");
  }
}

}  // namespace comove
