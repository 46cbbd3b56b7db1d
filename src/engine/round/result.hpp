#pragma once

#include <cstdint>

#include "comove/result.pb.h"
#include "events/trend.hpp"
#include "groups/rules.hpp"
#include "view/statistics.hpp"

namespace comove {

/// Describes the `groups` of the `graph` of the statistics' window. `complete` is what
/// RankedSearch::finish() said. The caller adds `searchers` and the times after the seal, and calls
/// name_groups().
wire::Result draft_result(GroupStatistics& statistics, const Graph& graph, std::uint64_t graph_hash,
                          const Groups& groups, bool complete, const events::Watched& watched = {},
                          Crew& crew = Crew::alone());

/// A result's groups as vertices. Members that `symbols` does not name are left out.
Groups groups_of(const wire::Result& result, const Symbols& symbols);

}  // namespace comove
