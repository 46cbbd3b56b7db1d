#pragma once

#include <memory>

#include "cluster/cluster.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace comove {

/// The role that `spec` has. The arguments outlive it.
std::unique_ptr<Role> make_role(Env& env, const Cluster& cluster, const NodeSpec& spec);

}  // namespace comove
