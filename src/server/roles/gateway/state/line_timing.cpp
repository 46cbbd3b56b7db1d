#include "roles/gateway/state/line_timing.hpp"

#include <algorithm>
#include <cstdint>

#include "market/price_table.hpp"
#include "roles/gateway/state/line_time.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// A run is known once it has sent this many batches, over twice kMaxLag of its own time.
constexpr std::uint32_t kBatchesToKnow = 8;
/// A run that sends nothing is given the longest lag for this many versions.
constexpr std::uint32_t kSealsToTry = 3;
/// A peak is remembered for at least this many batches.
constexpr std::uint32_t kSamplesPerPeriod = 16;

void note(wire::RecentPeak& peak, Duration value, UnixNanos time, Duration period) {
  if (peak.samples() >= kSamplesPerPeriod && time >= to_time(peak.since_ns()) + period) {
    peak.set_previous_ns(peak.current_ns());
    peak.clear_current_ns();
    peak.clear_samples();
  }
  if (peak.samples() == 0) peak.set_since_ns(count(time));
  peak.set_samples(std::min(peak.samples() + 1, kSamplesPerPeriod));
  if (value <= kMaxLag) peak.set_current_ns(std::max(peak.current_ns(), value.count()));
}

Duration allowance(const wire::RecentPeak& peak) {
  const Duration worst{std::max(peak.current_ns(), peak.previous_ns())};
  return worst + std::min(worst / 2, kMargin);
}

bool is_known(const wire::LineTiming& timing) {
  return timing.batches() >= kBatchesToKnow &&
         Duration{timing.newest_ns() - timing.first_ns()} >= 2 * kMaxLag;
}

Duration caution(const wire::LineTiming& timing) { return is_known(timing) ? 0ms : kCaution; }

/// Whether the run's producer passes quotes on as they come, and does not send history.
bool is_live(const wire::LineState& line) { return !is_backfilling(line) || line.timing().live(); }

/// Whether the line's lag says when its next quotes are stamped.
bool is_paced(const wire::LineState& line) { return is_live(line) && is_known(line.timing()); }

bool is_busy(const wire::LineTiming& timing) {
  return timing.batches() >= kBatchesToKnow && Duration{timing.gap_ns()} <= kHiccup;
}

/// The usual gap of a line that quotes steadily. A new run goes by the last until it shows its own.
std::optional<Duration> steady_gap(const wire::LineTiming& timing) {
  const bool is_own = timing.batches() >= kBatchesToKnow;
  const Duration gap{is_own ? timing.gap_ns() : timing.steady_gap_ns()};
  return (is_own || gap > 0s) && gap <= kMaxLag ? std::optional{gap} : std::nullopt;
}

/// Whether a busy line was timely until its last burst, so that its lag shows only one hold-up.
bool was_held_up(const wire::LineState& line) {
  const wire::LineTiming& timing = line.timing();
  return timing.fell_behind_ns() != 0 && is_busy(timing) &&
         last_arrival(line) <= to_time(timing.fell_behind_ns()) + kMaxLag;
}

/// Whether all that a line has shown is one batch of history that was a little old. Its age may be
/// only how long the producer took to start.
bool has_one_old_batch(const wire::LineState& line) {
  const wire::LineTiming& timing = line.timing();
  return line.history() && timing.batches() == 1 && timing.delay().samples() <= 1 &&
         timing.vouched_ns() == 0 && lag_of(line) > kCaution;
}

/// Whether the run has sent only old quotes, and not at the pace of the clock. Its source may have
/// been quiet since, or may be delayed.
bool has_only_backlog(const wire::LineState& line) {
  return !line.has_site() && (is_backfilling(line) || has_one_old_batch(line)) &&
         line.moves() > 0 && !line.timing().keeps_pace();
}

/// Whether a run of history has had nothing to send, and has only its lag from an earlier run,
/// which did not keep pace with the clock. That is the age of a backlog too.
bool has_inherited_backlog(const wire::LineState& line) {
  return !line.has_site() && line.history() && line.moves() == 0 && lag_of(line) > kMaxLag &&
         !line.timing().keeps_pace();
}

/// A line that flows will soon confirm a leap that is real, so it can afford to be strict. History
/// leaps all the time, and two quotes that agree are enough. Bars that have been coming at the pace
/// of the clock need a later batch, which would refute the leap if it were wrong.
Scrutiny scrutiny_of(const wire::LineState& line, UnixNanos arrived) {
  if (!is_paced(line) || Duration{line.timing().gap_ns()} > kMaxLag) {
    return {arrived, kMaxLag, {}, is_live(line) && line.timing().keeps_pace() ? kMaxLag : 0s};
  }
  return {arrived, kCaution + allowance(line.timing().disorder()), kCaution};
}

