#pragma once

#include <functional>

#include "cluster/cluster.hpp"
#include "runtime/env.hpp"

namespace comove {

/// For a node that is told to stop. Calls `done` once another that stands in for it answers at its
/// address and can serve, or this one cannot serve either, or `patience` has passed. An
/// orchestrator may stop a node whose only partner is down, or cannot be found by its name yet.
[[nodiscard]] Handle await_relief(Env& env, const Cluster& cluster, const NodeSpec& self,
                                  std::function<wire::NodeStatus()> own_status, Duration patience,
                                  std::function<void()> done);

}  // namespace comove
