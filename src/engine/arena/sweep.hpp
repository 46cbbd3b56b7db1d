#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "arena/links.hpp"
#include "arena/near_clique.hpp"

namespace comove {

/// A slot, and how well it is likely to fit some group.
struct Contender {
  std::int32_t score;
  Vertex slot;

  /// The better one comes first.
  bool operator<(const Contender& other) const {
    return score != other.score ? score > other.score : slot < other.slot;
  }
};

/// `slots` by their closeness to those of `bearing`, the closest first.
std::vector<Contender> rank_along(const Links& links, const std::vector<Vertex>& bearing,
                                  std::span<const Vertex> slots, Crew& crew);

/// Goes down the contenders, which are in order, and notes the edges that each misses among those
/// before it. It stops where most miss many. Its time is that of the pairs which it has passed.
NearClique sweep(const Links& links, std::span<const Contender> contenders, Crew& crew);

}  // namespace comove
