// Every length of time that the rules for lines and seals use. spec/sealing.md lists the same.
#pragma once

#include "base/time.hpp"

namespace comove {

/// What a line has shown of itself is trusted to within this.
inline constexpr Duration kMargin = 40ms;

/// What a line has yet to show is allowed this much: the delays of a new run, or a gain on its lag.
inline constexpr Duration kCaution = 250ms;

/// A hiccup: a lost connection, a missing `idle`, an overdue quote, the cluster's own delay.
inline constexpr Duration kHiccup = 500ms;

/// A line that is no further behind the clock than this is timely, and windows wait for it. It is
/// also the most disorder that is learnt: a quote that is further out of order is a straggler.
inline constexpr Duration kMaxLag = 1500ms;

/// For this long, the silence of a busy line is taken for a stall that will end in a burst.
inline constexpr Duration kStallPatience = 4s;

/// How long a line that sends from the past may stand still before versions go on without it.
inline constexpr Duration kHistoryPatience = 5s;

/// A line's delays are remembered for one to two of these.
inline constexpr Duration kShortMemory = 10s;

/// So is its disorder. It is also how long a cluster counts as live after its last seal, and twice
/// the time that a line is given to work off a backlog.
inline constexpr Duration kLongMemory = 1min;

}  // namespace comove
