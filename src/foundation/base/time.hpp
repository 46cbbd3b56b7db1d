#pragma once

#include <chrono>
#include <cstdint>

namespace comove {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

/// A wall-clock time. It can jump, so it never measures a wait.
using UnixNanos = std::chrono::sys_time<Duration>;

/// A time on one node's monotonic clock. It means nothing on another node.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// The Unix second at which a window closes. It names the window, its graph and its result.
using Version = std::chrono::sys_seconds;

constexpr Version to_version(std::int64_t seconds) {
  return Version{std::chrono::seconds{seconds}};
}
constexpr UnixNanos to_time(std::int64_t nanos) { return UnixNanos{Duration{nanos}}; }

/// The number that stands for a time or version in messages and records.
constexpr std::int64_t count(Version version) { return version.time_since_epoch().count(); }
constexpr std::int64_t count(UnixNanos time) { return time.time_since_epoch().count(); }

constexpr double to_millis(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace comove
