#include "files/layout.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "files/columns.hpp"
#include "files/csv.hpp"
#include "files/file_name.hpp"
#include "files/order_book.hpp"
#include "files/time_layout.hpp"
#include "files/wide_table.hpp"

namespace comove {
namespace {

bool has_split_rows(const Header& header) {
  return header.headings == Row{"ts", "symbol", "bid", "ask", "version", "split"};
}

Origin find_origin(const Header& header) {
  // 1971 began at this count. Smaller ones are more often YYYYMMDDHHMMSSmmm, or in another unit.
  constexpr std::string_view kLeast = "31536000000000000";
  const auto is_nanoseconds = [&](std::string_view time) {
    return leading_digits(time) == time.size() &&
           std::pair{time.size(), time} >= std::pair{kLeast.size(), kLeast};
  };
  if (header.sample.empty() || !is_nanoseconds(header.sample[0][0])) return Origin::kOther;
  const bool is_log =
      header.headings == Row{"ts", "symbol", "bid", "ask", "version"} || has_split_rows(header);
  if (!is_log && header.headings != Row{"ts", "symbol", "bid", "ask"}) return Origin::kOther;
  // comove leaves no side blank, and pads no price. Users also write these four
  // headings, so they need the second proof.
  const auto is_foreign = [&](std::string_view price) {
    const bool is_padded = price.ends_with('0') && price.find('.') != price.npos;
    return is_missing(price) || (!is_log && is_padded && price != kEmptySide);
  };
  if (header.any_in(2, is_foreign) || header.any_in(3, is_foreign)) return Origin::kOther;
  return is_log ? Origin::kLog : Origin::kQuoteFile;
}

Layout::Series choose_prices(const Header& header, const ReadOptions& options) {
  if (options.price_column.empty()) {
    FoundColumn bid = find_only_column(header, "--bid-column", options.bid_column, headings::kBid);
    FoundColumn ask = find_only_column(header, "--ask-column", options.ask_column, headings::kAsk);
    // Two letters can stand for anything, as "ap" does for an average price, unless they pair up.
    if (bid && ask && (header.keys[*bid].size() == 2) != (header.keys[*ask].size() == 2)) {
      if (options.bid_column.empty() && header.keys[*bid].size() == 2) bid.reset();
      if (options.ask_column.empty() && header.keys[*ask].size() == 2) ask.reset();
    }
    if (bid && ask) {
      return {*bid, *ask};
    }
    if (bid || ask) {
      throw Error("found no {0} among the headings {1}; give --{0}-column, or --price-column",
                  bid ? "ask" : "bid", listed(header));
    }
  }
  FoundColumn price =
      find_only_column(header, "--price-column", options.price_column, headings::kAdjusted);
  if (!price || (options.price_column.empty() && !header.any_in(*price, has_digit))) {
    const FoundColumn plain = find_only_column(header, "--price-column", "", headings::kPrice);
    price = plain ? plain : price ? price : lettered_close(header);
  }
  if (!price) {
    throw Error(
        "found no prices among the headings {}; give --bid-column and --ask-column, "
        "--price-column, or --layout wide with --ignore-column for any that is no symbol",
        listed(header));
  }
  return {*price, *price};
}

/// Whether a missing side is one that the row leaves as it was. In most files it is an empty side
/// of the book, so it takes a sample made mostly of such rows, of both kinds.
bool carries_sides(const Layout& layout, const Header& header) {
  if (has_key(header, "flags") && header.headings[layout.series[0].bid] == "<BID>") {
    return true;  // MetaTrader's ticks.
  }
  SideCounts sides;
  for (const Row& row : header.sample)
    sides.add(layout, row[layout.series[0].bid], row[layout.series[0].ask]);
  return sides.are_carried(layout);
}

/// Decides whether a row is a whole quote, one venue's, or one side's.
void choose_parts(Layout& layout, const Header& header, const ReadOptions& options) {
  const bool is_national = find_heading(header.keys, headings::kSideVenue) ||
                           (header.keys[layout.series[0].bid].starts_with("best") &&
                            (has_key(header, "bid") || has_key(header, "bidprice")));
  if (options.venue_column != "none" && (!is_national || !options.venue_column.empty())) {
    layout.venue =
        find_only_column(header, "--venue-column", options.venue_column, headings::kVenue);
  }
  layout.missing_side = options.missing_side;
  if (layout.missing_side == MissingSide::kDetect) {
    if (layout.origin == Origin::kLog || is_taq(header) || is_national ||
        has_key(header, "bidpx00") || has_key(header, "localtimestamp")) {
      layout.missing_side = MissingSide::kWithdrawn;
    } else if (carries_sides(layout, header)) {
      layout.missing_side = MissingSide::kUnchanged;
    }
  }
  if (layout.missing_side == MissingSide::kUnchanged) {
    layout.notes.emplace_back("a side that a row lacks is carried forward");
    // Such a row tells of a new best bid or offer, and its exchange is merely the one that holds
    // it.
    if (options.venue_column.empty()) layout.venue.reset();
  }
  if (layout.venue) {
    layout.trade = find_heading(header.keys, headings::kPrice);
    layout.notes.push_back(fmt::format("the best bid and offer over the venues in {}",
                                       shown(header.headings[*layout.venue])));
  }
}

void choose_symbol(Layout& layout, const Header& header, const ReadOptions& options) {
  if (!options.symbol.empty()) {
    layout.series[0].symbol = options.symbol;
    return;
  }
  if (!options.symbol_pattern.empty()) {
    layout.series[0].symbol = find_in_path(layout.file, "--symbol-pattern", options.symbol_pattern);
    layout.is_named_for_symbol = true;
    return;
  }
  layout.symbol =
      find_only_column(header, "--symbol-column", options.symbol_column, headings::kSymbol);
  layout.suffix = find_heading(header.keys, headings::kSuffix);
  if (layout.symbol) {
    layout.has_daily_ids = options.symbol_column.empty() && has_key(header, "tsevent") &&
                           header.keys[*layout.symbol] == "instrumentid";
    return;
  }
  layout.series[0].symbol = symbol_in_name(layout.file);
  layout.is_named_for_symbol = true;
  if (layout.series[0].symbol.empty()) {
    throw Error(
        "found no symbol among the headings {}; give --symbol-column, or --symbol for all rows",
        listed(header));
  }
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

void choose_unread(Layout& layout, const Header& header, const ReadOptions& options,
                   std::set<FoundColumn> used) {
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

void choose_long_columns(Layout& layout, const Header& header, const ReadOptions& options) {
  layout.time =
      find_only_column(header, "--time-column", options.time_column, headings::kTime).value_or(0);
  layout.date = find_column(header, "--date-column", options.date_column, headings::kDate);
  if (layout.date == layout.time) {
    layout.date.reset();
  }
  const Layout::Series& series = layout.series.emplace_back(choose_prices(header, options));
  refuse_order_book(header, options, series.bid != series.ask);
  const std::string& price = header.keys[series.bid];
  const bool is_adjusted = is_among(price, {headings::kAdjusted});
  layout.holds_closes = is_adjusted || price == "c" || price.find("close") != std::string::npos;
  choose_symbol(layout, header, options);
  layout.has_split_rows = has_split_rows(header);

  const auto heading = [&](std::size_t column) { return shown(header.headings[column]); };
  const std::string other_symbol = options.symbol.empty() ? "the file's name" : "--symbol";
  layout.notes.push_back(fmt::format(
      "time from {}{}, symbol from {}, {}", layout.date ? heading(*layout.date) + " and " : "",
      heading(layout.time), layout.symbol ? heading(*layout.symbol) : other_symbol,
      series.bid == series.ask
          ? "price from " + heading(series.bid)
          : fmt::format("bid from {}, ask from {}", heading(series.bid), heading(series.ask))));
  if (series.bid != series.ask) {
    if (const FoundColumn other = find_heading(header.keys, headings::kPrice)) {
      layout.notes.back() += fmt::format(" (or give --price-column {})", heading(*other));
    }
    choose_parts(layout, header, options);
  }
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
void choose_splits(Layout& layout, const Header& header, const std::set<FoundColumn>& ignored,
                   bool has_log) {
  const bool has_fields = !header.fields.empty();
  if (layout.has_split_rows || (layout.is_wide && !has_fields)) return;
  const Row& keys = has_fields ? header.fields : header.keys;
  // By the symbol that heads the column, or for all rows.
  std::map<std::string_view, std::size_t> columns;
  for (const std::string_view key : headings::kSplit) {
    for (std::size_t column = 0; column < keys.size(); ++column) {
      if (keys[column] != key || ignored.contains(column) || !holds_splits(header, column))
        continue;
      columns.emplace(has_fields ? std::string_view{header.headings[column]} : "", column);
    }
  }
  for (Layout::Series& series : layout.series) {
    const auto found = columns.find(has_fields ? std::string_view{series.symbol} : "");
    if (found == columns.end() || found->second == series.bid) continue;
    series.is_adjusted = is_headed_as_adjusted(keys[series.bid]);
    if (!series.is_adjusted || has_log) series.split = found->second;
  }
}

std::set<FoundColumn> find_ignored(const Header& header, bool is_member,
                                   const ReadOptions& options) {
  std::set<FoundColumn> columns;
  for (const std::string& ignored : options.ignored_columns) {
    // Only some of a folder's files may have the column.
    if (!is_member || has_key(header, heading_key(ignored)) ||
        ignored.find_first_not_of("0123456789") == std::string::npos) {
      columns.insert(find_column(header, "--ignore-column", ignored, {}));
    }
  }
  return columns;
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

void note_whole_prices(Layout& layout, const Header& header) {
  for (const Row& row : header.sample) {
    if (!has_digit(row[layout.time])) continue;
    for (const Layout::Series& series : layout.series) {
      const std::string& text = row[series.bid];
      if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) continue;
      const double price = std::strtod(text.c_str(), nullptr);
      auto& [least, most] = layout.whole_prices.try_emplace(series.bid, price, price).first->second;
      least = std::min(least, price);
      most = std::max(most, price);
    }
  }
}

}  // namespace

void SideCounts::add(const Layout& layout, std::string_view bid, std::string_view ask) {
  if (layout.withdraws(bid, ask)) return;
  const bool has_bid = bid.find_first_of("123456789") != std::string_view::npos;
  const bool has_ask = ask.find_first_of("123456789") != std::string_view::npos;
  both += has_bid && has_ask ? 1 : 0;
  bids += has_bid && !has_ask ? 1 : 0;
  asks += has_ask && !has_bid ? 1 : 0;
}

bool SideCounts::are_carried(const Layout& layout) const {
  // Before the open, many venues do quote one side alone.
  return bids > 0 && asks > 0 && (layout.venue ? both == 0 : bids + asks > both);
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
    if (price.find_first_of(unclear) != price.npos && has_digit(price)) {
      throw Error("the price {} can be read in two ways; give --decimal point or comma",
                  shown(price));
    }
  }
  return '.';
}

Layout choose_layout(std::string_view file, bool is_member, const Header& header,
                     const ReadOptions& options) try {
  Layout layout{.file = std::string{file},
                .is_member = is_member,
                .separator = header.separator,
                .headings = header.headings,
                .top_rows = header.top_rows,
                .has_field_row = !header.fields.empty(),
                .origin = find_origin(header)};
  for (const std::string& where : options.where) {
    const std::size_t equals = where.find('=');
    layout.wanted.emplace_back(find_column(header, "--where", where.substr(0, equals), {}).value(),
                               where.substr(equals + 1));
  }
  const auto is_next_time = [&](const Row& row) {
    return row.size() > 1 && !row[0].empty() && row[0] == header.headings[0] &&
           has_digit(header.headings[1]) && row[1] != header.headings[1];
  };
  if (std::ranges::any_of(header.sample, is_next_time)) {
    throw Error(
        "the times are on rows of their own, and each row of prices needs its time; or files with "
        "other headings were joined, and belong in a folder");
  }
  const std::set<FoundColumn> ignored = find_ignored(header, is_member, options);
  layout.is_wide = choose_shape(header, options) == Shape::kWide;
  if (layout.is_wide) {
    choose_wide_columns(layout, ignored, header, options);
  } else {
    choose_long_columns(layout, header, options);
    if (layout.origin == Origin::kOther) choose_unread(layout, header, options, ignored);
  }
  if (options.jumps != JumpRule::kKeep) {
    choose_splits(layout, header, ignored, options.earlier_prices != nullptr);
  }
  choose_times(layout, header, options);
  layout.price_style = choose_price_style(layout, header, options);
  note_whole_prices(layout, header);
  if (layout.is_wide && header.fields.empty() && options.shape == Shape::kDetect) {
    pass_over_dates(layout, header);
    refuse_fields(layout, header);
  }
  if (layout.price_style.decimal_mark == ',') {
    layout.notes.emplace_back("prices have a decimal comma");
  }
  if (layout.price_style.decimals != 0) {
    layout.notes.push_back(
        fmt::format("prices are in units of 1e{}", -layout.price_style.decimals));
  }
  return layout;
} catch (const Error& error) {
  throw Error("{}:{}: {}", file, std::max<std::uint64_t>(header.line, 1), error.what());
}

}  // namespace comove
