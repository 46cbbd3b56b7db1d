// The line that stands for a site in the main log's ledger. Windows wait for it as for any line,
// but it has passed exactly the versions that the site has sealed, and steps name the site's own
// lines in its place.
#pragma once

#include <string>
#include <vector>

#include "comove/record.pb.h"
#include "market/price_table.hpp"
#include "roles/gateway/state/lines.hpp"

namespace comove {

/// Notes a record of the line that was stored when `sealed` was the newest sealed version.
void take_from_site(wire::LineState& line, const wire::QuotesRecord& record, Version sealed);

/// Ends the site's lines, and forgets which log it is. The site's next record revives it.
void retire_site(wire::LineState& line);

/// What the site has last said of its line of that name, or null.
const wire::SiteLine* line_at_site(const wire::LineState& line, const std::string& name);

/// For a step that lacks the site's word. Any line may have opened there since, so the step names
/// the declared ones, and the site itself for all others.
void name_unheard_site(const wire::LineState& line, wire::Step& step);

/// Has the step name the site's missing, silent and late lines. `own` is the report that the line
/// would get if it were a producer's.
void seal_site(wire::LineState& line, const wire::LineReport& own, wire::Step& step);

/// The site's lines that have not ended, each with all the late quotes of its life.
std::vector<wire::LineReport> site_reports(const wire::LineState& line, const wire::LineReport& own,
                                           Version sealed);

/// Whether the site is so far ahead of the seals that it should not be read from until the next.
bool has_many_notes(const wire::LineState& line);

}  // namespace comove
