// The line that stands for a site in the main log's ledger. Windows wait for it as for any line,
// but it has passed exactly the versions that the site has sealed, and steps name the site's own
// lines in its place.
#pragma once

#include <vector>

#include "comove/record.pb.h"
#include "market/price_book.hpp"

namespace comove {

/// Notes a record of the line that was stored when `sealed` was the newest sealed version.
void take_from_site(wire::LineState& line, const wire::QuotesRecord& record, Version sealed);

/// Has the step name the site's missing, silent and late lines. `own` is the report that the line
/// would get if it were a producer's.
void seal_site(wire::LineState& line, const wire::LineReport& own, wire::Step& step);

/// The site's lines that have not ended, each with all the late quotes of its life.
std::vector<wire::LineReport> site_reports(const wire::LineState& line, const wire::LineReport& own,
                                           Version sealed);

/// Whether the site is so far ahead of the seals that it should not be read from until the next.
bool has_many_notes(const wire::LineState& line, const PriceBook& book);

}  // namespace comove
