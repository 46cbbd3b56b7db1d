#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "files/read/layout.hpp"

/// Rows of headings below a file's first, as where files were joined end to end.
namespace comove {

/// A row that may be a header, or the first of a stretch of data.
struct RowMark {
  enum Kind : std::uint8_t { kData, kSameHeadings, kOtherHeadings };

  Kind kind = kData;
  std::uint64_t line = 0;
  Row headings;
};

/// Whether a row that gave no quote is one of those above the file's data again.
bool repeats_top_row(const Layout& layout, std::span<const std::string_view> cells);

/// Whether such a row may head the rows below it, and how.
std::optional<RowMark> mark_headings(const Layout& layout, std::span<const std::string_view> cells,
                                     std::uint64_t line);

}  // namespace comove
