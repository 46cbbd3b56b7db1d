#pragma once

#include <cstdint>

#include "search/cliques.hpp"
#include "search/rows.hpp"
#include "search/vertex_set.hpp"

namespace comove::search {

/// Branch and bound, with a colouring as the bound, for a clique of `size` among `candidates`.
/// Takes one from `steps` for each row that it reads, and gives up when they are gone.
ExactAnswer branch_and_bound(Rows rows, const VertexSet& candidates, std::uint32_t size,
                             std::int64_t& steps);

}  // namespace comove::search
