// Which site has the sole right to a line. The main log grants a hold before the line opens there,
// and lets it open elsewhere only once the site has durably released it. So a site that is cut off
// may go on with the lines that it holds: they can have stored nothing anywhere else.
#pragma once

#include <cstdint>
#include <string>

#include "comove/record.pb.h"

namespace comove {

/// The ticket of the site's hold on the line, or 0.
std::uint64_t ticket_of(const wire::SiteState& site, const std::string& line);

/// Whether the site holds the line, or lists it as its own. It may lack the hold after an upgrade
/// or a restore.
bool keeps_line(const wire::LineState& site, const std::string& line);

void change_holds(wire::SiteState& site, const wire::HoldChanges& changes);

}  // namespace comove
