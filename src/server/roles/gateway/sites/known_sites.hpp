#pragma once

#include <string>
#include <vector>

#include "comove/archive.pb.h"
#include "roles/gateway/state/ledger.hpp"

namespace comove {

/// Those that the main log has heard, and that are not gone. Those that a drill has not heard since
/// its restore belong to the real cluster.
std::vector<std::string> live_sites(const Ledger& ledger, bool is_drill);

/// Sets `sites` and `gone_sites`, and `lines` if they are asked for.
void summarize_sites(const Ledger& ledger, bool is_drill, bool with_lines, wire::Summary& summary);

}  // namespace comove
