#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "cluster/cluster.hpp"
#include "comove/archive.pb.h"
#include "log/archive/succession.hpp"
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
  archive::History history;
  /// The feed lines that belong to it.
  std::set<std::string> lines;
  /// The last that it has.
  Version sealed{};
  /// The archive that the new log will write to, and so has to take over.
  std::optional<wire::ArchiveState> archive;
};

/// The `sites`, `gone_sites` and `lines` of the log that has saved this.
wire::Summary summarize(const wire::LogCheckpoint& checkpoint);

/// Why a site's `own` point is not its latest state, by what the `main` log's point at the same
/// place knows of it, or nothing. `owner` is that of the site's folder there.
std::string find_site_shortfall(const archive::Restorable& main, const std::string& site,
                                const archive::Restorable& own,
                                const std::optional<wire::Lineage>& owner);

/// A line that a restored log has, and so has another, whose lines are `others`. That log has taken
/// it since an earlier restore to before the line. Empty if there is none.
std::string find_shared_line(const Restored& restored, std::span<const std::string> others);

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
