#include "farm/schedule.hpp"

#include <algorithm>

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

void ParentClock::observe(std::int64_t sent_ns, Instant now) {
  offsets_.push_back(now - to_instant(sent_ns));
  if (offsets_.size() > kSamples) offsets_.pop_front();
}

Instant ParentClock::translate(std::int64_t parent_ns, Instant now) const {
  return std::min(now, to_instant(parent_ns) + std::ranges::min(offsets_));
}

}  // namespace comove
