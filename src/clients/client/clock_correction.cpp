#include "client/clock_correction.hpp"

#include <algorithm>

namespace comove {

Clocks Clocks::read(const Env& env) {
  while (true) {
    const Clocks clocks{env.now(), env.wall_clock()};
    // A thread that is held up between the two must not take that for a step.
    if (env.now() - clocks.steady < ClockCorrection::kTolerance / 2) return clocks;
  }
}

std::optional<wire::ClockCheck> ClockCorrection::ask(Clocks now) {
  note_step(now);
  if (now.steady < due_at_) return std::nullopt;
  due_at_ = now.steady + kPeriod;
  return question(now);
}

wire::ClockCheck ClockCorrection::question(Clocks now) {
  note_step(now);
  wire::ClockCheck check;
  check.set_asked_ns(count(now.wall));
  check.set_error_ms(-correction_ / 1ms);
  return check;
}

void ClockCorrection::take(const wire::ClockCheck& answer, Clocks now) {
  note_step(now);
  const UnixNanos asked_at = to_time(answer.asked_ns());
  const Duration least = to_time(answer.earliest_ns()) - now.wall;
  const Duration most = to_time(answer.latest_ns()) - asked_at;
  if (asked_at < stepped_at_ || least > most) return;  // Our clock was set meanwhile.
  const auto fits = [&](Duration each) {
    return least - kTolerance <= each && each <= most + kTolerance;
  };
  if (!fits(correction_)) correction_ = fits(0s) ? 0s : std::clamp(correction_, least, most);
  is_known_ = true;
}

Duration ClockCorrection::get(Clocks now) const {
  return correction_ - (is_known_ ? std::min(step(now), Duration{}) : Duration{});
}

Duration ClockCorrection::step(Clocks now) const {
  const Duration moved = now.lead() - lead_.value_or(now.lead());
  return std::chrono::abs(moved) > kTolerance ? moved : Duration{};
}

void ClockCorrection::note_step(Clocks now) {
  if (step(now) != 0s) {
    correction_ = get(now);
    is_known_ = false;
    stepped_at_ = now.wall;
    due_at_ = Instant::min();
  }
  lead_ = now.lead();
}

}  // namespace comove
