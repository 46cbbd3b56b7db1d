#pragma once

#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "system/system_env.hpp"
#include "users/rights.hpp"

namespace comove::cli {

/// Shows each gateway and publisher a session that a revocation has just ended, until all refuse it
/// or their time to hear of it is over. Returns those that may still honour what was revoked.
std::vector<std::string> find_unaware_nodes(SystemEnv& env, const Cluster& cluster,
                                            const users::Caller& ended, UnixNanos now);

}  // namespace comove::cli
