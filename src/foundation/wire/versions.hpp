#pragma once

#include <chrono>

#include "base/time.hpp"
#include "wire/settings.hpp"

namespace comove::wire {

/// The newest version at or before `time`, which is not before 1970. Versions are multiples of
/// `step`.
constexpr Version floor_version(Version time, std::chrono::seconds step) {
  return time - time.time_since_epoch() % step;
}

/// The oldest version that the windows of a Step, or of a Head's version, depend on. A message of
/// record format 1 does not say, but its windows cannot have passed over a closed market either.
Version oldest_needed(const auto& step_or_head) {
  if (step_or_head.reaches_from() != 0) return to_version(step_or_head.reaches_from());
  return window_start(to_version(step_or_head.version()), step_or_head.settings());
}

}  // namespace comove::wire
