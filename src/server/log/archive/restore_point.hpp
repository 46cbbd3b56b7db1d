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

struct Restorable {
  wire::RestorePoint point;
  wire::LogCheckpoint checkpoint;
  /// If not empty, what is wrong with a newer one.
  std::string passed_over;
};

/// Each gateway has two names, so neither a late write nor one damaged object loses much. A point
/// with a `log_format` is also kept under a name for that, which no later format's replaces.
void save_point(ObjectStore& store, std::size_t rank, wire::RestorePoint point,
                const wire::LogCheckpoint& checkpoint);

/// The first blocks that are sound, and of the owner or its ancestors. The newest is first.
std::vector<wire::RestorePoint> list_points(ObjectStore& store, const std::string& folder);

/// The newest point whose checkpoint and root are sound too, of a format that this program reads.
std::optional<Restorable> find_newest(ObjectStore& store, const std::string& folder);
/// The same, but it must be there.
Restorable load_newest(ObjectStore& store, const std::string& folder);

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

/// The state of a log that is restored from that place, and so has no entry of its own.
wire::ArchiveState inherit(const Restorable& from, const Inheritance& places, bool is_read_only);

bool is_newer(const wire::RestorePoint& point, const wire::RestorePoint& other);

/// From now on only `heir` adds to the place, or deletes from it. It can be repeated with another.
/// Throws if the place has got a newer point than `from`, whose objects may be gone by now.
void take_over(ObjectStore& store, const Restorable& from, const wire::Lineage& heir);

}  // namespace comove::archive
