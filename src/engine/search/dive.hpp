#pragma once

#include <cstdint>
#include <optional>

#include "base/random.hpp"
#include "search/rows.hpp"
#include "search/search.hpp"
#include "search/vertex_set.hpp"

namespace comove::search {

struct Dive {
  Work work = 0;
  /// Larger than `best`, and not sorted.
  std::optional<Clique> found;
};

/// Grows one clique from a random live vertex, and gives up as soon as it cannot pass `best`.
/// From most vertices of a sparse graph that takes a few rows where a walk would take hundreds of
/// moves, so dives are the quick way to a large group that stands apart from the dense part.
Dive dive(Rows rows, const VertexSet& live, std::uint32_t best, Random& random);

}  // namespace comove::search
