#pragma once

#include "files/layout.hpp"

namespace comove {

/// Whether the headings are those of NYSE's Daily TAQ or of its export from WRDS.
bool is_taq(const Header& header);

/// Decides how the layout's time column is written, whether its rows are daily bars, and in which
/// order they come.
void choose_times(Layout& layout, const Header& header, const ReadOptions& options);

}  // namespace comove
