#pragma once

#include "base/time.hpp"
#include "wire/frame.hpp"

namespace comove {

/// A node warns from this long before its certificate expires.
inline constexpr Duration kExpiryNotice = 30 * 24h;

/// A sentence for the operator if `expiry` is near or past, and otherwise nothing.
std::string expiry_warning(UnixNanos expiry, UnixNanos now);

/// Adds that warning to the detail. Past `expiry` the node is not ready: its links stay up, but
/// nobody can make a new one.
void describe_expiry(UnixNanos expiry, UnixNanos now, wire::NodeStatus& status);

}  // namespace comove
