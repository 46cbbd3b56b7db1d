#pragma once

#include <string>

#include "base/time.hpp"
#include "market/quote_codec.hpp"

namespace comove {

/// How far after cluster time a quote or heartbeat may be stamped.
inline constexpr Duration kMaxLead = 1s;

/// Whether a quote or heartbeat stamped `time` is accepted when the cluster's clock shows `clock`.
inline bool is_plausible(UnixNanos time, UnixNanos clock) {
  return kEarliestStamp <= time && time <= clock + kMaxLead;
}

/// What to tell the producer about a time that is not plausible.
std::string why_implausible(UnixNanos time, UnixNanos clock);

}  // namespace comove
