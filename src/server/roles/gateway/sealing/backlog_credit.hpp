#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace comove {

/// How much of a line's lag is the cluster's doing. It grows by the time in which the line was not
/// read, and runs out while it is read.
class BacklogCredit {
 public:
  /// A line that is read must make up a second in this many, or its lag becomes its own.
  static constexpr int kSlowestGain = 3;

  /// The line was not read from `since` to `now`. Time that was noted before counts once.
  void note_unread(Instant since, Instant now) {
    since = std::max(since, unread_until_);
    credit_ = at(since) + (now - since);
    counted_at_ = unread_until_ = now;
  }

  /// The line has moved, and has this lag. What it has made up is not saved for later.
  void note_lag(Duration lag, Instant now) {
    credit_ = std::min(at(now), lag);
    counted_at_ = now;
  }

  Duration at(Instant now) const {
    if (credit_ == 0s) return 0s;
    return std::max<Duration>(credit_ - (now - counted_at_) / kSlowestGain, 0s);
  }
  Instant unread_until() const { return unread_until_; }

 private:
  Duration credit_{};
  Instant counted_at_;
  Instant unread_until_ = Instant::min();
};

}  // namespace comove
