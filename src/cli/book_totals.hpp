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
/// and in each choice of the nearest twelve. A total whose parts are scattered, or not all there,
/// shows by holding all of smaller books' symbols, some of them with the very same values.
std::vector<std::size_t> find_totals(std::span<const PositionValues* const> books, double unit);

/// Whether `sum` is that of `count` values, each of which may have been rounded to `unit`.
bool is_near(double total, double sum, std::size_t count, double unit);

/// Whether the first few of `values` come to `total` in some way: net, gross, or the longs or the
/// shorts alone.
bool reaches(double total, std::span<const double> values, double unit);

}  // namespace comove::cli
