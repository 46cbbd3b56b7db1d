#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "cli/positions_file.hpp"

namespace comove::cli {

/// The places of the books that equal another, or a sum of others, as a desk's and a firm's totals
/// do. They are in the file's order, and each value may have been rounded to `unit`.
///
/// The parts of a book are sought among those that hold its symbols: in each run of them,
/// and in each choice of the nearest twelve.
std::vector<std::size_t> find_totals(std::span<const PositionValues* const> books, double unit);

}  // namespace comove::cli
