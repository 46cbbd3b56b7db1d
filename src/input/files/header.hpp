#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "files/csv.hpp"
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
  /// In a table with two rows of headings, as yfinance writes: each column's Close, Volume, ...
  /// The headings are then the symbols.
  Row fields;
  /// All that is above the data: titles, headings and units, without empty cells at their ends.
  std::vector<Row> top_rows;
  /// The first rows, and the last of the text that was given. Each is as long as the headings.
  std::vector<Row> sample;

  /// Whether any of a column's cells in the sample passes the test.
  bool any_in(std::size_t column, const auto& test) const {
    return std::ranges::any_of(sample, [&](const Row& row) { return test(row[column]); });
  }
};

/// Finds the separator and the headings at the start of a file: the first row that has a heading
/// for the time and numbers below it. Nothing if there is none.
std::optional<Header> find_header(std::string_view file, std::string_view start,
                                  const ReadOptions& options);

/// A date, a clock time, an epoch time or a number with a fraction. No symbol looks so.
bool is_value(std::string_view cell);

/// Whether yfinance starts one of its two rows of headings with this cell.
bool labels_headings(std::string_view cell);

/// Whether the second line is a time and prices, so that the file must not be passed over.
bool has_rows_of_prices(std::string_view start, const ReadOptions& options);

/// Whether the file is a table of dated splits, which must not be passed over either.
bool lists_splits(std::string_view file, std::string_view start, const ReadOptions& options);

/// The cause and the remedy, for a file in which find_header() found nothing.
std::string why_no_header(std::string_view start, const ReadOptions& options);

}  // namespace comove
