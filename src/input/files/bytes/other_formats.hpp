#pragma once

#include <string_view>

namespace comove {

/// If an input starts as a format that is not read: its name and what to do, as in "is XML; export
/// it as CSV". Otherwise nothing.
std::string_view other_format(std::string_view start);

}  // namespace comove
