#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.hpp"
#include "cluster/cluster.hpp"
#include "comove/farm.pb.h"
#include "comove/step.pb.h"
#include "search/search.hpp"

/// When reports are due. A version's round starts when a root relay has its graph, and every
/// deadline below counts from then, however long the update took to arrive or to be read. The
/// deadlines bring the reports to the judges shortly before the next version closes.
namespace comove {

/// What a time or an amount becomes for a graph of this size: the same up to 4,000 instruments, and
/// as much again for each 9,000 more.
constexpr auto stretch(auto tuned, std::int64_t instruments) {
  return tuned + tuned * std::max<std::int64_t>(0, instruments - 4000) / 9000;
}

/// The work of each of a judge's searches on a new graph, a unit being about a nanosecond. It grows
/// with the graph while the first group gets harder to settle, up to some 12,000 instruments, and
/// again from 40,000 on, where the rows have become long.
Work judge_work(const Tuning& tuning, std::int64_t instruments);

/// The same for groups that come before the graph, whose rows are short whatever the market's size.
Work early_work(const Tuning& tuning, std::int64_t instruments);

/// Whether the step was sealed a second or more after its close, as history and delayed feeds are.
bool is_sealed_late(const wire::Step& step);

/// Graphs that come closer together than this are history, and are searched only within the duty.
inline constexpr Duration kLeastLivePeriod = 400ms;

/// Guesses how soon the next version will come, from when the last three did.
class Cadence {
 public:
  static constexpr Duration kLongest = 60s;

  void observe(Instant now);

  /// One long interval is taken for a graph that came late, so the next is expected that much
  /// sooner, and not for a slower pace.
  Duration period() const;

 private:
  std::optional<Instant> last_;
  Duration interval_ = 1s;
  Duration interval_before_ = 1s;
};

/// The period that a root states for a graph which came `lag` after its version's groups. A late
/// graph gets a shorter round, so that its reports still come before the next close.
Duration period_left(Duration period, Duration lag);

/// When searchers report on the update's graph at the latest.
Duration report_time(const wire::GraphUpdate& update);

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
