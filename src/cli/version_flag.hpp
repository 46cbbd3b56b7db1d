#pragma once

#include <CLI/CLI.hpp>

namespace comove::cli {

/// For Option::transform: lets a flag that takes a Unix second take a time with its zone too.
CLI::Validator second_or_time();

}  // namespace comove::cli
