#pragma once

#include <CLI/CLI.hpp>

#include "files/quote_file.hpp"

namespace comove::cli {

/// Adds the flags that say how to read a quote file, and shows progress if standard error is a
/// terminal. `options` must outlive `command`.
void add_read_flags(CLI::App& command, ReadOptions& options);

}  // namespace comove::cli
