#include "farm/schedule.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove {
namespace {

/// Keeps the sums of readings from overflowing.
Instant to_instant(std::int64_t reading_ns) {
  constexpr std::int64_t kLimit = std::int64_t{1} << 61;
  if (reading_ns < -kLimit || reading_ns > kLimit) throw Error("{} is not a time", reading_ns);
  return Instant{Duration{reading_ns}};
}

}  // namespace

Work judge_work(const Tuning& tuning, std::int64_t instruments) {
  const std::int64_t size =
      std::max(std::clamp<std::int64_t>(instruments, 4000, 12'000), instruments * 3 / 10);
  return tuning.search_budget / 1ns * size / 4000;
}

Work early_work(const Tuning& tuning, std::int64_t instruments) {
  return judge_work(tuning, std::min<std::int64_t>(instruments, 12'000));
}

bool is_sealed_late(const wire::Step& step) {
  return to_time(step.sealed_at_ns()) - to_version(step.version()) >= 1s;
}

void Cadence::observe(Instant now) {
  if (last_) interval_before_ = std::exchange(interval_, now - *last_);
  last_ = now;
}

Duration Cadence::period() const {
  const Duration usual = std::min({interval_, interval_before_, kLongest});
  return std::clamp(2 * usual - interval_, usual / 2, usual);
}

Duration period_left(Duration period, Duration lag) {
  const Duration until_reports = period * 3 / 4 - lag;
  return std::min(period, std::max(2 * until_reports, kLeastLivePeriod));
}

Duration report_time(const wire::GraphUpdate& update) {
  return std::min<Duration>(update.period_ms() * 1ms, Cadence::kLongest) / 2;
}

void ParentClock::observe(std::int64_t sent_ns, Instant now) {
  offsets_.push_back(now - to_instant(sent_ns));
  if (offsets_.size() > kSamples) offsets_.pop_front();
}

Instant ParentClock::translate(std::int64_t parent_ns, Instant now) const {
  return std::min(now, to_instant(parent_ns) + std::ranges::min(offsets_));
}

}  // namespace comove
