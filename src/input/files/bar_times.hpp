#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "base/time.hpp"
#include "files/read_options.hpp"

/// When a bar's close counts. A daily bar belongs to its calendar date wherever it traded, and a
/// shorter one to the moment at which it ends.
namespace comove {

/// A row's time, and the offset from UTC that it was written with.
struct Stamp {
  UnixNanos time;
  Duration offset{};

  UnixNanos local() const { return time + offset; }
};

/// Puts daily bars on the UTC day that has their own date, so that one date is one version.
class DailyCalendar {
 public:
  /// Nothing unless the sample is of daily bars. `one_a_day` says that no symbol has two times on
  /// one date. `zone` is the market's, if it is known and the times are written in UTC.
  static std::optional<DailyCalendar> of(std::span<const Stamp> sample, bool one_a_day,
                                         const ReadOptions& options,
                                         std::optional<absl::TimeZone> zone);

  /// For a sample that of() passes over, with one date on which no symbol has two times. Nothing
  /// unless it may be of daily bars, and their date depends on that. `are_closes` says that its
  /// prices may be. `zone` is the one that was given. Throws Error if the date has two readings.
  static std::optional<DailyCalendar> of_one_date(std::span<const Stamp> sample, bool are_closes,
                                                  bool is_absolute, const ReadOptions& options,
                                                  std::optional<absl::TimeZone> zone);

  bool is_of_one_date() const { return is_of_one_date_; }
  void take_dates_as_written() { on_the_eve_ = false; }

  UnixNanos place(Stamp stamp) const;

 private:
  std::optional<absl::TimeZone> zone_;
  Duration next_day_from_{};
  /// The times are an eastern midnight written in UTC, and so fall on the day before their date.
  bool on_the_eve_ = false;
  bool is_of_one_date_ = false;
};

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

  /// How far to move the bars' times so that none counts before it ends. It is 0 if bars and
  /// steps line up, or if the rows are too irregular to be bars.
  Duration delay(const ReadOptions& options) const;

 private:
  std::uint64_t bars_ = 0;
  /// The greatest number of nanoseconds that divides every time.
  std::int64_t grid_ns_ = 0;
  std::uint64_t all_gaps_ = 0;
  /// How often each gap occurs, of those that a bar within a day can have.
  std::map<Duration, std::uint64_t> gaps_;
};

}  // namespace comove
