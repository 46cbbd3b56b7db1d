#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

#include "cli/collection.hpp"

namespace comove::cli {

/// Adds the verb `pnl` to the command for books.
void add_pnl(CLI::App& books);

/// By id, two cells for each of an exposure's first books: its gain on that day, and the part of
/// that on the group. Empty if the cluster cannot tell soon.
std::map<std::string, TableRow> gains_beside(const boost::json::object& exposure, bool is_live,
                                             const std::string& view, Publishers& publishers);

}  // namespace comove::cli
