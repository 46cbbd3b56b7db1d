#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "files/bytes/csv.hpp"
#include "files/bytes/table_types.hpp"
#include "files/read_options.hpp"

namespace comove {

/// A file's headings, with a sample of the rows below them.
struct Header {
  char separator = ',';
  /// The line of the headings, and the lines and bytes up to the first row of data.
  std::uint64_t line = 0;
  std::uint64_t lines = 0;
  std::size_t bytes = 0;
  Row headings;
  /// heading_key() of each.
  Row keys;
  /// In a table with a row of fields, as pandas writes: each column's Close, Volume, ...
  /// The headings are then the symbols.
  Row fields;
  /// All that is above the data: titles, headings and units, without empty cells at their ends.
  std::vector<Row> top_rows;
  /// The first rows, and the last of the text that was given. Each is as long as the headings.
  std::vector<Row> sample;

  /// The cells of the last columns, which the file's folders stand for and its text lacks.
  Row path_cells;
  std::optional<TableTypes> types;

  Row own_headings() const { return {headings.begin(), headings.end() - std::ssize(path_cells)}; }

  /// Whether it is the export of a log with splits.
  bool has_split_rows() const {
    return own_headings() == Row{"ts", "symbol", "bid", "ask", "version", "split"};
  }

  /// What --price-column calls a column.
  const std::string& name_of_prices(std::size_t column) const {
    return (fields.empty() ? headings : fields)[column];
  }

  /// Whether any of a column's cells in the sample passes the test.
  bool any_in(std::size_t column, const auto& test) const {
    return std::ranges::any_of(sample, [&](const Row& row) { return test(row[column]); });
  }
};

/// A date, a clock time, an epoch time or a number with a fraction. No symbol looks so.
bool is_value(std::string_view cell);

}  // namespace comove
