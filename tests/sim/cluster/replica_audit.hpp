// Every replica's state at one entry is the same, byte for byte, however often it has restarted
// from a checkpoint, its own or a peer's.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "log/storage/segment.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "sim/cluster/breaches.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

/// What a gateway would have after a power cut.
struct ReplicaFiles {
  ReplicaFiles(World& world, const Cluster& cluster, const std::string& host) {
    Random unused(0);
    Disk disk(unused);
    const DiskImage image = world.machine(host).sim_disk().durable_image();
    disk.restore(image);
    const log::Folder folder(disk, cluster.log_id());
    if (!folder.load("checkpoint", checkpoint)) checkpoint.Clear();
    for (const log::SegmentName& name : log::list_segments(disk)) {
      for (const log::Entry& entry : scan_segment(folder, image.at(name.text()), name).entries) {
        if (entry->index() <= checkpoint.index()) entries[entry->index()] = entry;
      }
    }
  }

  wire::LogCheckpoint checkpoint;
  /// Those that it covers.
  std::map<log::Index, log::Entry> entries;
};

/// Compares each gateway's checkpoint with what one run through the log gives at that entry, up to
/// any that has been lost. `cluster` is seen from the log's site.
inline std::vector<std::string> audit_replicas(World& world, const Cluster& cluster) {
  Breaches breaches;
  std::map<log::Index, log::Entry> entries;
  std::multimap<log::Index, std::pair<std::string, std::string>> states;
  for (const NodeSpec* gateway : cluster.with_role(RoleKind::kGateway)) {
    const ReplicaFiles files(world, cluster, gateway->name);
    states.insert({files.checkpoint.index(), {gateway->name, files.checkpoint.state()}});
    for (const auto& [index, entry] : files.entries) {
      breaches.require(
          entries.try_emplace(index, entry).first->second->payload() == entry->payload(),
          "replicas: {} has another entry at {}", gateway->name, index);
    }
  }
  Ledger ledger;
  for (log::Index index = log::kOrigin.index + 1; entries.contains(index); ++index) {
    const wire::LogEntry& entry = *entries.at(index);
    if (entry.barrier() && entry.key() != 0) break;
    if (wire::Record record; !entry.barrier() && record.ParseFromString(entry.payload())) {
      ledger.apply(record);
    }
    for (auto [state, end] = states.equal_range(index); state != end; ++state) {
      breaches.require(state->second.second == ledger.checkpoint(),
                       "replicas: {} has another state at {}", state->second.first, index);
    }
  }
  return breaches.found;
}

}  // namespace comove::sim
