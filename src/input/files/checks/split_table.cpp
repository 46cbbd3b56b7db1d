#include "files/checks/split_table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>

#include <cmath>
#include <map>
#include <numeric>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/bytes/input.hpp"
#include "files/read/bar_times.hpp"
#include "files/read/header.hpp"
#include "files/read/headings.hpp"
#include "files/read/partitions.hpp"
#include "files/read/price_text.hpp"
#include "files/read/time_text.hpp"
#include "market/splits.hpp"

namespace comove {
namespace {

/// The day from which the new shares trade comes before any other date.
constexpr auto kDates = std::to_array<std::string_view>(
    {"exdate", "executiondate", "effectivedate", "splitdate", "date", "time", "timestamp", "ts"});
constexpr auto kRatios = std::to_array<std::string_view>({"ratio", "factor"});
constexpr auto kNewShares =
    std::to_array<std::string_view>({"splitto", "tofactor", "numerator", "newrate", "newshares"});
constexpr auto kOldShares = std::to_array<std::string_view>(
    {"splitfrom", "fromfactor", "denominator", "oldrate", "oldshares"});

/// As "ND", "no split", "#N/A" or a dash. "yes" would hide a ratio.
bool says_none(std::string_view cell) {
  const std::string key = heading_key(cell);
  return is_missing(cell) ||
         (!has_digit(cell) &&
          (std::ranges::none_of(cell, absl::ascii_isalpha) || key.starts_with('n') ||
           cell.starts_with('#') || key == "false" || key == "missing"));
}

/// The fraction of which these billionths are the first digits, as 0.0833 is of 1:12.
std::optional<ShareSplit> recurring(std::int64_t nanos) {
  std::int64_t unit = 1;
  while (nanos % (unit * 10) == 0) unit *= 10;
  if (nanos / unit < 100) return std::nullopt;
  const double ratio = static_cast<double>(nanos) / Price::kOne;
  const double error = std::max(0.7 * static_cast<double>(unit) / Price::kOne, 1e-6 * ratio);
  for (std::int64_t fewer = 1; fewer <= 3 && unit < Price::kOne; ++fewer) {
    const std::int64_t more = std::llround(std::max(ratio, 1 / ratio) * static_cast<double>(fewer));
    ShareSplit split{.shares = ratio > 1 ? more : fewer, .per = ratio > 1 ? fewer : more};
    if (std::abs(split.ratio() - ratio) < error) return split;
  }
  return std::nullopt;
}

struct Columns {
  std::size_t symbol;
  std::size_t date;
  std::size_t shares;
  std::optional<std::size_t> per;
};

std::optional<Columns> find_columns(const Row& keys) {
  const auto symbol = find_heading(keys, headings::kSymbol);
  const auto date = find_heading(keys, kDates);
  // A vendor that gives both numbers may write their ratio either way.
  const auto per = find_heading(keys, kOldShares);
  auto shares = find_heading(keys, per ? std::span<const std::string_view>{kNewShares} : kRatios);
  if (!shares && !per) shares = find_heading(keys, headings::kSplit);
  if (!symbol || !date || !shares) return std::nullopt;
  return Columns{*symbol, *date, *shares, per};
}

/// An archive may hold a README beside its tables.
bool has_dated_row(std::string_view text) {
  return std::ranges::any_of(kSeparators, [&](char separator) {
    for (CsvRows rows{text, separator}; rows.next();) {
      if (rows.cells().size() > 1 && std::ranges::any_of(rows.cells(), is_value)) return true;
    }
    return false;
  });
}

/// Adds up the rows of the files that --splits names.
class TableReader {
 public:
  explicit TableReader(const ReadOptions& options) : options_(options) {}

  /// False if the text has no such headings.
  bool read(const std::string& file, std::string_view text);
  SplitTable take() { return std::move(table_); }

 private:
  void read_rows(const std::string& file, CsvRows& rows, const Row& keys, const Row& path_cells,
                 const Columns& columns, char decimal_mark);

