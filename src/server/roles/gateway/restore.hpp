#pragma once

#include <span>
#include <string>

#include "cluster/cluster.hpp"
#include "log/archive/restore_point.hpp"

namespace comove {

/// Fills the empty folder of the log's first gateway. No entry is copied: the checkpoint is made to
/// say that all before it are in the archive, by the plan of `from`. The catalog loses the entries
/// that start with one of `forgotten`. Blocks, and throws Error.
void restore_gateway(Disk& disk, const Cluster& cluster, archive::Restorable from,
                     std::span<const std::string> forgotten = {});

}  // namespace comove
