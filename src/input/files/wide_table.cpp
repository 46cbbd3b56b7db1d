#include "files/wide_table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "files/columns.hpp"
#include "files/csv.hpp"
#include "files/series_check.hpp"

namespace comove {
namespace {

/// No vendor's long file is wider, and among so many symbols some are spelled like headings.
constexpr std::size_t kMaxLongColumns = 128;

bool holds_clock(const Header& header, std::size_t column) {
  const std::string cell = header.sample.empty() ? "" : header.sample.front()[column];
  const bool is_packed = cell.size() >= 4 && std::ranges::all_of(cell, absl::ascii_isdigit);
  return cell.find(':') != std::string::npos || is_packed ||
         !could_be_ticker(header.headings[column]);
}

void choose_wide_times(Layout& layout, const Header& header, const ReadOptions& options) {
  // pandas writes its row numbers first, under no heading.
  const bool numbered = header.headings.size() > 2 && header.headings[0].empty() &&
                        is_among(header.keys[1], {headings::kTime}) &&
                        !could_be_ticker(header.headings[1]);
  layout.time = numbered ? 1 : 0;
  if (!numbered && !header.headings[0].empty() && !is_among(header.keys[0], {headings::kTime})) {
    layout.time = find_heading(header.keys, headings::kTime).value_or(0);
  }
  const std::size_t next = layout.time + 1;
  if (next < header.keys.size() && header.keys[next] == "time" && holds_clock(header, next)) {
    layout.date = std::exchange(layout.time, next);
  }
  layout.time = find_column(header, "--time-column", options.time_column, {}).value_or(layout.time);
  if (!options.date_column.empty()) {
    layout.date = find_column(header, "--date-column", options.date_column, {});
  }
}

/// The field that a heading names, as "bidopen" and "AAPL.Close" do, or nothing.
std::string field_in(const std::string& heading) {
  std::string field;
  for (const absl::string_view part : absl::StrSplit(heading, absl::ByAnyChar(" _.-/:()"))) {
    std::string key = heading_key({part.data(), part.size()});
    key.erase(key.find_last_not_of("0123456789") + 1);  // The level of a book, as in "bid2".
    const auto starts_field = [&](std::string_view word) {
      return key.starts_with(word) &&
             (key == word || is_among(key.substr(word.size()), {headings::kFieldWords}));
    };
    field += std::ranges::any_of(headings::kFieldWords, starts_field) ? key : "";
  }
  return field;
}

/// "AAPL_close,MSFT_close" are symbols, as they name the same field. "bidopen,bidclose" are not.
bool are_named_like_fields(std::span<const Layout::Series> all) {
  std::set<std::string> fields;
  std::size_t named = 0;
  std::size_t surely = 0;
  for (const Layout::Series& series : all) {
    if (std::string field = field_in(series.symbol); !field.empty()) {
      ++named;
      surely += could_be_ticker(series.symbol) ? 0 : 1;
      fields.insert(std::move(field));
    }
  }
  return fields.size() > 1 && (surely * 4 >= all.size() || (named == all.size() && named > 2));
}

/// Whether a heading is more like a word than a ticker or a code.
bool is_word(const std::string& heading) {
  const auto is_small = [](char c) { return absl::ascii_islower(c) || !absl::ascii_isascii(c); };
  return std::ranges::any_of(heading, is_small) || (heading.size() > 5 && !has_digit(heading));
}

/// Whether the column goes up, or down, by one from row to row. The sample has one gap.
bool counts_rows(const Header& header, std::size_t column) {
  if (header.sample.size() < 10) return false;
  const bool rises = rough_price(header.sample[1][column]) > rough_price(header.sample[0][column]);
  std::size_t misses = 0;
  for (std::size_t i = 1; i < header.sample.size() && misses < 2; ++i) {
    const double next = rough_price(header.sample[i - 1][column]) + (rises ? 1 : -1);
    misses += rough_price(header.sample[i][column]) != next ? 1 : 0;
  }
  return misses < 2;
}

/// Whether each row has its own year, month, day or other part of its time in the column.
bool repeats_time(const Layout& layout, const Header& header, std::size_t column) try {
  TimeParser times{layout.time_style};
  const absl::TimeZone zone = layout.time_style.zone.value_or(absl::UTCTimeZone());
  std::string parts = header.sample.size() < 10 ? "" : "YmdjVuwHM";
  for (auto row = header.sample.begin(); row != header.sample.end() && !parts.empty(); ++row) {
    const auto time = times.parse((*row)[layout.time], layout.date ? (*row)[*layout.date] : "");
    const absl::Time local = absl::FromUnixNanos(count(time.value_or(UnixNanos{}))) +
                             absl::FromChrono(times.written_offset().value_or(0s));
    std::erase_if(parts, [&](char part) {
      return !has_digit((*row)[column]) ||
             rough_price((*row)[column]) !=
                 rough_price(absl::FormatTime(std::string{'%', part}, local, zone));
    });
  }
  return !parts.empty();
} catch (const Error&) {
  return false;  // The row is reported when it is parsed for its quotes.
}

/// Whether the column has text, and no number.
bool holds_text(const Header& header, std::size_t column) {
  const auto is_text = [](std::string_view cell) {
    return !is_missing(cell) && !cell.starts_with('#');
  };
  return !header.any_in(column, is_number) && header.any_in(column, is_text);
}

/// Whether the column holds dates or times. Numbers must also run one way, as prices do not.
bool holds_dates(const Header& header, std::size_t column) try {
  TimeStyle style;
  TimeParser parser{style};
  std::vector<UnixNanos> times;
  for (const Row& row : header.sample) {
    const std::string& cell = row[column];
    if (!has_digit(cell)) continue;
    const bool is_day_number = cell.size() == 5 && is_spreadsheet_day(cell);
    style.unit_ns = is_day_number ? kSpreadsheetDayNs : 0;
    times.push_back(parser.parse(cell).value_or(UnixNanos{}));
    if (times.back() < kEarliestRealTime) return false;
  }
  if (!header.any_in(column, is_number)) return !times.empty();
  const auto runs = [&](auto turns) {
    return std::ranges::adjacent_find(times, turns) == times.end();
  };
  return times.size() >= 20 && (runs(std::greater_equal{}) || runs(std::less_equal{}));
} catch (const Error&) {
  return false;
}

/// Spreadsheets put each name's history beside the last, with dates of its own.
void refuse_own_dates(const Layout& layout, const Header& header, std::size_t column) {
  const std::size_t dates = layout.date.value_or(layout.time);
  const auto differs = [&](const Row& row) { return row[column] != row[dates]; };
  if (column < layout.time || column + 1 == header.headings.size() ||
      std::ranges::none_of(header.sample, differs) || !holds_dates(header, column))
    return;
  throw Error(
      "the column {0} holds other dates than {1}; if they are those of the prices beside it, join "
      "the table on its dates or give each symbol a file, and if not, give --ignore-column {0}",
      shown(layout.name_of(column)), shown(layout.name_of(dates)));
}

/// With two rows of headings: each symbol's column of the wanted field, or its best close.
void choose_fields(Layout& layout, const Header& header, const ReadOptions& options) {
  const std::string wanted =
      options.price_column.empty() ? "close" : heading_key(options.price_column);
  std::map<std::string_view, std::size_t> adjusted;
  for (const Layout::Series& series : layout.series) {
    if (options.price_column.empty() &&
        is_among(header.fields[series.bid], {headings::kAdjusted}) &&
        header.any_in(series.bid, has_digit)) {
      adjusted[header.headings[series.bid]] = series.bid;
    }
  }
  std::erase_if(layout.series, [&](const Layout::Series& series) {
    const auto found = adjusted.find(series.symbol);
    return found != adjusted.end() ? found->second != series.bid
                                   : header.fields[series.bid] != wanted;
  });
  layout.holds_closes = wanted.find("close") != std::string::npos;
  layout.notes.push_back(
      fmt::format("prices from the {} columns", adjusted.empty() ? wanted : "adjusted close"));
}

}  // namespace

Shape choose_shape(const Header& header, const ReadOptions& options) {
  if (options.shape != Shape::kDetect || !header.fields.empty()) {
    return header.fields.empty() ? options.shape : Shape::kWide;
  }
  if (!options.bid_column.empty() || !options.ask_column.empty() || !options.price_column.empty() ||
      !options.symbol_column.empty()) {
    return Shape::kLong;
  }
  if (header.keys.size() > kMaxLongColumns) {
    return Shape::kWide;
  }
  // Headings after the time's, by whether they are sure to be words or may be symbols.
  bool sure_word = false;
  bool all_known = true;
  for (std::size_t column = 1; column < header.keys.size(); ++column) {
    const std::string& key = header.keys[column];
    const bool is_time = is_among(key, {headings::kTime, headings::kDate});
    sure_word |= is_known(key) && !is_time && !could_be_ticker(header.headings[column]);
    all_known &= is_known(key);
  }
  const auto has = [&](Keys keys) { return find_heading(header.keys, keys).has_value(); };
  if (sure_word || (has_key(header, "bid") && has_key(header, "ask")) || lettered_close(header)) {
    return Shape::kLong;
  }
  if (has(headings::kPrice) && !all_known) {
    throw Error("the headings {} may be symbols or fields; give --layout wide or long",
                listed(header));
  }
  return has(headings::kPrice) ? Shape::kLong : Shape::kWide;
}

void choose_wide_columns(Layout& layout, std::set<FoundColumn> passed_over, const Header& header,
                         const ReadOptions& options) {
  choose_wide_times(layout, header, options);
  layout.notes.push_back(
      fmt::format("a wide table: time from {}, and a symbol in each other column",
                  shown(header.headings[layout.time])));
  passed_over.insert({layout.time, layout.date});
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    const std::string& symbol = header.headings[column];
    if (passed_over.contains(column)) continue;
    if (!is_among(header.keys[column], {headings::kRemark}))
      refuse_own_dates(layout, header, column);
    if (symbol.empty()) continue;
    const bool is_text = header.fields.empty() && holds_text(header, column);
    const bool is_remark =
        is_among(header.keys[column], {headings::kRemark}) && (is_text || !could_be_ticker(symbol));
    if (is_remark || (options.shape == Shape::kDetect && counts_rows(header, column))) {
      layout.notes.push_back(fmt::format("the column {} was passed over", shown(symbol)));
    } else if (is_text && options.shape == Shape::kDetect) {
      throw Error(
          "the column {0} holds words; give --price-column if the file holds one instrument, "
          "--symbol-column {0} if they are the symbols, --ignore-column {0} if the other columns "
          "are, or --layout wide if the words stand for missing prices",
          shown(symbol));
    } else {
      layout.series.push_back({column, column, symbol});
    }
  }
  if (!header.fields.empty()) choose_fields(layout, header, options);
  if (layout.series.empty()) {
    throw Error("no column holds the wanted prices; see --price-column");
  }
  std::set<std::string_view> symbols;
  for (const Layout::Series& series : layout.series) {
    if (!symbols.insert(series.symbol).second) {
      throw Error("two columns are headed {}; remove one", shown(series.symbol));
    }
  }
}

void pass_over_dates(Layout& layout, const Header& header) {
  std::erase_if(layout.series, [&](const Layout::Series& series) {
    if (!is_word(series.symbol) || !repeats_time(layout, header, series.bid)) return false;
    layout.notes.push_back(fmt::format("the column {} was passed over", shown(series.symbol)));
    return true;
  });
  if (layout.series.empty()) throw Error("no column holds prices; see --price-column");
}

void refuse_fields(const Layout& layout, const Header& header) {
  const std::size_t all = layout.series.size();
  const std::size_t words = std::ranges::count_if(layout.series, is_word, &Layout::Series::symbol);
  std::vector<std::size_t> one;
  if (words * 4 >= all && all <= kMaxLongColumns) one = find_one_series(layout, header);
  if (one.empty() && !are_named_like_fields(layout.series)) return;
  throw Error(
      "the headings {} may be fields and not symbols; if the file holds one instrument, give {} "
      "or --price-column, and if each column is one, --layout wide",
      listed(header),
      one.size() == 2 ? fmt::format("--bid-column {} --ask-column {}",
                                    shown(header.headings[one[0]]), shown(header.headings[one[1]]))
                      : "--bid-column and --ask-column");
}

}  // namespace comove
