#pragma once

#include <string_view>

namespace comove {

bool is_utf8(std::string_view text);

/// Whether it is UTF-8 with none of ASCII's control characters.
bool is_printable(std::string_view text);

}  // namespace comove
