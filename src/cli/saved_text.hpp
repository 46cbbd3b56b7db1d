#pragma once

#include <string>

#include "files/lists/loose_csv.hpp"

/// Small tables as spreadsheets save them.
namespace comove::cli {

using Cells = Row;

/// Without accents, and with "?" for a letter of another script.
std::string in_ascii(const std::string& text);

/// A file of UTF-8, or of UTF-16 with a byte-order mark. "-" is standard input.
/// Throws Error if it cannot be read.
std::string read_saved_text(const std::string& path);

}  // namespace comove::cli
