#pragma once

#include <CLI/CLI.hpp>

namespace comove::cli {

/// Adds `follow`, which sends the trades of a pipe or of a growing file.
void add_follow(CLI::App& books);

}  // namespace comove::cli
