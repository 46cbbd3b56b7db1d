#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "comove/step.pb.h"

namespace comove::usual {

/// If the two days' starts show that the clocks have changed between them, how many seconds later
/// in UTC the second one's hours are. Otherwise 0.
std::int64_t change_of_clocks(std::int64_t earlier_start, std::int64_t later_start);

/// Cuts steps into market days, and knows how much the market moved at each time of the last few.
/// It needs no time zone and no calendar, and holds under 200 KB. spec/usual.md has the rules.
class Clock {
 public:
  Clock() = default;
  /// From what save() gave.
  explicit Clock(std::string_view state);
  /// Empty until the market has opened.
  std::string save() const;

  /// Sets `usual` in the step that is to be added next. Its size is a mean over so many
  /// instruments.
  void stamp(wire::Step& step, std::uint32_t instruments) const;
  /// The same over all that are listed, as before format 8.
  void stamp(wire::Step& step) const { stamp(step, step.instruments()); }

  /// Takes every step in order. It reads only what stamp() has set.
  void add(const wire::Step& step);

 private:
  /// Sums over the open steps of one minute, or of one longer step.
  struct Bar {
    std::uint64_t sizes = 0;
    std::uint32_t moves = 0;
    std::uint32_t steps = 0;
  };

  struct Day {
    std::int64_t start = 0;
    std::vector<Bar> bars;

    /// At the time of day that `version` has in the day that began at `today`. 0 if it was closed.
    std::uint64_t size_at(std::int64_t version, std::int64_t today, std::int64_t bar_s) const;
  };

  /// The start of the day in which the market is open at that version.
  std::int64_t day_of(std::int64_t version) const;

  /// Oldest first.
  std::deque<Day> days_;
  std::int64_t last_open_ = 0;
};

}  // namespace comove::usual
