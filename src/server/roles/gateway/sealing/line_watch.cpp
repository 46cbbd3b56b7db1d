#include "roles/gateway/sealing/line_watch.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "roles/gateway/state/line_timing.hpp"

namespace comove {
namespace {

/// A line gains on the clock if its lag falls by a second in this many.
constexpr int kSlowestGain = 10;

}  // namespace

Duration lag_limit(const wire::Settings& settings) {
  return std::max<Duration>(kMaxLag, std::chrono::milliseconds{settings.max_wait_ms()});
}

LineWatch::LineWatch(const wire::LineState& line, Instant now)
    : run_(line.run()),
      moves_(line.moves()),
      moved_at_(now),
      tried_since_(now),
      mark_{now, lag_of(line)},
      // History is taken to gain, unless an earlier leader has found otherwise.
      is_gaining_(is_backfilling(line) && line.misses() == 0) {
  // The run began under an earlier leader, and has yet to show that it is still there.
  if (!is_untried(line)) closed_at_ = now;
}

void LineWatch::observe(const wire::LineState& line, const wire::Settings& settings, Instant now) {
  invariant(line.run() == run_ && line.moves() >= moves_, "a watch follows one run forwards");
  if (std::exchange(moves_, line.moves()) != line.moves()) {
    if (woke_at_ && now >= *woke_at_ + kCaution) woke_at_.reset();
    note_sign_of_life(now);
    moved_at_ = now;
    idle_.reset();
    closed_at_.reset();
    holds_ = 0;
    is_said_timely_ = is_beside_timely_ = false;
    measure_gain(line, settings, now);
    credit_.note_lag(lag_of(line), now);
  }
  excused_lag_ = credit_.at(now);
  state_ = classify(line, settings, now);

  // After a long silence, no quote that is out of order is still on its way, unless it is the
  // producer that stands still.
  const bool is_silent = idle_ && idle_->at >= moved_at_ + kStallPatience;
  passed_ = is_silent ? reached_version(line, settings) : passed_version(line, settings);
  if (idle_ && state_ != State::kStarting && state_ != State::kEnded) {
    const UnixNanos time = idle_time(line, settings, idle_->clock, is_lag_outlived(line));
    const Version by_idling = version_at(time, settings);
    passed_ = std::max(passed_, std::min(by_idling, idle_->until));
  }
}

/// A producer or a leader that wakes from a pause may see `idle` before the quotes that piled up.
void LineWatch::note_sign_of_life(Instant now) {
  if (!woke_at_ && alive_at_ && now > *alive_at_ + kHiccup) woke_at_ = now;
  alive_at_ = now;
}

void LineWatch::note_idle(Instant now, UnixNanos clock) {
  note_sign_of_life(now);
  if (woke_at_ && now >= *woke_at_ + kCaution) woke_at_.reset();
  if (!woke_at_) idle_ = {now, clock};
  closed_at_.reset();
  holds_ = 0;
}

void LineWatch::note_closed(Instant now) {
  closed_at_ = closed_at_.value_or(now);
  is_opened_ = false;
  holds_ = std::numeric_limits<std::size_t>::max();
}

void LineWatch::note_held_up(Instant now, std::size_t turns) {
  if (holds_ >= turns) return;
  ++holds_;
  held_until_ = now;
}

void LineWatch::succeed(const LineWatch& earlier) {
  // The new run may bring what the earlier one could not deliver.
  credit_ = earlier.credit_;
  const bool was_running = earlier.state_ != State::kAwaited && earlier.state_ != State::kEnded;
  if (!was_running || earlier.moves_ != 0) return;
  const bool was_brief = moved_at_ < earlier.moved_at_ + kStallPatience + kMaxLag;
  if (was_brief || !earlier.idle_) tried_since_ = earlier.tried_since_;
  if (!earlier.idle_) moved_at_ = earlier.moved_at_;
}

void LineWatch::note_heard(const wire::LineState& site, Instant now, UnixNanos clock,
                           Version empty_until) {
  closed_at_.reset();
  holds_ = 0;
  if (empty_until > to_version(site.reached_ns() == 0 ? 0 : site.site().version())) {
    idle_ = {now, clock, empty_until};
  } else {
    idle_.reset();
    moved_at_ = now;
  }
}

bool LineWatch::is_lag_outlived(const wire::LineState& line) const {
  return idle_ && has_outlived_its_lag(line, idle_->clock, is_beside_timely_);
}

bool LineWatch::is_idle(Instant now) const { return idle_ && now <= idle_->at + kHiccup; }

/// History gains hours in a moment, so it is judged one stretch at a time, from when its producer
/// says that it is over. Any other line is judged against its worst lag since it was timely.
void LineWatch::measure_gain(const wire::LineState& line, const wire::Settings& settings,
                             Instant now) {
  const Mark present{now, lag_of(line)};
  if (!is_backfilling(line)) {
    if (present.lag <= lag_limit(settings) || present.lag >= mark_.lag) mark_ = present;
    is_gaining_ = mark_.is_beaten_by(present);
  } else if (!line.timing().live()) {
    mark_ = present;
  } else if (now >= mark_.at + kMaxLag) {
    is_gaining_ = std::exchange(mark_, present).is_beaten_by(present);
  }
}

bool LineWatch::Mark::is_beaten_by(const Mark& later) const {
  return later.lag < lag - (later.at - at) / kSlowestGain;
}

LineWatch::State LineWatch::classify(const wire::LineState& line, const wire::Settings& settings,
                                     Instant now) const {
  if (line.run() == 0) return State::kAwaited;
  if (line.ended()) return State::kEnded;
  // A source that is behind for good never catches up. Its history is over once it is idle, or its
  // producer says so and it has stopped gaining: a pipe of history can run dry for a moment too.
  if (is_backfilling(line) && !idle_ && (!line.timing().live() || is_gaining_) &&
      (!retires_ || moves_ > 0)) {
    return State::kBackfilling;
  }
  if (is_untried(line) && now < tried_since_ + kStallPatience) return State::kStarting;
  if (lag_of(line) <= lag_limit(settings) || is_said_timely_) return State::kTimely;
  if (is_lag_outlived(line)) return State::kTimely;
  // A client says that it is idle between any two batches, so only a lasting pause ends a recovery.
  const bool has_stopped = idle_ && now > moved_at_ + lag_limit(settings);
  return is_gaining_ && !has_stopped && line.misses() == 0 ? State::kRecovering : State::kBehind;
}

}  // namespace comove
