#include "files/layout.hpp"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/error.hpp"
#include "files/csv.hpp"
#include "files/file_name.hpp"
#include "files/headings.hpp"

namespace comove {
namespace {

using Column = std::optional<std::size_t>;
using Keys = std::span<const std::string_view>;

/// No vendor's long file is wider, and among so many symbols some are spelled like headings.
constexpr std::size_t kMaxLongColumns = 128;

bool has_key(const Header& header, std::string_view key) {
  return std::ranges::count(header.keys, key) != 0;
}

bool is_among(std::string_view key, std::initializer_list<Keys> lists) {
  return std::ranges::any_of(lists, [&](Keys list) { return std::ranges::count(list, key) != 0; });
}

bool is_known(std::string_view key) {
  using namespace headings;
  return is_among(key, {kTime, kDate, kSymbol, kBid, kAsk, kPrice, kOther});
}

/// TS, BP, MID and LOW are all listed.
bool could_be_ticker(std::string_view heading) {
  return heading.size() <= 4 && std::ranges::all_of(heading, absl::ascii_isupper);
}

std::string listed(const Header& header) {
  return shown(fmt::to_string(fmt::join(header.headings, ", ")));
}

/// The column that a flag names, or else the best of `usual`.
Column find_column(const Header& header, std::string_view flag, const std::string& given,
                   Keys usual) {
  if (given.empty()) {
    return find_heading(header.keys, usual);
  }
  if (const auto exact = std::ranges::find(header.headings, given);
      exact != header.headings.end()) {
    return exact - header.headings.begin();
  }
  std::size_t number = 0;
  if (std::from_chars(given.data(), given.data() + given.size(), number).ptr ==
          given.data() + given.size() &&
      number >= 1 && number <= header.keys.size()) {
    return number - 1;
  }
  const std::string key = heading_key(given);
  if (const Column column = find_heading(header.keys, std::array{std::string_view{key}});
      column && !key.empty()) {
    return column;
  }
  throw Error("{} {} is not among the headings {}", flag, shown(given), listed(header));
}

/// The same, unless two columns have that heading.
Column find_only_column(const Header& header, std::string_view flag, const std::string& given,
                        Keys usual) {
  const Column column = find_column(header, flag, given, usual);
  if (column && given.empty() && std::ranges::count(header.keys, header.keys[*column]) > 1) {
    throw Error("two columns are headed {}; give the right one's number to {}",
                shown(header.headings[*column]), flag);
  }
  return column;
}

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
  if (sure_word || (has_key(header, "bid") && has_key(header, "ask"))) {
    return Shape::kLong;
  }
  if (has(headings::kPrice) && !all_known) {
    throw Error("the headings {} may be symbols or fields; give --layout wide or long",
                listed(header));
  }
  return has(headings::kPrice) ? Shape::kLong : Shape::kWide;
}

bool holds_clock(const Header& header, std::size_t column) {
  return !header.sample.empty() && header.sample.front()[column].find(':') != std::string::npos;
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

void choose_wide_columns(Layout& layout, const Header& header, const ReadOptions& options) {
  choose_wide_times(layout, header, options);
  std::string field;
  if (!header.fields.empty()) {
    field = options.price_column.empty() ? "close" : heading_key(options.price_column);
  }
  std::set<std::string_view> symbols;
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    const std::string& symbol = header.headings[column];
    if (column == layout.time || column == layout.date || symbol.empty() ||
        (!field.empty() && header.fields[column] != field)) {
      continue;
    }
    if (!symbols.insert(symbol).second) {
      throw Error("two columns are headed {}; remove one", shown(symbol));
    }
    layout.series.push_back({column, column, symbol});
  }
  if (layout.series.empty()) {
    throw Error("no column holds {} prices; see --price-column", field.empty() ? "any" : field);
  }
  layout.notes.push_back(fmt::format("a wide table: time from {}, and a symbol in each {} column",
                                     shown(header.headings[layout.time]),
                                     field.empty() ? "other" : field));
}

/// A column of changing words, in a file that seems to have no symbols, may well hold them.
void refuse_unnamed_symbols(const Header& header) {
  for (std::size_t column = 0; column < header.keys.size() && !header.sample.empty(); ++column) {
    const auto differs = [&](const Row& row) {
      const std::string& cell = row[column];
      return !is_missing(cell) && absl::ascii_isalpha(cell.front()) &&
             cell != header.sample.front()[column];
    };
    if (!is_known(header.keys[column]) && std::ranges::any_of(header.sample, differs)) {
      throw Error("found no symbol column; give --symbol-column {}, or --symbol for the whole file",
                  shown(header.headings[column]));
    }
  }
}

Layout::Series choose_prices(const Header& header, const ReadOptions& options) {
  if (options.price_column.empty()) {
    const Column bid = find_only_column(header, "--bid-column", options.bid_column, headings::kBid);
    const Column ask = find_only_column(header, "--ask-column", options.ask_column, headings::kAsk);
    if (bid && ask) {
      return {*bid, *ask};
    }
    if (bid || ask) {
      throw Error("found no {0} among the headings {1}; give --{0}-column, or --price-column",
                  bid ? "ask" : "bid", listed(header));
    }
  }
  const Column price =
      find_only_column(header, "--price-column", options.price_column, headings::kPrice);
  if (!price) {
    throw Error(
        "found no prices among the headings {}; give --bid-column and --ask-column, "
        "--price-column, or --layout wide",
        listed(header));
  }
  return {*price, *price};
}

void choose_long_columns(Layout& layout, bool is_member, const Header& header,
                         const ReadOptions& options) {
  layout.time =
      find_only_column(header, "--time-column", options.time_column, headings::kTime).value_or(0);
  layout.date = find_column(header, "--date-column", options.date_column, headings::kDate);
  if (layout.date == layout.time) {
    layout.date.reset();
  }
  Layout::Series& series = layout.series.emplace_back(choose_prices(header, options));
  if (options.symbol.empty()) {
    layout.symbol =
        find_only_column(header, "--symbol-column", options.symbol_column, headings::kSymbol);
    layout.suffix = find_heading(header.keys, headings::kSuffix);
  }
  if (!layout.symbol) {
    if (options.symbol.empty() && !is_member) {
      refuse_unnamed_symbols(header);
    }
    series.symbol = options.symbol.empty() ? symbol_in_name(layout.file) : options.symbol;
  }

  const auto heading = [&](std::size_t column) { return shown(header.headings[column]); };
  const std::string other_symbol = options.symbol.empty() ? "the file's name" : "--symbol";
  layout.notes.push_back(fmt::format(
      "time from {}{}, symbol from {}, {}", layout.date ? heading(*layout.date) + " and " : "",
      heading(layout.time), layout.symbol ? heading(*layout.symbol) : other_symbol,
      series.bid == series.ask
          ? "price from " + heading(series.bid)
          : fmt::format("bid from {}, ask from {}", heading(series.bid), heading(series.ask))));
}

std::vector<std::string_view> sample_prices(const Layout& layout, const Header& header) {
  std::vector<std::string_view> prices;
  for (const Row& row : header.sample) {
    for (const Layout::Series& series : layout.series) {
      prices.insert(prices.end(), {row[series.bid], row[series.ask]});
    }
  }
  return prices;
}

char choose_decimal_mark(std::span<const std::string_view> prices, char separator) {
  for (const std::string_view price : prices) {
    if (const auto mark = proven_decimal_mark(price)) {
      return *mark;
    }
  }
  // Semicolons come from the countries where 1.234 is over a thousand.
  const std::string_view unclear = separator == ';' ? ",." : ",";
  for (const std::string_view price : prices) {
    if (price.find_first_of(unclear) != price.npos && !is_missing(price)) {
      throw Error("the price {} can be read in two ways; give --decimal point or comma",
                  shown(price));
    }
  }
  return '.';
}

PriceStyle choose_price_style(const Layout& layout, const Header& header,
                              const ReadOptions& options) {
  const auto prices = sample_prices(layout, header);
  // Databento has one header for both its fixed-point and its "pretty" prices.
  const bool fixed_point = has_key(header, "bidpx00") || has_key(header, "publisherid");
  const bool integers = std::ranges::none_of(prices, [](std::string_view price) {
    return price.empty() || price.find_first_of(".,") != price.npos;
  });
  return {
      options.decimal_mark ? *options.decimal_mark : choose_decimal_mark(prices, header.separator),
      options.price_decimals.value_or(fixed_point && integers ? 9 : 0)};
}

TimeStyle choose_time_style(Layout& layout, const Header& header, const ReadOptions& options) {
  TimeStyle style{.day = options.date.empty() ? date_in_name(layout.file)
                                              : parse_date(options.date, options.date_order),
                  .date_order = options.date_order,
                  .format = options.time_format,
                  .unit_ns = options.time_unit_ns};
  const bool daily_taq = has_key(header, "offerprice") && has_key(header, "sequencenumber");
  const bool wrds_taq = has_key(header, "timem") && has_key(header, "symroot");
  style.packed_clock = daily_taq && options.time_unit_ns == 0;
  if (!options.zone.empty()) {
    style.zone = parse_zone(options.zone);
  } else if (daily_taq || wrds_taq) {
    style.zone = parse_zone("America/New_York");
    layout.notes.emplace_back("a TAQ file, so its times are New York's");
  }
  if ((daily_taq || wrds_taq) && !header.keys[layout.series[0].bid].starts_with("best")) {
    layout.notes.emplace_back("rows are single venues' quotes; the NBBO file gives truer prices");
  }
  return style;
}

}  // namespace

Layout choose_layout(std::string_view file, bool is_member, const Header& header,
                     const ReadOptions& options) try {
  Layout layout{
      .file = std::string{file}, .separator = header.separator, .headings = header.headings};
  if (choose_shape(header, options) == Shape::kWide) {
    choose_wide_columns(layout, header, options);
  } else {
    choose_long_columns(layout, is_member, header, options);
  }
  layout.time_style = choose_time_style(layout, header, options);
  layout.price_style = choose_price_style(layout, header, options);
  if (layout.price_style.decimal_mark == ',') {
    layout.notes.emplace_back("prices have a decimal comma");
  }
  if (layout.price_style.decimals != 0) {
    layout.notes.push_back(
        fmt::format("prices are in units of 1e-{}", layout.price_style.decimals));
  }
  return layout;
} catch (const Error& error) {
  throw Error("{}:{}: {}", file, std::max<std::uint64_t>(header.line, 1), error.what());
}

}  // namespace comove
