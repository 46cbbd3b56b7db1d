#pragma once

#include <string>
#include <vector>

#include "roles/gateway/restore.hpp"
#include "sim/world/founding.hpp"

namespace comove::sim {

/// As `comove restore --accept-loss` with the folders of all gateways of `cluster`, whose machines
/// have their names. They are started again, and wait to be founded.
inline void restore_gateways(World& world, const Cluster& cluster,
                             RestoreUse use = RestoreUse::kTakeOver) {
  std::vector<std::string> hosts;
  for (const NodeSpec* gateway : cluster.with_role(RoleKind::kGateway)) {
    hosts.push_back(gateway->name);
  }
  restore_disks(world, hosts, [&](comove::Disk& into, std::span<const log::NamedDisk> from) {
    restore_from_folders(into, cluster, from, use, world.random()(),
                         world.machine(hosts[0]).wall_clock());
  });
}

}  // namespace comove::sim
