#pragma once

#include <cstddef>
#include <cstdint>

namespace comove {

/// The sizes that decide which way a view's groups are chosen. They are no settings. Only tests
/// change them, so that a small market behaves as a large one.
struct ArenaLimits {
  /// Groups of fewer members than this are mostly chance, and change too fast for rings.
  std::size_t steady_members = 32;
  /// A judge computes all the pairs of such a view if that takes no more products than this.
  std::uint64_t most_products = 24'000'000'000;
  /// With more than this, a short list is not worth a scan of all pairs after the close.
  std::uint64_t most_products_for_proof = 100'000'000'000;
  /// From this many instruments on, only about `prospects` of a sparse graph's slots are searched.
  std::size_t least_to_prospect = 16'000;
  std::size_t prospects = 4096;
  /// From this many on, a judge leaves a costly view to its own judge, unless that is late.
  std::size_t least_to_rest = 50'000;

  /// With this many members in all leads, the later groups are mended side by side.
  std::size_t many_members = 4000;
  /// A group of this size is swept, and not searched for.
  std::size_t large = 6000;

  /// History is searched side by side from this many instruments on. A smaller market's searches
  /// end at once, and one by one they also break ties as a replay does.
  std::size_t least_for_stretches = 2000;
};

}  // namespace comove
