#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/archive/runs.hpp"

// A restore point is all that it takes to go on with a log whose gateways are gone: its state of
// the archive, and the checkpoint of the last entry in that. They have a few fixed names, so that
// they can be found without a listing. All of these functions block, and throw Error.
namespace comove::archive {

/// The folder of the main log if `site` is empty, and otherwise that of the site's.
std::string folder_of(std::string_view site);

/// Each gateway has two places, so neither a late write nor one damaged object loses much.
void save_point(ObjectStore& store, wire::RestorePoint point, const wire::LogCheckpoint& checkpoint,
                const std::vector<wire::RestorePoint>& present);

/// Those whose first block is sound, the newest first.
std::vector<wire::RestorePoint> list_points(ObjectStore& store, const std::string& folder);

/// Throws unless every point is of this log or of one that it was restored from.
void require_own(const std::vector<wire::RestorePoint>& points, const wire::Lineage& lineage);

struct Restorable {
  wire::RestorePoint point;
  wire::LogCheckpoint checkpoint;
};

/// The newest point whose checkpoint and root are sound too.
std::optional<Restorable> find_newest(ObjectStore& store, const std::string& folder);
/// The same, but it must be there.
Restorable load_newest(ObjectStore& store, const std::string& folder);

struct Tally {
  std::uint64_t objects = 0;
  std::uint64_t bytes = 0;
  /// The objects that are missing or damaged.
  std::vector<std::string> damaged;
};

/// Reads all that the state refers to.
Tally verify(Blobs& blobs, const wire::ArchiveState& state);

/// Copies what `to` lacks of that, and counts it. What is damaged in both stores is left out, since
/// the rest is worth having all the same.
Tally copy(Blobs& from, const wire::ArchiveState& state, ObjectStore& to);

/// The same, and then the point.
Tally back_up(Blobs& from, const Restorable& newest, ObjectStore& to);

/// Fills an empty folder with a log that starts after the checkpoint, and waits to be founded.
void write_folder(const log::Folder& folder, const Restorable& from, const wire::Seat& seat);

}  // namespace comove::archive
