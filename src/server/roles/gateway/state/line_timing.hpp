// What the ledger learns of how a line's quotes arrive, and how far the line's own time has
// therefore come. A line's own time is the time before which no more of its quotes are expected.
#pragma once

#include <algorithm>
#include <optional>

#include "comove/record.pb.h"
#include "roles/gateway/state/line_limits.hpp"
#include "roles/gateway/state/quote_batch.hpp"

namespace comove {

/// Learns from one stored batch.
void learn(wire::LineState& line, const wire::QuotesRecord& record, const QuoteBatch& quotes);

/// What a new run of a line inherits: its time, and the habits of a run that was live.
wire::LineTiming legacy_of(const wire::LineState& line);

/// The time of the line's newest believed quote or heartbeat, in any run, or 0.
inline UnixNanos reached_time(const wire::LineTiming& timing) {
  return to_time(std::max(timing.newest_ns(), timing.vouched_ns()));
}
inline UnixNanos reached_time(const wire::LineState& line) { return reached_time(line.timing()); }

/// The newest version that the quotes and heartbeats of a line show it to have passed, or 0.
Version passed_version(const wire::LineState& line, const wire::Settings& settings);

/// How far a quote of the line may be stamped behind an earlier one, as far as it has shown.
Duration disorder_of(const wire::LineState& line);

/// How old its quotes have lately been on arrival, in this run or an earlier one.
Duration usual_delay(const wire::LineState& line);

/// As passed_version(), without allowing for quotes that are yet to come out of order.
Version reached_version(const wire::LineState& line, const wire::Settings& settings);

/// The line's own time if its producer holds no quote at `clock`. If its lag is outlived, only its
/// usual delay counts.
UnixNanos idle_time(const wire::LineState& line, const wire::Settings& settings, UnixNanos clock,
                    bool is_lag_outlived);

/// Whether its lag is only the age of a burst or a backlog, and that came longer ago at `clock`
/// than a stall lasts. No later quote has come to lower the lag, which is then not to be gone by. A
/// backlog may be that of a delayed feed, so it counts only if windows follow a timely line anyway.
bool has_outlived_its_lag(const wire::LineState& line, UnixNanos clock, bool is_beside_timely);

/// Whether a line that quotes steadily should have had a further quote for that version.
bool is_overdue(const wire::LineState& line, Version version);
/// If so, since when.
std::optional<UnixNanos> overdue_since(const wire::LineState& line, Version version);

/// Since when all the line's quotes have been refused, if that still goes on at `clock`.
std::optional<UnixNanos> refused_since(const wire::LineState& line, UnixNanos clock);

/// The newest version at or before `time`.
Version version_at(UnixNanos time, const wire::Settings& settings);

/// How old the line's newest quote or heartbeat was when it arrived.
inline Duration lag_of(const wire::LineState& line) { return Duration{line.timing().lag_ns()}; }

/// When that arrived.
inline UnixNanos last_arrival(const wire::LineState& line) {
  return reached_time(line) + lag_of(line);
}

/// Whether the run was opened to send history, and has yet to reach the present.
inline bool is_backfilling(const wire::LineState& line) {
  if (line.has_site()) return line.site().lines().backfilling();
  return line.history() && !line.timing().caught_up();
}

/// Whether the run has ended with nothing but the time of an earlier one.
inline bool has_ended_empty(const wire::LineState& line) {
  return line.ended() && line.reached_ns() == 0 && line.moved_ns() == 0 && !line.has_site();
}

/// Whether the run has sent nothing, and has seen too few versions sealed to be called quiet.
bool is_untried(const wire::LineState& line);

/// Notes that a version was sealed during the run.
void count_seal(wire::LineState& line);

}  // namespace comove
