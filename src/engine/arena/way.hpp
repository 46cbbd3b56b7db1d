#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "arena/limits.hpp"
#include "view/window.hpp"

namespace comove {

/// How a version's groups are best chosen.
enum class Way {
  /// At once, from all its pairs, since there are few enough.
  kAllPairs,
  /// At once, from the pairs of an arena.
  kArena,
  /// From the correlators' graph, since an arena would miss too much and all pairs cost too much.
  kAwaitGraph,
};

/// The cost of all the window's pairs, as ArenaLimits counts it.
std::uint64_t count_products(const Window& window);

/// `sizes` are those of the groups of the version before.
Way choose_way(const Window& window, std::span<const std::size_t> sizes, const ArenaLimits& limits);

}  // namespace comove
