#pragma once

#include <optional>
#include <utility>

#include "log/entry.hpp"

namespace comove::log {

/// Keeps a busy leader from shipping at every turn of its loop. A shipment costs each replica its
/// messages, wake-ups and a sync, however small it is. So while two are yet to be committed, the
/// next waits a moment for company. A log that commits as fast as it is fed never waits.
class Spacing {
 public:
  static constexpr Duration kPeriod = 2ms;

  /// Returns until when to hold back, or else notes that all up to `last` is shipped now.
  std::optional<Instant> hold(Instant now, Index last, Index committed) {
    if (committed < before_ && now < shipped_at_ + kPeriod) return shipped_at_ + kPeriod;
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
};

}  // namespace comove::log
