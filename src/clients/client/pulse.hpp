#pragma once

#include <optional>

#include "base/time.hpp"

namespace comove {

/// Decides what a live line says by itself, so that windows close while its caller is quiet. It
/// vouches for a time only where it knows that no earlier quote can come.
class Pulse {
 public:
  static constexpr Duration kPeriod = 10ms;

  /// What the line knows of the quotes to come.
  enum class Basis {
    /// Nothing: their times are the source's, and lag the clock by any amount. The line only says
    /// that it is idle, and the gateways work out from its past what that means.
    kSource,
    /// The caller stamps each one from this machine's clock as it sends it.
    kClock,
    /// The caller announces the time of the next.
    kSchedule,
  };

  explicit Pulse(Basis basis) : basis_(basis) {}

  /// The wait until the next beat. One falls on each whole second, and so on each window's close.
  static Duration until_beat(UnixNanos clock);

  /// `is_held` says that the caller has quotes which the line has yet to take.
  void beat(Instant now, bool is_held);
  void note_quotes(Instant now) { sent_at_ = now; }
  void expect(UnixNanos time);

  /// The time to vouch for, at most once for each second that it passes.
  std::optional<UnixNanos> take_heartbeat(Instant now, UnixNanos clock);
  bool is_idle(Instant now) const;

 private:
  Basis basis_;
  UnixNanos expected_;
  Version vouched_;  ///< The newest whole second that a heartbeat has passed.
  Instant beat_at_;
  Instant sent_at_;
  Instant held_at_;
};

}  // namespace comove
