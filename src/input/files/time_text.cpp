#include "files/time_text.hpp"

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "files/csv.hpp"

namespace comove {
namespace {

using std::chrono::hours;
using std::chrono::minutes;
using std::chrono::seconds;
using std::chrono::sys_days;

constexpr std::int64_t kSecond = 1'000'000'000;
constexpr sys_days kEndOfTime{std::chrono::year{2100} / 1 / 1};

/// Text that is read from the left.
class Cursor {
 public:
  explicit Cursor(std::string_view text) : rest_(text) {}

  std::string_view rest() const { return rest_; }

  std::size_t digits_ahead() const {
    const auto is_digit = [](char c) { return c >= '0' && c <= '9'; };
    return std::ranges::find_if_not(rest_, is_digit) - rest_.begin();
  }

  /// The value of the next `count` characters, which must be digits.
  int take_number(std::size_t count) {
    int value = 0;
    for (const char c : take(count)) {
      value = 10 * value + (c - '0');
    }
    return value;
  }

  /// The next run of digits, or -1 if there is none or it is longer than `max_digits`.
  int take_field(std::size_t max_digits) {
    const std::size_t count = digits_ahead();
    return count == 0 || count > max_digits ? -1 : take_number(count);
  }

  /// A run of digits as the part of a unit after the decimal mark, in billionths.
  std::int64_t take_fraction() {
    const std::size_t count = digits_ahead();
    const std::size_t kept = std::min<std::size_t>(count, 9);
    std::int64_t value = take_number(kept);
    for (std::size_t place = kept; place < 9; ++place) {
      value *= 10;
    }
    take(count - kept);
    return value;
  }

  /// Passes over one of `characters`, and returns it or 0.
  char skip_one_of(std::string_view characters) {
    const bool found =
        !rest_.empty() && std::ranges::find(characters, rest_.front()) != characters.end();
    return found ? take(1).front() : '\0';
  }

  /// `word` is in lower case, and the text in any.
  bool skip_word(std::string_view word) {
    const auto same = [](char a, char b) { return (a | ' ') == b; };
    return std::ranges::equal(rest_.substr(0, word.size()), word, same) &&
           !take(word.size()).empty();
  }

  void skip_all(std::string_view characters) {
    while (skip_one_of(characters) != 0) {
    }
  }

