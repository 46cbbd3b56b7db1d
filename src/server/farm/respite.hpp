#pragma once

#include <algorithm>

#include "farm/schedule.hpp"

namespace comove {

/// Leaves the cores to the log while that works off a backlog, as after an outage. Screens are live
/// again when the log has caught up, and the versions on the way are old before they are computed.
/// So a node rests after each that took long (journal/catching-up.md).
///
/// A live step ends a rest at once. So does history that is to be browsed, and so does a pause in
/// the steps, so that a backlog's last version is always computed.
class Respite {
 public:
  /// Late steps are a backlog for as long as they come sooner than this after one another.
  static constexpr Duration kPace = 500ms;
  /// Shorter work earns no rest, so a small market's fast replay loses no version.
  static constexpr Duration kLongWork = 100ms;
  static constexpr int kRestPerWork = 4;
  static constexpr Duration kLongestRest = 3s;

  void note_step(const wire::Step& step, Instant now) {
    const bool is_backlog = is_sealed_late(step) && !step.in_turn() && now < step_at_ + kPace;
    backlog_until_ = is_backlog ? now + kPace : Instant::min();
    step_at_ = now;
  }

  void note_work(Instant began, Instant ended, int rest_per_work = kRestPerWork) {
    if (ended - began < kLongWork) return;
    rested_at_ = ended + std::min(rest_per_work * (ended - began), kLongestRest);
  }

  /// No work should begin before this. Ask again after each step.
  Instant until() const { return std::min(backlog_until_, rested_at_); }

 private:
  Instant step_at_ = Instant::min();
  Instant backlog_until_ = Instant::min();
  Instant rested_at_ = Instant::min();
};

}  // namespace comove
