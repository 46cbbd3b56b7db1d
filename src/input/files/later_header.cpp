#include "files/later_header.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>
#include <vector>

#include "files/columns.hpp"
#include "files/csv.hpp"

namespace comove {
namespace {

using Cells = std::span<const std::string_view>;

/// As heading_key(), but it keeps the letters of other alphabets.
std::string full_key(std::string_view heading) {
  std::string key;
  for (const char c : heading) {
    if (absl::ascii_isalnum(c) || !absl::ascii_isascii(c)) key += absl::ascii_tolower(c);
  }
  return key;
}

/// The row as it would be read at the start of its own file.
std::vector<std::string_view> as_first_row(Cells cells) {
  std::vector<std::string_view> row{cells.begin(), cells.end()};
  row[0] = without_byte_order_mark(row[0]);
  if (row[0].size() > 1 && row[0].starts_with('"') && row[0].ends_with('"')) {
    row[0] = row[0].substr(1, row[0].size() - 2);
  }
  while (row.size() > 1 && row.back().empty()) row.pop_back();
  return row;
}

bool has_time_heading(const Layout& layout, Cells row) {
  for (std::size_t column = 0; column < row.size(); ++column) {
    const std::string_view cell = row[column];
    const bool may_be_symbol = column != layout.time && could_be_ticker(cell);
    if ((!cell.empty() && cell == layout.headings[layout.time]) ||
        (!may_be_symbol && is_among(heading_key(cell), {headings::kTime}))) {
      return true;
    }
  }
  return false;
}

/// NA is a symbol too.
bool is_blank(std::string_view cell) {
  return cell.empty() || (is_missing(cell) && !could_be_ticker(cell));
}

bool is_label(std::string_view cell) { return cell.ends_with(':'); }

/// As 1.2M, $1.50, (3) or 12bp. Symbols look like 7203.T or 1INCH.
bool is_figure(std::string_view cell) {
  if (!has_digit(cell) || absl::ascii_isalpha(cell[0])) return false;
  const std::size_t mark = cell.find_first_of(".,");
  return (mark != cell.npos && has_digit(cell.substr(mark + 1, 1))) || cell.starts_with('(') ||
         cell.ends_with('%') || cell.ends_with("bp");
}

/// Not a number, or #REF! and the like.
bool is_name(std::string_view cell) {
  const auto is_letter = [](char c) { return absl::ascii_isalpha(c) || !absl::ascii_isascii(c); };
  return std::ranges::any_of(cell, is_letter) && !is_missing(cell) && !is_number(cell) &&
         !cell.starts_with('#');
}

/// As in Tokyo, Hong Kong and Shanghai.
bool is_code(std::string_view cell) {
  return cell.size() >= 4 && cell.size() <= 6 && std::ranges::all_of(cell, absl::ascii_isdigit);
}

bool has_lower_case(std::string_view cell) {
  return std::ranges::any_of(cell, absl::ascii_islower);
}

/// As in a holiday's row.
bool says_closed(std::string_view cell) {
  const std::string key = heading_key(cell);
  return key.ends_with("closed") || key.ends_with("holiday");
}

/// Whether most cells are tickers. The others may then look like figures, as 700 and 1.5Y do.
bool is_mostly_symbols(Cells cells) {
  const auto is_symbol = [](std::string_view cell) {
    return is_name(cell) && !has_lower_case(cell) && !is_figure(cell);
  };
  return std::ranges::count_if(cells, is_symbol) * 2 > std::ssize(cells);
}

/// Whether a row's whole numbers cannot be prices that lack their time.
bool are_no_prices(const Layout& layout, Cells row) {
  if (layout.whole_prices.empty()) return true;
  return std::ranges::any_of(layout.whole_prices, [&](const auto& entry) {
    const auto& [column, range] = entry;
    double code = 0;
    return column < row.size() && absl::SimpleAtod(std::string{row[column]}, &code) &&
           (code * kLeastJump < range.first || code > range.second * kLeastJump);
  });
}

/// pandas gives the time no heading, and yfinance labels its two rows of headings in that place.
bool heads_all_but_the_time(const Layout& layout, Cells row) {
  const Cells rest = row.subspan(1);
  if (std::ranges::any_of(rest, is_blank) || std::ranges::any_of(rest, says_closed)) return false;
  const bool has_symbols = layout.is_wide && is_mostly_symbols(rest);
  if (!has_symbols && std::ranges::any_of(rest, is_figure)) return false;
  if (!row[0].empty()) return layout.is_wide && labels_headings(row[0]);
  const auto is_own = [&](std::string_view cell) {
    return std::ranges::count(layout.headings, cell) != 0;
  };
  if (!layout.is_wide) return std::ranges::any_of(rest, is_own);
  // Words for a missing price, and units, mostly recur.
  if (!layout.has_field_row && std::set(rest.begin(), rest.end()).size() != rest.size()) {
    return false;
  }
  if (has_symbols) return rest.size() > 1 || layout.headings[0].empty() || layout.has_field_row;
  const std::span symbols = std::span{layout.headings}.subspan(1);
  if (!layout.headings[0].empty() && !layout.has_field_row) {
    return rest.size() > 1 && std::ranges::any_of(rest, is_name) &&
           std::ranges::none_of(rest, is_number) &&
           (std::ranges::none_of(rest, has_lower_case) ||
            std::ranges::any_of(symbols, has_lower_case));
  }
  const auto is_amount = [](std::string_view cell) { return is_number(cell) && !is_code(cell); };
  const bool has_numbers = std::ranges::any_of(symbols, is_number);
  if (!has_numbers && std::ranges::any_of(rest, is_amount)) return false;
  return std::ranges::any_of(rest, is_name) ||
         (std::ranges::all_of(rest, is_number) && (has_numbers || are_no_prices(layout, row)));
}

bool is_header(const Layout& layout, Cells row) {
  if (row[0].starts_with('#') && !layout.headings[0].starts_with('#')) return false;
  if (std::ranges::any_of(row, is_label) && std::ranges::none_of(layout.headings, is_label)) {
    return false;
  }
  if (std::ssize(row) - std::ranges::count_if(row, is_blank) < 2) return false;
  if (!layout.is_wide && std::ranges::any_of(row, is_number)) return false;
  return layout.top_rows.empty() || has_time_heading(layout, row) ||
         heads_all_but_the_time(layout, row);
}

bool is_read(const Layout& layout, std::size_t column) {
  const Layout::Series& series = layout.series.front();
  const std::set<FoundColumn> read{layout.time,  layout.date, layout.symbol, layout.suffix,
                                   layout.venue, series.bid,  series.ask,    series.split};
  return read.contains(column) ||
         std::ranges::any_of(layout.wanted, [&](const auto& one) { return one.first == column; });
}

/// A column may go by another of its usual names, and one that is not read by any that is not.
bool keeps_meaning(const Layout& layout, Cells row, std::size_t column) {
  const std::string& first = layout.headings[column];
  const bool is_time = column == layout.time;
  if (layout.is_wide && !is_time && column != layout.date) return row[column] == first;
  const std::string was = full_key(first);
  const std::string key = full_key(row[column]);
  if (key == was) return true;
  const bool has_moved = std::ranges::count(row, was, full_key) != 0;
  if (is_time && (key.empty() || was.empty())) return !has_moved;
  using namespace headings;
  for (const Keys names : std::initializer_list<Keys>{kTime, kDate, kSymbol, kBid, kAsk, kAdjusted,
                                                      kPrice, kSplit, kVenue}) {
    if (is_among(key, {names})) return is_among(was, {names}) && !has_moved;
  }
  return !is_read(layout, column);
}

}  // namespace

bool repeats_top_row(const Layout& layout, Cells cells) {
  const auto row = as_first_row(cells);
  return std::ranges::any_of(layout.top_rows,
                             [&](const Row& top) { return std::ranges::equal(row, top); });
}

void mark_headings(const Layout& layout, Cells cells, std::uint64_t line,
                   std::vector<RowMark>& marks) {
  const std::size_t width = layout.headings.size();
  // After a file with no last line end, the first heading follows a row's last cell at once.
  const bool follows_row = cells.size() > width && cells[width - 1].ends_with(layout.headings[0]) &&
                           std::ranges::any_of(cells.first(width), is_value);
  if (follows_row) cells = cells.subspan(width - 1);
  if (std::ranges::any_of(cells.subspan(follows_row ? 1 : 0), is_value)) return;
  auto row = as_first_row(cells);
  if (follows_row) row[0] = layout.headings[0];
  if (!is_header(layout, row)) return;
  if (follows_row) marks.push_back({RowMark::kData, line});
  bool is_same = row.size() == width && !layout.top_rows.empty();
  for (std::size_t column = 0; is_same && column < width; ++column) {
    is_same = keeps_meaning(layout, row, column);
  }
  if (is_same) {
    // One of two rows of headings says nothing of the other.
    if (!layout.has_field_row) marks.push_back({RowMark::kSameHeadings, line});
  } else if (!repeats_top_row(layout, row)) {
    marks.push_back({RowMark::kOtherHeadings, line, Row(row.begin(), row.end())});
  }
}

std::optional<JoinCheck::Join> JoinCheck::take(const Layout& layout, std::span<const RowMark> marks,
                                               std::uint64_t lines_before) {
  for (const auto& [kind, line, headings] : marks) {
    if (kind == RowMark::kData) {
      if (awaiting_data_) return Join{*awaiting_data_, line};
      has_data_ = true;
    } else if (kind == RowMark::kSameHeadings) {
      awaiting_data_.reset();
    } else if (!has_data_) {
      if (above_data_.size() < kMaxTitleRows) above_data_.push_back(headings);
    } else if (!awaiting_data_ && changes_columns(layout, headings)) {
      awaiting_data_ = RowMark{kind, lines_before + line, headings};
    }
  }
  return std::nullopt;
}

bool JoinCheck::changes_columns(const Layout& layout, const Row& headings) const {
  if (std::ranges::count(above_data_, headings) != 0) return false;
  if (!layout.top_rows.empty()) return true;
  // --header says what the columns hold, whatever the file calls them. So only a move counts.
  const auto has_moved_from = [&](const Row& first) {
    for (std::size_t column = 0; column < std::min(first.size(), headings.size()); ++column) {
      if ((layout.is_wide || is_read(layout, column)) && headings[column] != first[column] &&
          is_name(first[column]) && std::ranges::count(headings, first[column]) != 0) {
        return true;
      }
    }
    return false;
  };
  return headings.size() == layout.headings.size() &&
         (above_data_.empty() ? has_moved_from(layout.headings)
                              : std::ranges::any_of(above_data_, has_moved_from));
}

}  // namespace comove
