#pragma once

#include <string>

#include "cluster/cluster.hpp"
#include "files/read_options.hpp"

namespace comove::feeding {

/// Has a reader compare its input with what the cluster has sealed, or has stored from as far as
/// the line has come. A log that cannot be read is left out, with a warning: that takes the view
/// token, and a site takes quotes while the main log is out of reach.
void compare_with_log(ReadOptions& options, const Cluster& cluster, const std::string& line);

}  // namespace comove::feeding
