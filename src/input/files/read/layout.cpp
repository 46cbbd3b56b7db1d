#include "files/read/layout.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/read/columns.hpp"
#include "files/read/file_name.hpp"

namespace comove {
namespace {

FoundColumn named(const Header& header, std::string_view flag, const std::string& name) {
  return find_column(header, flag, name, {});
}

std::size_t needed(const Header& header, std::string_view flag, const std::string& name) {
  if (const FoundColumn column = named(header, flag, name)) return *column;
  throw Error("the schema lacks {}; write it with `comove describe`", flag);
}

void take_long_columns(Layout& layout, const Header& header, const Schema& schema) {
  Layout::Series& series = layout.series.emplace_back();
  if (!schema.price_column.empty()) {
    series.bid = series.ask = needed(header, "--price-column", schema.price_column);
  } else {
    series.bid = needed(header, "--bid-column", schema.bid_column);
    series.ask = needed(header, "--ask-column", schema.ask_column);
    layout.missing_side = schema.missing_side;
    if (schema.venue_column != "none")
      layout.venue = named(header, "--venue-column", schema.venue_column);
    if (layout.venue) layout.trade = find_heading(header.keys, headings::kPrice);
  }
  layout.has_split_rows = header.has_split_rows();
  series.symbol = schema.symbol;
  if (!series.symbol.empty()) return;
  if (schema.symbol_pattern.empty() && !schema.symbol_column.empty()) {
    layout.symbol = named(header, "--symbol-column", schema.symbol_column);
    layout.suffix = find_heading(header.keys, headings::kSuffix);
    return;
  }
  layout.is_named_for_symbol = true;
  series.symbol = schema.symbol_pattern.empty()
                      ? symbol_in_name(layout.file)
                      : find_in_path(layout.file, "--symbol-pattern", schema.symbol_pattern);
  if (!series.symbol.empty()) return;
  std::string folders = layout.is_member ? "([^/]+)/[^/]+$" : "";
  for (const Partition& folder : partitions_of(layout.file)) {
    if (!folder.is_of_time()) folders = folder.key + "=([^/]+)";
  }
  throw Error(
      "found no symbol among the headings {}; give --symbol-column, or --symbol for all rows{}",
      listed(header),
      folders.empty() ? ""
                      : fmt::format(", or --symbol-pattern '{}' if the folders name it", folders));
}

/// Of one symbol's columns: those of the fields that are named, or else of its best price.
std::optional<Layout::Series> choose_fields(const Header& header, const Schema& schema,
                                            std::span<const std::size_t> columns) {
  Row keys;
  for (const std::size_t column : columns) keys.push_back(header.fields[column]);
  const auto find = [&](const std::string& given, Keys usual) {
    const std::string key = heading_key(given);
    return key.empty() ? find_heading(keys, usual)
                       : find_heading(keys, std::array{std::string_view{key}});
  };
  FoundColumn bid;
  for (const Keys usual :
       {Keys{headings::kAdjusted}, Keys{headings::kClose}, Keys{headings::kPrice}}) {
    if (!bid && schema.bid_column.empty()) bid = find(schema.price_column, usual);
  }
  FoundColumn ask = bid;
  if (!bid && schema.price_column.empty()) {
    bid = find(schema.bid_column, headings::kBid);
    ask = find(schema.ask_column, headings::kAsk);
    if (keys.size() == 1 && !is_among(keys[0], {headings::kOther})) bid = ask = 0;
  }
  if (!bid || !ask) return std::nullopt;
  if (std::ranges::count(keys, keys[*bid]) > 1) {
    throw Error("two columns are headed {}; remove one", shown(header.headings[columns[0]]));
  }
  return Layout::Series{columns[*bid], columns[*ask], header.headings[columns[0]]};
}

void take_wide_columns(Layout& layout, const Header& header, const Schema& schema) {
  std::map<std::string_view, std::vector<std::size_t>> symbols;
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    if (layout.may_hold_prices(column) && !header.headings[column].empty()) {
      symbols[header.headings[column]].push_back(column);
    }
  }
  for (const auto& [symbol, columns] : symbols) {
    if (layout.has_field_row) {
      if (const auto series = choose_fields(header, schema, columns))
        layout.series.push_back(*series);
    } else if (columns.size() == 1) {
      layout.series.push_back({columns[0], columns[0], std::string{symbol}});
    } else {
      throw Error("two columns are headed {}; remove one", shown(symbol));
    }
  }
  std::ranges::sort(layout.series, {}, &Layout::Series::bid);
  if (layout.series.empty()) throw Error("no column holds the wanted prices; see --price-column");
}

/// As `Adj Open` or `close_split_adjusted`. Any other word before it may deny it, as in
/// `closeunadj`.
bool is_headed_as_adjusted(std::string_view key) {
  std::string_view before = key.substr(0, key.find("adj"));
  if (before == key) return false;
  if (before.ends_with("split")) before = before.substr(0, before.rfind("split"));
  return before.empty() || is_known(before);
}

/// Gives each series its column of ratios, if it has one. Adjusted prices need it only beside a
/// log.
void choose_splits(Layout& layout, const Header& header, const ReadOptions& options) {
  const bool has_fields = !header.fields.empty();
  if (layout.has_split_rows || (layout.is_wide && !has_fields)) return;
  const Row& keys = has_fields ? header.fields : header.keys;
  // By the symbol that heads the column, or for all rows.
  std::map<std::string_view, std::size_t> columns;
  for (const std::string_view key : headings::kSplit) {
    for (std::size_t column = 0; column < keys.size(); ++column) {
      if (keys[column] != key || layout.ignored.contains(column) || !holds_splits(header, column))
        continue;
      columns.emplace(has_fields ? std::string_view{header.headings[column]} : "", column);
    }
  }
  for (Layout::Series& series : layout.series) {
    series.is_adjusted = series.bid < keys.size() && is_headed_as_adjusted(keys[series.bid]) &&
                         options.prices != PriceKind::kTraded;
    const auto found = columns.find(has_fields ? std::string_view{series.symbol} : "");
    if (found == columns.end() || found->second == series.bid || !options.reads_splits()) continue;
    if (!series.is_adjusted || options.earlier_prices) series.split = found->second;
    series.is_usually_adjusted = keys[found->second] == "stocksplits";
  }
}

void take_times(Layout& layout, const Header& header, const ReadOptions& schema) {
  TimeStyle& style = layout.time_style;
  style = {.date_order = schema.date_order,
           .format = schema.time_format,
           .unit_ns = schema.time_unit_ns,
           .clock_digits = schema.clock_digits};
  if (!schema.date.empty() || !schema.date_pattern.empty()) {
    style.day = parse_date(!schema.date.empty()
                               ? schema.date
                               : find_in_path(layout.file, "--date-pattern", schema.date_pattern),
                           schema.date_order);
  } else if (!layout.date) {
    style.day = date_in_name(layout.file);
  }
  const auto zone = schema.zone.empty() ? std::nullopt : std::optional{parse_zone(schema.zone)};
  const std::string& key = header.keys[layout.time];
  // A heading such as "Time (GMT+2)" is not of UTC.
  const bool is_utc =
      !has_digit(key) && (key.find("utc") != key.npos || key.find("gmt") != key.npos);
  if (layout.origin != Origin::kLog && schema.bar_seconds.value_or(86'400) == 86'400 &&
      (schema.step == 24h || schema.rows == RowContent::kDailyBars)) {
    layout.calendar = {zone, schema.next_day_from, is_utc, layout.origin != Origin::kOther};
  } else {
    style.zone = is_utc ? absl::UTCTimeZone() : zone;
  }
  const std::string& price =
      (layout.has_field_row ? header.fields : header.keys)[layout.series[0].bid];
  const bool is_close =
      price == "c" || price.find("close") != price.npos || is_among(price, {headings::kAdjusted});
  layout.holds_closes =
      schema.rows == RowContent::kBars ||
      (schema.rows != RowContent::kQuotes && is_close && (!layout.is_wide || layout.has_field_row));
  layout.is_stamped_at_end = schema.stamp == BarStamp::kEnd;
  layout.newest_first = schema.row_order == RowOrder::kNewestFirst;
}

/// Release 0.8.0 listed the folders of a Parquet file among its headings.
bool fits(const Schema& schema, const Header& header, std::string_view file) {
  const Row own = headings_to_keep(header, schema.shape);
  Row wanted = schema.headings;
  for (const Partition& folder : partitions_of(file)) {
    if (std::ranges::count(own, folder.key) == 0) std::erase(wanted, folder.key);
  }
  return wanted == own;
}

void note_reading(Layout& layout, const Header& header) {
  const auto note = [&](bool applies, std::string text) {
    if (applies) layout.notes.push_back(std::move(text));
  };
  const auto heading = [&](FoundColumn column) {
    return column ? shown(header.headings[*column]) : "";
  };
  const Layout::Series& series = layout.series[0];
  if (layout.is_wide) {
    note(true,
         fmt::format("a wide table: time from {}, and a symbol in each other column{}",
                     heading(layout.time),
                     header.top_rows.size() > 1 ? fmt::format(" of line {}", header.line) : ""));
    note(layout.has_field_row,
         fmt::format("prices from the {} columns", header.name_of_prices(series.bid)));
    for (const FoundColumn column : layout.ignored) {
      note(!layout.has_field_row,
           fmt::format("the column {} was passed over", shown(layout.name_of(*column))));
    }
  } else {
    const FoundColumn other = find_heading(header.keys, headings::kPrice);
    note(true,
         fmt::format(
             "time from {}{}, symbol from {}, {}",
             layout.date ? heading(layout.date) + " and " : "", heading(layout.time),
             layout.symbol                ? heading(layout.symbol)
             : layout.is_named_for_symbol ? "the file's name"
                                          : "--symbol",
             series.bid == series.ask
                 ? "price from " + heading(series.bid)
                 : fmt::format(
                       "bid from {}, ask from {}{}", heading(series.bid), heading(series.ask),
                       other ? fmt::format(" (or give --price-column {})", heading(other)) : "")));
  }
  note(layout.missing_side == MissingSide::kUnchanged,
       "a side that a row lacks is carried forward");
  note(layout.venue.has_value(),
       "the best bid and offer over the venues in " + heading(layout.venue));
  note(layout.time_style.clock_digits == 6, "times of day are HHMMSS");
  note(layout.time_style.unit_ns == kSpreadsheetDayNs, "dates are a spreadsheet's day numbers");
  note(layout.newest_first, "the newest row comes first, also among equal times");
  note(layout.price_style.decimal_mark == ',', "prices have a decimal comma");
  note(layout.price_style.decimals != 0,
       fmt::format("prices are in units of 1e{}", -layout.price_style.decimals));
}

}  // namespace

std::string ask_for_date_column(const Layout& layout, std::size_t column) {
  return fmt::format(
      "{0} has another date than the path; give --date-column {0}, or --date or "
      "--date-pattern if the path's is right",
      shown(layout.name_of(column)));
}

Row headings_to_keep(const Header& header, Shape shape) {
  Row kept = header.own_headings();
  std::erase_if(kept, [&](const std::string& heading) {
    return shape == Shape::kWide && (could_be_ticker(heading) || !is_known(heading_key(heading)));
  });
  return kept;
}

Layout apply_schema(std::string_view file, bool is_member, const Header& header,
                    const ReadOptions& schema) {
  if (!schema.headings.empty() && !fits(schema, header, file)) {
    throw Error("the headings {} are not the schema's, {}; write another with `comove describe`",
                listed(header), shown(fmt::to_string(fmt::join(schema.headings, ", "))));
  }
  Layout layout{
      .schema = schema,
      .file = std::string{file},
      .is_parquet = header.types.has_value(),
      .is_member = is_member,
      .separator = header.separator,
      .headings = header.headings,
      .path_cells = header.path_cells,
      .top_rows = header.top_rows,
      .has_field_row = !header.fields.empty(),
      .origin = schema.origin,
      .time = needed(header, "--time-column", schema.time_column),
      .date = named(header, "--date-column", schema.date_column),
      .is_wide = schema.shape == Shape::kWide,
      .ignored = find_ignored(header, is_member, schema),
      .price_style = {schema.decimal_mark.value_or('.'), schema.price_decimals.value_or(0)}};
  for (const std::string& where : schema.where) {
    const std::size_t equals = where.find('=');
    layout.wanted.emplace_back(needed(header, "--where", where.substr(0, equals)),
                               where.substr(equals + 1));
  }
  (layout.is_wide ? take_wide_columns : take_long_columns)(layout, header, schema);
  choose_splits(layout, header, schema);
  take_times(layout, header, schema);
  note_reading(layout, header);
  return layout;
}

}  // namespace comove