/// How long after its time a quote of the line may still arrive.
Duration longest_delay(const wire::LineState& line) {
  const wire::LineTiming& timing = line.timing();
  if (lag_of(line) > kMaxLag) return lag_of(line) + kMaxLag;
  if (is_untried(line)) return kMaxLag;
  if (timing.batches() == 0) return allowance(timing.delay());
  return std::max(allowance(timing.delay()), lag_of(line)) + caution(timing);
}

/// Each gap counts by the time that it covers, so that a burst of small batches does not hide it.
void learn_gap(wire::LineTiming& timing, const Span& span) {
  const auto [before, oldest, newest] = span;
  const Duration gap = std::clamp<Duration>(oldest - before, 0s, kHistoryPatience);
  const Duration memory = std::min(newest - to_time(timing.first_ns()), kHistoryPatience);
  // In microseconds, so that the product fits.
  const std::int64_t covered_us = std::min(newest - before, memory) / 1us + 1;
  timing.set_gap_ns(timing.gap_ns() +
                    (gap.count() - timing.gap_ns()) * covered_us / (memory / 1us + 1));
}

void learn_habits(wire::LineTiming& timing, const wire::QuotesRecord& record, Span span) {
  if (timing.batches() == 0) {
    timing.set_first_ns(count(span.newest));
    // A first batch often holds what piled up while the producer was connecting.
    span.before = span.oldest = span.newest;
  }
  const auto [before, oldest, newest] = span;
  if (newest > before) learn_gap(timing, span);
  timing.set_batches(std::min(timing.batches() + 1, kBatchesToKnow));
  note(*timing.mutable_disorder(), before - oldest, newest, kLongMemory);
  // Only a line's newest quotes show that its heartbeats run ahead of it. An older quote that comes
  // behind a heartbeat is a straggler, which the producer chose not to wait for. On a sparse line a
  // straggler can be the newest too, so it takes a second one to be believed.
  if (timing.caught_up() && newest > before) {
    const Duration breach =
        std::chrono::floor<std::chrono::seconds>(to_time(timing.vouched_ns())) - newest;
    const bool recurs = allowance(timing.any_breach()) > 0s;
    note(*timing.mutable_breach(), recurs ? breach : 0s, newest, kShortMemory);
    note(*timing.mutable_any_breach(), breach, newest, kShortMemory);
  }
  if (!record.held_up()) {
    note(*timing.mutable_delay(), to_time(record.arrived_ns()) - oldest, newest, kShortMemory);
  }
}

/// While a line flows as usual, a quote that is older than its longest delay is not coming. On a
/// line with jitter, the clock shows that sooner than the newest quote does. Quotes that come later
/// than usual, or after a pause, may be the start of a burst, which is given kMargin to end.
void learn_clearance(wire::LineState& line, Duration delay_before, UnixNanos arrived,
                     UnixNanos oldest) {
  wire::LineTiming& timing = *line.mutable_timing();
  const Duration delay = longest_delay(line);
  const bool follows_a_pause =
      arrived > to_time(timing.arrived_ns() + 2 * timing.gap_ns()) + kMargin;
  timing.set_arrived_ns(count(arrived));
  if (follows_a_pause || delay > delay_before || delay <= lag_of(line) ||
      delay < arrived - oldest) {
    timing.set_delay_grew_ns(count(arrived));
  }
  if (arrived < to_time(timing.delay_grew_ns()) + kMargin) return;
  const std::int64_t cleared_ns = std::min(timing.newest_ns(), count(arrived - delay));
  timing.set_cleared_ns(std::max(timing.cleared_ns(), cleared_ns));
}

/// The lag of history falls as fast as its time moves, and that of a live source stays.
void learn_pace(wire::LineTiming& timing, UnixNanos newest) {
  const Duration moved = newest - to_time(timing.stretch_from_ns());
  if (std::chrono::abs(moved) <= kMaxLag / 2) return;
  if (timing.stretch_from_ns() != 0) {
    const Duration change{timing.lag_ns() - timing.stretch_lag_ns()};
    timing.set_keeps_pace(std::chrono::abs(change) < moved / 2);
  }
  timing.set_stretch_from_ns(count(newest));
  timing.set_stretch_lag_ns(timing.lag_ns());
}

