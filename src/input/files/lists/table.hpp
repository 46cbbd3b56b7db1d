#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace comove {

/// A column that parse_table looks for.
struct TableColumn {
  /// Its possible headings, best first, in lower-case letters and digits alone: "gicssector" finds
  /// "GICS Sector".
  std::vector<std::string_view> headings;
  bool required = true;
};

struct TableRow {
  std::uint64_t line = 0;
  /// One for each wanted column, trimmed, valid UTF-8. Empty if the file lacks that column.
  std::vector<std::string> cells;
};

/// Reads small CSV text with any common separator, passing over title rows and empty ones. Throws
/// Error with `name`, the line and the cause.
std::vector<TableRow> parse_table(std::string_view name, std::string_view text,
                                  const std::vector<TableColumn>& columns);

}  // namespace comove
