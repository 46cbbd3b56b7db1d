#pragma once

#include <optional>

#include "base/time.hpp"
#include "comove/feed.pb.h"
#include "runtime/env.hpp"

namespace comove {

/// A machine's two clocks at one moment.
struct Clocks {
  static Clocks read(const Env& env);

  /// It changes only if the wall clock is set, or alone shows a pause of the machine.
  Duration lead() const { return wall.time_since_epoch() - steady.time_since_epoch(); }

  Instant steady;
  UnixNanos wall;
};

/// What a producer must add to its machine's wall clock to have the cluster's time.
///
/// The leader read its bounds on that time between our question and its answer. The correction
/// changes only if they prove it wrong, so no delay can move a clock that is right.
class ClockCorrection {
 public:
  static constexpr Duration kPeriod = 250ms;
  static constexpr Duration kTolerance = 5ms;

  /// The question to send at this time, if one is due.
  std::optional<wire::ClockCheck> ask(Clocks now);
  /// One out of turn.
  wire::ClockCheck question(Clocks now);
  void take(const wire::ClockCheck& answer, Clocks now);

  /// A step of the wall clock voids it, as only the leader can tell that from a pause.
  bool is_known(Clocks now) const { return is_known_ && step(now) == 0s; }
  /// Until it is known again, a step back is undone, since that can be no pause.
  Duration get(Clocks now) const;

 private:
  /// Since the last question or answer.
  Duration step(Clocks now) const;
  void note_step(Clocks now);

  Duration correction_{};
  bool is_known_ = false;
  std::optional<Duration> lead_;
  /// Earlier questions were asked by a clock that has since been set.
  UnixNanos stepped_at_;
  Instant due_at_ = Instant::min();
};

}  // namespace comove
