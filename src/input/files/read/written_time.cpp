#include "files/read/written_time.hpp"

#include <array>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"

namespace comove::written {
namespace {

using std::chrono::hours;
using std::chrono::minutes;
using std::chrono::seconds;
using std::chrono::sys_days;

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

std::optional<sys_days> take_year_last_date(Cursor& text, DateOrder order, DateEvidence& evidence) {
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
    const auto day = order == DateOrder::kDayFirst ? day_first : month_first;
    if (!day && (day_first || month_first)) {
      throw Error("the date in {} does not have its {} first, as --date-order or other rows say",
                  shown(whole), order == DateOrder::kDayFirst ? "day" : "month");
    }
    return day;
  }
  if (!day_first) {
    evidence.month_first |= month_first.has_value();
    return month_first;
  }
  // 15/03/25 may have its year first, and dots are written only where the day comes first.
  evidence.day_first |= !month_first && !short_year;
  const bool two_readings = short_year || (!dotted && month_first && day_first != month_first);
  if (two_readings && evidence.unclear.empty()) {
    evidence.unclear = whole;
  }
  return day_first;
}

}  // namespace

std::optional<sys_days> take_date(Cursor& text, DateOrder order, DateEvidence& evidence) {
  const std::size_t digits = text.digits_ahead();
  if (has_compact_size(digits)) {
    const int year = text.take_number(4);
    const int month = text.take_number(2);
    return make_day(year, month, text.take_number(2));
  }
  if (digits != 4) {
    return take_year_last_date(text, order, evidence);
  }
  const int year = text.take_number(4);
  text.skip_one_of("-/.");
  const int month = text.take_field(2);
  text.skip_one_of("-/.");
  return make_day(year, month, text.take_field(2));
}

std::optional<Duration> take_clock(Cursor& text, bool may_be_short) {
  const bool packed = text.digits_ahead() >= (may_be_short ? 4 : 6);
  int hour = packed ? text.take_number(2) : text.take_field(2);
  int minute = -1;
  int second = 0;
  if (packed) {
    minute = text.take_number(2);
    second = text.digits_ahead() >= 2 ? text.take_number(2) : 0;
  } else if (text.skip_one_of(":") != 0) {
    minute = text.take_field(2);
    const bool has_seconds = text.skip_one_of(":") != 0;
    // Spreadsheets save a time with a fraction as its minutes and seconds alone.
    if (!has_seconds && text.skip_one_of(".,") != 0 && text.digits_ahead() != 0)
      return std::nullopt;
    second = has_seconds ? text.take_field(2) : 0;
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

}  // namespace comove::written
