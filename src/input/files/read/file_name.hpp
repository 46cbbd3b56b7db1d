#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace comove {

std::string without_extensions(std::string_view name);

/// The symbol that a one-symbol file is named for: the name without its folders, extensions and
/// period. "BRK.B.csv.gz" gives BRK.B, and "BTCUSDT-1d-2024-01.csv" BTCUSDT. A file that is named
/// for its date alone has its folder's symbol. A piece's name, as part-00000.csv, and KEY=VALUE
/// give none.
std::string symbol_in_name(std::string_view file);

/// What the first group of a regular expression matches in the path. Throws Error.
std::string find_in_path(std::string_view file, std::string_view flag, const std::string& pattern);

/// The path without its dates and extensions, which the days of one series have in common.
std::string undated_name(std::string_view file);

/// The headings of a file that has none, if its name shows whose it is. Otherwise empty.
std::string header_for_name(std::string_view file);

/// The date, as 2024-01-31 or 20240131, in a file's name, or else in its nearest folder's.
std::optional<std::chrono::sys_days> date_in_name(std::string_view file);

/// Whether that date is in the file's own name, or is all the name of a folder or an archive.
bool names_day(std::string_view file);

/// Whatever in a path may be a date, in any order of day, month and year. Each comes once.
std::vector<std::string> dates_in_name(std::string_view file);

/// LOBSTER keeps times in a message file and prices in a book file. Given the first, this is the
/// name of the second.
std::optional<std::string> lobster_book_name(std::string_view file);
bool is_lobster_book(std::string_view file);

}  // namespace comove
