#pragma once

#include <string>

#include "base/time.hpp"

namespace comove {

/// How far after cluster time a quote or heartbeat may be stamped.
inline constexpr Duration kMaxLead = 1s;

/// A day in April 1970. A count of seconds, milliseconds or microseconds since 1970 that is taken
/// for nanoseconds falls before it.
inline constexpr UnixNanos kEarliestStamp = to_time(10'000'000'000'000'000);

/// Whether a quote or heartbeat stamped `time` is accepted when the cluster's clock shows `clock`.
inline bool is_plausible(UnixNanos time, UnixNanos clock) {
  return kEarliestStamp <= time && time <= clock + kMaxLead;
}

/// What to tell the producer about a time that is not plausible.
std::string why_implausible(UnixNanos time, UnixNanos clock);

}  // namespace comove