 private:
  std::string_view take(std::size_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::string_view rest_;
};

std::optional<sys_days> make_day(int year, int month, int day) {
  const auto date = std::chrono::year{year} / month / day;
  return year >= 0 && month >= 1 && day >= 1 && date.ok() ? std::optional{sys_days{date}}
                                                          : std::nullopt;
}

/// From 1, or 0 if no English month's name is next.
int take_month_name(Cursor& text) {
  static constexpr auto kMonths = std::to_array<std::string_view>(
      {"january", "february", "march", "april", "may", "june", "july", "august", "september",
       "october", "november", "december"});
  for (std::size_t month = 0; month < kMonths.size(); ++month) {
    if (text.skip_word(kMonths[month]) || text.skip_word(kMonths[month].substr(0, 3))) {
      return static_cast<int>(month) + 1;
    }
  }
  return 0;
}

int take_year(Cursor& text) {
  if (text.digits_ahead() != 2) {
    return text.digits_ahead() == 4 ? text.take_number(4) : -1;
  }
  const int year = text.take_number(2);
  return year + (year < 69 ? 2000 : 1900);  // As POSIX has it.
}

/// 8/2/2022, 08.02.22, 8-Feb-2022 or February 8, 2022.
std::optional<sys_days> take_year_last_date(Cursor& text, DateOrder order) {
  constexpr std::string_view kMarks = "-/., ";
  const std::string_view whole = text.rest();
  int first = take_month_name(text);
  order = first != 0 ? DateOrder::kMonthFirst : order;
  first = first != 0 ? first : text.take_field(2);
  const bool dotted = text.rest().starts_with('.');
  text.skip_all(kMarks);
  int second = take_month_name(text);
  order = second != 0 ? DateOrder::kDayFirst : order;
  second = second != 0 ? second : text.take_field(2);
  text.skip_all(kMarks);
  const bool short_year = text.digits_ahead() == 2;
  const int year = take_year(text);

  const auto day_first = make_day(year, second, first);
  const auto month_first = make_day(year, first, second);
  if (order != DateOrder::kUnknown) {
    return order == DateOrder::kDayFirst ? day_first : month_first;
  }
  const bool two_readings = !dotted && day_first && month_first && day_first != month_first;
  if (two_readings || (short_year && (day_first || month_first))) {
    throw Error("the date in {} can be read in more than one way; give --date-order dmy or mdy",
                shown(whole));
  }
  return day_first ? day_first : month_first;
}

bool has_compact_size(std::size_t digits) { return digits == 8 || digits == 12 || digits == 14; }

std::optional<sys_days> take_date(Cursor& text, DateOrder order) {
  const std::size_t digits = text.digits_ahead();
  if (has_compact_size(digits)) {
    const int year = text.take_number(4);
    const int month = text.take_number(2);
    return make_day(year, month, text.take_number(2));
  }
  if (digits != 4) {
    return take_year_last_date(text, order);
  }
  const int year = text.take_number(4);
  text.skip_one_of("-/.");
  const int month = text.take_field(2);
  text.skip_one_of("-/.");
  return make_day(year, month, text.take_field(2));
}

/// 9:30, 09:30:00.123, 093000 or 9:30:00 AM, and 0930 if it is joined to its date.
std::optional<Duration> take_clock(Cursor& text, bool is_joined = false) {
  const bool packed = text.digits_ahead() >= (is_joined ? 4 : 6);
  int hour = packed ? text.take_number(2) : text.take_field(2);
  int minute = -1;
  int second = 0;
  if (packed) {
    minute = text.take_number(2);
    second = text.digits_ahead() >= 2 ? text.take_number(2) : 0;
  } else if (text.skip_one_of(":") != 0) {
    minute = text.take_field(2);
    second = text.skip_one_of(":") != 0 ? text.take_field(2) : 0;
  }
  text.skip_one_of(".,");
  const Duration fraction{text.take_fraction()};
  text.skip_all(" ");
  if (const bool after_noon = text.skip_word("pm"); after_noon || text.skip_word("am")) {
    hour = hour >= 1 && hour <= 12 ? hour % 12 + (after_noon ? 12 : 0) : -1;
    text.skip_all(" ");
  }
  if (hour < 0 || hour > 23 || minute < 0 || minute > 59 || second < 0 || second > 60) {
    return std::nullopt;
  }
  return hours{hour} + minutes{minute} + seconds{second} + fraction;
}

/// Z, UTC, -05:00, +0530 or GMT+1, if that is all that is left.
std::optional<minutes> to_offset(Cursor text) {
  const bool named = text.skip_word("z") || text.skip_word("utc") || text.skip_word("gmt");
  const char sign = text.skip_one_of("+-");
  if (sign == 0) {
    return named && text.rest().empty() ? std::optional{0min} : std::nullopt;
  }
  const int hour = text.digits_ahead() == 4 ? text.take_number(2) : text.take_field(2);
  text.skip_one_of(":");
  const int minute = text.rest().empty() ? 0 : text.take_field(2);
  if (hour < 0 || hour > 14 || minute < 0 || minute > 59 || !text.rest().empty()) {
    return std::nullopt;
  }
  return (hours{hour} + minutes{minute}) * (sign == '-' ? -1 : 1);
}

/// The digits at the start of `text`, up to the 19 that cannot overflow, and how many they are.
std::pair<std::uint64_t, std::size_t> leading_number(std::string_view text) {
  std::uint64_t value = 0;
  std::size_t size = 0;
  for (const std::size_t limit = std::min<std::size_t>(text.size(), 19); size < limit; ++size) {
    const auto digit = static_cast<unsigned>(text[size] - '0');
    if (digit > 9) {
      break;
    }
    value = 10 * value + digit;
  }
  return {value, size};
}

/// The unit in which `count` falls between 1973 and 5138. Only one does.
std::int64_t unit_by_size(std::uint64_t count) {
  std::int64_t unit = kSecond;
  for (std::uint64_t limit = 100'000'000'000; unit > 1 && count >= limit; limit *= 1000) {
    unit /= 1000;
  }
  return unit;
}

/// YYYYMMDD, YYYYMMDDhhmm or YYYYMMDDhhmmss: as epoch times, in 1970, in 1976 or after 2500.
bool is_compact_date(std::string_view text, std::size_t digits) {
  return has_compact_size(digits) && (text.starts_with("19") || text.starts_with("20"));
}

UnixNanos midnight(sys_days day) {
  if (day >= kEndOfTime) {
    throw Error("the date is after the year 2099");
  }
  return std::max(day, sys_days{});
}

}  // namespace

absl::TimeZone parse_zone(std::string_view text) {
  if (const auto offset = to_offset(Cursor{text})) {
    return absl::FixedTimeZone(static_cast<int>(seconds{*offset}.count()));
  }
  absl::TimeZone zone;
  if (!absl::LoadTimeZone(std::string{text}, &zone)) {
    throw Error("--zone: {} is not a zone; write one such as America/New_York or +05:30",
                shown(text));
  }
  return zone;
}

sys_days parse_date(std::string_view text, DateOrder order) {
  Cursor cursor{text};
  const auto day = take_date(cursor, order);
  if (!day || !cursor.rest().empty()) {
    throw Error("{} is not a date; write one such as 2025-02-11", shown(text));
  }
  return *day;
}

std::optional<UnixNanos> TimeParser::parse(std::string_view time, std::string_view date) {
  if (is_missing(time)) {
    return std::nullopt;
  }
  if (!style_.format.empty()) {
    return parse_formatted(time, date);
  }
  if (const auto number = parse_number(time, date)) {
    return number;
  }
  // Databento's missing time, and pandas's.
  if (time == "18446744073709551615" || time == "-9223372036854775808") {
    return std::nullopt;
  }
  return parse_written(time, date);
}

std::optional<UnixNanos> TimeParser::parse_number(std::string_view text, std::string_view date) {
  const auto [whole, digits] = leading_number(text);
  if (digits == 0 || style_.packed_clock ||
      (style_.unit_ns == 0 && is_compact_date(text, digits))) {
    return std::nullopt;
  }
  Cursor rest{text.substr(digits)};
  const std::int64_t fraction = rest.skip_one_of(".,") != 0 ? rest.take_fraction() : 0;
  if (rest.rest().starts_with('e') || rest.rest().starts_with('E')) {
    throw Error("the time {} has been rounded, as spreadsheets do; export it with all its digits",
                shown(text));
  }
  if (!rest.rest().empty()) {
    return std::nullopt;
  }
  const std::int64_t unit = style_.unit_ns != 0 ? style_.unit_ns : unit_by_size(whole);
  if (static_cast<__int128_t>(whole) * unit >= count(UnixNanos{kEndOfTime})) {
    throw Error("the time {} would be after the year 2099; give its unit with --time-unit",
                shown(text));
  }
  if (style_.unit_ns == 0 && whole < 1'000'000 && fraction != 0) {
    throw Error(
        "the time {} is too small for an epoch time; give --time-unit s and --date for seconds "
        "after midnight, or export a spreadsheet's day numbers as dates",
        shown(text));
  }
  const Duration since{static_cast<std::int64_t>(whole) * unit + fraction * unit / kSecond};
  if (style_.unit_ns != 0 && since < 24h && (style_.day || !date.empty())) {
    return from_local(day_of(text, date), since);
  }
  refuse_numeric_clock(UnixNanos{since}, text, date);
  saw_absolute_ |= since > 24h;
  return UnixNanos{since};
}

/// A time of day such as 34200000 or 93000000 is also an epoch second of the 1970s, but not one on
/// the row's day.
void TimeParser::refuse_numeric_clock(UnixNanos time, std::string_view text,
                                      std::string_view date) const {
  constexpr UnixNanos kLargestClock{235'959'999s};
  const bool is_suspect = style_.unit_ns == 0
                              ? time >= kEarliestRealTime && (style_.day || !date.empty())
                              : !date.empty();
  if (!is_suspect || time > kLargestClock) {
    return;
  }
  if (std::chrono::abs(time - midnight(day_of(text, date))) > 48h) {
    throw Error(
        "the time {} does not fall on its date; give --time-unit for a count from midnight or from "
        "1970, or write it as 09:30:00.5",
        shown(text));
  }
}

UnixNanos TimeParser::parse_written(std::string_view text, std::string_view date) {
  Cursor cursor{text};
  cursor.skip_word("0d");  // A kdb+ timespan.
  const std::size_t digits = cursor.digits_ahead();
  std::optional<sys_days> day;
  std::optional<Duration> clock;
  if (style_.packed_clock || (digits <= 2 && cursor.rest().substr(digits).starts_with(':'))) {
    clock = take_clock(cursor);
    day = clock ? std::optional{day_of(text, date)} : std::nullopt;
  } else {
    day = take_date(cursor, style_.date_order);
    cursor.skip_all("TtDd ,-_:");
    clock = cursor.rest().empty() ? Duration{} : take_clock(cursor, digits > 8);
  }
  if (day && clock && cursor.rest().empty()) {
    return from_local(*day, *clock);
  }
  const auto offset = to_offset(cursor);
  if (!day || !clock || !offset) {
    throw Error("{} is not a time; write one such as 2025-02-11 09:30:00.5, or give --time-format",
                shown(text));
  }
  saw_absolute_ = true;
  return midnight(*day) + *clock - *offset;
}

UnixNanos TimeParser::parse_formatted(std::string_view text, std::string_view date) {
  const std::string whole = date.empty() ? std::string{text} : fmt::format("{} {}", date, text);
  absl::Time time;
  if (!absl::ParseTime(style_.format, whole, &time, nullptr)) {
    throw Error("the time {} does not match --time-format {}", shown(whole), shown(style_.format));
  }
  const UnixNanos read = to_time(std::max<std::int64_t>(absl::ToUnixNanos(time), 0));
  const sys_days day = std::chrono::floor<std::chrono::days>(read);
  const auto has = [&](std::string_view part) {
    return style_.format.find(part) != std::string::npos;
  };
  if (has("%z") || has("%Ez") || has("%E*z") || has("%s")) {
    return midnight(day) + (read - day);
  }
  return from_local(day == sys_days{} ? style_.day.value_or(day) : day, read - day);
}

sys_days TimeParser::day_of(std::string_view text, std::string_view date) const {
  if (!date.empty()) {
    return parse_date(date, style_.date_order);
  }
  if (!style_.day) {
    throw Error("the time {} has no date; give --date or --date-column", shown(text));
  }
  return *style_.day;
}

UnixNanos TimeParser::from_local(sys_days day, Duration clock) {
  const UnixNanos local = midnight(day) + clock;
  if (!style_.zone) {
    assumed_utc_ = true;
    return local;
  }
  if (const auto minute = std::chrono::floor<minutes>(local); minute != minute_) {
    const absl::CivilMinute civil = absl::CivilMinute{1970} + minute.time_since_epoch().count();
    const absl::TimeZone::TimeInfo found = style_.zone->At(civil);
    if (found.kind != absl::TimeZone::TimeInfo::UNIQUE) {
      throw Error("{} {} in {}, as the clocks change; give the offset itself to --zone",
                  absl::FormatCivilTime(civil),
                  found.kind == absl::TimeZone::TimeInfo::SKIPPED ? "never comes" : "comes twice",
                  style_.zone->name());
    }
    minute_ = minute;
    offset_ = minute - to_version(absl::ToUnixSeconds(found.pre));
  }
  return local - offset_;
}

}  // namespace comove