  const ReadOptions& options_;
  std::map<std::pair<std::string, UnixNanos>, double> seen_;
  SplitTable table_;
};

bool TableReader::read(const std::string& file, std::string_view text) {
  Row path_keys;
  Row path_cells;
  for (const auto& [key, value] : partitions_of(file)) {
    path_keys.push_back(heading_key(key));
    path_cells.push_back(value);
  }
  for (const char separator : kSeparators) {
    CsvRows rows{without_byte_order_mark(text), separator};
    while (rows.next() && rows.line() <= kMaxTitleRows) {
      Row keys = keys_of(rows.row());
      std::optional<Columns> columns = find_columns(keys);
      keys.insert(keys.end(), path_keys.begin(), path_keys.end());
      if (!columns) columns = find_columns(keys);
      if (!columns) continue;
      read_rows(file, rows, keys, path_cells, *columns, separator == ';' ? ',' : '.');
      return true;
    }
  }
  return false;
}

/// A split is dated as a bar with its time would be.
void TableReader::read_rows(const std::string& file, CsvRows& rows, const Row& keys,
                            const Row& path_cells, const Columns& columns, char decimal_mark) try {
  const bool is_daily = options_.step >= 24h;
  const auto zone = options_.zone.empty() ? std::nullopt : std::optional{parse_zone(options_.zone)};
  const DailyCalendar calendar = options_.bar_seconds == 0
                                     ? DailyCalendar{.is_final = true}
                                     : DailyCalendar{zone, options_.next_day_from};
  const TimeStyle style{.zone = is_daily ? std::nullopt : zone, .date_order = options_.date_order};
  TimeParser times{style};
  const std::size_t width = keys.size() - path_cells.size();
  while (rows.next()) {
    const auto cell = [&](std::size_t column) {
      if (column >= width) return path_cells[column - width];
      if (column >= rows.cells().size()) throw Error("the row lacks a cell; is it cut short?");
      return std::string{rows.cells()[column]};
    };
    const std::string ratio = cell(columns.shares) + (columns.per ? ":" + cell(*columns.per) : "");
    std::optional<ShareSplit> split = parse_ratio(ratio, decimal_mark);
    if (!split) {
      if (!cell(columns.symbol).empty()) table_.without_ratio.push_back(rows.line());
      continue;
    }
    const std::optional<UnixNanos> time = times.parse(cell(columns.date));
    if (!time) throw Error("the split has no date");
    if (const std::string& date = times.seen().dates.unclear; !date.empty()) {
      throw Error("{}", ask_for_date_order(date));
    }
    if (*time < kEarliestRealTime) continue;
    split->symbol = without_apostrophe(cell(columns.symbol));
    const Stamp stamp{*time, times.written_offset()};
    if (const auto question = is_daily ? calendar.question(stamp, {}) : std::nullopt) {
      throw Error("{}", *question);
    }
    split->time = is_daily ? std::chrono::floor<std::chrono::days>(calendar.place(stamp)) : *time;
    validate(to_wire(*split));
    if (seen_.try_emplace({split->symbol, split->time}, split->ratio()).first->second !=
        split->ratio()) {
      throw Error("{} has another ratio for that date above", shown(split->symbol));
    }
    table_.splits.push_back(std::move(*split));
  }
} catch (const Error& error) {
  throw Error("{}:{}: {}", file, rows.line(), error.what());
}

}  // namespace

std::optional<ShareSplit> parse_ratio(std::string_view cell, char usual_mark) {
  if (says_none(cell)) return std::nullopt;
  const std::string text =
      absl::StrReplaceAll(absl::AsciiStrToLower(std::string{cell}),
                          {{"-for-", ":"}, {"for", ":"}, {"/", ":"}, {" ", ""}});
  const std::size_t colon = text.find(':');
  const std::string above = text.substr(0, colon);
  if (double number = 0;
      absl::SimpleAtod(absl::StrReplaceAll(above, {{",", "."}}), &number) && number == 0) {
    return std::nullopt;
  }
  const auto nanos_of = [&](const std::string& number) {
    const char mark = proven_decimal_mark(number).value_or(usual_mark);
    const std::int64_t nanos = is_number(number) ? parse_price(number, {mark}).price.nanos : 0;
    if (nanos > 0) return nanos;
    throw Error("{} is not a split's ratio; write new shares for old, as 1.5 or 3:2", shown(cell));
  };
  const std::int64_t shares = nanos_of(above);
  const std::int64_t per = colon == text.npos ? Price::kOne : nanos_of(text.substr(colon + 1));
  if (auto exact = per == Price::kOne ? recurring(shares) : std::nullopt) return exact;
  const std::int64_t common = std::gcd(shares, per);
  return ShareSplit{.shares = shares / common, .per = per / common};
}

SplitTable read_split_table(const ReadOptions& options) {
  TableReader reader{options};
  bool has_table = false;
  const auto lacks_headings = [](const std::string& file) {
    return Error("{}: a table of splits needs the headings {}", file, kSplitHeadings);
  };
  for (Input input{options.splits}; input.next_file();) {
    std::string text;
    for (std::string_view bytes = input.read(); !bytes.empty(); bytes = input.read()) text += bytes;
    end_lines_with_lf(text);
    if (!is_text(text)) throw Error("{}: {}", input.name(), kNotText);
    if (reader.read(input.name(), text)) {
      has_table = true;
    } else if (has_dated_row(text)) {
      throw lacks_headings(input.name());
    }
  }
  if (!has_table) throw lacks_headings(options.splits);
  return reader.take();
}

std::string propose_row(const PriceJump& jump, const ReadOptions& options) {
  // The ratios of splits, and of one unit of money to another.
  constexpr auto kUsual = std::to_array<double>(
      {1.25, 1.5, 2, 3, 4, 5, 6, 7, 8, 10, 15, 20, 25, 30, 40, 50, 100, 200, 1e3, 1e4, 1e5, 1e6});
  const double size = std::max(jump.from.price / jump.to.price, jump.to.price / jump.from.price);
  const auto rest = [&](double factor) { return std::abs(std::log(size / factor)); };
  const double usual = std::ranges::min(kUsual, {}, rest);
  const double factor = size < 2.5 || rest(usual) < std::log(1.05) ? usual : std::round(size);
  ShareSplit split = parse_ratio(fmt::format("{:.2f}", factor), '.').value_or(ShareSplit{});
  if (jump.to.price > jump.from.price) std::swap(split.shares, split.per);
  const UnixNanos second = std::chrono::floor<std::chrono::seconds>(jump.to.time);
  const std::tm utc = fmt::gmtime(second.time_since_epoch() / 1s);
  return fmt::format("{},{},{}:{}", csv_cell(jump.symbol),
                     options.step >= 24h       ? fmt::format("{:%F}", utc)
                     : second > jump.from.time ? fmt::format("{:%FT%TZ}", utc)
                                               : std::to_string(count(jump.to.time)),
                     split.shares, split.per);
}

}  // namespace comove
