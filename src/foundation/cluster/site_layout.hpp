#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/layout.hpp"

namespace comove {

/// The quotes a second that a plan gives one log. Three gateways of eight cores take more, which
/// leaves room for bursts and for lines of uneven size.
inline constexpr std::uint64_t kRatePerLog = 8'000'000;

/// As lay_out(), but with sites: those that the cluster has already, one for each place but that of
/// the main log, and as many as `demand.rate` needs. The main log is on the machines that have no
/// place, or else at the place of the first. A site without a place takes the last three of those.
void lay_out_with_sites(Cluster& cluster, std::span<const Machine> machines, const Demand& demand);

/// A site's gateways, one on each of `hosts`, which may repeat. Their ports start at `first_port`,
/// or with 0 just above all that the cluster uses. Throws Error if they do not fit.
std::vector<NodeSpec> make_site_gateways(const Cluster& cluster, const std::string& site,
                                         std::span<const std::string> hosts,
                                         std::uint16_t first_port = 0);

}  // namespace comove
