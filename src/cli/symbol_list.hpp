#pragma once

#include <set>
#include <string>
#include <string_view>

namespace comove::cli {

/// The symbols of a list as people paste or save it. docs/list-views.md has the rules.
std::set<std::string> parse_symbol_list(std::string_view text);

/// The same for a file of UTF-8, or of UTF-16 with a byte-order mark. "-" is standard input.
/// Throws Error if it cannot be read.
std::set<std::string> read_symbol_list(const std::string& path);

}  // namespace comove::cli
