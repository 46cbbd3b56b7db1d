#include "files/read/later_header.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "files/read/columns.hpp"

namespace comove {
namespace {

using std::ranges::any_of;

/// The row as it would be read at the start of its own file.
Row as_first_row(const Layout& layout, std::span<const std::string_view> cells) {
  // After a file with no last line end, the first heading follows a row's last cell at once.
  const std::size_t width = layout.width();
  const bool follows_row = cells.size() > width && cells[width - 1].ends_with(layout.headings[0]) &&
                           any_of(cells.first(width), is_value);
  Row row{cells.begin() + (follows_row ? width - 1 : 0), cells.end()};
  row[0] = follows_row ? layout.headings[0] : std::string{without_byte_order_mark(row[0])};
  if (row[0].size() > 1 && row[0].starts_with('"')) row[0] = row[0].substr(1, row[0].size() - 2);
  row.resize(width_of(row));
  return row;
}

/// Whether the cells beside the time's could be a wide table's symbols. Whole numbers could.
bool may_be_symbols(const Layout& layout, std::span<const std::string> cells) {
  const auto is_remark = [](const std::string& cell) {
    const std::string key = heading_key(cell);
    return (is_missing(cell) && (cell.empty() || !could_be_ticker(cell))) || key == "total" ||
           key.ends_with("closed") || key.ends_with("holiday");
  };
  const auto is_figure = [](const std::string& cell) {
    const std::size_t mark = cell.find_first_of(".,");
    return (mark != cell.npos && has_digit(cell.substr(mark + 1, 1))) ||
           cell.find_first_of("#(%") != cell.npos;
  };
  return !any_of(cells, is_remark) && std::ranges::count_if(cells, is_figure) * 2 < ssize(cells) &&
         (layout.has_field_row || std::set(cells.begin(), cells.end()).size() == cells.size());
}

bool may_be_header(const Layout& layout, const Row& row) {
  const auto is_binary = [](const std::string& cell) {
    return std::ranges::any_of(
        cell, [](char c) { return absl::ascii_iscntrl(c) && !absl::ascii_isspace(c); });
  };
  if (row.size() < 2 || (row[0].starts_with('#') && !layout.headings[0].starts_with('#')) ||
      any_of(row, is_value) || any_of(row, is_binary)) {
    return false;
  }
  const auto is_own = [&](const std::string& cell) {
    return !cell.empty() && std::ranges::count(layout.headings, cell) != 0;
  };
  const auto is_label = [&](const std::string& cell) {
    return cell.ends_with(':') && !is_own(cell);
  };
  const auto heads_time = [&](const std::string& cell) {
    return (&cell == row.data() || !could_be_ticker(cell)) &&
           is_among(heading_key(cell), {headings::kTime});
  };
  const auto starts_alike = [&](const Row& top) { return !row[0].empty() && top[0] == row[0]; };
  if (any_of(row, is_label) || (!layout.is_wide && any_of(row, is_number))) return false;
  if (any_of(row, heads_time) || any_of(layout.top_rows, starts_alike)) return true;
  if (!layout.is_wide) return any_of(row, is_own);
  return (row[0].empty() ? row.size() > 2 || layout.width() == 2
                         : !has_digit(row[0]) && !any_of(row, is_number)) &&
         may_be_symbols(layout, std::span{row}.subspan(1));
}

/// The time may go by another name, and a field be spelled otherwise.
bool has_own_headings(const Layout& layout, const Row& row) {
  const auto is_same = [&](const std::string& own, const std::string& cell) {
    return own == cell || &own == &layout.headings[layout.time] ||
           (!layout.is_wide && !heading_key(own).empty() && heading_key(own) == heading_key(cell));
  };
  return std::ranges::equal(std::span{layout.headings}.first(layout.width()), row, is_same);
}

}  // namespace

bool repeats_top_row(const Layout& layout, std::span<const std::string_view> cells) {
  return std::ranges::count(layout.top_rows, as_first_row(layout, cells)) != 0;
}

std::optional<RowMark> mark_headings(const Layout& layout, std::span<const std::string_view> cells,
                                     std::uint64_t line) {
  // Most rows that give no quote have a time or a price, and this spares them a copy.
  if (cells.size() <= layout.width() && any_of(cells, is_value)) return std::nullopt;
  Row row = as_first_row(layout, cells);
  if (!may_be_header(layout, row)) return std::nullopt;
  // One of two rows of headings says nothing of the other.
  if (has_own_headings(layout, row) && !layout.has_field_row) {
    return RowMark{RowMark::kSameHeadings, line};
  }
  if (repeats_top_row(layout, cells)) return std::nullopt;
  return RowMark{RowMark::kOtherHeadings, line, std::move(row)};
}

}  // namespace comove
