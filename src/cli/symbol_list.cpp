#include "cli/symbol_list.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "cli/saved_text.hpp"

namespace comove::cli {
namespace {

using Lines = std::span<const std::string_view>;

constexpr auto kHeadings = std::to_array<std::string_view>(
    {"symbol", "symbols", "ticker", "tickers", "ticker symbol", "ticker symbols", "ticker_symbol",
     "ticker_symbols", "tickersymbol", "tickersymbols", "instrument", "instruments", "security",
     "securities"});
constexpr auto kShortHeadings = std::to_array<std::string_view>(
    {"sym", "code", "codes", "stock", "stocks", "name", "names", "ric"});

bool is_heading(std::string_view cell) {
  return std::ranges::count(kHeadings, absl::AsciiStrToLower(std::string{cell})) > 0;
}

/// These count only in the first row, and not in capitals, since SYM is a symbol.
bool is_short_heading(std::string cell) {
  if (!cell.empty()) cell[0] = absl::ascii_tolower(cell[0]);
  return std::ranges::count(kShortHeadings, cell) > 0;
}

bool is_in_capitals(const std::string& cell) {
  return std::ranges::any_of(cell, absl::ascii_isupper) &&
         std::ranges::none_of(cell, absl::ascii_islower);
}

Cells column_of(Lines lines, std::size_t column, std::string_view separators = kSeparators) {
  Cells cells;
  for (const std::string_view line : lines) {
    const Cells row = cells_of(line, separators);
    if (column < row.size()) cells.push_back(row[column]);
  }
  return cells;
}

Cells without_heading(Lines lines) {
  Cells all;
  std::vector<std::size_t> capitals;  // For each column that every row has.
  for (const std::string_view line : lines) {
    const Cells row = cells_of(line);
    if (all.empty() || row.size() < capitals.size()) capitals.resize(row.size());
    for (std::size_t at = 0; at < capitals.size(); ++at) {
      capitals[at] += is_in_capitals(row[at]) ? 1 : 0;
    }
    all.insert(all.end(), row.begin(), row.end());
  }
  if (lines.size() == 1 && all[0] == trimmed(lines[0])) return absl::StrSplit(all[0], ' ');
  const auto symbols = std::ranges::find(capitals, lines.size());
  const bool is_table =
      lines.size() > 1 && symbols != capitals.end() && std::ranges::count(capitals, 0) > 0;
  return is_table ? column_of(lines, symbols - capitals.begin()) : all;
}

Cells symbols_in(Lines lines) {
  for (std::size_t at = 0; at < lines.size(); ++at) {
    Cells row = cells_of(lines[at]);
    auto heading = std::ranges::find_if(row, is_heading);
    if (heading == row.end() && at == 0) heading = std::ranges::find_if(row, is_short_heading);
    if (heading == row.end()) continue;
    if (row.size() == 1) return without_heading(lines.subspan(at + 1));
    if (lines.size() == 1) {
      row.erase(heading);
      return row;
    }
    std::string used{kSeparators};
    std::erase_if(used, [&](char each) { return lines[at].find(each) == std::string_view::npos; });
    return column_of(lines.subspan(at + 1), heading - row.begin(),
                     used.empty() ? kSeparators : used);
  }
  return without_heading(lines);
}

}  // namespace

std::set<std::string> parse_symbol_list(std::string_view text) {
  const std::string plain = absl::StrReplaceAll(std::string{text}, {{"\ufeff", ""},
                                                                    {"\u200b", ""},
                                                                    {"\u00a0", " "},
                                                                    {"“", "\""},
                                                                    {"”", "\""},
                                                                    {"‘", "'"},
                                                                    {"’", "'"},
                                                                    {"\r", "\n"}});
  text = trimmed(plain);
  if (text.starts_with('[') && text.ends_with(']')) text = text.substr(1, text.size() - 2);
  if (const std::size_t colon = text.find(':');
      colon < text.size() && is_heading(text.substr(0, colon))) {
    text.remove_prefix(colon + 1);
  }
  const Cells all = absl::StrSplit(std::string{text}, '\n');
  std::vector<std::string_view> lines;
  for (const std::string& line : all) {
    const bool is_empty = std::ranges::all_of(cells_of(line), &std::string::empty);
    if (!is_empty && !line.starts_with("# ")) lines.push_back(line);
  }
  const Cells found = symbols_in(lines);
  std::set<std::string> symbols{found.begin(), found.end()};
  symbols.erase("");
  return symbols;
}

std::set<std::string> read_symbol_list(const std::string& path) {
  return parse_symbol_list(read_saved_text(path));
}

}  // namespace comove::cli
