#pragma once

#include <filesystem>
#include <string_view>

#include "files/layout.hpp"
#include "files/read_options.hpp"

/// A file's last row may lack its line end because the file is finished, or because it is not.
namespace comove {

/// Whether a process of this machine has the file open for writing. That cannot be told of another
/// user's or machine's, so a file that has just changed is watched for a moment.
bool is_being_written(const std::filesystem::path& path);

/// Whether the last cell of `row` has lost its end, to judge by the rows `before` it: a price lacks
/// whole digits or decimals that all others have, a new symbol is the start of a known one, or no
/// price bears out a split's ratio.
bool looks_cut(const Layout& layout, std::string_view before, std::string_view row,
               const ReadOptions& options);

}  // namespace comove
