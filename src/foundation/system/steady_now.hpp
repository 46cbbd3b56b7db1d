#pragma once

#include <ctime>

#include "base/time.hpp"

namespace comove {

/// The monotonic clock of SystemEnv. Unlike `steady_clock`, it runs on while the machine is
/// suspended, so nothing seems younger afterwards than it is.
inline Instant steady_now() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}};
}

}  // namespace comove
