#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace comove::log {

/// How much of its time a replica has lately lost by running late, as on an overloaded machine.
///
/// Such a replica would lead no better than the present leader, which may be silent only because it
/// waits for the same cores. So it is slow to take the lead. It still votes at once for a replica
/// that is not strained (journal/shedding.md).
class Strain {
 public:
  /// A timer that was set `elapsed` ago has fired `lateness` late.
  void note(Duration elapsed, Duration lateness) {
    lost_ -= lost_ * (std::min(elapsed, kMemory) / 1ms) / (kMemory / 1ms);
    if (lateness > kOrdinaryLateness) lost_ += std::min(lateness, kOrdinaryLoss);
  }

  /// For how long a leader must be silent before this replica stands, and how much quicker than the
  /// leader it must be. One pause, however long, leaves it at zero.
  Duration reluctance() const {
    const Duration excess = std::max<Duration>(lost_ - kOrdinaryLoss, 0s);
    return std::clamp(excess / 2, std::min(4 * excess, kMildReluctance), kMostReluctance);
  }

 private:
  static constexpr Duration kMemory = 2s;
  static constexpr Duration kOrdinaryLateness = 5ms;
  static constexpr Duration kOrdinaryLoss = 75ms;
  /// Among machines that are merely crowded, a lost leader still costs screens under 250 ms.
  static constexpr Duration kMildReluctance = 130ms;
  /// A leader that has really failed is still replaced before a result is late.
  static constexpr Duration kMostReluctance = 600ms;

  Duration lost_{};
};

}  // namespace comove::log
