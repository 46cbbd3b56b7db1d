#pragma once

#include <string_view>

#include "files/bytes/csv.hpp"

namespace comove {

/// Takes off what a program or a chat puts around a list, and leaves its lines. Throws Error if it
/// is far too long, or only a part of it was printed.
Row pasted_lines(std::string_view given);

}  // namespace comove
