#pragma once

#include <chrono>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/quote.hpp"
#include "cluster/cluster.hpp"

namespace comove {

/// The versions that a feed's quotes are of, for Feed::finish() to wait for. A window that has yet
/// to close is left out, since that may take a whole step.
class AwaitedResults {
 public:
  /// `step` is 0 until the line is open.
  void note(std::span<const Quote> quotes, std::chrono::seconds step);
  /// The time that an earlier run has reached.
  void note_earlier(UnixNanos time) { unplaced_.emplace_back(time, true); }
  /// Later quotes' versions may be skipped as on any live line.
  void go_live() { is_live_ = true; }

  /// Throws Error if the results stand still, or a version of the history has none. It returns at
  /// once without a token that may read them.
  void wait(const Cluster& cluster, std::chrono::seconds step, bool has_late_quotes);

 private:
  void note_in_history(Version version);

  UnixNanos oldest_ = UnixNanos::max();
  UnixNanos newest_;
  /// The newest when the line went live.
  UnixNanos history_until_;
  /// The versions that the history's quotes are of, and the last quote's.
  std::set<Version> history_;
  Version noted_;
  /// The versions since the history last had its newest one.
  std::set<Version> behind_;
  bool is_live_ = false;
  /// The times of those that were sent before the step was known, and whether they were live.
  std::vector<std::pair<UnixNanos, bool>> unplaced_;
};

}  // namespace comove
