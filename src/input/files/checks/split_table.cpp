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
#include "files/read/headings.hpp"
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

SplitTable read_rows(CsvRows& rows, const Columns& columns, char decimal_mark,
                     const ReadOptions& options) try {
  const bool is_daily = options.step >= 24h;
  TimeStyle style{.date_order = options.date_order};
  if (!is_daily && !options.zone.empty()) style.zone = parse_zone(options.zone);
  TimeParser times{style};
  std::map<std::pair<std::string, UnixNanos>, double> seen;
  SplitTable table;
  while (rows.next()) {
    const auto cell = [&](std::size_t column) {
      if (column >= rows.cells().size()) throw Error("the row lacks a cell; is it cut short?");
      return std::string{rows.cells()[column]};
    };
    const std::string ratio = cell(columns.shares) + (columns.per ? ":" + cell(*columns.per) : "");
    std::optional<ShareSplit> split = parse_ratio(ratio, decimal_mark);
    if (!split) {
      if (!cell(columns.symbol).empty()) table.without_ratio.push_back(rows.line());
      continue;
    }
    const std::optional<UnixNanos> time = times.parse(cell(columns.date));
    if (!time) throw Error("the split has no date");
    if (const std::string& date = times.seen().dates.unclear; !date.empty()) {
      throw Error("{}", ask_for_date_order(date));
    }
    if (*time < kEarliestRealTime) continue;
    split->symbol = without_apostrophe(cell(columns.symbol));
    const UnixNanos written = *time + times.written_offset().value_or(0s);
    split->time = is_daily ? std::chrono::floor<std::chrono::days>(written) : *time;
    validate(to_wire(*split));
    if (seen.try_emplace({split->symbol, split->time}, split->ratio()).first->second !=
        split->ratio()) {
      throw Error("{} has another ratio for that date above", shown(split->symbol));
    }
    table.splits.push_back(std::move(*split));
  }
  return table;
} catch (const Error& error) {
  throw Error("{}:{}: {}", options.splits, rows.line(), error.what());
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
  std::string text;
  Input input{options.splits};
  if (input.next_file()) {
    for (std::string_view bytes = input.read(); !bytes.empty(); bytes = input.read()) text += bytes;
  }
  end_lines_with_lf(text);
  if (!is_text(text)) throw Error("{}: {}", options.splits, kNotText);
  for (const char separator : kSeparators) {
    CsvRows rows{without_byte_order_mark(text), separator};
    while (rows.next() && rows.line() <= kMaxTitleRows) {
      if (const auto columns = find_columns(keys_of(rows.row()))) {
        return read_rows(rows, *columns, separator == ';' ? ',' : '.', options);
      }
    }
  }
  throw Error("{}: a table of splits needs the headings {}", options.splits, kSplitHeadings);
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
