#pragma once

#include <span>
#include <vector>

#include "arena/limits.hpp"
#include "arena/links.hpp"
#include "base/random.hpp"
#include "groups/rules.hpp"

namespace comove {

/// Groups that are followed beyond those that are shown, since they may be next to rank.
inline constexpr std::uint32_t kSpareGroups = 4;

/// Where a version's groups are likely to be.
struct Arena {
  /// Cliques too large to be searched for, as after a crash. They share no slot with each other or
  /// with the rest.
  Groups vast;
  /// The slots among which to search, and the rings that each is in, as bits. A ring is one place
  /// where a group may be, so only pairs within a ring matter. Slots of like rings are neighbours.
  std::vector<Vertex> slots;
  std::vector<std::uint64_t> rings;
  /// Sets of those slots that are nearly cliques, from which to start.
  std::vector<Clique> leads;
};

/// Draws the arena of the window that `links` is at. `leads` are groups of earlier versions, and
/// may be any numbers.
///
/// A group can only be near a lead, or have been made by the step that entered the window or by the
/// one that left it. So the arena has a ring of each lead with the slots that are closest to it,
/// and rings of those that moved most in either step. When one step has changed everything, or
/// there is no lead, new ones come from sweeping the market and from sampling it.
Arena draw_arena(const Links& links, std::span<const Clique> leads, GroupRules rules,
                 const ArenaLimits& limits, Random& random, Crew& crew);

}  // namespace comove
