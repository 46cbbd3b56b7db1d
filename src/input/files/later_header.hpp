#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "files/layout.hpp"

/// Rows of headings below a file's first, as where files were joined end to end.
namespace comove {

/// Whether the row is one of those above the file's data again: a title, the headings or the units.
bool repeats_top_row(const Layout& layout, std::span<const std::string_view> cells);

/// A row that may be a header, or the first of a stretch of data.
struct RowMark {
  enum Kind : std::uint8_t { kData, kSameHeadings, kOtherHeadings };

  Kind kind = kData;
  std::uint64_t line = 0;
  Row headings;
};

/// Adds the marks, if any, of a row that gave no quote.
void mark_headings(const Layout& layout, std::span<const std::string_view> cells,
                   std::uint64_t line, std::vector<RowMark>& marks);

/// Finds other headings between two rows of data. Nothing is misread under those above a file's
/// data, such as the companies' names, nor under a footer.
class JoinCheck {
 public:
  struct Join {
    /// Its line counts from the file's start.
    RowMark header;
    /// Of the first row that would be misread, as in its mark.
    std::uint64_t data_line = 0;
  };

  /// Takes a file's marks in order. Their lines count from the end of `lines_before` others.
  std::optional<Join> take(const Layout& layout, std::span<const RowMark> marks,
                           std::uint64_t lines_before);

 private:
  bool changes_columns(const Layout& layout, const Row& headings) const;

  bool has_data_ = false;
  std::vector<Row> above_data_;
  std::optional<RowMark> awaiting_data_;
};

}  // namespace comove
