#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "files/read/layout.hpp"
#include "files/read_options.hpp"

/// A file's last row may lack its line end because the file is finished, or because it is not.
namespace comove {

/// Whether a process of this machine has the file open for writing. That cannot be told of another
/// user's or machine's, so a file that has just changed is watched for a moment.
bool is_being_written(const std::filesystem::path& path);

/// The row's last cell, if that is for a split's ratio.
std::optional<std::string> last_ratio(const Layout& layout, std::string_view row);

/// Whether the last cell of `row` has lost its end, to judge by the rows `before` it: a price lacks
/// whole digits or decimals that all others have, a new symbol is the start of a known one, or a
/// split's ratio has no price.
bool looks_cut(const Layout& layout, std::string_view before, std::string_view row,
               const ReadOptions& options);

}  // namespace comove
