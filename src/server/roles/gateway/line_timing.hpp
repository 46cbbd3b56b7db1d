// What the ledger learns of how a line's quotes arrive, and how far the line's own time has
// therefore come. A line's own time is the time before which no more of its quotes are expected.
#pragma once

#include <span>

#include "base/quote.hpp"
#include "comove/record.pb.h"

namespace comove {

/// A line that is no further behind the clock than this is timely, and windows wait for it. It is
/// also the most disorder that is learnt: a quote that is further out of order is a straggler.
inline constexpr Duration kMaxLag = 1500ms;

/// For this long, the silence of a busy line is taken for a stall that will end in a burst.
inline constexpr Duration kStallPatience = 4s;

/// Learns from one stored batch.
void learn(wire::LineTiming& timing, const wire::QuotesRecord& record,
           std::span<const Quote> quotes);

/// What a new run of a line inherits from the last.
wire::LineTiming habits_of(const wire::LineTiming& timing);

/// The newest version that the quotes and heartbeats of a line show it to have passed, or 0.
Version passed_version(const wire::LineState& line, const wire::Settings& settings);

/// The same, without allowing for quotes that are yet to come out of order.
Version reached_version(const wire::LineState& line, const wire::Settings& settings);

/// How long after its time a quote of the line may still arrive.
Duration longest_delay(const wire::LineState& line);

/// The line's own time if its producer holds no quote at `clock`. `cleared` is its own time as of
/// its last batch, if the caller knows a later one than the quotes alone show.
UnixNanos idle_time(const wire::LineState& line, const wire::Settings& settings, UnixNanos clock,
                    UnixNanos cleared);

/// The newest version that a line passes by reaching `time`: it must be `grace_ms` beyond it.
Version version_passed_at(UnixNanos time, const wire::Settings& settings);

/// The newest version at or before `time`.
Version version_at(UnixNanos time, const wire::Settings& settings);

/// How old the line's newest quote or heartbeat was when it arrived.
inline Duration lag_of(const wire::LineState& line) { return Duration{line.timing().lag_ns()}; }

/// Whether the run was opened to send history, and has yet to reach the present.
inline bool is_backfilling(const wire::LineState& line) {
  if (line.has_site()) return line.site().lines().backfilling();
  return line.history() && !line.timing().caught_up();
}

/// Whether the run has sent nothing, and has seen too few versions sealed to be called quiet.
bool is_untried(const wire::LineState& line);

/// Notes that a version was sealed during the run.
void count_seal(wire::LineState& line);

}  // namespace comove
