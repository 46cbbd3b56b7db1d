#include "cli/factors_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <regex>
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

/// In lower case. A column that is no factor would pass for one if it held numbers, so the usual
/// ones are refused.
Cells read_headings(std::string_view line) {
  static const std::regex other{
      "|unnamed.*|.*(specific|idio).*|(.*[ _])?(id|date|time|weight|name)|index|"
      "as.?of|permno|permco|gvkey|cusip|sedol|isin|figi|gain|vol|risk|var|variance|sigma"};
  constexpr std::size_t kLongest = 200;
  Cells headings = cells_of(line, ",");
  for (std::string& heading : headings) {
    heading = absl::AsciiStrToLower(std::string(trimmed(heading).substr(0, kLongest)));
    if (heading == "ticker") heading = "symbol";
    if (std::regex_match(heading, other)) {
      throw Error(
          "the column \"{}\" does not look like a factor; remove it or rename it. Specific risk "
          "is headed \"volatility\"",
          heading);
    }
  }
  if (std::ranges::count(headings, "symbol") != 1 ||
      std::ranges::count(headings, "volatility") > 1) {
    throw Error("it must start with a heading such as symbol,volatility,market,momentum");
  }
  return headings;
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
  std::string text = read_saved_text(path);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  std::erase(text, '\r');
  const Row lines = rows_of(text);
  std::string where = path;
  try {
    Cells headings = read_headings(lines.front());
    std::vector<factors::Exposures> model;
    for (std::size_t line = 1; line < lines.size(); ++line) {
      if (trimmed(lines[line]).empty()) continue;
      where = fmt::format("{}, line {}", path, line + 1);
      model.push_back(read_row(cells_of(lines[line], ","), headings));
    }
    where = path;
    wire::FactorTable table = factors::from_exposures(std::move(model));
    std::erase(headings, "symbol");
    const bool is_weighted = std::erase(headings, "volatility") > 0;
    fmt::print(stderr, "read the factors {}, {} a volatility\n", fmt::join(headings, ", "),
               is_weighted ? "and" : "without");
    return table;
  } catch (const Error& error) {
    throw Error("{}: {}", where, error.what());
  }
}

void require_match(const wire::FactorTable& table, std::span<const std::string> market) {
  const std::size_t matched = std::ranges::count_if(market, [&](const std::string& symbol) {
    return std::ranges::binary_search(table.symbols(), symbol);
  });
  if (market.empty()) return;
  const std::string count =
      fmt::format("the table has {} of the market's {} symbols", matched, market.size());
  if (matched < factors::movers_needed(table.factors())) {
    throw Error("{}, and needs {}; its symbols are like \"{}\", and the market's like \"{}\"",
                count, factors::movers_needed(table.factors()), table.symbols(0), market.front());
  }
  fmt::print(stderr, "{}\n", count);
}

}  // namespace comove::cli
