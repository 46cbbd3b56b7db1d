// What the main log remembers of the lines and prices that a site has lost, or that it has not
// taken from the site as they were, so that steps name those lines.
#pragma once

#include <string>

#include "base/time.hpp"
#include "comove/record.pb.h"

namespace comove {

/// Between those times, the prices of the site's line `name` are not what its quotes give.
void add_loss(wire::LineState& line, const std::string& name, UnixNanos from, UnixNanos until);

/// Takes each part or news of the site's `line`, before the line's state does.
void note_losses(wire::LineState& line, const wire::SitePart& part);

/// Has the step name the lost lines, and those whose lost prices its windows may reach.
void name_losses(wire::SiteState& site, wire::Step& step);

}  // namespace comove
