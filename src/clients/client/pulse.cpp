#include "client/pulse.hpp"

#include <algorithm>

namespace comove {
namespace {

/// A caller that was sending or held up more recently than this may be working through a backlog.
constexpr Duration kQuiet = Pulse::kPeriod;
/// A longer gap between beats means that the process was paused, and its caller with it.
constexpr Duration kLongestGap = 100ms;

}  // namespace

Duration Pulse::until_beat(UnixNanos clock) { return kPeriod - clock.time_since_epoch() % kPeriod; }

void Pulse::beat(Instant now, bool is_held) {
  if (is_held || now - beat_at_ > kLongestGap) held_at_ = now;
  beat_at_ = now;
}

void Pulse::expect(UnixNanos time) {
  basis_ = Basis::kSchedule;
  expected_ = time;
}

std::optional<UnixNanos> Pulse::take_heartbeat(Instant now, UnixNanos clock) {
  if (basis_ == Basis::kSource) return std::nullopt;
  if (basis_ == Basis::kClock && now - held_at_ < kQuiet) return std::nullopt;
  const UnixNanos time = basis_ == Basis::kSchedule ? std::min(clock, expected_) : clock;
  const Version second = std::chrono::floor<std::chrono::seconds>(time);
  // Any change counts, so that a wall clock that is set back does not silence the line.
  if (second == vouched_) return std::nullopt;
  vouched_ = second;
  return time;
}

bool Pulse::is_idle(Instant now) const {
  return basis_ == Basis::kSource && now - std::max(sent_at_, held_at_) >= kQuiet;
}

}  // namespace comove
