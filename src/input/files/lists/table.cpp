#include "files/lists/table.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>

#include "base/error.hpp"
#include "base/text.hpp"
#include "files/bytes/csv.hpp"
#include "files/bytes/input.hpp"

namespace comove {
namespace {

using Places = std::vector<std::optional<std::size_t>>;

/// Where each of `columns` is, if this row is the header.
std::optional<Places> match_header(std::span<const std::string_view> cells,
                                   const std::vector<TableColumn>& columns) {
  std::vector<std::string> keys;
  std::ranges::transform(cells, std::back_inserter(keys), heading_key);
  Places places;
  for (const TableColumn& column : columns) {
    places.push_back(find_heading(keys, column.headings));
    if (column.required && !places.back()) {
      return std::nullopt;
    }
  }
  return places;
}

std::vector<TableRow> read_rows(std::string_view name, CsvRows& rows, const Places& places) {
  const std::size_t width = rows.cells().size();
  std::vector<TableRow> table;
  while (rows.next()) {
    const auto cells = rows.cells();
    if (cells.size() > width && !cells.back().empty()) {
      throw Error("{}:{}: {} cells under {} headings; put double quotes around text with a comma",
                  name, rows.line(), cells.size(), width);
    }
    TableRow& row = table.emplace_back(TableRow{.line = rows.line()});
    for (const auto& place : places) {
      const std::string_view cell = place && *place < cells.size() ? cells[*place] : "";
      if (!is_utf8(cell)) {
        throw Error("{}:{}: {} is not UTF-8; save the file as UTF-8", name, row.line, shown(cell));
      }
      row.cells.emplace_back(cell);
    }
  }
  return table;
}

}  // namespace

std::vector<TableRow> parse_table(std::string_view name, std::string_view text,
                                  const std::vector<TableColumn>& columns) {
  if (!is_text(text)) {
    throw Error("{}: {}", name, kNotText);
  }
  std::string lines{without_byte_order_mark(text)};
  end_lines_with_lf(lines);
  for (const char separator : kSeparators) {
    CsvRows rows{lines, separator};
    for (std::size_t row = 0; row < kMaxTitleRows && rows.next(); ++row) {
      if (const auto places = match_header(rows.cells(), columns)) {
        return read_rows(name, rows, *places);
      }
    }
  }
  std::vector<std::string_view> required;
  for (const TableColumn& column : columns) {
    if (column.required) {
      required.push_back(column.headings.front());
    }
  }
  throw Error("{}: found no header row; it needs the headings {}", name, fmt::join(required, ", "));
}

}  // namespace comove
