#pragma once

#include <filesystem>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove {

/// Puts `gateways` in place of those that the cluster file lists, and leaves the rest of its text
/// as it is. Throws Error, and changes nothing, if load_cluster() would refuse the result.
void rewrite_gateways(const std::filesystem::path& file, const std::vector<NodeSpec>& gateways);

}  // namespace comove
