#pragma once

#include <string>
#include <vector>

#include "comove/archive.pb.h"
#include "roles/gateway/state/ledger.hpp"

namespace comove {

/// Those that the main log has heard, and that are not gone.
std::vector<std::string> live_sites(const Ledger& ledger);

/// Sets `sites` and `gone_sites`, and `lines` if they are asked for.
void summarize_sites(const Ledger& ledger, bool with_lines, wire::Summary& summary);

}  // namespace comove
