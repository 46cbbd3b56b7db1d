#pragma once

#include <optional>
#include <string>

#include "log/archive/restore_point.hpp"
#include "log/storage/eras.hpp"
#include "log/storage/known_entries.hpp"

// A place never goes backwards. A log writes there only if it has every entry of the place's newest
// restore point, or if an operator has accepted that loss. These functions block, and throw Error.
namespace comove::archive {

/// Which entries a log has.
struct History {
  wire::Lineage lineage;
  log::Eras eras;
  /// Within an era, a leader that was cut off may have other entries than were committed.
  log::KnownEntries known;
  /// None for a log that runs, which has all that its present era will get.
  std::optional<Index> last;
};

History history_of(const Restorable& from);

bool has_all_of(const History& log, const wire::RestorePoint& point);

/// Makes the folder this log's, if it is nobody's or of a log that this goes on from. Throws
/// Foreign if it is another's, or goes further. Of two logs that find it free at once, only one
/// gets it.
void claim(ObjectStore& store, const std::string& folder, const History& log);

/// What a log that does not run yet would hide if it took a place over.
struct Finding {
  /// The newest point, if the log lacks any of it.
  std::optional<wire::RestorePoint> further;
  /// If not empty, why that cannot be told.
  std::string why_unread;

  bool is_clear() const { return !further && why_unread.empty(); }
};

/// `state` is what the log knows of its archive. It never throws.
Finding look_at(ObjectStore& store, const wire::ArchiveState& state, const History& log);

/// From now on only `heir` adds to the place, or deletes from it. It can be repeated with another.
/// The loss of `accepted` is known. That point is kept, and its number for load_displaced() is
/// returned. Throws if the place has got a still newer one, whose objects may be gone by now.
std::optional<std::size_t> take_over(ObjectStore& store, const std::string& folder,
                                     const History& heir,
                                     const std::optional<wire::RestorePoint>& accepted = {});

}  // namespace comove::archive
