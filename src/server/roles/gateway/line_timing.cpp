#include "roles/gateway/line_timing.hpp"

#include <algorithm>
#include <cstdint>

#include "market/price_book.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// A run is known once it has sent this many batches, over this much of its own time.
constexpr std::uint32_t kBatchesToKnow = 8;
constexpr Duration kTimeToKnow = 3s;
/// Until then, this is added to every allowance for its delays.
constexpr Duration kCaution = 250ms;
/// A run that sends nothing is given the longest lag for this many versions.
constexpr std::uint32_t kSealsToTry = 3;

/// A delay is expected to exceed its recent peak by half, but by no more than this.
constexpr Duration kMaxHeadroom = 40ms;
/// A peak is remembered for one to two of these periods, and of kSamplesPerPeriod batches.
constexpr Duration kDelayPeriod = 10s;
constexpr Duration kDisorderPeriod = 60s;
constexpr std::uint32_t kSamplesPerPeriod = 16;

/// The usual gap between quotes is a mean over about this much of the line's time.
constexpr Duration kGapMemory = 5s;
/// The next quote may come this much sooner than the usual gap says.
constexpr Duration kGapSlack = 25ms;
/// A line whose usual gap is at most this is busy.
constexpr Duration kBusyGap = 300ms;
/// How long an overdue quote is waited for, on a line that is not known to be busy.
constexpr Duration kPausePatience = 500ms;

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
  return worst + std::min(worst / 2, kMaxHeadroom);
}

bool is_known(const wire::LineTiming& timing) {
  return timing.batches() >= kBatchesToKnow &&
         Duration{timing.newest_ns() - timing.first_ns()} >= kTimeToKnow;
}

Duration caution(const wire::LineTiming& timing) { return is_known(timing) ? 0ms : kCaution; }

/// Each gap counts by the time that it covers, so that a burst of small batches does not hide it.
void learn_gap(wire::LineTiming& timing, UnixNanos oldest, UnixNanos newest) {
  const UnixNanos before = to_time(timing.newest_ns());
  const Duration gap = std::clamp<Duration>(oldest - before, 0s, kGapMemory);
  const Duration memory = std::min(newest - to_time(timing.first_ns()), kGapMemory);
  // In microseconds, so that the product fits.
  const std::int64_t covered_us = std::min(newest - before, memory) / 1us + 1;
  timing.set_gap_ns(timing.gap_ns() +
                    (gap.count() - timing.gap_ns()) * covered_us / (memory / 1us + 1));
}

void learn_from_quotes(wire::LineTiming& timing, const wire::QuotesRecord& record,
                       std::span<const Quote> quotes) {
  const UnixNanos before = to_time(timing.newest_ns());
  UnixNanos newest = before;
  UnixNanos oldest = UnixNanos::max();
  for (const Quote& quote : quotes) {
    newest = std::max(newest, quote.time);
    if (quote.time >= before - kMaxLag) oldest = std::min(oldest, quote.time);
  }
  if (oldest == UnixNanos::max()) return;

  if (timing.batches() == 0) {
    timing.set_first_ns(count(newest));
    // A first batch often holds what piled up while the producer was connecting.
    oldest = newest;
  } else if (newest > before) {
    learn_gap(timing, oldest, newest);
  }
  timing.set_newest_ns(count(newest));
  timing.set_batches(std::min(timing.batches() + 1, kBatchesToKnow));
  note(*timing.mutable_disorder(), before - oldest, newest, kDisorderPeriod);
  // Only a line's newest quotes show that its heartbeats run ahead of it. An older quote that comes
  // behind a heartbeat is a straggler, which the producer chose not to wait for. On a sparse line a
  // straggler can be the newest too, so it takes a second one to be believed.
  if (timing.caught_up() && newest > before) {
    const Duration breach =
        std::chrono::floor<std::chrono::seconds>(to_time(timing.vouched_ns())) - newest;
    const bool recurs = allowance(timing.any_breach()) > 0s;
    note(*timing.mutable_breach(), recurs ? breach : 0s, newest, kDelayPeriod);
    note(*timing.mutable_any_breach(), breach, newest, kDelayPeriod);
  }
  if (!record.held_up()) {
    note(*timing.mutable_delay(), to_time(record.arrived_ns()) - oldest, newest, kDelayPeriod);
  }
}

