#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "log/entry.hpp"

namespace comove::log {

/// Keeps a busy leader from shipping at every turn of its loop. A shipment costs each replica its
/// messages, wake-ups and a sync, however small it is. So while two are yet to be committed, the
/// next waits a moment for company. A log that commits as fast as it is fed never waits, and nor
/// does an urgent entry or the news of its commit.
class Spacing {
 public:
  static constexpr Duration kPeriod = 2ms;

  void note_urgent(Index index) { urgent_ = index; }

  /// Returns until when to hold back, or else notes that all up to `last` is shipped now.
  std::optional<Instant> hold(Instant now, Index last, Index committed) {
    const bool is_urgent = urgent_ > shipped_ || std::min(urgent_, committed) > told_;
    if (!is_urgent && committed < before_ && now < shipped_at_ + kPeriod) {
      return shipped_at_ + kPeriod;
    }
    told_ = committed;
    if (last != shipped_) {
      before_ = std::exchange(shipped_, last);
      shipped_at_ = now;
    }
    return std::nullopt;
  }

 private:
  /// Where the last shipment ends, and the one before it.
  Index shipped_ = 0;
  Index before_ = 0;
  Instant shipped_at_{};
  Index urgent_ = 0;
  /// What was committed when nothing was last held back.
  Index told_ = 0;
};

}  // namespace comove::log
