// How a line moves between logs. Each log keeps a mark of where its lines stand, sites pass theirs
// up, and a new run starts from the newest that the main log knows of.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "comove/record.pb.h"
#include "roles/gateway/lines.hpp"

namespace comove {

/// What becomes of a request to open a line.
struct Admission {
  bool waits = false;
  std::string notice;           ///< For the producer, unless it is empty.
  std::string cursor;           ///< The one that the line brings from another log, if any.
  UnixNanos forgotten_until;    ///< That of the main log's Lines.
  bool forgets_cursor = false;  ///< This log's own may be out of date, and no later one is known.
  std::uint64_t ticket = 0;     ///< Of a site's hold on the line.
};

/// Notes a record of a producer's line that has that many quotes.
void note_mark(wire::LineState& line, const wire::QuotesRecord& record, std::size_t quotes);
wire::LineMark mark_of(const wire::LineState& line);

/// Throws Error unless a mark that a site has sent is within the limits.
void validate(const wire::LineMark& mark);

/// On the main log: keeps the marks that a site has passed up, and returns those that it drops.
std::vector<wire::LineMark> keep_marks(wire::SiteState& site, const wire::SitePart& part);
/// The time of the newest of those, or 0.
std::int64_t marked_ns(const wire::SiteState& site);
/// The line's newest mark, from this log or its sites. The site that asks is left out: if it has
/// been restored, its producers are to send again what it has lost. If another site keeps the line,
/// the mark names that, and has the ticket of its hold.
wire::LineMark newest_mark(const Lines& lines, const std::string& name,
                           std::string_view asker = {});

/// The run that the request is for, which twins share.
std::uint64_t run_of(const wire::OpenLine& request);
/// Whether the request would start a run that may have to go on from another log.
bool is_arrival(const Lines& lines, const wire::OpenLine& request);
/// Admits an arrival, given its line's newest mark anywhere. Throws Error for twins that have
/// stored quotes in another log, since only that log knows their numbers.
Admission admit_after(const wire::LineMark& newest, const Lines& lines,
                      const wire::OpenLine& request);

}  // namespace comove
