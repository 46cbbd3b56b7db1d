#pragma once

#include "files/read/layout.hpp"

/// The date that times of day take if their rows have none.
namespace comove {

/// For a date that no flag gave. Throws Error if the path or a column has another.
void check_path_date(Layout& layout, const Header& header);

}  // namespace comove
