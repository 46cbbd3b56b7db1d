#pragma once

#include "cluster/cluster.hpp"
#include "comove/archive.pb.h"

namespace comove::feeding {

/// The settings in force and the newest sealed version, for which the feed token is enough. It
/// waits for a cluster that is starting, and throws Error if no gateway answers within `patience`.
wire::Head read_log_head(const Cluster& cluster, Duration patience = 30s);

}  // namespace comove::feeding
