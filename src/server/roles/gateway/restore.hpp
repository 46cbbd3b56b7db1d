#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "cluster/cluster.hpp"
#include "log/archive/restore_point.hpp"
#include "log/restore/join.hpp"

// Makes the folder of a log's first gateway. `cluster` is the new one, as seen from that log, and
// `into` is empty. These functions change nothing else. They block, and throw Error.
namespace comove {

/// How the new cluster stands to the old one, which only the operator knows.
enum class RestoreUse {
  kTakeOver,  ///< It replaces it.
  kReadOnly,  ///< The same, but the archive stays as it is.
  kDrill,     ///< It runs beside it, so it also alerts nobody.
};

struct Restored {
  log::Joined joined;
  wire::Lineage lineage;
  /// The last that it has.
  Version sealed{};
  /// The archive that the new log will write to, and so has to take over.
  std::optional<wire::ArchiveState> archive;
};

/// `lot` is random.
Restored restore_from_folders(Disk& into, const Cluster& cluster,
                              std::span<const log::NamedDisk> from, RestoreUse use,
                              std::uint64_t lot, UnixNanos now);

/// No entry is copied: the checkpoint is made to say that all before it are in the archive, which
/// is now at `places`.
Restored restore_from_archive(Disk& into, const Cluster& cluster, archive::Restorable from,
                              const archive::Inheritance& places, RestoreUse use,
                              std::uint64_t lot);

}  // namespace comove
