#pragma once

#include <filesystem>
#include <vector>

#include "cluster/layout.hpp"

namespace comove {

inline constexpr std::size_t kMaxMachines = 4000;

/// Reads a machine a line: its name or address and, optionally, its cores and then its gigabytes
/// of memory. It may have a word zone=NAME, and its place may come last, after an `@`. `#` starts a
/// comment. Throws Error with the file and line.
std::vector<Machine> read_hosts(const std::filesystem::path& path, unsigned default_cores);

}  // namespace comove
