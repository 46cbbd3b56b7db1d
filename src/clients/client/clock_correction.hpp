#pragma once

#include <optional>

#include "base/time.hpp"
#include "comove/feed.pb.h"

namespace comove {

/// What a producer must add to its machine's wall clock to have the cluster's time.
///
/// The leader read its bounds on that time between our question and its answer. The correction
/// changes only if they prove it wrong, so no delay can move a clock that is right.
class ClockCorrection {
 public:
  static constexpr Duration kPeriod = 250ms;
  static constexpr Duration kTolerance = 5ms;

  /// The question to send at this time, if one is due.
  std::optional<wire::ClockCheck> ask(Instant now, UnixNanos own);
  void take(const wire::ClockCheck& answer, UnixNanos own);

  bool is_known() const { return correction_.has_value(); }
  Duration get() const { return correction_.value_or(0s); }

 private:
  std::optional<Duration> correction_;
  Instant due_at_ = Instant::min();
};

}  // namespace comove
