#include "files/describe/describe.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "base/error.hpp"
#include "files/checks/mixed_folders.hpp"
#include "files/describe/order_book.hpp"
#include "files/describe/time_layout.hpp"
#include "files/describe/wide_table.hpp"
#include "files/read/columns.hpp"
#include "files/read/file_name.hpp"

namespace comove {
namespace {

Origin find_origin(const Header& header) {
  // 1971 began at this count. Smaller ones are more often YYYYMMDDHHMMSSmmm, or in another unit.
  constexpr std::string_view kLeast = "31536000000000000";
  const auto is_nanoseconds = [&](std::string_view time) {
    return leading_digits(time) == time.size() &&
           std::pair{time.size(), time} >= std::pair{kLeast.size(), kLeast};
  };
  if (header.sample.empty() || !is_nanoseconds(header.sample[0][0])) return Origin::kOther;
  const Row headings = header.own_headings();
  const bool is_log =
      headings == Row{"ts", "symbol", "bid", "ask", "version"} || header.has_split_rows();
  if (!is_log &&
      (headings != Row{"ts", "symbol", "bid", "ask"} || (header.types && !header.types->is_own))) {
    return Origin::kOther;
  }
  // comove leaves no side blank, and pads no price. Users also write these four
  // headings, so they need the second proof.
  const auto is_foreign = [&](std::string_view price) {
    const bool is_padded = price.ends_with('0') && price.find('.') != price.npos;
    return is_missing(price) || (!is_log && is_padded && price != kEmptySide);
  };
  if (header.any_in(2, is_foreign) || header.any_in(3, is_foreign)) return Origin::kOther;
  return is_log ? Origin::kLog : Origin::kQuoteFile;
}

void prove_price_columns(Schema& schema, const Header& header) {
  if (!schema.price_column.empty()) return;
  FoundColumn bid = find_only_column(header, "--bid-column", schema.bid_column, headings::kBid);
  FoundColumn ask = find_only_column(header, "--ask-column", schema.ask_column, headings::kAsk);
  // Two letters can stand for anything, as "ap" does for an average price, unless they pair up.
  if (bid && ask && (header.keys[*bid].size() == 2) != (header.keys[*ask].size() == 2)) {
    if (schema.bid_column.empty() && header.keys[*bid].size() == 2) bid.reset();
    if (schema.ask_column.empty() && header.keys[*ask].size() == 2) ask.reset();
  }
  if (bid.has_value() != ask.has_value()) {
    throw Error("found no {0} among the headings {1}; give --{0}-column, or --price-column",
                bid ? "ask" : "bid", listed(header));
  }
  schema.bid_column = name_for(header, bid);
  schema.ask_column = name_for(header, ask);
  if (bid) return;
  FoundColumn price = find_only_column(header, "--price-column", "", headings::kAdjusted);
  if (!price || !header.any_in(*price, has_digit)) {
    const FoundColumn plain = find_only_column(header, "--price-column", "", headings::kPrice);
    price = plain ? plain : price ? price : lettered_close(header);
  }
  if (!price) {
    throw Error(
        "found no prices among the headings {}; give --bid-column and --ask-column, "
        "--price-column, or --layout wide with --ignore-column for any that is no symbol",
        listed(header));
  }
  schema.price_column = name_for(header, price);
}

void prove_symbol_column(Schema& schema, Header header) {
  if (!schema.symbol.empty() || !schema.symbol_pattern.empty() || !schema.symbol_column.empty())
    return;
  // One letter also heads sizes, sides and statuses, so the cells must show symbols.
  for (std::size_t column = 0; column < header.keys.size(); ++column) {
    const auto is_symbol = [](std::string_view cell) {
      return !cell.empty() && !is_number(cell) && cell != "B" && cell != "S" &&
             !is_among(heading_key(cell), {headings::kNoSymbol});
    };
    if (header.keys[column] == "s" && !header.any_in(column, is_symbol)) header.keys[column] = "";
  }
  const FoundColumn column = find_only_column(header, "--symbol-column", "", headings::kSymbol);
  schema.symbol_column = name_for(header, column);
  schema.has_daily_ids =
      column && header.keys[*column] == "instrumentid" && has_key(header, "tsevent");
}

void prove_long_columns(Schema& schema, const Header& header, const ReadOptions& given) {
  const std::size_t time =
      find_only_column(header, "--time-column", schema.time_column, headings::kTime).value_or(0);
  const FoundColumn date =
      find_column(header, "--date-column", schema.date_column, headings::kDate);
  schema.time_column = name_for(header, time);
  schema.date_column = date == time ? "" : name_for(header, date);
  prove_price_columns(schema, header);
  refuse_order_book(header, given, schema.price_column.empty());
  prove_symbol_column(schema, header);
}

/// Whether a missing side is one that the row leaves as it was. In most files it is an empty side
/// of the book, so it takes a sample made mostly of such rows, of both kinds.
bool carries_sides(const Layout& layout, const Header& header, bool has_venues) {
  const Layout::Series& series = layout.series[0];
  if (has_key(header, "flags") && header.headings[series.bid] == "<BID>") {
    return true;  // MetaTrader's ticks.
  }
  const auto is_there = [](std::string_view side) {
    return side.find_first_of("123456789") != side.npos ? 1 : 0;
  };
  std::array<std::size_t, 4> rows{};
  for (const Row& row : header.sample) {
    if (layout.withdraws(row[series.bid], row[series.ask])) continue;
    ++rows[is_there(row[series.bid]) + 2 * is_there(row[series.ask])];
  }
  const auto [none, bids, asks, both] = rows;
  // Before the open, many venues do quote one side alone.
  return bids > 0 && asks > 0 && (has_venues ? both == 0 : bids + asks > both);
}

/// Decides whether a row is a whole quote, one venue's, or one side's.
void prove_parts(Schema& schema, const Layout& layout, const Header& header) {
  const bool is_national = find_heading(header.keys, headings::kSideVenue) ||
                           (header.keys[layout.series[0].bid].starts_with("best") &&
                            (has_key(header, "bid") || has_key(header, "bidprice")));
  const bool is_open = schema.venue_column.empty() && !is_national;
  const FoundColumn venue =
      is_open ? find_only_column(header, "--venue-column", "", headings::kVenue) : layout.venue;
  if (schema.missing_side == MissingSide::kDetect) {
    if (schema.origin == Origin::kLog || is_taq(header) || is_national ||
        has_key(header, "bidpx00") || has_key(header, "localtimestamp")) {
      schema.missing_side = MissingSide::kWithdrawn;
    } else if (carries_sides(layout, header, venue.has_value())) {
      schema.missing_side = MissingSide::kUnchanged;
    }
  }
  // A row with one side tells of a new best bid or offer, and its exchange merely holds that.
  if (is_open && schema.missing_side != MissingSide::kUnchanged) {
    schema.venue_column = name_for(header, venue);
  }
}

void prove_price_style(Schema& schema, const Layout& layout, const Header& header) {
  if (!schema.decimal_mark)
    schema.decimal_mark = prove_decimal_mark(layout, header.sample).value_or('.');
  if (schema.price_decimals || (!has_key(header, "bidpx00") && !has_key(header, "publisherid")))
    return;
  // Databento has one header for both its prices in billionths and its "pretty" ones, which may be
  // whole. As billionths, short ones would be under a thousandth. Floats may be either kind.
  const Layout::Series& series = layout.series[0];
  const bool are_floats =
      header.types && std::ranges::count(header.types->fractional, header.headings[series.bid]) > 0;
  const auto any_price = [&](const auto& test) {
    return header.any_in(series.bid, test) || header.any_in(series.ask, test);
  };
  const auto is_pretty = [&](std::string_view price) {
    return (price.empty() && !are_floats) || price.find_first_of(".,") != price.npos;
  };
  const auto has_over = [&](std::size_t digits) {
    return any_price([digits](std::string_view price) { return price.size() > digits; });
  };
  const auto is_stated = [](std::string_view price) { return price != "0"; };
  if (any_price(is_pretty)) return;
  // The finest tick is 500 billionths, and no whole prices move by so much.
  std::set<std::string_view> on_tick;
  const auto is_off_tick = [&](std::string_view price) {
    if (!price.ends_with("000") && !price.ends_with("500"))
      return !price.empty() && is_stated(price);
    on_tick.insert(price);
    return false;
  };
  const bool is_short = !has_over(6) && (are_floats || any_price(is_stated));
  if (is_short && (any_price(is_off_tick) || on_tick.size() < 2)) return;
  if (is_short || (are_floats && !has_over(9))) {
    throw Error("the prices may be whole, or billionths; give --price-decimals 0 or 9");
  }
  schema.price_decimals = 9;
}

/// Whether a price has an apostrophe that can only mark thousands.
bool has_thousands(const Layout& layout, const Header& header) {
  const auto proves = [](std::string_view price) {
    return price.find('\'') != price.npos && is_number(price) && !may_be_32nds(price);
  };
  return std::ranges::any_of(layout.series, [&](const Layout::Series& series) {
    return header.any_in(series.bid, proves) || header.any_in(series.ask, proves);
  });
}

/// Words, and codes such as 600001.SH that recur as references do not.
Layout::Words words_in(const Layout& layout, const Header& header, std::size_t column) {
  constexpr std::size_t kFewWords = 16;
  // A folder may have thousands of files, so each gets so many rows, and as many more with news.
  const std::size_t enough = layout.is_member ? 64 : header.sample.size();
  Layout::Words words{layout.name_of(column)};
  std::set<std::string_view> cells;
  std::set<std::string_view> times;
  std::string_view last;
  std::size_t rows = 0;
  bool is_full = true;
  for (const Row& row : header.sample) {
    const std::string& cell = row[column];
    const bool is_change = std::exchange(last, cell) != cell;
    if (!is_change && rows >= enough && words.seen.contains(cell)) continue;
    if (++rows > 2 * enough) break;
    const bool is_word = absl::ascii_isalpha(cell[0]) ||
                         cell.find_first_not_of("0123456789 +-.,:/%eETZ") != cell.npos;
    is_full &= !is_missing(cell);
    // The sides of trades are the one kind of word that is known to change within a symbol.
    if (is_missing(cell) || !is_word ||
        (cell.size() > 1 && is_among(heading_key(cell), {headings::kAggressor}))) {
      continue;
    }
    const bool recurs = !cells.insert(cell).second;
    const bool shares_time = !times.insert(row[layout.time]).second;
    words.mingle |= is_change && cells.size() > 1 && (recurs || shares_time);
    if ((recurs || absl::ascii_isalpha(cell[0])) && words.seen.size() < kFewWords) {
      words.seen.insert(cell);
    }
  }
  words.mingle &= is_full && cells.size() <= std::max<std::size_t>(rows / 4, 4);
  return words;
}

/// Lists the columns that are not read, and may yet tell series apart.
void list_unread(Layout& layout, const Header& header, const ReadOptions& options) {
  std::set<FoundColumn> used = layout.ignored;
  used.insert({layout.time, layout.date, layout.symbol, layout.suffix, layout.series[0].bid,
               layout.series[0].ask});
  for (const auto& [column, value] : layout.wanted) used.insert(column);
  // Bars of several symbols show as two at one time.
  const bool may_hide_symbols =
      layout.is_named_for_symbol && options.symbol_pattern.empty() && !layout.holds_closes;
  for (std::size_t column = 0; column < header.keys.size(); ++column) {
    const std::string& key = header.keys[column];
    const bool is_venue = is_among(key, {headings::kVenue}) || column == layout.venue;
    if (used.contains(column) ||
        (is_known(key) && !is_venue && !is_among(key, {headings::kSymbol})))
      continue;
    if (options.repeats == RepeatRule::kAsk) layout.unread.push_back(column);
    if (may_hide_symbols && !is_venue && !is_among(key, {headings::kCondition}))
      layout.words.push_back(words_in(layout, header, column));
  }
}

void refuse_rows_of_times(const Header& header) {
  const auto is_next_time = [&](const Row& row) {
    return row.size() > 1 && !row[0].empty() && row[0] == header.headings[0] &&
           has_digit(header.headings[1]) && row[1] != header.headings[1];
  };
  if (std::ranges::none_of(header.sample, is_next_time)) return;
  throw Error(
      "the times are on rows of their own, and each row of prices needs its time; or files with "
      "other headings were joined, and belong in a folder");
}

/// Whether a folder whose key is among `usual` is read, if the file may have such a column under
/// another heading. Parquet's folders were columns of its table, and so rank with the others.
bool is_first_of_its_kind(const Partition& folder, const Header& header, Keys usual,
                          std::string_view flag, bool is_flag_given) {
  const std::string key = heading_key(folder.key);
  if (!is_among(key, {usual})) return false;
  if (is_flag_given || std::ranges::count(header.keys, key) != 0) return true;
  Row own{header.keys.begin(), header.keys.end() - std::ssize(header.path_cells)};
  for (const char* mere_id : {"instrumentid", "isin", "s"}) std::ranges::replace(own, mere_id, "");
  const FoundColumn column = find_heading(own, usual);
  if (!column) return true;
  if (!header.types || find_heading(Row{own[*column], key}, usual) == 0) return false;
  const auto differs = [&](const std::string& cell) { return cell != header.sample[0][*column]; };
  if (!header.any_in(*column, differs)) return true;
  throw Error("the column {0} changes within the folder {1}; give {2} {0} or {3}",
              shown(header.headings[*column]), shown(folder.key + '=' + folder.value), flag,
              shown(folder.key));
}

/// Whether a folder with this key can name nothing but a symbol.
bool is_firm_key(std::string_view key) { return key.starts_with("sym") || key == "ticker"; }

/// A folder such as instrument=spot may hold files that are named for their symbols. Under such a
/// loose key, any other name of a text file may be one. Elsewhere it takes a name in capitals, and
/// others are compared across files, as folders are.
void doubt_folders_symbol(Layout& layout, const Header& header, const ReadOptions& given) {
  if (!layout.symbol || *layout.symbol < layout.width() || !given.symbol_column.empty()) return;
  const std::string name = symbol_in_name(layout.file);
  const std::string& value = header.path_cells[*layout.symbol - layout.width()];
  const bool is_count = name.size() < 4 && leading_digits(name) == name.size();
  const std::string& key = header.keys[*layout.symbol];
  const bool is_firm = is_firm_key(key);
  const bool is_loose = !header.types && !name.empty() && !is_firm;
  if ((is_count && !is_loose) || heading_key(name) == heading_key(value)) return;
  // That folder was a column of the table, whose pieces may have any name and a number.
  if (header.types && is_firm) {
    static const std::regex kNumber{R"([-_]\d{1,3}$)"};
    layout.unread_folders.push_back({.value = std::regex_replace(name, kNumber, "")});
    return;
  }
  if (is_loose || (std::ranges::any_of(name, absl::ascii_isupper) &&
                   std::ranges::none_of(name, absl::ascii_islower))) {
    throw Error("the folder gives the symbol {}, and the file's name {}; {}", shown(value),
                shown(name), kFolderOrName);
  }
  layout.unread_folders.push_back({.value = name});
}

/// Parquet's folders were columns of its table, so a symbol's folder makes that one long.
bool is_table_of_tickers(const Header& header, std::span<const Partition> folders,
                         const ReadOptions& given) {
  const auto has = [&](Keys usual) { return find_heading(header.keys, usual).has_value(); };
  const bool has_sides = has(headings::kBid) && has(headings::kAsk);
  const auto is_firm = [](const Partition& folder) { return is_firm_key(heading_key(folder.key)); };
  if (header.types || header.headings.size() <= 2 ||
      ((has_sides || has(headings::kPrice)) && std::ranges::any_of(folders, is_firm)) ||
      !std::all_of(header.headings.begin() + 1, header.headings.end(), could_be_ticker) ||
      choose_shape(header, given) != Shape::kWide) {
    return false;
  }
  if (!has_sides) return true;
  throw Error("the headings {} may be symbols or fields; give --layout wide or long",
              listed(header));
}

/// Adds a column for each folder above the file that a flag names, or that a long table would read.
/// A file may have that column already. Returns the other folders, but for those of times.
std::vector<Partition> add_folders(Header& header, std::string_view file,
                                   const ReadOptions& given) {
  std::vector<Partition> folders = partitions_of(file);
  const bool is_open = !given.is_saved && header.fields.empty() && given.shape != Shape::kWide &&
                       (folders.empty() || !is_table_of_tickers(header, folders, given));
  const auto add_if = [&](const auto& is_read) {
    std::erase_if(folders, [&](const Partition& folder) {
      const auto is_same = [&](const std::string& heading) { return folder.is_headed(heading); };
      if (!is_read(folder, heading_key(folder.key))) return folder.is_of_time();
      if (std::ranges::any_of(header.headings, is_same)) return true;
      header.headings.push_back(folder.key);
      header.keys.push_back(heading_key(folder.key));
      if (!header.fields.empty()) header.fields.emplace_back();
      header.path_cells.push_back(folder.value);
      for (Row& row : header.sample) row.push_back(folder.value);
      return true;
    });
  };
  const bool has_symbol = !(given.symbol + given.symbol_column + given.symbol_pattern).empty();
  add_if([&](const Partition& folder, const std::string& key) {
    return folder.is_named_in(given) || is_among(key, {headings::kSuffix}) ||
           (is_open &&
            is_first_of_its_kind(folder, header, headings::kSymbol, "--symbol-column", has_symbol));
  });
  // A venue is read only beside a bid and an ask.
  const bool has_sides = given.price_column.empty() &&
                         (!given.bid_column.empty() || find_heading(header.keys, headings::kBid));
  add_if([&](const Partition& folder, const std::string& key) {
    return is_open && has_sides && is_among(key, {headings::kVenue}) &&
           find_origin(header) != Origin::kLog && choose_shape(header, given) == Shape::kLong &&
           is_first_of_its_kind(folder, header, headings::kVenue, "--venue-column",
                                !given.venue_column.empty());
  });
  if (given.venue_column == "none") {
    std::erase_if(folders, [](const Partition& folder) {
      return is_among(heading_key(folder.key), {headings::kVenue});
    });
  }
  return folders;
}

/// Lists the columns of closes that were passed over only for being empty in the sample.
void list_unproven(Layout& layout, const Header& header, const ReadOptions& given) {
  if (!given.price_column.empty() || (layout.is_wide && !layout.has_field_row)) return;
  const Row& keys = layout.has_field_row ? header.fields : header.keys;
  const std::set<FoundColumn> ignored = find_ignored(header, true, given);
  std::map<std::string_view, std::size_t> prices;
  for (const Layout::Series& series : layout.series) {
    if (series.bid == series.ask)
      prices.emplace(layout.is_wide ? series.symbol : std::string_view{}, series.bid);
  }
  for (std::size_t column = 0; column < keys.size(); ++column) {
    const auto read = prices.find(layout.is_wide ? header.headings[column] : std::string_view{});
    if (read == prices.end() || ignored.contains(column) ||
        !is_among(keys[column], {headings::kAdjusted, headings::kClose}) ||
        header.any_in(column, has_digit)) {
      continue;
    }
    const std::size_t price = read->second;
    const bool is_better = is_among(keys[column], {headings::kAdjusted});
    if (is_better == is_among(keys[price], {headings::kAdjusted}) ||
        (!is_better && header.any_in(price, has_digit))) {
      continue;
    }
    layout.unproven.push_back(
        {column, is_better ? std::nullopt : std::optional{price},
         fmt::format("the prices under {0}{2} start after the first rows, which were read by {1}; "
                     "give --price-column {0} or {1}",
                     shown(header.name_of_prices(column)), shown(header.name_of_prices(price)),
                     layout.is_wide ? " of " + shown(read->first) : "")});
  }
}

/// What can be told before any time or price is read.
void prove_columns(Schema& schema, const Header& header, const ReadOptions& given) {
  schema.separator = header.separator;
  schema.origin = find_origin(header);
  schema.shape = choose_shape(header, schema);
  if (schema.shape == Shape::kWide) {
    if (given.shape == Shape::kDetect && header.types && !header.types->nested.empty()) {
      throw Error(
          "the prices may be in {}, whose lists or records are not read; give them columns of "
          "their own, or --layout wide if each of the headings {} is a symbol",
          shown(header.types->nested.front()), listed(header));
    }
    prove_wide_columns(schema, header, given);
  } else {
    prove_long_columns(schema, header, given);
  }
  schema.headings = headings_to_keep(header, schema.shape);
  // Under titles, only a long table's heading for the time is sure to lead to its row again.
  if (header.line != 0 && header.top_rows.size() > 1 &&
      (schema.shape == Shape::kWide || has_digit(schema.time_column))) {
    schema.header_row = header.line;
  }
  prove_time_form(schema, header);
}

}  // namespace

std::optional<char> prove_decimal_mark(const Layout& layout, std::span<const Row> rows) {
  // Semicolons come from the countries where 1.234 is over a thousand.
  const std::string_view marks = layout.separator == ';' ? ",." : ",";
  std::string_view unclear;
  for (const Row& row : rows) {
    for (const Layout::Series& series : layout.series) {
      for (const std::string_view price : {std::string_view{row[series.bid]}, {row[series.ask]}}) {
        if (const auto mark = proven_decimal_mark(price)) return mark;
        if (unclear.empty() && price.find_first_of(marks) != price.npos && is_number(price)) {
          unclear = price;
        }
      }
    }
  }
  if (unclear.empty()) return std::nullopt;
  throw Error("the price {} can be read in two ways; give --decimal point or comma",
              shown(unclear));
}

Layout describe_table(std::string_view file, bool is_member, Header& header,
                      const ReadOptions& options) try {
  refuse_rows_of_times(header);
  std::vector<Partition> folders = add_folders(header, file, options);
  ReadOptions schema = options;
  if (!options.is_saved) prove_columns(schema, header, options);
  Layout layout = apply_schema(file, is_member, header, schema);
  const TimeSample times{layout, header, options};
  if (!options.is_saved) {
    if (!layout.is_wide && layout.series[0].bid != layout.series[0].ask) {
      prove_parts(schema, layout, header);
    }
    times.prove(schema, layout);
    prove_price_style(schema, layout, header);
    const bool may_be_fields =
        layout.is_wide && header.fields.empty() && options.shape == Shape::kDetect;
    if (may_be_fields) pass_over_dates(schema, layout, header);
    layout = apply_schema(file, is_member, header, schema);
    if (may_be_fields) refuse_fields(layout, header);
  }
  times.choose_checks(layout);
  layout.price_style.doubts_apostrophes = !options.decimal_mark && !has_thousands(layout, header);
  if (options.repeats == RepeatRule::kAsk) layout.unread_folders = std::move(folders);
  doubt_folders_symbol(layout, header, options);
  if (!options.is_saved && !options.is_followed) list_unproven(layout, header, options);
  if (layout.is_wide) {
    refuse_unread_prices(layout, header);
  } else if (layout.origin == Origin::kOther) {
    list_unread(layout, header, options);
  }
  return layout;
} catch (const Error& error) {
  throw Error("{}:{}: {}", file, std::max<std::uint64_t>(header.line, 1), error.what());
}

}  // namespace comove
