#include "files/read/time_text.hpp"

#include <algorithm>
#include <charconv>
#include <vector>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"

namespace comove {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;
using std::chrono::sys_days;
using written::Cursor;

constexpr std::int64_t kSecond = 1'000'000'000;
/// 23:59:59.999 without its punctuation, taken for seconds.
constexpr Duration kLargestClock = 235'959'999s;
constexpr sys_days kEndOfTime = std::chrono::floor<std::chrono::days>(kEndOfRealTime);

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
  return written::has_compact_size(digits) && (text.starts_with("19") || text.starts_with("20"));
}

/// The format by which a number that has the size of an epoch time is a date and an hour, if any.
std::string_view packed_format(std::string_view digits) {
  if (digits.size() != 10 && digits.size() != 12) return {};
  const auto fits = [&](std::size_t year_digits) {
    Cursor text{digits.substr(year_digits)};
    const int month = text.take_number(2);
    const int day = text.take_number(2);
    bool is_date = month >= 1 && month <= 12 && day >= 1 && day <= 31 && text.take_number(2) <= 24;
    while (!text.rest().empty()) is_date &= text.take_number(2) < 60;
    return is_date;
  };
  if (digits.size() == 12) return fits(2) ? "%y%m%d%H%M%S" : "";
  if ((digits.starts_with("19") || digits.starts_with("20")) && fits(4)) return "%E4Y%m%d%H";
  return fits(2) ? "%y%m%d%H%M" : "";
}

bool is_first_pass(const absl::TimeZone& zone, UnixNanos time) {
  const absl::Time instant = absl::FromUnixNanos(count(time));
  const absl::TimeZone::TimeInfo found = zone.At(zone.At(instant).cs);
  return found.kind == absl::TimeZone::TimeInfo::REPEATED && instant < found.trans;
}

UnixNanos midnight(sys_days day) {
  if (day >= kEndOfTime) {
    throw Error("the date is after the year 2099");
  }
  // Two days leave room for any clock and offset.
  return day < sys_days{} ? sys_days{} - std::chrono::days{2} : day;
}

/// A spreadsheet's fraction of a day is inexact, so it is rounded to the millisecond, or to the
/// second if it has too few places for that. Otherwise 09:30 could fall just before 09:30.
Duration clock_of_day_fraction(std::int64_t billionths, std::size_t places) {
  const Duration clock{billionths * (kSpreadsheetDayNs / kSecond)};
  return places >= 8 ? std::chrono::round<std::chrono::milliseconds>(clock)
                     : std::chrono::round<seconds>(clock);
}

