#pragma once

#include "files/layout.hpp"

/// Tables with a time in each row and a symbol in each column.
namespace comove {

/// Long or wide. Throws Error if the headings may be either symbols or fields.
Shape choose_shape(const Header& header, const ReadOptions& options);

/// Sets the layout's time and series. Throws Error if a column is not clearly one symbol's prices.
void choose_wide_columns(Layout& layout, bool is_member, const Header& header,
                         const ReadOptions& options);

}  // namespace comove
