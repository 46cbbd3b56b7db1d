#pragma once

#include <span>

#include "cluster/cluster.hpp"

namespace comove::cli {

/// Throws Error if the `added` gateways would take declared memory that the market's instruments
/// need. A log that does not answer is taken to have next to none.
void require_memory_for(const Cluster& cluster, std::span<const NodeSpec> added);

}  // namespace comove::cli