Duration grace_of(const wire::Settings& settings) {
  return std::chrono::milliseconds{settings.grace_ms()};
}

}  // namespace

void learn(wire::LineTiming& timing, const wire::QuotesRecord& record,
           std::span<const Quote> quotes) {
  // Records of format 1 do not say when they arrived.
  if (record.arrived_ns() == 0) return;
  learn_from_quotes(timing, record, quotes);
  timing.set_vouched_ns(std::max(timing.vouched_ns(), record.heartbeat_ns()));
  if (quotes.empty() && record.heartbeat_ns() == 0) return;
  const std::int64_t newest_ns = std::max(timing.newest_ns(), record.heartbeat_ns());
  timing.set_lag_ns(std::max<std::int64_t>(record.arrived_ns() - newest_ns, 0));
  if (Duration{timing.lag_ns()} <= kMaxLag) timing.set_caught_up(true);
}

wire::LineTiming habits_of(const wire::LineTiming& timing) {
  wire::LineTiming habits;
  if (!timing.caught_up()) return habits;
  *habits.mutable_delay() = timing.delay();
  *habits.mutable_disorder() = timing.disorder();
  return habits;
}

Version version_at(UnixNanos time, const wire::Settings& settings) {
  return first_version(time, {}, wire::step_of(settings)) - wire::step_of(settings);
}

Version version_passed_at(UnixNanos time, const wire::Settings& settings) {
  return version_at(time - grace_of(settings), settings);
}

Version reached_version(const wire::LineState& line, const wire::Settings& settings) {
  if (line.reached_ns() == 0) return {};
  if (line.has_site()) return to_version(line.site().version());
  const UnixNanos reached = to_time(line.reached_ns());
  if (line.ended()) return first_version(reached, {}, wire::step_of(settings));
  return std::max(version_passed_at(reached, settings),
                  version_at(to_time(line.timing().vouched_ns()), settings));
}

Version passed_version(const wire::LineState& line, const wire::Settings& settings) {
  if (line.ended() || line.has_site()) return reached_version(line, settings);
  const wire::LineTiming& timing = line.timing();
  const UnixNanos by_quotes =
      to_time(timing.newest_ns()) - allowance(timing.disorder()) - caution(timing);
  const UnixNanos by_heartbeats = to_time(timing.vouched_ns()) - allowance(timing.breach());
  return std::max(version_passed_at(by_quotes, settings), version_at(by_heartbeats, settings));
}

Duration longest_delay(const wire::LineState& line) {
  const wire::LineTiming& timing = line.timing();
  if (is_untried(line)) return kMaxLag;
  if (timing.batches() == 0) return allowance(timing.delay());
  if (lag_of(line) > kMaxLag) return lag_of(line) + kMaxLag;
  return std::max(allowance(timing.delay()), lag_of(line)) + caution(timing);
}

UnixNanos idle_time(const wire::LineState& line, const wire::Settings& settings, UnixNanos clock,
                    UnixNanos cleared) {
  const wire::LineTiming& timing = line.timing();
  const UnixNanos time = clock - std::max(longest_delay(line), grace_of(settings));
  if (timing.batches() < 2) return time;

  // Silence says nothing past the time at which the next quote was due, until it has lasted.
  const Duration gap{timing.gap_ns()};
  const UnixNanos complete =
      std::max(cleared, to_time(timing.newest_ns()) - allowance(timing.disorder()));
  const UnixNanos due = complete + std::max<Duration>(gap - kGapSlack, 0s);
  const bool is_busy = timing.batches() >= kBatchesToKnow && gap <= kBusyGap;
  const Duration patience = is_busy ? kStallPatience : kPausePatience;
  return time < due + patience ? std::min(time, due) : time;
}

bool is_untried(const wire::LineState& line) {
  return line.reached_ns() == 0 && line.seals() < kSealsToTry;
}

void count_seal(wire::LineState& line) { line.set_seals(std::min(line.seals() + 1, kSealsToTry)); }

}  // namespace comove
