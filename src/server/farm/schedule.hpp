#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/time.hpp"

/// When reports are due. A version's round starts when a root relay has its graph, and every
/// deadline below counts from then, however long the update took to arrive or to be read.
namespace comove {

/// What a time or an amount becomes for a graph of this size: the same up to 4,000 instruments, and
/// as much again for each 9,000 more.
constexpr auto stretch(auto tuned, std::int64_t instruments) {
  return tuned + tuned * std::max<std::int64_t>(0, instruments - 4000) / 9000;
}

/// An Instant as a message carries it.
constexpr std::int64_t count(Instant instant) { return instant.time_since_epoch().count(); }

/// Translates a parent's monotonic clock into ours, from the send times on its messages.
///
/// The quickest of the last few messages gives the offset, so a translated time is late by about
/// one unhindered trip. It takes no message of its own, and no wall clock.
class ParentClock {
 public:
  /// Throws Error if `sent_ns` cannot be a clock's reading.
  void observe(std::int64_t sent_ns, Instant now);

  /// Never later than `now`. Call observe() first. Throws as it does.
  Instant translate(std::int64_t parent_ns, Instant now) const;

 private:
  static constexpr std::size_t kSamples = 16;

  std::deque<Duration> offsets_;
};

}  // namespace comove
