#pragma once

#include "runtime/env.hpp"

namespace comove {

/// How far this machine's wall clock was ahead of its monotonic one. A virtual machine can be
/// paused so that only the wall clock shows it, by a jump. So does a clock that is merely set.
class WallLead {
 public:
  /// The two clocks may drift apart by this much between two readings.
  static constexpr Duration kSlack = 250ms;

  /// Here and below, the order is such that no delay between the two readings looks like a jump.
  explicit WallLead(const Env& env) {
    const Duration steady = env.now().time_since_epoch();
    lead_ = env.wall_clock().time_since_epoch() - steady;
  }

  /// How far the wall clock has jumped forward since, or 0.
  Duration gained(const Env& env) const {
    const Duration wall = env.wall_clock().time_since_epoch();
    const Duration gain = wall - env.now().time_since_epoch() - lead_;
    return gain > kSlack ? gain : Duration{};
  }

 private:
  Duration lead_{};
};

}  // namespace comove
