#include "cli/factors_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <regex>
#include <vector>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "cli/saved_text.hpp"
#include "factors/fit.hpp"
#include "files/bytes/csv.hpp"
#include "files/lists/cell_looks.hpp"
#include "files/read/price_text.hpp"

namespace comove::cli {
namespace {

constexpr double kLargest = 1e12;
constexpr std::string_view kNoHeading =
    "it must start with a heading such as symbol,volatility,market,momentum";

bool heads_symbols(std::string_view heading) {
  const std::string key = heading_key(heading);
  return key == "symbol" || key == "ticker";
}

/// Leaves the rows at the headings, which may stand below titles.
CsvRows find_headings(std::string_view text) {
  for (const char separator : kSeparators) {
    CsvRows rows{text, separator};
    while (rows.next() && rows.line() <= kMaxTitleRows) {
      if (std::ranges::any_of(rows.cells(), heads_symbols)) return rows;
    }
  }
  throw Error("{}", kNoHeading);
}

/// In lower case. A column that is no factor would pass for one if it held numbers, so the usual
/// ones are refused.
Row read_headings(Row headings) {
  static const std::regex other{
      "|unnamed.*|.*(specific|idio).*|(.*[ _])?(id|date|time|weight|name)|index|"
      "as.?of|permno|permco|gvkey|cusip|sedol|isin|figi|gain|vol|risk|var|variance|sigma"};
  constexpr std::size_t kLongest = 200;
  headings.resize(width_of(headings));
  for (std::string& heading : headings) {
    heading =
        heads_symbols(heading) ? "symbol" : absl::AsciiStrToLower(heading.substr(0, kLongest));
    if (std::regex_match(heading, other)) {
      throw Error(
          "the column \"{}\" does not look like a factor; remove it or rename it. Specific risk "
          "is headed \"volatility\"",
          heading);
    }
  }
  if (std::ranges::count(headings, "symbol") != 1 ||
      std::ranges::count(headings, "volatility") > 1) {
    throw Error("{}", kNoHeading);
  }
  return headings;
}

/// The first that a number proves. So a bare 1,250 is refused.
char decimal_mark_in(CsvRows rows, const Row& headings) {
  while (rows.next()) {
    for (std::size_t i = 0; i < std::min(rows.cells().size(), headings.size()); ++i) {
      if (headings[i] == "symbol") continue;
      if (const auto mark = proven_decimal_mark(rows.cells()[i])) return *mark;
    }
  }
  return '.';
}

/// An empty cell is 0, as it is in a table of sectors.
double number_in(const std::string& cell, std::string_view heading, char decimal_mark) {
  std::string text = absl::StrReplaceAll(cell, {{"\u2212", "-"}});
  if (decimal_mark == ',') text = absl::StrReplaceAll(text, {{",", "."}, {".", ","}});
  double value = 0;
  if (!cell.empty() && (!absl::SimpleAtod(text, &value) || !(std::abs(value) <= kLargest))) {
    throw Error("{} is {}, but must be a number such as -0{}25, within {:g} of 0", heading,
                shown(cell), decimal_mark, kLargest);
  }
  return value;
}

factors::Exposures read_row(Row cells, const Row& headings, char decimal_mark) {
  // Some writers drop a last cell that is empty.
  if (width_of(cells) > headings.size() || cells.size() + 1 < headings.size()) {
    throw Error("it has {} cells, and the heading has {}", cells.size(), headings.size());
  }
  cells.resize(headings.size());
  factors::Exposures row;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (headings[i] == "symbol") {
      row.symbol = without_apostrophe(cells[i]);
    } else if (headings[i] == "volatility") {
      row.volatility = number_in(cells[i], headings[i], decimal_mark);
    } else {
      row.factors.push_back(number_in(cells[i], headings[i], decimal_mark));
    }
  }
  if (row.symbol.empty()) throw Error("it has no symbol");
  if (row.volatility < 1 / kLargest) throw Error("volatility must be above 0");
  return row;
}

}  // namespace

wire::FactorTable read_factors_file(const std::string& path) {
  std::string text = read_saved_text(path);
  end_lines_with_lf(text);
  std::string where = path;
  try {
    CsvRows rows = find_headings(without_byte_order_mark(text));
    Row headings = read_headings(rows.row());
    const char decimal_mark = decimal_mark_in(rows, headings);
    std::vector<factors::Exposures> model;
    while (rows.next()) {
      where = fmt::format("{}, line {}", path, rows.line());
      model.push_back(read_row(rows.row(), headings, decimal_mark));
    }
    if (model.empty()) throw Error("it has no rows below its headings");
    if (is_total(model.back().symbol)) {
      throw Error("{} may be a sum; remove its row, or move it up if it is an instrument",
                  shown(model.back().symbol));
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
