#pragma once

#include <cstdint>

#include "comove/result.pb.h"
#include "groups/ranked_search.hpp"
#include "view/statistics.hpp"

namespace comove {

/// Finishes `search`, which has begun on the `graph` of the statistics' window, and describes its
/// groups. The caller adds `searchers` and the times after the seal, and calls name_groups().
wire::Result draft_result(GroupStatistics& statistics, const Graph& graph, std::uint64_t graph_hash,
                          RankedSearch& search);

/// A result's groups as vertices. Members that `symbols` does not name are left out.
Groups groups_of(const wire::Result& result, const Symbols& symbols);

}  // namespace comove
