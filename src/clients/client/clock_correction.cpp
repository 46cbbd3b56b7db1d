#include "client/clock_correction.hpp"

#include <algorithm>

namespace comove {

std::optional<wire::ClockCheck> ClockCorrection::ask(Instant now, UnixNanos own) {
  if (now < due_at_) return std::nullopt;
  due_at_ = now + kPeriod;
  wire::ClockCheck check;
  check.set_asked_ns(count(own));
  check.set_error_ms(-get() / 1ms);
  return check;
}

void ClockCorrection::take(const wire::ClockCheck& answer, UnixNanos own) {
  const Duration least = to_time(answer.earliest_ns()) - own;
  const Duration most = to_time(answer.latest_ns()) - to_time(answer.asked_ns());
  if (least > most) return;  // Our clock was set back meanwhile.
  const auto fits = [&](Duration each) {
    return least - kTolerance <= each && each <= most + kTolerance;
  };
  correction_ = fits(get()) ? get() : fits(0s) ? 0s : std::clamp(get(), least, most);
}

}  // namespace comove
