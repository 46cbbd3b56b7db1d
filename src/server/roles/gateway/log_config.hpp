#pragma once

#include "cluster/cluster.hpp"
#include "log/replicated_log.hpp"

namespace comove {

/// What the cluster file says of the gateway's replica. It has no clock and no object store.
log::Config log_config(const Cluster& cluster, const NodeSpec& spec);

}  // namespace comove
