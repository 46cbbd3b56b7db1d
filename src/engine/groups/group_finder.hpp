#pragma once

#include <cstdint>

#include "comove/result.pb.h"
#include "correlation/window.hpp"
#include "graph/graph.hpp"
#include "groups/ranked_search.hpp"

namespace comove {

/// The farm and the judge of one view in a single object, for a pipeline in one process. It has no
/// clock: the same seed, budget and windows give the same results everywhere.
class GroupFinder {
 public:
  /// Some 20 ms of one core. A version gets one budget for every 4,000 instruments, and several
  /// times that if it has no groups to start from. One that needs less, as most small graphs do,
  /// takes less.
  static constexpr Work kDefaultBudget = 15'000'000;

  explicit GroupFinder(std::uint64_t seed, Work budget = kDefaultBudget)
      : search_(seed), budget_(budget) {}

  /// The result for the window's version, whose graph is `graph`, valid until the next call.
  /// `graph_hash` is as in correlation/digest.hpp. Versions must rise, and may be skipped.
  const wire::Result& find(const Window& window, const Graph& graph, std::uint64_t graph_hash);

 private:
  RankedSearch search_;
  Work budget_;
  wire::Result result_;
};

}  // namespace comove
