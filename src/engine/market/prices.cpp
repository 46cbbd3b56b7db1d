#include "market/prices.hpp"

#include <algorithm>

namespace comove {

Version first_version(UnixNanos time, Version sealed, std::chrono::seconds step) {
  const auto second = std::max(std::chrono::floor<std::chrono::seconds>(time), sealed);
  return second - second.time_since_epoch() % step + step;
}

}  // namespace comove
