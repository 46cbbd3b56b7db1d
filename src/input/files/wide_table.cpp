#include "files/wide_table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "files/columns.hpp"
#include "files/csv.hpp"

namespace comove {
namespace {

/// No vendor's long file is wider, and among so many symbols some are spelled like headings.
constexpr std::size_t kMaxLongColumns = 128;

/// A table of so few columns may well be the fields of one instrument.
constexpr std::size_t kFewColumns = 8;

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

/// Whether four neighbouring columns are an open, a high, a low and a close, in any language: one
/// is never under the others and one never over them, though all lie within a few moves.
/// Four symbols that move as one can pass that, so with `must_turn` the other two must also change
/// places as often as an open and a close do.
bool hold_a_bar(std::span<const Layout::Series> four, const Header& header, bool must_turn) {
  std::set<int> highs{0, 1, 2, 3};
  std::set<int> lows = highs;
  double ranges = 0;
  double moves = 0;
  std::size_t turns = 0;
  std::optional<double> before;
  std::array<int, 4> order{0, 1, 2, 3};
  for (const Row& row : header.sample) {
    std::array<double, 4> prices{};
    std::ranges::transform(four, prices.begin(),
                           [&](const auto& series) { return rough_price(row[series.bid]); });
    const double low = std::ranges::min(prices);
    const double high = std::ranges::max(prices);
    if (low <= 0) continue;
    std::erase_if(highs, [&](int i) { return prices[i] < high; });
    std::erase_if(lows, [&](int i) { return prices[i] > low; });
    if (highs.empty() || lows.empty()) return false;
    const auto price_of = [&](int i) { return prices[i]; };
    turns += before && !std::ranges::is_sorted(order, {}, price_of) ? 1 : 0;
    std::ranges::sort(order, {}, price_of);
    ranges += high - low;
    moves += std::abs(low - std::exchange(before, low).value_or(low));
  }
  // Every bar has its high and its low side by side, as four symbols seldom would.
  return header.sample.size() >= 5 && highs.size() == 1 && lows.size() == 1 &&
         std::abs(*highs.begin() - *lows.begin()) == 1 && ranges < 10 * moves &&
         (!must_turn || (turns > 2 && turns * 4 > header.sample.size()));
}

/// Whether a heading is more like a word than a ticker or a code.
bool is_word(const Layout::Series& series) {
  const auto is_small = [](char c) { return absl::ascii_islower(c) || !absl::ascii_isascii(c); };
  return std::ranges::any_of(series.symbol, is_small) ||
         (series.symbol.size() > 5 && !has_digit(series.symbol));
}

bool may_be_fields(std::span<const Layout::Series> all, const Header& header) {
  for (std::size_t first = 0; first + 4 <= all.size() && all.size() <= kMaxLongColumns; ++first) {
    const auto four = all.subspan(first, 4);
    const auto words = std::ranges::count_if(four, is_word);
    if (words > 0 && hold_a_bar(four, header, words < 4 || all.size() > kFewColumns)) return true;
  }
  return are_named_like_fields(all);
}

/// Whether the column has text, and no number.
bool holds_text(const Header& header, std::size_t column) {
  const auto is_text = [&](const Row& row) {
    const std::string& cell = row[column];
    return !is_missing(cell) && !cell.starts_with('#') && !is_number(cell);
  };
  return std::ranges::any_of(header.sample, is_text) &&
         std::ranges::none_of(header.sample,
                              [&](const Row& row) { return is_number(row[column]); });
}

/// With two rows of headings: each symbol's column of the wanted field, or its best close.
void choose_fields(Layout& layout, const Header& header, const ReadOptions& options) {
  const std::string wanted =
      options.price_column.empty() ? "close" : heading_key(options.price_column);
  std::map<std::string_view, std::size_t> adjusted;
  for (const Layout::Series& series : layout.series) {
    const auto has_price = [&](const Row& row) { return has_digit(row[series.bid]); };
    if (options.price_column.empty() &&
        is_among(header.fields[series.bid], {headings::kAdjusted}) &&
        std::ranges::any_of(header.sample, has_price)) {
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

void choose_wide_columns(Layout& layout, bool is_member, const Header& header,
                         const ReadOptions& options) {
  choose_wide_times(layout, header, options);
  layout.notes.push_back(
      fmt::format("a wide table: time from {}, and a symbol in each other column",
                  shown(header.headings[layout.time])));
  std::set<FoundColumn> passed_over{layout.time, layout.date};
  for (const std::string& ignored : options.ignored_columns) {
    // Only some of a folder's files may have the column.
    if (!is_member || has_key(header, heading_key(ignored)) ||
        std::ranges::all_of(ignored, absl::ascii_isdigit)) {
      passed_over.insert(find_column(header, "--ignore-column", ignored, {}));
    }
  }
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    const std::string& symbol = header.headings[column];
    if (passed_over.contains(column) || symbol.empty()) continue;
    const bool is_text = header.fields.empty() && holds_text(header, column);
    if (is_among(header.keys[column], {headings::kRemark}) &&
        (is_text || (!could_be_ticker(symbol)))) {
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
  if (!header.fields.empty()) {
    choose_fields(layout, header, options);
  } else if (options.shape == Shape::kDetect && may_be_fields(layout.series, header)) {
    throw Error(
        "the headings {} may be fields and not symbols; give --price-column if the file "
        "holds one instrument, or --layout wide if each column is one",
        listed(header));
  }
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

}  // namespace comove
