#include "files/lists/loose_csv.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

namespace comove {
namespace {

/// Where the quotation that starts `text` is closed, if it starts with one.
std::size_t closing_quote(std::string_view text) {
  if (text.starts_with('\'')) return text.find('\'', 1);
  std::size_t at = text.starts_with('"') ? text.find('"', 1) : std::string_view::npos;
  while (at < text.size() && text.substr(at).starts_with(R"("")")) at = text.find('"', at + 2);
  return at;
}

/// The comma of a company's name ends none.
std::size_t end_of_cell(std::string_view line, std::string_view separators) {
  std::size_t end = line.find_first_of(separators);
  while (end < line.size() &&
         (line.substr(end, 6) == ", Inc." || line.substr(end, 6) == ", Ltd.")) {
    end = line.find_first_of(separators, end + 1);
  }
  return end;
}

bool has_odd_quotes(const std::string& line) { return std::ranges::count(line, '"') % 2 == 1; }

/// Whether its last quote begins a cell's text, as that of 12" PIPE does not.
bool opens_cell(const std::string& line) {
  const std::string plain = "," + absl::StrReplaceAll(line, {{R"("")", ""}}) + ",";
  const std::size_t at = plain.rfind('"');
  const auto separates = [](char each) { return kSeparators.find(each) < kSeparators.size(); };
  return separates(plain[at - 1]) && !separates(plain[at + 1]);
}

}  // namespace

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \n"), text.size()));
  return text.substr(0, text.find_last_not_of(" \n") + 1);
}

Row cells_of(std::string_view line, std::string_view separators) {
  Row cells;
  while (!(line = trimmed(line)).empty()) {
    // A spreadsheet writes ="007" to keep text as text.
    const std::string_view quoted = line.substr(line.starts_with("=\"") ? 1 : 0);
    if (const std::size_t end = closing_quote(quoted); end < quoted.size()) {
      const std::string inside{trimmed(quoted.substr(1, end - 1))};
      cells.push_back(absl::StrReplaceAll(inside, {{R"("")", "\""}}));
      line = trimmed(quoted.substr(end + 1));
    } else {
      const std::string_view cell = line.substr(0, end_of_cell(line, separators));
      cells.emplace_back(trimmed(cell));
      line.remove_prefix(cell.size());
    }
    if (line.substr(0, 1).find_first_of(separators) == 0) line.remove_prefix(1);
  }
  return cells;
}

Row rows_of(const std::string& text) {
  Row rows = absl::StrSplit(text, '\n');
  for (auto row = rows.begin(); row != rows.end(); ++row) {
    if (!has_odd_quotes(*row) || !opens_cell(*row)) continue;
    const auto last = std::find_if(row + 1, rows.end(), has_odd_quotes);
    if (last == rows.end() || opens_cell(*last)) continue;
    for (auto next = row + 1; next <= last; ++next) *row += " " + std::exchange(*next, {});
  }
  return rows;
}

}  // namespace comove
