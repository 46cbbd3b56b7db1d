#pragma once

#include <filesystem>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove {

/// Puts `gateways` in place of those that the cluster file lists for the same log, and leaves the
/// rest of its text as it is. Throws Error, and changes nothing, if load_cluster() would refuse the
/// result.
void rewrite_gateways(const std::filesystem::path& file, const std::vector<NodeSpec>& gateways);

/// Adds a site and its gateways at the end of a valid cluster file, on the same terms.
void add_site(const std::filesystem::path& file, const Site& site,
              const std::vector<NodeSpec>& gateways);

}  // namespace comove
