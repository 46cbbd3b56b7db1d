#pragma once

#include <string>
#include <string_view>

namespace comove {

/// `text` as one CSV cell, quoted if it needs to be. Text that a spreadsheet would run as a formula
/// gets an apostrophe in front.
std::string csv_cell(std::string_view text);

/// Takes off the apostrophe that csv_cell() has added, if any.
std::string_view without_apostrophe(std::string_view text);

}  // namespace comove
