#include "files/describe/wide_table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/checks/series_check.hpp"
#include "files/read/columns.hpp"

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

/// The columns of the time and the date.
std::pair<std::size_t, FoundColumn> find_times(const Header& header, const Schema& schema) {
  // pandas writes its row numbers first, under no heading.
  const bool numbered =
      header.headings.size() > 2 && header.headings[0].empty() &&
      (header.keys[1] == "index" || is_among(header.keys[1], {headings::kTime})) &&
      !could_be_ticker(header.headings[1]);
  std::size_t time = numbered ? 1 : 0;
  if (!numbered && !header.headings[0].empty() && !is_among(header.keys[0], {headings::kTime})) {
    // A T among the symbols does not make the first column the time.
    const FoundColumn any =
        header.keys[0] == "index" ? 0 : find_heading(header.keys, headings::kTime);
    time = find_time(header.headings).value_or(any.value_or(0));
  }
  FoundColumn date = find_column(header, "--date-column", schema.date_column, {});
  if (time + 1 < header.keys.size() && header.keys[time + 1] == "time" &&
      holds_clock(header, time + 1)) {
    date = date.value_or(time);
    ++time;
  }
  return {find_column(header, "--time-column", schema.time_column, {}).value_or(time), date};
}

/// The field that a heading names, as "bidopen" and "AAPL.Close" do, or nothing.
std::string field_in(const std::string& heading) {
  std::string field;
  for (const absl::string_view part : absl::StrSplit(heading, absl::ByAnyChar(" _.-/:()"))) {
    std::string key = heading_key({part.data(), part.size()});
    key.erase(key.find_last_not_of("0123456789") + 1);  // The level of a book, as in "bid2".
    field += is_field(key) ? key : "";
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

/// As "AAPL_volume" is beside "AAPL".
void refuse_field_of_another(std::span<const Layout::Series> all) {
  std::set<std::string_view> symbols;
  for (const Layout::Series& series : all) symbols.insert(series.symbol);
  for (const std::string_view symbol : symbols) {
    const std::size_t cut = symbol.find_last_of(" _.-/:");
    if (cut == symbol.npos) continue;
    for (const auto& [stem, field] : {std::pair{symbol.substr(0, cut), symbol.substr(cut + 1)},
                                      std::pair{symbol.substr(cut + 1), symbol.substr(0, cut)}}) {
      if (!symbols.contains(stem) || !is_field(heading_key(field))) continue;
      throw Error(
          "{0} may be a field of {1}; give --ignore-column {0}, or --layout wide if it is a symbol",
          shown(symbol), shown(stem));
    }
  }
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
void refuse_own_dates(const Header& header, std::size_t dates, std::size_t column) {
  const auto differs = [&](const Row& row) { return row[column] != row[dates]; };
  if (column < dates || column + 1 == header.headings.size() ||
      std::ranges::none_of(header.sample, differs) || !holds_dates(header, column))
    return;
  throw Error(
      "the column {0} holds other dates than {1}; if they are those of the prices beside it, join "
      "the table on its dates or give each symbol a file, and if not, give --ignore-column {0}",
      shown(name_for(header, column)), shown(name_for(header, dates)));
}

/// yfinance adds empty columns of adjusted closes beside some symbols' closes. A symbol that has
/// neither yet is read as the others are.
void pass_over_empty_closes(Schema& schema, const Header& header) {
  if (!schema.price_column.empty() || !schema.bid_column.empty()) return;
  std::vector<std::size_t> empty;
  std::set<std::string_view> listed;
  bool has_adjusted = false;
  for (std::size_t column = 1; column < header.headings.size(); ++column) {
    const bool is_adjusted = is_among(header.fields[column], {headings::kAdjusted});
    if (!is_adjusted && !is_among(header.fields[column], {headings::kPrice})) continue;
    if (header.any_in(column, has_digit)) {
      has_adjusted |= is_adjusted;
      listed.insert(header.headings[column]);
    } else if (is_adjusted) {
      empty.push_back(column);
    }
  }
  if (has_adjusted) {
    for (const std::size_t column : empty) {
      if (listed.contains(header.headings[column]))
        schema.ignored_columns.push_back(name_for(header, column));
    }
  } else if (!empty.empty() && std::ranges::count(header.fields, "close") != 0) {
    schema.price_column = "close";
  }
}

}  // namespace

Shape choose_shape(const Header& header, const Schema& options) {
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

void prove_wide_columns(Schema& schema, const Header& header, const Schema& given) {
  const auto [time, date] = find_times(header, given);
  schema.time_column = name_for(header, time);
  schema.date_column = name_for(header, date);
  std::set<FoundColumn> passed_over = find_ignored(header, true, given);
  passed_over.insert({time, date});
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    const std::string& symbol = header.headings[column];
    if (passed_over.contains(column)) continue;
    const bool may_be_remark = is_among(header.keys[column], {headings::kRemark});
    if (!may_be_remark) refuse_own_dates(header, date.value_or(time), column);
    // pandas saves a stacked series with no heading above its symbols.
    const bool is_text = (!symbol.empty() || header.headings.size() == 3) &&
                         header.fields.empty() && holds_text(header, column);
    const bool is_open = given.shape == Shape::kDetect && header.fields.empty();
    if ((may_be_remark && (is_text || !could_be_ticker(symbol))) ||
        (is_open && (column > time || !symbol.empty()) && counts_rows(header, column))) {
      schema.ignored_columns.push_back(name_for(header, column));
    } else if (is_text && is_open) {
      throw Error(
          "the column {0} holds words; give --price-column if the file holds one instrument, "
          "--symbol-column {0} if they are the symbols, --ignore-column {0} if the other columns "
          "are, or --layout wide if the words stand for missing prices",
          shown(name_for(header, column)));
    }
  }
  if (!header.fields.empty()) pass_over_empty_closes(schema, header);
}

void pass_over_dates(Schema& schema, const Layout& layout, const Header& header) {
  for (const Layout::Series& series : layout.series) {
    if (is_word(series.symbol) && repeats_time(layout, header, series.bid)) {
      schema.ignored_columns.push_back(series.symbol);
    }
  }
}

void refuse_unread_prices(const Layout& layout, const Header& header) {
  std::set<std::string_view> symbols;
  for (const Layout::Series& series : layout.series) symbols.insert(series.symbol);
  // Before the time are row numbers, and a date may be repeated beside each symbol.
  for (std::size_t column = layout.time + 1; column < header.headings.size(); ++column) {
    const std::string& symbol = header.headings[column];
    const auto has_price = [&](const Row& row) {
      return is_number(row[column]) && row[column] != row[layout.date.value_or(layout.time)];
    };
    if (symbols.contains(symbol) || !layout.may_hold_prices(column) ||
        (!symbol.empty() && !layout.schema.price_column.empty()) ||
        std::ranges::none_of(header.sample, has_price)) {
      continue;
    }
    throw Error(
        "column {} holds numbers, {}, or give --ignore-column {} if they are no prices", column + 1,
        symbol.empty()
            ? "and has no symbol above it; write one there"
            : fmt::format("and {} has no close; name a field with --price-column", shown(symbol)),
        shown(name_for(header, column)));
  }
}

void refuse_fields(const Layout& layout, const Header& header) {
  if (const std::string& first = layout.series[0].symbol; first.starts_with("('")) {
    throw Error(
        "the heading {} has several levels of pandas in one; save the table with a row for each, "
        "or "
        "give --layout wide if it is a symbol",
        shown(first));
  }
  const std::size_t all = layout.series.size();
  const std::size_t words = std::ranges::count_if(layout.series, is_word, &Layout::Series::symbol);
  std::vector<std::size_t> one;
  if (words * 4 >= all && all <= kMaxLongColumns) one = find_one_series(layout, header);
  if (one.empty() && !are_named_like_fields(layout.series)) {
    return refuse_field_of_another(layout.series);
  }
  throw Error(
      "the headings {} may be fields and not symbols; if the file holds one instrument, give {} "
      "or --price-column, and if each column is one, --layout wide",
      listed(header),
      one.size() == 2 ? fmt::format("--bid-column {} --ask-column {}",
                                    shown(header.headings[one[0]]), shown(header.headings[one[1]]))
                      : "--bid-column and --ask-column");
}

}  // namespace comove
