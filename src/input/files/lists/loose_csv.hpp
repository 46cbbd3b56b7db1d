#pragma once

#include <string>
#include <string_view>

#include "files/bytes/csv.hpp"

/// Small tables as people paste them, with any mix of quotes and separators.
namespace comove {

std::string_view trimmed(std::string_view text);

/// One for each line. A row whose quoted cell has line breaks is joined, and empty ones follow it.
Row rows_of(const std::string& text);

/// Without their quotes, and without a last one that is empty.
Row cells_of(std::string_view line, std::string_view separators = kSeparators);

}  // namespace comove