void learn_from_move(wire::LineState& line, const wire::QuotesRecord& record,
                     const QuoteBatch& quotes) {
  wire::LineTiming& timing = *line.mutable_timing();
  const UnixNanos arrived = to_time(record.arrived_ns());
  const Duration delay_before = line.moves() == 0 ? 0s : longest_delay(line);
  const std::int64_t newest_before_ns = timing.newest_ns();
  const Span span = advance(timing, quotes, scrutiny_of(line, arrived));
  if (!span.is_empty()) learn_habits(timing, record, span);
  if (record.heartbeat_ns() != 0) {
    timing.set_vouched_ns(std::max(timing.vouched_ns(), record.heartbeat_ns()));
    settle(timing);
  }
  // Neither a straggler nor a leap says how far behind the line is.
  if (timing.newest_ns() != newest_before_ns || record.heartbeat_ns() != 0) {
    const UnixNanos newest = to_time(std::max(timing.newest_ns(), record.heartbeat_ns()));
    const bool was_timely = timing.caught_up() && lag_of(line) <= kMaxLag;
    timing.set_lag_ns(std::max<Duration>(arrived - newest, 0s).count());
    learn_pace(timing, newest);
    if (lag_of(line) <= kMaxLag) {
      timing.set_caught_up(true);
      timing.clear_fell_behind_ns();
    } else if (was_timely) {
      timing.set_fell_behind_ns(record.arrived_ns());
    }
  }
  // A short history may reach the present within its first batch.
  // Twins that come back keep their run, and may bring a backlog as a new run does.
  const bool has_history = (line.history() || record.twin().starts()) && !quotes.empty();
  const UnixNanos from = has_history ? quotes.times().first : to_time(record.reached_ns());
  const bool starts = line.moves() == 0 || record.twin().starts();
  if (starts && arrived - from > kMaxLag) timing.set_backlog_ns(record.arrived_ns());
  if (!span.is_empty()) learn_clearance(line, delay_before, arrived, span.oldest);
  line.set_moves(line.moves() + 1);
  line.clear_refused_until_ns();
}

/// No later quote can confirm a leap now, and a file would give its window too. Only on a paced
/// line does a quote that was refuted stay so, since the line's next run goes on from its real
/// time.
void believe_the_rest(wire::LineState& line) {
  wire::LineTiming& timing = *line.mutable_timing();
  if (is_paced(line) && timing.leap_ns() == 0) return;
  timing.set_newest_ns(std::max({timing.newest_ns(), timing.leap_ns(), line.reached_ns()}));
  timing.clear_leap_ns();
}

Duration grace_of(const wire::Settings& settings) {
  return std::chrono::milliseconds{settings.grace_ms()};
}

/// The newest version that quotes pass by reaching `time`: it must be `grace_ms` beyond it.
Version version_passed_at(UnixNanos time, const wire::Settings& settings) {
  return version_at(time - grace_of(settings), settings);
}

/// The time before which the line's quotes show that no more are to come.
UnixNanos complete_time(const wire::LineTiming& timing, Duration extra) {
  return std::max(to_time(timing.cleared_ns()),
                  to_time(timing.newest_ns()) - allowance(timing.disorder()) - extra);
}

UnixNanos next_quote_due(const wire::LineTiming& timing, Duration gap) {
  return complete_time(timing, 0s) + gap - std::min(gap / 4, kMargin);
}

}  // namespace

void learn(wire::LineState& line, const wire::QuotesRecord& record, const QuoteBatch& quotes) {
  wire::LineTiming& timing = *line.mutable_timing();
  if (record.arrived_ns() == 0) {
    // Records of format 1 do not say when they arrived.
    return timing.set_newest_ns(std::max(timing.newest_ns(), record.reached_ns()));
  }
  // A run of twins that began with history may come back with more.
  if (record.twin().starts() && line.history()) {
    timing.clear_caught_up();
    timing.clear_live();
  }
  if (record.live()) timing.set_live(true);
  if (!quotes.empty() || record.heartbeat_ns() != 0) {
    learn_from_move(line, record, quotes);
  } else if (!record.refusals().empty()) {
    if (!refused_since(line, to_time(record.arrived_ns()))) {
      line.set_refused_from_ns(record.arrived_ns());
    }
    line.set_refused_until_ns(record.arrived_ns());
  }
  if (record.ends() && !record.moved()) believe_the_rest(line);
}

