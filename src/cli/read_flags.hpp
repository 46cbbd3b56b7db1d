#pragma once

#include <CLI/CLI.hpp>

#include "comove/settings.pb.h"
#include "files/quote_file.hpp"

namespace comove::cli {

/// Adds the flags that say how to read a quote file, and shows progress if standard error is a
/// terminal. `options` must outlive `command`.
void add_read_flags(CLI::App& command, ReadOptions& options);

/// Tells the reader the settings under which its quotes will be used.
void fit_to(ReadOptions& options, const wire::Settings& settings);

}  // namespace comove::cli
