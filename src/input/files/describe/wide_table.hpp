#pragma once

#include "files/read/columns.hpp"
#include "files/read/layout.hpp"

/// Tables with a time in each row and a symbol in each column.
namespace comove {

/// Long or wide. Throws Error if the headings may be either symbols or fields.
Shape choose_shape(const Header& header, const Schema& options);

/// Names the time, and the columns to pass over. Throws Error if one is not clearly a symbol's.
void prove_wide_columns(Schema& schema, const Header& header, const Schema& given);

/// Passes over the series that repeat a part of each row's time, as Year and Week do.
void pass_over_dates(Schema& schema, const Layout& layout, const Header& header);

/// Throws Error if a column holds numbers, and belongs to no symbol that is read.
void refuse_unread_prices(const Layout& layout, const Header& header);

/// Throws Error if the series are named like one instrument's fields, or are all one series.
void refuse_fields(const Layout& layout, const Header& header);

}  // namespace comove
