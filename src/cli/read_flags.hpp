#pragma once

#include <CLI/CLI.hpp>

#include "comove/settings.pb.h"
#include "files/quote_file.hpp"

namespace comove::cli {

/// Adds the flags that say how to read a quote file, and shows progress if standard error is a
/// terminal. `options` must outlive `command`.
void add_read_flags(CLI::App& command, ReadOptions& options);

/// The text that --schema takes.
std::string to_toml(Schema schema);
/// Replaces all of the schema in `options` with that of such a text.
void use_schema(ReadOptions& options, std::string_view toml);

/// Tells the reader the settings under which its quotes will be used.
void fit_to(ReadOptions& options, const wire::Settings& settings);

}  // namespace comove::cli
