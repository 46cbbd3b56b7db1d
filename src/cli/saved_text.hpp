#pragma once

#include <string>
#include <string_view>
#include <vector>

/// Small tables as spreadsheets save them.
namespace comove::cli {

using Cells = std::vector<std::string>;

constexpr std::string_view kSeparators = ",;\t|";

std::string_view trimmed(std::string_view text);

/// One for each line. A row whose quoted cell has line breaks is joined, and empty ones follow it.
Cells rows_of(const std::string& text);

/// Without accents, and with "?" for a letter of another script.
std::string in_ascii(const std::string& text);

/// Without their quotes, and without a last one that is empty.
Cells cells_of(std::string_view line, std::string_view separators = kSeparators);

/// A file of UTF-8, or of UTF-16 with a byte-order mark. "-" is standard input.
/// Throws Error if it cannot be read.
std::string read_saved_text(const std::string& path);

}  // namespace comove::cli
