#pragma once

#include <absl/time/time.h>

#include <bitset>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "files/read/written_time.hpp"
#include "files/read_options.hpp"

namespace comove {

/// Recorders write the epoch, in their own zone, where they have no time.
inline constexpr UnixNanos kEarliestRealTime =
    std::chrono::sys_days{std::chrono::year{1971} / 1 / 1};
inline constexpr UnixNanos kEndOfRealTime = std::chrono::sys_days{std::chrono::year{2100} / 1 / 1};

inline constexpr std::string_view kUnclearHour =
    "as the clocks change, and the rows' order does not settle it; export the times in UTC, or "
    "each with its offset";

/// What a file's times leave unsaid.
struct TimeStyle {
  /// For written times with no offset. Without it they are UTC.
  std::optional<absl::TimeZone> zone;
  /// For times of day in a row with no date.
  std::optional<std::chrono::sys_days> day;
  DateOrder date_order = DateOrder::kUnknown;
  std::string format;
  std::int64_t unit_ns = 0;
  /// If not 0, a number is a time of day of this many digits, such as HHMMSS.
  int clock_digits = 0;
};

/// An IANA name or an offset such as +05:30. Throws Error.
absl::TimeZone parse_zone(std::string_view text);

/// A date with nothing else. Throws Error.
std::chrono::sys_days parse_date(std::string_view text, DateOrder order);

/// Whether the text starts with five digits that a spreadsheet would show as a date before 2100.
bool is_spreadsheet_day(std::string_view text);

/// Whether a market's clocks, when its summer time ends, show both of these times twice. They are
/// read off a clock in `zone`.
bool come_twice(UnixNanos earlier, UnixNanos later, const absl::TimeZone& zone);

/// The message for a date that has two readings.
std::string ask_for_date_order(std::string_view date);

/// What a file's times have shown so far.
struct TimeEvidence {
  /// Whether any was taken for UTC for want of a zone, and whether any needed none.
  bool assumed_utc = false;
  bool saw_absolute = false;
  /// Whether any was a time of day alone.
  bool took_day = false;
  /// Whether any hour was one that a clock of twelve hours lacks.
  bool saw_24_hours = false;
  /// The --time-format by which all that were read as epoch times are also dates, or else that
  /// one of them is no date.
  std::string_view packed_format;
  bool proves_epoch = false;
  /// Which passes of an hour that comes twice the times were put in, by their order.
  std::bitset<2> passes;
  /// Only a later step back proves a time to be of the first pass. Whether a long silence came
  /// instead, and whether the last time still waits for one.
  bool leaves_first_pass = false;
  bool ends_in_first_pass = false;
  /// The last that was read in a zone, whether or not its row has a price.
  std::optional<UnixNanos> last_local;
  /// If a date here is unclear, the times must not be used.
  written::DateEvidence dates;
};

/// Reads the times of one file. Not for two threads at once.
class TimeParser {
 public:
  /// `style` must outlive this. `after` is the time of the row before the first.
  explicit TimeParser(const TimeStyle& style, UnixNanos after = {})
      : style_(style), after_(after) {}

  /// Nothing if the cell says that it has no time. `date` is the row's date cell, if it has one.
  /// Times before 1970 come back as its first instant. Throws Error with the cause and
  /// remedy.
  std::optional<UnixNanos> parse(std::string_view time, std::string_view date = {});

  const TimeEvidence& seen() const { return seen_; }

  bool was_before_1970() const { return was_before_1970_; }

  /// The offset from UTC that the last time was written with, which is 0 for an epoch time.
  std::optional<Duration> written_offset() const { return written_offset_; }

  /// If the clocks show the last time twice: when they do so again.
  std::optional<UnixNanos> second_reading() const { return second_reading_; }

 private:
  std::optional<UnixNanos> parse_any(std::string_view time, std::string_view date);
  std::optional<UnixNanos> parse_number(std::string_view text, std::string_view date);
  void refuse_small_number(UnixNanos time, std::string_view text, std::string_view date);
  UnixNanos parse_packed(std::string_view text, std::string_view date);
  UnixNanos parse_written(std::string_view text, std::string_view date);
  UnixNanos parse_formatted(std::string_view text, std::string_view date);
  std::chrono::sys_days day_of(std::string_view text, std::string_view date);
  UnixNanos from_local(std::chrono::sys_days day, Duration clock);

  const TimeStyle& style_;
  UnixNanos after_;
  TimeEvidence seen_;
  std::optional<Duration> written_offset_;
  std::optional<UnixNanos> second_reading_;
  bool was_before_1970_ = false;
  /// The zone's offset in the local minute that was last asked about.
  std::optional<std::chrono::sys_time<std::chrono::minutes>> minute_;
  Duration offset_{};
};

}  // namespace comove
