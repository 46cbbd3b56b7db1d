#pragma once

#include <span>
#include <string_view>

#include "files/layout.hpp"

/// Rows of headings below a file's first, as where files were joined end to end.
namespace comove {

/// Whether the row is one of those above the file's data again: a title, the headings or the units.
bool repeats_top_row(const Layout& layout, std::span<const std::string_view> cells);

/// Whether a row that gave no quote heads other columns than the layout's, so that the rows below
/// it would be misread.
bool heads_other_columns(const Layout& layout, std::span<const std::string_view> cells);

}  // namespace comove
