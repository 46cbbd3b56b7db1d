#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/archive/runs.hpp"

// A restore point is all that it takes to go on with a log whose gateways are gone: its state of
// the archive, and the checkpoint of the last entry in that. They have a few fixed names, so that
// they can be found without a listing. The object `newest` repeats the first block of the last one
// that was written, so that its loss is noticed. All of these functions block, and throw Error.
namespace comove::archive {

/// The folder of the main log if `site` is empty, and otherwise that of the site's.
std::string folder_of(std::string_view site);

std::string newest_name(const std::string& folder);

struct Restorable {
  wire::RestorePoint point;
  wire::LogCheckpoint checkpoint;
  /// If not empty, what is wrong with a newer one.
  std::string passed_over;
  /// If not 0, a newer one is in this format, which this program does not read.
  std::uint32_t later_format = 0;
};

/// Each gateway has two names, so neither a late write nor one damaged object loses much. A point
/// with a `log_format` is a backup's. Its ticket gives it a name that no other run writes to
/// meanwhile, and it is also kept under a name for that format, which no later format's replaces.
void save_point(ObjectStore& store, std::size_t rank, wire::RestorePoint point,
                const wire::LogCheckpoint& checkpoint);

/// The first block of the one that was saved last, if the place still says which that is.
std::optional<wire::RestorePoint> read_last_saved(ObjectStore& store, const std::string& folder);

/// The first blocks that are sound, and of the owner or its ancestors. The newest is first. Throws
/// ColdObject if that may be in cold storage.
std::vector<wire::RestorePoint> list_points(ObjectStore& store, const std::string& folder);
/// The same, as if the folder had that owner.
std::vector<wire::RestorePoint> list_points(ObjectStore& store, const std::string& folder,
                                            const std::optional<wire::Lineage>& owner);

/// The newest point whose checkpoint and root are sound too, of a format that this program reads.
std::optional<Restorable> find_newest(ObjectStore& store, const std::string& folder);
std::optional<Restorable> find_newest(ObjectStore& store, const std::string& folder,
                                      const std::optional<wire::Lineage>& owner);
/// The same, but it must be there.
Restorable load_newest(ObjectStore& store, const std::string& folder);

/// Stores a point that a take-over hides, where nothing replaces it. Returns its number, from 1.
std::size_t keep_displaced(ObjectStore& store, const Restorable& hidden);
std::size_t count_displaced(ObjectStore& store, const std::string& folder);
Restorable load_displaced(ObjectStore& store, const std::string& folder, std::size_t number);

/// The objects of fixed names that are damaged, or should be there and are not.
std::vector<std::string> find_damaged_points(ObjectStore& store, const std::string& folder);
/// Replaces or removes those. `newest` must have passed over nothing.
void mend_points(ObjectStore& store, const Restorable& newest);

/// Where a restored log finds its archive.
struct Inheritance {
  std::string url;
  std::string region;
  /// That is one of the plan's two places, and the other stays in use too.
  bool keeps_both = false;
};

/// Whether the point was read from one of its own archive's places, and not from a backup or a
/// copy.
bool is_at_home(const wire::RestorePoint& point, const std::string& url);

/// The state of a log that is restored from that place, and so has no entry of its own. Limits were
/// set for the archive's own places, so nothing expires in any other that it writes to.
wire::ArchiveState inherit(const Restorable& from, const Inheritance& places, bool is_read_only);

bool is_newer(const wire::RestorePoint& point, const wire::RestorePoint& other);

}  // namespace comove::archive
