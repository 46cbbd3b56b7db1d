#pragma once

#include <algorithm>
#include <cstdint>

#include "wire/settings.hpp"

namespace comove::wire {

/// The `list_reach` of a cluster file that states none. A list view at the cluster's window can
/// then be emerging, or have a horizon. Where windows of bars span days, a list also fills its own
/// if it trades for a quarter of the market's hours.
inline std::uint32_t default_list_reach(const Settings& settings) {
  constexpr std::uint32_t kBeyondWindow = 60;
  const bool spans_days =
      settings.trading_time() && settings.step_s() >= 60 && settings.step_s() < kDailyStepS;
  const std::uint32_t steps = settings.window() + std::min(settings.window(), kBeyondWindow);
  return std::min(spans_days ? 4 * steps : steps, kMaxReach);
}

inline bool states_list_reach(const Settings& settings) {
  return settings.list_reach() != 0 && settings.list_reach() != default_list_reach(settings);
}

}  // namespace comove::wire