wire::LineTiming legacy_of(const wire::LineState& line) {
  const wire::LineTiming& timing = line.timing();
  wire::LineTiming legacy;
  legacy.set_newest_ns(timing.newest_ns());
  legacy.set_vouched_ns(timing.vouched_ns());
  legacy.set_leap_ns(timing.leap_ns());
  legacy.set_leap_lag_ns(timing.leap_lag_ns());
  // How far history had come says nothing of how the line's quotes arrive.
  if (line.moves() > 0 && !is_live(line)) return legacy;
  legacy.set_lag_ns(was_held_up(line) ? allowance(timing.delay()).count() : timing.lag_ns());
  legacy.set_keeps_pace(timing.keeps_pace());
  if (const auto gap = steady_gap(timing)) legacy.set_steady_gap_ns(std::max(*gap, 1ns).count());
  *legacy.mutable_delay() = timing.delay();
  *legacy.mutable_disorder() = timing.disorder();
  return legacy;
}

std::optional<UnixNanos> refused_since(const wire::LineState& line, UnixNanos clock) {
  if (clock > to_time(line.refused_until_ns()) + kMaxLag) return std::nullopt;
  return to_time(line.refused_from_ns());
}

Version version_at(UnixNanos time, const wire::Settings& settings) {
  return first_version(time, {}, wire::step_of(settings)) - wire::step_of(settings);
}

Duration disorder_of(const wire::LineState& line) {
  return allowance(line.timing().disorder()) + caution(line.timing());
}

Duration usual_delay(const wire::LineState& line) { return allowance(line.timing().delay()); }

Version reached_version(const wire::LineState& line, const wire::Settings& settings) {
  if (line.has_site()) return to_version(line.site().version());
  if (reached_time(line) == UnixNanos{}) return {};
  // A line that went on in another log took the rest of its last window with it.
  if (line.ended() && (line.moved_ns() == 0 || line.reached_ns() != 0))
    return first_version(reached_time(line), {}, wire::step_of(settings));
  return std::max(version_passed_at(to_time(line.timing().newest_ns()), settings),
                  version_at(to_time(line.timing().vouched_ns()), settings));
}

Version passed_version(const wire::LineState& line, const wire::Settings& settings) {
  if (line.ended() || line.has_site()) return reached_version(line, settings);
  const wire::LineTiming& timing = line.timing();
  // A heartbeat is a promise, and needs no grace.
  return std::max(version_passed_at(complete_time(timing, caution(timing)), settings),
                  version_at(to_time(timing.vouched_ns()) - allowance(timing.breach()), settings));
}

bool has_outlived_its_lag(const wire::LineState& line, UnixNanos clock, bool is_beside_timely) {
  const bool is_of_backlog = has_only_backlog(line) || has_inherited_backlog(line);
  return (was_held_up(line) || (is_of_backlog && is_beside_timely)) &&
         clock >= last_arrival(line) + kStallPatience;
}

UnixNanos idle_time(const wire::LineState& line, const wire::Settings& settings, UnixNanos clock,
                    bool is_lag_outlived) {
  const wire::LineTiming& timing = line.timing();
  const Duration usual = has_one_old_batch(line) ? 0s : allowance(timing.delay());
  const Duration delay = is_lag_outlived ? usual : longest_delay(line);
  const UnixNanos time = clock - std::max(delay, grace_of(settings));
  if (timing.batches() < 2) return time;

  // Silence says nothing past the time at which the next quote was due, until it has lasted.
  const UnixNanos due = next_quote_due(timing, Duration{timing.gap_ns()});
  return time < due + (is_busy(timing) ? kStallPatience : kHiccup) ? std::min(time, due) : time;
}

bool is_overdue(const wire::LineState& line, Version version) {
  return overdue_since(line, version).has_value();
}

std::optional<UnixNanos> overdue_since(const wire::LineState& line, Version version) {
  // A new run may have come back with later quotes, which are yet to be believed.
  if (line.timing().batches() < kBatchesToKnow && to_time(line.reached_ns()) >= version) {
    return std::nullopt;
  }
  if (has_only_backlog(line) && line.timing().newest_ns() != 0) {
    const UnixNanos reached = std::max(reached_time(line), to_time(line.reached_ns()));
    if (reached < version) return reached;
  }
  const std::optional<Duration> gap = steady_gap(line.timing());
  if (!gap) return std::nullopt;
  const UnixNanos due = std::max(reached_time(line), next_quote_due(line.timing(), *gap));
  return due < version ? std::optional(due) : std::nullopt;
}

bool is_untried(const wire::LineState& line) {
  return line.reached_ns() == 0 && line.seals() < kSealsToTry;
}

void count_seal(wire::LineState& line) { line.set_seals(std::min(line.seals() + 1, kSealsToTry)); }

}  // namespace comove
