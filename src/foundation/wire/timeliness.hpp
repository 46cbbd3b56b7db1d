#pragma once

#include "base/time.hpp"

namespace comove::wire {

/// A result older than this is late.
inline constexpr Duration kLateAfter = 2s;

/// With no new version for a step and this long, whoever gives results is stale.
inline constexpr Duration kStaleMargin = 1s;

}  // namespace comove::wire
