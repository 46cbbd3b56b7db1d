// Which of a line's quotes move its time. The line's time is that of its newest believed quote.
#pragma once

#include "comove/record.pb.h"
#include "roles/gateway/state/quote_batch.hpp"

namespace comove {

/// How the quotes of one batch are judged.
struct Scrutiny {
  UnixNanos arrived;
  /// How much further ahead than the line's pace predicts a quote may be, and be believed at once.
  Duration tolerance{};
  /// How far beyond a leap a further quote must be stamped to confirm it.
  Duration confirmation{};
  /// How long after a leap that cuts the line's lag such a quote must arrive.
  Duration quarantine{};
};

/// What the believed quotes of a batch span. Stragglers are left out.
struct Span {
  UnixNanos before;  ///< The line's time ahead of them.
  UnixNanos oldest = UnixNanos::max();
  UnixNanos newest;

  bool is_empty() const { return oldest == UnixNanos::max(); }
};

/// Moves `timing.newest_ns` through a batch, in the order of its quotes. The time is in one of
/// three states:
///
///   tentative  It rests on one quote of this run, or on none. A quote that is far behind it takes
///              its place, since the first may have been the outlier, or the source may be another.
///   settled    Quotes move it forwards only, and no faster than the clock and the usual gap allow.
///   leaping    A quote was further ahead than that. The time stays until the quotes that follow
///              confirm the leap, and the first that goes on from the old time refutes it.
///
/// A quote that is not believed is stored all the same, and counts for its own window.
Span advance(wire::LineTiming& timing, const QuoteBatch& batch, const Scrutiny& scrutiny);

/// The run has vouched for a time, which is worth any number of quotes.
void settle(wire::LineTiming& timing);

}  // namespace comove
