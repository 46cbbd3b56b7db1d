#pragma once

#include "arena/limits.hpp"
#include "groups/rules.hpp"
#include "view/window.hpp"

namespace comove {

/// How a version's groups are best chosen.
enum class Way {
  /// From rings around the groups that are known.
  kRings,
  /// From all its pairs, since a group may turn up anywhere.
  kAllPairs,
};

/// Whether all the window's pairs may be scanned after the close, to show that no group is left.
bool affords_proof(const Window& window, const ArenaLimits& limits);

/// `previous` are the groups of the version before. `was_short` says that they were all it had.
Way choose_way(const Window& window, const Groups& previous, bool was_short,
               const ArenaLimits& limits);

}  // namespace comove
