#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace comove {

/// A column that read_table looks for.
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

/// A larger table is an Error.
inline constexpr std::size_t kMaxTableBytes = 64 << 20;

/// Reads a small CSV file, compressed or not, with any common separator, passing over title rows
/// and empty ones. Throws Error with the file, line and cause.
std::vector<TableRow> read_table(const std::filesystem::path& path,
                                 const std::vector<TableColumn>& columns);

/// The same for text that is already in memory. Messages call it `name`.
std::vector<TableRow> parse_table(std::string_view name, std::string_view text,
                                  const std::vector<TableColumn>& columns);

}  // namespace comove
