#include "cli/symbol_list.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <iconv.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/error.hpp"
#include "cluster/small_file.hpp"

namespace comove::cli {
namespace {

using Cells = std::vector<std::string>;
using Lines = std::span<const std::string_view>;

constexpr std::string_view kSeparators = ",;\t|";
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

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \n"), text.size()));
  return text.substr(0, text.find_last_not_of(" \n") + 1);
}

/// Where the quotation that starts `text` is closed, if it starts with one.
std::size_t closing_quote(std::string_view text) {
  if (text.starts_with('\'')) return text.find('\'', 1);
  std::size_t at = text.starts_with('"') ? text.find('"', 1) : std::string_view::npos;
  while (at < text.size() && text.substr(at).starts_with(R"("")")) at = text.find('"', at + 2);
  return at;
}

Cells cells_of(std::string_view line, std::string_view separators = kSeparators) {
  Cells cells;
  while (!(line = trimmed(line)).empty()) {
    // A spreadsheet writes ="007" to keep text as text.
    const std::string_view quoted = line.substr(line.starts_with("=\"") ? 1 : 0);
    if (const std::size_t end = closing_quote(quoted); end < quoted.size()) {
      const std::string inside{trimmed(quoted.substr(1, end - 1))};
      cells.push_back(absl::StrReplaceAll(inside, {{R"("")", "\""}}));
      line = trimmed(quoted.substr(end + 1));
    } else {
      const std::string_view cell = line.substr(0, line.find_first_of(separators));
      cells.emplace_back(trimmed(cell));
      line.remove_prefix(cell.size());
    }
    if (line.substr(0, 1).find_first_of(separators) == 0) line.remove_prefix(1);
  }
  return cells;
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

std::string from_utf16(std::string wide, const std::string& path) {
  std::string text(2 * wide.size(), '\0');
  char* from = wide.data();
  char* to = text.data();
  std::size_t left = wide.size();
  std::size_t room = text.size();
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  iconv(converter, &from, &left, &to, &room);
  iconv_close(converter);
  if (left > 0) throw Error("{} cannot be read as UTF-16; save it as UTF-8 text", path);
  return text.erase(text.size() - room);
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
  const std::string text = read_small_file(path == "-" ? "/dev/stdin" : path);
  const bool is_wide = text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF");
  return parse_symbol_list(is_wide ? from_utf16(text, path) : text);
}

}  // namespace comove::cli
