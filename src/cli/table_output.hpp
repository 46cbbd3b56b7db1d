#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

namespace comove::cli {

/// Adds --out, whose value starts as "-".
void add_out_flag(CLI::App& command, std::string& out);

/// Calls `print`, which writes whole rows of CSV to std::cout, and has them go to `out`.
void print_table(const std::string& out, const std::function<void()>& print);

}  // namespace comove::cli
