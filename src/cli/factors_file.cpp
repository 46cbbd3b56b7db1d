#include "cli/factors_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "cli/saved_text.hpp"
#include "factors/fit.hpp"

namespace comove::cli {
namespace {

constexpr double kLargest = 1e12;

/// An empty cell is 0, as it is in a table of sectors.
double number_in(std::string_view cell, std::string_view heading) {
  double value = 0;
  if (!cell.empty() &&
      (!absl::SimpleAtod(std::string(cell), &value) || !(std::abs(value) <= kLargest))) {
    throw Error("{} is \"{}\", but must be a number within {:g} of 0", heading, cell, kLargest);
  }
  return value;
}

factors::Exposures read_row(Cells cells, const Cells& headings) {
  // The reader drops a last cell that is empty.
  if (cells.size() > headings.size() || cells.size() + 1 < headings.size()) {
    throw Error("it has {} cells, and the heading has {}", cells.size(), headings.size());
  }
  cells.resize(headings.size());
  factors::Exposures row;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const std::string_view cell = trimmed(cells[i]);
    if (headings[i] == "symbol") {
      row.symbol = without_apostrophe(cell);
    } else if (headings[i] == "volatility") {
      row.volatility = number_in(cell, headings[i]);
    } else {
      row.factors.push_back(number_in(cell, headings[i]));
    }
  }
  if (row.symbol.empty()) throw Error("it has no symbol");
  if (row.volatility < 1 / kLargest) throw Error("volatility must be above 0");
  return row;
}

}  // namespace

wire::FactorTable read_factors_file(const std::string& path) {
  const Row lines = rows_of(read_saved_text(path));
  Cells headings = lines.empty() ? Cells{} : cells_of(lines.front(), ",");
  for (std::string& heading : headings)
    heading = absl::AsciiStrToLower(std::string(trimmed(heading)));
  if (std::ranges::count(headings, "symbol") != 1 ||
      std::ranges::count(headings, "volatility") > 1) {
    throw Error("{} must start with a heading such as symbol,volatility,market,momentum", path);
  }
  std::vector<factors::Exposures> model;
  for (std::size_t line = 1; line < lines.size(); ++line) {
    if (trimmed(lines[line]).empty()) continue;
    try {
      model.push_back(read_row(cells_of(lines[line], ","), headings));
    } catch (const Error& error) {
      throw Error("{}, line {}: {}", path, line + 1, error.what());
    }
  }
  try {
    return factors::from_exposures(std::move(model));
  } catch (const Error& error) {
    throw Error("{}: {}", path, error.what());
  }
}

}  // namespace comove::cli
