#pragma once

#include <cstddef>

#include "comove/result.pb.h"

namespace comove::wire {

/// How many of a view's results may wait for their graphs. Beyond it, the log gives up the oldest.
inline constexpr std::size_t kMaxPendingGraphs = 32;

/// The most that a judge may propose. The groups of the largest market fit, if all are quiet too.
inline constexpr std::size_t kMaxResultBytes = 20 << 20;

/// Whether the result has its `edges` and `digest`.
inline bool is_whole(const Result& result) {
  return !result.graph_pending() && !result.graph_missing();
}

/// Gives a result that is `graph_pending` its final form.
inline void settle(Result& result, const GraphReport& report) {
  result.set_graph_pending(false);
  result.set_graph_missing(report.missing());
  result.set_edges(report.edges());
  result.set_digest(report.digest());
  result.set_graph_at_ns(report.graph_at_ns());
  result.set_whole_at_ns(report.whole_at_ns());
  *result.mutable_disputed() = report.disputed();
}

/// The report that gave a result its final form.
inline GraphReport report_of(const Result& result) {
  GraphReport report;
  report.set_view(result.view());
  report.set_version(result.version());
  report.set_missing(result.graph_missing());
  report.set_edges(result.edges());
  report.set_digest(result.digest());
  report.set_graph_at_ns(result.graph_at_ns());
  report.set_whole_at_ns(result.whole_at_ns());
  *report.mutable_disputed() = result.disputed();
  return report;
}

}  // namespace comove::wire
