#pragma once

#include <string>
#include <vector>

#include "cluster/layout.hpp"

namespace comove {

/// Gives each node of a cluster that is laid out a Kubernetes pod of its own as its host, named as
/// packaging/helm makes them, and declares each pod's memory. `service` is NAME.NAMESPACE. Returns
/// the names that the certificate needs. Throws Error.
///
/// Nodes that stand in for each other share a set, which the scheduler spreads over zones.
std::vector<std::string> move_into_pods(Cluster& cluster, const std::string& service,
                                        const Demand& demand);

}  // namespace comove
