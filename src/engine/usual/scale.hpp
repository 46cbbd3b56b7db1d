#pragma once

#include <cstdint>

#include "comove/step.pb.h"

namespace comove::usual {

/// How many market days are remembered, beside the present one.
inline constexpr int kDays = 5;

/// Sizes and scales count this many to the unit of returns.
inline constexpr std::uint32_t kSizeUnits = 1000;

/// What a step's returns are divided by to take the time of day out of them: the usual size, or
/// its own where no earlier day tells that. 0 while the market is closed.
inline std::uint32_t scale_of(const wire::Step& step) {
  const wire::Usual& usual = step.usual();
  return usual.size() == 0 || usual.days() == 0 ? usual.size() : usual.usual_size();
}

}  // namespace comove::usual
