#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace comove::log {

/// What a replica adds to the election timeout while leaders do not last.
///
/// A leader's entries can fill a queue in the network that is deeper than the timeout. It is then
/// not heard, the queue drains during the election, and the next leader fills it again. No round
/// trip that is measured before an election shows this
/// (journal/bugs/deep-queue-deposes-leaders.md).
class Slack {
 public:
  explicit Slack(Duration timeout) : timeout_(timeout) {}

  /// A new leader has been heard. The one before was last heard at `ended_at`, and `was_in_vain`
  /// says that it committed nothing.
  void note_successor(Instant now, Instant ended_at, bool was_in_vain) {
    const Duration left = at(now);
    const bool was_brief =
        ended_at < std::exchange(since_, now) + kBriefTimeouts * timeout_ + 2 * left;
    in_vain_ = was_brief ? in_vain_ + (was_in_vain ? 1 : 0) : 0;
    const bool grows = was_brief && (left > Duration{} || in_vain_ >= kLeastInVain);
    slack_ = grows ? std::clamp(2 * left, timeout_, kMostTimeouts * timeout_) : left;
  }

  /// It halves for as long as one leader stays.
  Duration at(Instant now) const {
    Duration left = slack_;
    for (Instant time = since_ + kHalfLife; time <= now && left >= timeout_; time += kHalfLife) {
      left /= 2;
    }
    return left >= timeout_ ? left : Duration{};
  }

 private:
  static constexpr int kBriefTimeouts = 6;
  /// Fewer happen by mishap, and the next loss of a leader is not to cost more for that.
  static constexpr int kLeastInVain = 3;
  static constexpr int kMostTimeouts = 16;
  static constexpr Duration kHalfLife = 10s;

  Duration timeout_;
  Duration slack_{};
  Instant since_{};
  /// How many leaders have committed nothing, since one last stayed.
  int in_vain_ = 0;
};

}  // namespace comove::log
