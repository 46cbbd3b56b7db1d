#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace comove {

/// Long: a quote a row. Wide: a time a row and a symbol a column.
enum class Shape { kDetect, kLong, kWide };
enum class DateOrder { kUnknown, kDayFirst, kMonthFirst };
/// What a row means by a bid or an ask that is empty or 0.
enum class MissingSide { kDetect, kUnchanged, kWithdrawn };
enum class RowOrder { kDetect, kOldestFirst, kNewestFirst };
/// Which of two different bars of one symbol and time counts.
enum class RepeatRule { kAsk, kFirst, kLast };
/// What to do where a bar is kLeastJump times the one before it, or as many times less.
enum class JumpRule { kAsk, kKeep, kRescale };
inline constexpr double kLeastJump = 1.8;

/// As a time's unit, this stands for a spreadsheet's day numbers, in which 45699.5 is noon on
/// 11 February 2025.
inline constexpr std::int64_t kSpreadsheetDayNs = 86'400'000'000'000;

struct EarlierPrice {
  UnixNanos time;
  double price = 0;
};

/// What a log holds of a symbol.
struct StoredSymbol {
  /// Its price is 0 if there is none.
  EarlierPrice last;
  /// The ratios of its splits. That of one which has been withdrawn is 1.
  std::map<UnixNanos, double> splits;
};

/// How a symbol's price has moved in a log from some time on.
struct StoredMoves {
  /// Its first few prices, each over the one before it, with the log's splits taken out. It is
  /// absent if the log cannot be read, or has sealed none of the symbol's prices.
  std::optional<std::vector<double>> changes;
  /// Why the log cannot be read.
  std::string failure;
};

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
  /// "none" reads each row as the whole market's quote.
  std::string venue_column;
  /// Columns that hold no prices, and do not tell series apart.
  std::vector<std::string> ignored_columns;
  /// COLUMN=VALUE: only the rows that have all of these are read.
  std::vector<std::string> where;
  /// The headings of a file that has none, separated by commas.
  std::string header;

  /// For a file with no symbol column, or with times of day alone, in place of what its name says.
  std::string symbol;
  std::string date;
  /// A regular expression whose first group, in a file's path, is that file's symbol.
  std::string symbol_pattern;
  /// The same for the date of its times of day.
  std::string date_pattern;

  /// An IANA name or an offset, for written times that have neither.
  std::string zone;
  DateOrder date_order = DateOrder::kUnknown;
  /// As for strptime.
  std::string time_format;
  /// The nanoseconds in one unit of a time that is a number, or 0 to tell from its size.
  std::int64_t time_unit_ns = 0;
  /// If not 0, a time that is a number is HHMM, HHMMSS or HHMMSS and a fraction, of this many
  /// digits once its leading zeros are put back.
  int clock_digits = 0;
  /// The length of a bar, so that it counts when it ends. With 0, times are taken as written.
  std::optional<std::int64_t> bar_seconds;
  /// Daily bars stamped at this hour or later belong to the next date.
  std::optional<int> next_day_from;
  RowOrder row_order = RowOrder::kDetect;

  std::optional<char> separator;
  std::optional<char> decimal_mark;
  /// Prices are written in units of 10^-price_decimals.
  std::optional<int> price_decimals;
  MissingSide missing_side = MissingSide::kDetect;
  RepeatRule repeats = RepeatRule::kAsk;
  JumpRule jumps = JumpRule::kAsk;
  /// The caller applies QuoteSource::splits(), so kRescale leaves the prices as they are written.
  bool takes_splits = false;
  /// The quotes go to a log, where those of another input may follow them.
  bool has_sequel = false;
  /// Gives what is already stored of each symbol where these quotes are going. It is
  /// called once, if there are bars to check. May be empty.
  std::function<std::map<std::string, StoredSymbol>()> earlier_prices;
  /// Called after that, for a split among the prices that may be stored. May be empty.
  std::function<StoredMoves(const std::string& symbol, UnixNanos from)> stored_moves;
  /// Whether the quotes of a stream's row were sent earlier, or are to be left out. `place` counts
  /// the stream's quotes up to the row's first. May be empty.
  std::function<bool(UnixNanos time, std::string_view row, std::uint64_t place)> is_passed;

  /// The settings that the quotes are read for. The step decides whether a bar's time must move,
  /// the gap which jumps make a return, and the spread which quotes are reported as unusable.
  std::chrono::seconds step{1};
  std::uint32_t max_gap = 10;
  std::uint32_t max_spread_e4 = 1'000;

  /// Count rows that cannot be understood instead of stopping at the first.
  bool skip_bad_rows = false;
  /// Leave out a last row with no line end if the file is still being written, or the row looks
  /// cut.
  bool may_be_unfinished = false;
  /// Hand out quotes at once, without a pass to check the file. A step back in time is an Error.
  bool in_order = false;
  /// Set by the readers: a pass has checked the input already, or its rows are a stream's.
  bool is_checked = false;
  bool is_followed = false;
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
