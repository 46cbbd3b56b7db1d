#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "cluster/layout.hpp"

namespace comove {

/// About how much memory the nodes on `host` need together, in an ordinary market.
std::uint64_t memory_needed(const Cluster& cluster, const std::string& host, const Demand& demand);

/// The same through a market crash, whose updates hold most of the graph.
constexpr std::uint64_t in_a_crash(std::uint64_t ordinary_bytes) { return ordinary_bytes * 3 / 2; }

struct Shortage {
  std::string host;
  double needed_gb = 0;
};

/// A machine whose declared memory would not hold that many slots through a crash, if there is one.
std::optional<Shortage> find_shortage(const Cluster& cluster, const wire::Settings& settings,
                                      std::uint32_t instruments);

/// What the cluster file is to say of those machines that have nodes, and whose memory is known.
Machines declare(const Cluster& cluster, std::span<const Machine> machines, const Demand& demand);

/// Throws Error, with the remedy, if some machine lacks the memory for a crash, or the cores to
/// finish its stripes within a step.
void require_fit(const Cluster& cluster, std::span<const Machine> machines, const Demand& demand);

}  // namespace comove
