#pragma once

#include <memory>
#include <string>
#include <vector>

#include "log/archive/inspection.hpp"
#include "log/archive/restore_point.hpp"

namespace comove::archive {

struct Verdict {
  Restorable newest;
  Tally tally;
};

/// Reads all that a log has in `place`, which may be in use. What expires meanwhile is no damage.
/// If `source` is not null, damage is mended from there or from the place's own copies. Blocks, and
/// throws Error if the place fails or has no sound restore point.
Verdict verify(const std::shared_ptr<ObjectStore>& place, const std::string& folder,
               const std::shared_ptr<ObjectStore>& source = nullptr);

/// The history that a log restored from there needs at once, as for its window and its books, and
/// that the place has in no sound object. Blocks, and throws the store's Error.
std::vector<std::string> find_lost_state(const std::shared_ptr<ObjectStore>& place,
                                         const Restorable& from);

}  // namespace comove::archive
