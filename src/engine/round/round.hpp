#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "comove/farm.pb.h"
#include "comove/result.pb.h"
#include "groups/ranked_search.hpp"
#include "round/graph_copy.hpp"
#include "view/statistics.hpp"

namespace comove {

/// One view from its graph on: it takes a version's window and flips, and gives its groups. A judge
/// and a replay both use it, and differ only in who searches and for how long. It has no clock, so
/// the same seed and the same calls give the same results everywhere.
///
///     kIdle --open()--> kOpen --decide()--> kIdle
///
/// The graph changes only while it is idle, and is then always that of window().
class Round {
 public:
  enum class Stage { kIdle, kOpen };

  /// Some 20 ms of one core.
  static constexpr Work kDefaultBudget = 15'000'000;

  Round(std::uint32_t stripes, std::uint64_t seed) : copy_(stripes), seed_(seed), search_(seed) {}
  /// The search borrows the graph.
  Round(Round&&) = delete;

  /// Moves to the graph of `window`. Throws Error, and is left with no graph, if the update is
  /// malformed, does not start from the graph held, or came from another window.
  void move_to(WindowPtr window, const wire::GraphUpdate& update);

  /// Starts to choose the groups of the graph, by repairing those of the `previous` result.
  void open(const wire::Result& previous);

  /// Takes cliques found elsewhere, which the caller has checked against copy().
  void offer(std::span<const Clique> cliques);

  /// Searches for about `work`, or less if more is unlikely to pay.
  void search(Work work);

  /// The work that finds good groups with no help: one `budget` for every 4,000 slots, and several
  /// times that if there were no groups to start from.
  Work work_alone(Work budget = kDefaultBudget) const;

  /// Reads the returns of the groups as they stand, for a caller with time to spare. Most of their
  /// members will be in the result, so decide() is then quicker.
  void prepare();

  /// The version's result. The caller adds `searchers` and the times after the seal, and calls
  /// name_groups() once it knows which result this one follows.
  wire::Result decide();

  Stage stage() const { return statistics_ ? Stage::kOpen : Stage::kIdle; }
  const GraphCopy& copy() const { return copy_; }
  /// Null while there is no graph.
  const WindowPtr& window() const { return window_; }

 private:
  void require(Stage stage) const;

  GraphCopy copy_;
  WindowPtr window_;
  std::uint64_t seed_;
  RankedSearch search_;
  bool started_cold_ = true;
  /// Held only while the round is open.
  std::optional<GroupStatistics> statistics_;
};

}  // namespace comove
