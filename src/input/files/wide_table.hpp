#pragma once

#include <set>

#include "files/columns.hpp"
#include "files/layout.hpp"

/// Tables with a time in each row and a symbol in each column.
namespace comove {

/// Long or wide. Throws Error if the headings may be either symbols or fields.
Shape choose_shape(const Header& header, const ReadOptions& options);

/// Sets the layout's time and series. Throws Error if a column is not clearly one symbol's prices.
void choose_wide_columns(Layout& layout, std::set<FoundColumn> passed_over, const Header& header,
                         const ReadOptions& options);

/// Drops the series that repeat a part of each row's time, as Year and Week do.
void pass_over_dates(Layout& layout, const Header& header);

/// Throws Error if the series are named like one instrument's fields, or are all one series.
void refuse_fields(const Layout& layout, const Header& header);

}  // namespace comove
