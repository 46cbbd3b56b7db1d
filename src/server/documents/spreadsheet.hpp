#pragma once

#include <string>
#include <string_view>

namespace comove::documents {

/// Text that a spreadsheet would run as a formula, or would turn into another text as it does 0700
/// and MAR1, gets an apostrophe in front.
std::string text_cell(std::string_view text);

}  // namespace comove::documents
