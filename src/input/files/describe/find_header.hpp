#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "files/read/header.hpp"

namespace comove {

/// Finds the separator and the headings at the start of a file: the first row that has a heading
/// for the time, and the rows around it, above the first with a time. Nothing if there is none.
std::optional<Header> find_header(std::string_view file, std::string_view start,
                                  const ReadOptions& options);

/// Whether the second line is a time and prices, so that the file must not be passed over.
/// In what surely `is_table`, the time may be in any column.
bool has_rows_of_prices(std::string_view start, const ReadOptions& options, bool is_table);

/// Whether the file is a table of dated splits, which must not be passed over either.
bool lists_splits(std::string_view file, std::string_view start, const ReadOptions& options);

/// The cause and the remedy, for a file in which find_header() found nothing.
std::string why_no_header(std::string_view file, std::string_view start,
                          const ReadOptions& options);

}  // namespace comove
