#pragma once

#include <cstdint>
#include <vector>

#include "arena/links.hpp"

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

/// Finds a large clique among the first of the contenders, which are in order.
///
/// A huge clique is a few missing edges. So this goes down the list, notes the edges that each slot
/// misses among those before it, and stops where most slots miss many. It then keeps the slots that
/// miss fewest. It holds no graph, and its time is that of the pairs which it has passed.
Clique sweep(const Links& links, std::span<const Contender> contenders, Crew& crew);

}  // namespace comove
