#include "roles/gateway/line_watch.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "roles/gateway/line_timing.hpp"

namespace comove {
namespace {

/// A producer that has not repeated that it is idle for this long may have died.
constexpr Duration kIdleLifetime = 500ms;
/// Quotes that come later than usual may be the start of a burst, which is given this long to end.
constexpr Duration kBurstTime = 50ms;
/// A line that has had a quote refused within this time does not show that it works by being idle.
constexpr Duration kRefusalMemory = 1s;

/// A line is given this long to work off a backlog of the cluster's making.
constexpr Duration kRecoveryTime = 30s;
/// A line gains on the clock if its lag falls by a second in this many.
constexpr int kSlowestGain = 10;
constexpr Duration kJudgingTime = 2s;

std::uint64_t stored_quotes(const wire::LineState& line) { return line.through() - line.refused(); }

}  // namespace

Duration lag_limit(const wire::Settings& settings) {
  return std::max<Duration>(kMaxLag, std::chrono::milliseconds{settings.max_wait_ms()});
}

LineWatch::LineWatch(const wire::LineState& line, Instant now)
    : run_(line.run()),
      stored_(stored_quotes(line)),
      refused_(line.refused()),
      reached_ns_(line.reached_ns()),
      moved_at_(now) {
  // The run began under an earlier leader, and has yet to show that it is still there.
  if (!is_untried(line)) lost_at_ = now;
}

void LineWatch::observe(const wire::LineState& line, const wire::Settings& settings, Instant now,
                        UnixNanos clock) {
  invariant(line.run() == run_, "a watch follows one run");
  invariant(stored_quotes(line) >= stored_ && line.reached_ns() >= reached_ns_,
            "a run never goes back");
  invariant(line.ended() || state_ != State::kEnded, "a run that has ended stays so");
  if (line.refused() != std::exchange(refused_, line.refused())) {
    refused_at_ = now;
    lost_at_ = lost_at_.value_or(now);
  }
  if (stored_quotes(line) != stored_) note_quotes(line, now, clock);
  if (stored_quotes(line) != stored_ || line.reached_ns() != reached_ns_) {
    if (reached_ns_ == 0 && lag_of(line) > kMaxLag) backlog_since_ = now;
    stored_ = stored_quotes(line);
    reached_ns_ = line.reached_ns();
    moved_at_ = now;
    idle_.reset();
    lost_at_.reset();
  }
  state_ = classify(line, settings, now);
  // It has caught up, so whatever delays it from here on is not of the cluster's making.
  if (state_ == State::kTimely) setback_.reset();

  passed_ =
      std::max({passed_, passed_version(line, settings), version_passed_at(cleared_, settings)});
  // After so long a silence, no quote that is out of order is still on its way.
  if (now >= moved_at_ + kStallPatience) {
    passed_ = std::max(passed_, reached_version(line, settings));
  }
  const bool idles = idle_ && state_ != State::kStarting && state_ != State::kEnded;
  passed_idle_ =
      idles ? version_at(idle_time(line, settings, idle_->clock, cleared_), settings) : Version{};
  if (idles) passed_idle_ = std::min(passed_idle_, idle_->until);
}

/// While a line flows as usual, a quote that is older than its longest delay is not coming. On a
/// line with jitter, the clock shows that sooner than the newest quote does.
void LineWatch::note_quotes(const wire::LineState& line, Instant now, UnixNanos clock) {
  const Duration delay = longest_delay(line);
  if (delay > std::exchange(longest_delay_, delay) || delay <= lag_of(line)) delay_grew_at_ = now;
  if (now >= delay_grew_at_ + kBurstTime) {
    cleared_ = std::min(to_time(line.timing().newest_ns()), clock - delay);
  }
}

void LineWatch::note_idle(Instant now, UnixNanos clock) {
  idle_ = {now, clock};
  if (now > refused_at_ + kRefusalMemory) lost_at_.reset();
}

void LineWatch::note_heard(Instant now, UnixNanos clock, Version empty_until) {
  lost_at_.reset();
  if (empty_until > passed_) {
    idle_ = {now, clock, empty_until};
  } else {
    idle_.reset();
    moved_at_ = now;
  }
}

void LineWatch::note_held_up(const wire::LineState& line, Instant now) {
  if (state_ != State::kBehind || line.misses() > 0) return;
  // Pushing back during a recovery does not start another, or a line that is too fast for the
  // cluster would hold the others for ever.
  if (!setback_ || now >= setback_->at + 2 * kRecoveryTime) setback_ = {now, lag_of(line)};
}

bool LineWatch::is_recovering(const wire::LineState& line, Instant now) const {
  return setback_ && now < setback_->at + kRecoveryTime && setback_->has_shrunk(line, now);
}

void LineWatch::note_live(const wire::LineState& line, Instant now) {
  if (!live_lag_) {
    // An earlier leader may have judged it already.
    is_delayed_ = line.misses() > 0;
  } else if (now >= live_lag_->at + kJudgingTime) {
    is_delayed_ = !live_lag_->has_shrunk(line, now);
  } else {
    return;
  }
  live_lag_ = {now, lag_of(line)};
}

bool LineWatch::Lag::has_shrunk(const wire::LineState& line, Instant now) const {
  return lag_of(line) < lag - (now - at) / kSlowestGain;
}

bool LineWatch::is_idle(Instant now) const { return idle_ && now <= idle_->at + kIdleLifetime; }

LineWatch::State LineWatch::classify(const wire::LineState& line, const wire::Settings& settings,
                                     Instant now) const {
  if (line.run() == 0) return State::kAwaited;
  if (line.ended()) return State::kEnded;
  // A producer says that it is idle only once its history is over.
  if (is_backfilling(line) && !idle_ && !is_delayed_) return State::kBackfilling;
  if (is_untried(line) && now < moved_at_ + kStallPatience) return State::kStarting;
  return lag_of(line) <= lag_limit(settings) ? State::kTimely : State::kBehind;
}

}  // namespace comove
