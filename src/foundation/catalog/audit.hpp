#pragma once

#include <string_view>

namespace comove {

/// The entries that carry lines of the audit trail.
inline constexpr std::string_view kAuditPrefix = "audit/";

}  // namespace comove
