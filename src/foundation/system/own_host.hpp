#pragma once

#include <string_view>

#include "cluster/cluster.hpp"

namespace comove {

/// Whether a request with this Host header cannot be from a page that has pointed its own name
/// here.
bool is_own_host(const Cluster& cluster, std::string_view authority);

}  // namespace comove
