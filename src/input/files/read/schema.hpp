#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace comove {

/// Long: a quote a row. Wide: a time a row and a symbol a column.
enum class Shape { kDetect, kLong, kWide };
enum class DateOrder { kUnknown, kDayFirst, kMonthFirst };
/// What a row means by a bid or an ask that is empty or 0.
enum class MissingSide { kDetect, kUnchanged, kWithdrawn };
enum class RowOrder { kDetect, kOldestFirst, kNewestFirst };
/// A quote counts at its time, a bar's close when the bar ends, and a daily bar on its date.
enum class RowContent { kDetect, kQuotes, kBars, kDailyBars };
enum class BarStamp { kDetect, kStart, kEnd };
/// A file that comove wrote has its symbols and times in their final form. The quotes of a log also
/// mean just what they meant there, whatever they look like.
enum class Origin : std::uint8_t { kOther, kQuoteFile, kLog };

/// As a time's unit, this stands for a spreadsheet's day numbers, in which 45699.5 is noon on
/// 11 February 2025.
inline constexpr std::int64_t kSpreadsheetDayNs = 86'400'000'000'000;

/// What the rows of a table mean. Each member is a flag, whose help says more. A person states
/// some, and describe_table() fills in those that a file proves.
struct Schema {
  std::optional<char> separator;
  /// The headings of a file that has none, separated by commas.
  std::string header;
  /// The line of the headings, from 1.
  std::optional<std::uint64_t> header_row;
  /// If not empty, a file must have just these, apart from a wide table's symbols.
  std::vector<std::string> headings;
  /// No row below the first quote holds other headings.
  bool is_one_table = false;
  Origin origin = Origin::kOther;
  Shape shape = Shape::kDetect;

  /// Headings, or column numbers from 1. With a row of fields, the prices' columns are fields.
  std::string time_column;
  std::string date_column;
  std::string symbol_column;
  std::string bid_column;
  std::string ask_column;
  std::string price_column;
  std::string venue_column;
  std::vector<std::string> ignored_columns;
  /// COLUMN=VALUE: only the rows that have all of these are read.
  std::vector<std::string> where;
  /// The symbol column holds ids that are unique only within a day.
  bool has_daily_ids = false;

  /// For a file with no symbol column, or with times of day alone, in place of what its path says.
  std::string symbol;
  std::string symbol_pattern;
  std::string date;
  std::string date_pattern;

  std::string zone;
  DateOrder date_order = DateOrder::kUnknown;
  std::string time_format;
  /// The nanoseconds in one unit of a time that is a number, or 0 to tell from its size.
  std::int64_t time_unit_ns = 0;
  /// As TimeStyle::clock_digits.
  int clock_digits = 0;
  RowContent rows = RowContent::kDetect;
  BarStamp stamp = BarStamp::kDetect;
  /// The length of a bar, so that it counts when it ends. With 0, times are taken as written.
  std::optional<std::int64_t> bar_seconds;
  /// Daily bars stamped at this hour or later belong to the next date.
  std::optional<int> next_day_from;
  RowOrder row_order = RowOrder::kDetect;
  /// Rows may be out of order, so a clock that turns back is no sign of a missing date or zone.
  bool is_unsorted = false;
  /// A person has named the time's column, or the bars' length, and so answered the question about
  /// an added date, or about bars that are a step apart. A schema that has only proved them has
  /// not.
  bool has_own_dates = false;
  bool has_aligned_bars = false;

  std::optional<char> decimal_mark;
  /// Prices are written in units of 10^-price_decimals.
  std::optional<int> price_decimals;
  MissingSide missing_side = MissingSide::kDetect;
};

}  // namespace comove
