#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove {

inline constexpr unsigned kMaxCores = 1024;
inline constexpr unsigned kMaxMemoryGb = 65'536;
inline constexpr unsigned kUsualGbPerCore = 4;
inline constexpr std::uint16_t kDefaultPort = 7400;

struct Machine {
  std::string host;
  unsigned cores = 1;
  /// If not given, kUsualGbPerCore for each core.
  std::optional<unsigned> memory_gb;
  /// Where it stands, if that was given. Each place but that of the main log becomes a site.
  std::string place;
  /// As in NodeSpec.
  std::string zone;
};

/// What a cluster must carry.
struct Demand {
  std::uint32_t instruments = 4000;
  std::uint32_t screens = 200;
  /// By default, one for each core of the machines that are left to searchers.
  std::optional<std::uint32_t> searchers;
  /// 1, 3 or 5. By default five from eight machines up, or from five in three zones, else three.
  std::optional<std::uint32_t> gateways;
  std::uint32_t list_views = 0;
  /// By default two or three, and as many more as the list views call for, up to one a machine.
  std::optional<std::uint32_t> judges;
  std::uint32_t books = 0;
  /// By default, by screens and books.
  std::optional<std::uint32_t> publishers;
  /// By default, by instruments, views and machines.
  std::optional<std::uint32_t> stripes;
  /// The first publisher's port for screens. Every other port is just above it.
  std::uint16_t port = kDefaultPort;
  /// Quotes a second, over all lines. Beyond what one log takes, it calls for sites.
  std::uint64_t rate = 0;
};

/// Puts the first machine of each zone first, then the second of each, and so on.
std::vector<Machine> in_turns_by_zone(std::vector<Machine> machines);

/// Sets the cluster's nodes and stripes. Its settings and fan-out are taken as given. If the
/// searchers get machines of their own, it also lets them search without rest.
///
/// A very wide market on crowded machines keeps apart the roles that a result waits for: its judges
/// get machines of their own, and gateways share theirs only with correlators.
///
/// With three machines or more, losing any one leaves a quorum of gateways, a copy of every stripe,
/// a root relay, a judge and a publisher. With three zones, so does losing any one zone.
/// Throws Error if the nodes or their ports do not fit, or if only some machines have a zone.
void lay_out(Cluster& cluster, std::span<const Machine> machines, const Demand& demand);

}  // namespace comove
