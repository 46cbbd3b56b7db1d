#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "files/read_options.hpp"

/// When a bar's close counts. A daily bar belongs to its calendar date wherever it traded, and a
/// shorter one to the moment at which it ends.
namespace comove {

/// A row's time, and the offset from UTC that it was written with. An epoch time has one of 0.
struct Stamp {
  UnixNanos time;
  std::optional<Duration> offset;

  UnixNanos local() const { return time + offset.value_or(0s); }
};

/// Puts each row on the UTC day that has the row's own date, so that one date is one version.
/// Where a row lands depends on that row and the flags alone.
struct DailyCalendar {
  /// The market's, for times that are written in UTC.
  std::optional<absl::TimeZone> zone;
  std::optional<int> next_day_from;
  /// The heading says that times with no offset are in UTC.
  bool is_utc = false;
  /// These two only decide what is asked: comove wrote the times, and symbols have several a day.
  bool is_final = false;
  bool is_intraday = false;

  UnixNanos place(Stamp stamp) const;

  /// What must be asked before the row is placed, or nothing. `before` is the last row's place.
  std::optional<std::string> question(Stamp stamp, UnixNanos before) const;
};

/// Whether it is then midnight, of the next date, somewhere east of Greenwich.
bool is_eastern_midnight(UnixNanos time);

/// A wide table does not say what its prices are. Rows this far apart are nearly always closes,
/// and if they are not, counting them late at least uses no price before it was known.
inline constexpr Duration kWideBarGap = 15min;

/// Measures the length of bars that are stamped with their start. One thinly traded symbol does
/// not show it, so it is taken over the whole input.
class BarLength {
 public:
  /// Takes a bar, with the time of the same symbol's bar in the row before, if there was one.
  void add(UnixNanos time, std::optional<UnixNanos> neighbour);
  void add(const BarLength& other);
  /// Takes the gap between two bars that were added apart.
  void add_gap(Duration gap);

  std::uint64_t bars() const { return bars_; }
  /// 0 if the rows are too irregular to be bars within a day.
  Duration usual_gap() const;
  /// The usual gap, or a minute if the rows can only be a thin symbol's minute bars.
  Duration length() const;

  /// How far to move the bars' times so that none counts before it ends. It is 0 if bars and
  /// steps line up, or if the rows are too irregular to be bars.
  Duration delay(const ReadOptions& options) const;

  /// Whether further rows might give another delay(), so that the length must be asked for.
  bool is_open(const ReadOptions& options, bool has_one_time) const;

 private:
  bool has_clear_gap() const;
  Duration common_gap() const;
  bool is_on_grid(Duration unit) const { return grid_ns_ % unit.count() == 0; }
  bool lines_up(Duration bar, Duration step) const { return step % bar == 0s && is_on_grid(bar); }

  std::uint64_t bars_ = 0;
  /// The greatest number of nanoseconds that divides every time.
  std::int64_t grid_ns_ = 0;
  std::uint64_t all_gaps_ = 0;
  /// How often each gap occurs, of those that a bar within a day can have.
  std::map<Duration, std::uint64_t> gaps_;
};

}  // namespace comove