sys_days spreadsheet_day(std::uint64_t number) {
  constexpr sys_days kDayZero{std::chrono::year{1899} / 12 / 30};
  return kDayZero + std::chrono::days{std::min<std::uint64_t>(number, 100'000)};
}

/// The cell is a date and nothing else, but for the midnight that many programs write after one.
sys_days read_date(std::string_view text, DateOrder order, written::DateEvidence& evidence) {
  Cursor cursor{text};
  const auto day = is_spreadsheet_day(text) ? spreadsheet_day(cursor.take_number(5))
                                            : take_date(cursor, order, evidence);
  const bool has_clock = cursor.skip_one_of("T ") != 0;
  if (!day || (has_clock && take_clock(cursor) != Duration{}) || !cursor.rest().empty()) {
    throw Error("{} is not a date; write one such as 2025-02-11", shown(text));
  }
  return *day;
}

}  // namespace

bool is_spreadsheet_day(std::string_view text) {
  Cursor cursor{text};
  return cursor.digits_ahead() == 5 && spreadsheet_day(cursor.take_number(5)) < kEndOfTime;
}

std::string ask_for_date_order(std::string_view date) {
  return fmt::format(
      "the date in {} can be read in more than one way; give --date-order dmy or mdy", shown(date));
}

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

bool come_twice(UnixNanos earlier, UnixNanos later, const absl::TimeZone& zone) {
  // One zone for each hour and rule at which markets have changed their clocks.
  static const auto kZones = [] {
    std::vector<absl::TimeZone> zones;
    for (const char* name : {"America/New_York",
                             "America/Mexico_City",
                             "America/Sao_Paulo",
                             "America/Santiago",
                             "America/Argentina/Buenos_Aires",
                             "America/Asuncion",
                             "America/Montevideo",
                             "Europe/London",
                             "Europe/Berlin",
                             "Europe/Athens",
                             "Europe/Moscow",
                             "Europe/Istanbul",
                             "Africa/Cairo",
                             "Africa/Casablanca",
                             "Asia/Jerusalem",
                             "Asia/Beirut",
                             "Asia/Amman",
                             "Asia/Tehran",
                             "Australia/Sydney",
                             "Pacific/Auckland"}) {
      absl::LoadTimeZone(name, &zones.emplace_back());
    }
    return zones;
  }();
  const auto clock = [&](UnixNanos time) { return zone.At(absl::FromUnixNanos(count(time))).cs; };
  return later - earlier < 1h && std::ranges::any_of(kZones, [&](const absl::TimeZone& market) {
           return market.At(clock(earlier)).kind == absl::TimeZone::TimeInfo::REPEATED &&
                  market.At(clock(later)).kind == absl::TimeZone::TimeInfo::REPEATED;
         });
}

sys_days parse_date(std::string_view text, DateOrder order) {
  written::DateEvidence evidence;
  const sys_days day = read_date(text, order, evidence);
  if (!evidence.unclear.empty()) {
    throw Error("{}", ask_for_date_order(text));
  }
  return day;
}

std::optional<UnixNanos> TimeParser::parse(std::string_view time, std::string_view date) {
  const std::optional<UnixNanos> read = parse_any(time, date);
  was_before_1970_ = read && *read < UnixNanos{};
  return was_before_1970_ ? UnixNanos{} : read;
}

std::optional<UnixNanos> TimeParser::parse_any(std::string_view time, std::string_view date) {
  if (is_missing(time)) {
    return std::nullopt;
  }
  written_offset_ = {};
  second_reading_ = {};
  if (!style_.format.empty()) {
    return parse_formatted(time, date);
  }
  if (style_.clock_digits != 0) {
    return parse_packed(time, date);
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
  std::uint64_t whole = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), whole);
  const std::size_t digits = end - text.begin();
  if (failure != std::errc{} || digits > 19 ||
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
  if (style_.unit_ns == kSpreadsheetDayNs) {
    const std::size_t places = std::max(text.size(), digits + 1) - digits - 1;
    return from_local(spreadsheet_day(whole), clock_of_day_fraction(fraction, places));
  }
  const std::int64_t unit = style_.unit_ns != 0 ? style_.unit_ns : unit_by_size(whole);
  if (static_cast<__int128_t>(whole) * unit >= count(UnixNanos{kEndOfTime})) {
    throw Error("the time {} would be after the year 2099; give its unit with --time-unit",
                shown(text));
  }
  const Duration since{static_cast<std::int64_t>(whole) * unit + fraction * unit / kSecond};
  const bool has_day = style_.day || !date.empty();
  if (style_.unit_ns != 0 && since < 24h && has_day) {
    return from_local(day_of(text, date), since);
  }
  if (since <= kLargestClock) {
    refuse_small_number(UnixNanos{since}, text, date);
  }
  seen_.saw_absolute |= since > 24h;
  written_offset_ = 0s;
  if (!seen_.proves_epoch && since > 24h) {
    seen_.packed_format = style_.unit_ns == 0 && digits == text.size() ? packed_format(text) : "";
    seen_.proves_epoch = seen_.packed_format.empty();
  }
  return UnixNanos{since};
}

/// A time of day such as 34200000 or 93000, or a spreadsheet's 45699, is also an epoch second of
/// the 1970s. Recorders write 0 where they have no time, and that is left for the caller to skip.
void TimeParser::refuse_small_number(UnixNanos time, std::string_view text, std::string_view date) {
  const bool may_be_clock = !date.empty() || (style_.unit_ns == 0 && style_.day);
  if (time == UnixNanos{} && date.empty()) {
    return;
  }
  if (may_be_clock && std::chrono::abs(time - midnight(day_of(text, date))) > 48h) {
    throw Error(
        "the time {} does not fall on its date; give --clock-digits 4, 6 or 9 if it is HHMM, "
        "HHMMSS or HHMMSSmmm{}",
        shown(text),
        text.starts_with('0') && text.size() > 1
            ? ""
            : ", or --time-unit if it is a count from midnight");
  }
  // Prices of the 1970s are daily, so their times are whole minutes.
  if (!may_be_clock && style_.unit_ns == 0 && time >= kEarliestRealTime &&
      (text.starts_with('0') || time.time_since_epoch() % 1min != 0s)) {
    throw Error(
        "the time {} is too small for an epoch time; give --date with --clock-digits 9 if it is "
        "HHMMSSmmm, or with --time-unit ms if it is a count from midnight",
        shown(text));
  }
  if (!may_be_clock && style_.unit_ns == 0 && is_spreadsheet_day(text)) {
    throw Error(
        "the time {} is too small for an epoch time; give --time-unit days for a spreadsheet's day "
        "numbers, or --time-unit s and --date for seconds after midnight",
        shown(text));
  }
}

UnixNanos TimeParser::parse_packed(std::string_view text, std::string_view date) {
  const auto size = static_cast<std::size_t>(style_.clock_digits);
  const std::size_t digits = Cursor{text}.digits_ahead();
  std::string padded;
  if (digits < size) {
    padded = std::string(size - digits, '0').append(text);
  }
  Cursor cursor{padded.empty() ? text : padded};
  const auto clock = take_clock(cursor, true);
  if (digits == 0 || !clock || !cursor.rest().empty()) {
    throw Error("{} is not a time of day written as HHMMSS; see --clock-digits", shown(text));
  }
  return from_local(day_of(text, date), *clock);
}

UnixNanos TimeParser::parse_written(std::string_view text, std::string_view date) {
  Cursor cursor{text};
  cursor.skip_word("0d");  // A kdb+ timespan.
  const std::size_t digits = cursor.digits_ahead();
  std::optional<sys_days> day;
  std::optional<Duration> clock;
  if (digits <= 2 && cursor.rest().substr(digits).starts_with(':')) {
    clock = take_clock(cursor);
    day = clock ? std::optional{day_of(text, date)} : std::nullopt;
  } else {
    day = take_date(cursor, style_.date_order, seen_.dates);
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
  seen_.saw_absolute = true;
  written_offset_ = *offset;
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
    const std::size_t sign = text.find_last_of("+-");
    written_offset_ = to_offset(Cursor{text.substr(std::min(sign, text.size()))}).value_or(0min);
    return midnight(day) + (read - day);
  }
  seen_.took_day |= day == sys_days{};
  return from_local(day == sys_days{} ? style_.day.value_or(day) : day, read - day);
}

sys_days TimeParser::day_of(std::string_view text, std::string_view date) {
  seen_.took_day = true;
  if (!date.empty()) {
    return read_date(date, style_.date_order, seen_.dates);
  }
  if (!style_.day) {
    throw Error("the time {} has no date; give --date or --date-column, or fill in the row's",
                shown(text));
  }
  return *style_.day;
}

UnixNanos TimeParser::from_local(sys_days day, Duration clock) {
  const UnixNanos local = midnight(day) + clock;
  seen_.saw_24_hours |= clock < 1h || clock >= 13h;
  if (!style_.zone) {
    seen_.assumed_utc = true;
    return local;
  }
  if (const auto minute = std::chrono::floor<minutes>(local); minute != minute_) {
    const absl::CivilMinute civil = absl::CivilMinute{1970} + minute.time_since_epoch().count();
    const absl::TimeZone::TimeInfo found = style_.zone->At(civil);
    if (found.kind != absl::TimeZone::TimeInfo::UNIQUE) {
      // The hour is in its second pass once the first would be a long step back.
      const UnixNanos first = to_version(absl::ToUnixSeconds(found.pre)) + (local - minute);
      const UnixNanos second = to_version(absl::ToUnixSeconds(found.post)) + (local - minute);
      const bool is_skipped = found.kind == absl::TimeZone::TimeInfo::SKIPPED;
      const UnixNanos last = seen_.last_local.value_or(after_);
      const bool is_second = last - first > 10min;
      seen_.passes.set(is_second ? 1 : 0);
      if (is_skipped || last - second > 10min) {
        throw Error("{} {} in {}, {}", absl::FormatCivilTime(civil),
                    is_skipped ? "never comes" : "comes twice", style_.zone->name(), kUnclearHour);
      }
      second_reading_ = second;
      seen_.ends_in_first_pass = !is_second;
      minute_.reset();
      return seen_.last_local.emplace(is_second ? second : first);
    }
    minute_ = minute;
    offset_ = minute - to_version(absl::ToUnixSeconds(found.pre));
    const UnixNanos last = seen_.last_local.value_or(after_);
    const bool was_first =
        seen_.last_local ? seen_.ends_in_first_pass : is_first_pass(*style_.zone, last);
    seen_.leaves_first_pass |= was_first && std::chrono::abs(local - offset_ - last) > 10min;
    seen_.ends_in_first_pass = false;
  }
  return seen_.last_local.emplace(local - offset_);
}

}  // namespace comove
