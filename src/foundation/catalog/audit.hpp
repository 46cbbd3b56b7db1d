#pragma once

#include <string_view>

namespace comove {

/// The entries that carry lines of the audit trail. They are written as removed, so they stay in
/// the log and take no room in the catalog. A change that is not made is logged without them.
/// A site's catalog keeps its own until the main log has them.
inline constexpr std::string_view kAuditPrefix = "audit/";

}  // namespace comove
