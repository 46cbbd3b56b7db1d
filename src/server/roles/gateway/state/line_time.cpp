#include "roles/gateway/state/line_time.hpp"

#include <algorithm>
#include <cstdint>
#include <span>

#include "roles/gateway/state/line_limits.hpp"

namespace comove {
namespace {

constexpr std::uint32_t kWitnessesToSettle = 2;

class Walk {
 public:
  Walk(wire::LineTiming& timing, const Scrutiny& scrutiny)
      : timing_(timing),
        scrutiny_(scrutiny),
        stride_(Duration{timing.gap_ns()} + scrutiny.tolerance),
        span_{.before = to_time(timing.newest_ns()), .newest = span_.before},
        horizon_(std::max(span_.newest, to_time(timing.vouched_ns())) + stride_) {
    if (timing.lag_ns() != 0 || timing.batches() != 0) expect_lag(Duration{timing.lag_ns()});
  }

  Span through(const QuoteBatch& batch) {
    if (!batch.empty()) {
      const BatchTimes& times = batch.times();
      judge(times.first);
      if (believes_all(times)) {
        believe(times.oldest, span_, horizon_);
        believe(times.newest, span_, horizon_);
      } else {
        one_by_one(batch.quotes().subspan(1));
      }
    }
    timing_.set_newest_ns(count(span_.newest));
    return span_;
  }

 private:
  /// Once the first quote is believed, each quote takes the horizon a stride beyond itself.
  bool believes_all(const BatchTimes& times) const {
    return is_settled() && times.oldest >= span_.before - kMaxLag &&
           times.first + stride_ <= horizon_ && times.longest_jump <= stride_;
  }

  void one_by_one(std::span<const Quote> quotes) {
    for (auto next = quotes.begin(); next != quotes.end();) {
      if (is_settled()) {
        // Nearly all quotes go this way. The copies stay in registers.
        Span span = span_;
        UnixNanos horizon = horizon_;
        for (; next != quotes.end() && next->time <= horizon; ++next) {
          believe(next->time, span, horizon);
        }
        span_ = span;
        horizon_ = horizon;
      }
      if (next != quotes.end()) judge((next++)->time);
    }
  }

  bool is_settled() const { return !is_tentative() && !is_leaping(); }
  bool is_tentative() const { return timing_.witnesses() < kWitnessesToSettle; }
  bool is_leaping() const { return timing_.leap_ns() != 0; }

  void expect_lag(Duration lag) {
    by_clock_ = scrutiny_.arrived - lag + scrutiny_.tolerance;
    stood_at_ = span_.newest;
  }

  /// The clock explains a jump only from where the line stood. If a quote has gone on from there,
  /// the line was held up and not quiet, and this batch is its backlog.
  bool is_leap(UnixNanos time) const {
    return time > horizon_ && (time > by_clock_ || span_.newest != stood_at_);
  }

  void believe(UnixNanos time, Span& span, UnixNanos& horizon) const {
    span.newest = std::max(span.newest, time);
    horizon = std::max(horizon, time + stride_);
    if (time >= span.before - kMaxLag) span.oldest = std::min(span.oldest, time);
  }

  void judge(UnixNanos time) {
    const bool has_no_pace = timing_.witnesses() == 0 && timing_.lag_ns() == 0;
    if (is_tentative() && time < span_.newest - kMaxLag) {
      start_again(time);
    } else if (is_leap(time) && !has_no_pace) {
      if (is_leaping()) weigh_leap(time);
      if (is_leap(time)) return hold_as_leap(time);
    }
    timing_.clear_leap_ns();
    timing_.set_witnesses(std::min(timing_.witnesses() + 1, kWitnessesToSettle));
    believe(time, span_, horizon_);
  }

  void start_again(UnixNanos time) {
    span_ = {.before = time, .newest = time};
    horizon_ = by_clock_ = time;
    timing_.clear_witnesses();
    timing_.clear_batches();
    timing_.clear_vouched_ns();
    timing_.clear_cleared_ns();
  }

  /// `time` is beyond the horizon too. The earlier of the two has the other for a witness.
  void weigh_leap(UnixNanos time) {
    const UnixNanos leap = to_time(timing_.leap_ns());
    if (scrutiny_.confirmation > 0s && time < leap + scrutiny_.confirmation) return;
    const Duration leap_lag{timing_.leap_lag_ns()};
    if (leap_lag < Duration{timing_.lag_ns()} - scrutiny_.tolerance && scrutiny_.quarantine > 0s &&
        scrutiny_.arrived < leap + leap_lag + scrutiny_.quarantine) {
      return;
    }
    believe(std::min(leap, time), span_, horizon_);
    if (leap <= time) expect_lag(leap_lag);
    timing_.clear_leap_ns();
    settle(timing_);
  }

  void hold_as_leap(UnixNanos time) {
    if (is_leaping() && to_time(timing_.leap_ns()) <= time) return;
    timing_.set_leap_ns(count(time));
    timing_.set_leap_lag_ns((scrutiny_.arrived - time).count());
  }

  wire::LineTiming& timing_;
  Scrutiny scrutiny_;
  Duration stride_;
  Span span_;
  UnixNanos horizon_;   ///< How far the line's usual gap explains a quote.
  UnixNanos by_clock_;  ///< How far its lag does, while its time is `stood_at_`.
  UnixNanos stood_at_;
};

}  // namespace

Span advance(wire::LineTiming& timing, const QuoteBatch& batch, const Scrutiny& scrutiny) {
  return Walk{timing, scrutiny}.through(batch);
}

void settle(wire::LineTiming& timing) { timing.set_witnesses(kWitnessesToSettle); }

}  // namespace comove
