#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "arena/limits.hpp"
#include "arena/sweep.hpp"
#include "groups/rules.hpp"

namespace comove {

/// Groups that are followed beyond those that are shown, since they may be next to rank.
inline constexpr std::uint32_t kSpareGroups = 4;

/// Sets of slots in each of which a group may lie, so that only the pairs within a ring matter.
struct Rings {
  /// By slot: a bit for each ring that it is in. Rings beyond the 64th share bits.
  std::vector<std::uint64_t> of_slot;
  std::size_t count = 0;
  /// Sets that are nearly cliques, from which to start. Each lies in one ring.
  std::vector<Clique> leads;

  void add(std::span<const Vertex> slots, std::size_t ring) {
    for (const Vertex v : slots) of_slot[v] |= std::uint64_t{1} << (63 - ring % 64);
  }
};

/// Gives each of the largest leads a ring of its members and the slots that miss fewest of them.
/// All are among the `free` slots, which rise. `taken` ranks have gone to vast groups.
Rings ring_leads(const Links& links, std::vector<Clique> leads, std::span<const Vertex> free,
                 GroupRules rules, std::size_t taken, const ArenaLimits& limits, Crew& crew);

/// The `count` of the `outsiders` that miss fewest edges to the loosest of the `members`.
std::vector<Vertex> nearest(const Links& links, const Clique& members,
                            std::span<const Vertex> outsiders, std::size_t count, Crew& crew);

/// Up to `count` of `slots`, with the highest scores above `bar`, in no order.
std::vector<Vertex> highest(std::span<const Vertex> slots, std::size_t count, std::int32_t bar,
                            const auto& score_of) {
  // The bar rises whenever the list is twice too long.
  std::vector<Contender> kept;
  const auto cut = [&] {
    std::nth_element(kept.begin(), kept.begin() + count, kept.end());
    bar = kept[count].score;
    kept.resize(count);
  };
  for (const Vertex v : slots) {
    const std::int32_t score = score_of(v);
    if (score <= bar) continue;
    kept.push_back({score, v});
    if (kept.size() > 2 * count) cut();
  }
  if (kept.size() > count) cut();
  std::vector<Vertex> found;
  found.reserve(kept.size());
  for (const Contender& contender : kept) found.push_back(contender.slot);
  return found;
}

}  // namespace comove
