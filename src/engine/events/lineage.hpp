#pragma once

#include <chrono>
#include <vector>

#include "base/time.hpp"
#include "comove/result.pb.h"

namespace comove::events {

/// A run of versions with no result to show, both ends included, and the reason.
struct Gap {
  enum class Cause {
    kNoQuotes,
    kViewAbsent,
    /// The versions had quotes, but the cluster jumped to a newer one.
    kJumpedOver,
    /// There were results, but whoever is asked no longer has them.
    kNotKept,
    /// One of the first three, but only the log's steps can still tell which.
    kForgotten,
    /// They have groups, but no whole result.
    kNoGraph,
    kNotYet,
    kWarmingUp,
  };

  Version from;
  Version to;
  Cause cause = Cause::kJumpedOver;
};

/// Where a result stands among those of its view. The live stream and history both explain a
/// missing version by the lineage of the first result after it.
struct Lineage {
  /// The versions after `after`, up to and including `until`.
  struct Run {
    Version after;
    Version until;
  };

  Version version;
  /// The version of the view's result before it, or 0.
  Version follows;
  /// Between those two, the runs that had no quotes and those in which the view was not in force.
  std::vector<Run> silences;
  std::vector<Run> absences;
  /// As in a result whose graph is missing, and in a view's ending.
  Version whole_before;
  /// Those of the silences in which a site may have had quotes that no log has any more.
  std::vector<Run> losses;
  /// Up to here the runs may be incomplete.
  Version forgotten_until;

  static Lineage of(const wire::Result& result);

  /// The longest gap with one cause that begins at `from`, which is an earlier version than ours.
  Gap gap_from(Version from, std::chrono::seconds step) const;

  /// Makes the result just before ours, which is not to be shown, part of the silence before ours.
  void absorb(const Lineage& silent, std::chrono::seconds step);
};

}  // namespace comove::events
