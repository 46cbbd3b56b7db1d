#pragma once

#include <cstdint>
#include <optional>

#include "comove/result.pb.h"
#include "correlation/statistics.hpp"
#include "groups/ranked_search.hpp"

namespace comove {

/// Finishes `search`, which has begun on the `graph` of the statistics' window, and describes its
/// groups. The caller adds `searchers` and the times after the seal, and calls name_groups().
wire::Result draft_result(GroupStatistics& statistics, const Graph& graph, std::uint64_t graph_hash,
                          RankedSearch& search);

/// The versions between two steps, which had no quotes.
struct EmptyRun {
  std::int64_t after = 0;
  std::int64_t until = 0;

  /// Empty if `step` follows straight on from the one before.
  static std::optional<EmptyRun> before(const wire::Step& step);
  void write_to(wire::Result& result) const;
};

/// A result's groups as vertices. Members that `symbols` does not name are left out.
Groups groups_of(const wire::Result& result, const Symbols& symbols);

}  // namespace comove
