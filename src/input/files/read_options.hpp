#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace comove {

/// Long: a quote a row. Wide: a time a row and a symbol a column.
enum class Shape { kDetect, kLong, kWide };
enum class DateOrder { kUnknown, kDayFirst, kMonthFirst };

/// How to read a quote file. Whatever is left empty is worked out from the file.
struct ReadOptions {
  Shape shape = Shape::kDetect;
  /// Headings, or column numbers from 1.
  std::string time_column;
  std::string date_column;
  std::string symbol_column;
  std::string bid_column;
  std::string ask_column;
  std::string price_column;
  /// The headings of a file that has none, separated by commas.
  std::string header;

  /// For a file with no symbol column, or with times of day alone, in place of what its name says.
  std::string symbol;
  std::string date;

  /// An IANA name or an offset, for written times that have neither.
  std::string zone;
  DateOrder date_order = DateOrder::kUnknown;
  /// As for strptime.
  std::string time_format;
  /// The nanoseconds in one unit of a time that is a number, or 0 to tell from its size.
  std::int64_t time_unit_ns = 0;

  std::optional<char> separator;
  std::optional<char> decimal_mark;
  /// Prices are written in units of 10^-price_decimals.
  std::optional<int> price_decimals;

  /// Count rows that cannot be understood instead of stopping at the first.
  bool skip_bad_rows = false;
  /// Hand out quotes at once, without a pass to check the file. A step back in time is an Error.
  bool in_order = false;
  /// The most quotes to hold, in MiB. Beyond it, sorting uses the temporary folder.
  std::uint32_t memory_mib = 1024;
  /// Parsing threads, or 0 for one a core, up to 8.
  unsigned threads = 0;

  /// Called after each block of a pass, on the caller's thread, and with `done` at the pass's end.
  struct Progress {
    std::uint64_t quotes = 0;
    std::uint64_t bytes = 0;
    std::uint64_t bytes_total = 0;
    bool done = false;
  };
  std::function<void(const Progress&)> on_progress;
};

}  // namespace comove
