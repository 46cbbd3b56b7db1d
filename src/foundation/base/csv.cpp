#include "base/csv.hpp"

namespace comove {

std::string csv_cell(std::string_view text) {
  constexpr std::string_view kFormulaStarts = "=+-@\t\r\n";
  constexpr auto kNowhere = std::string_view::npos;
  const std::size_t start = text.find_first_not_of(' ');
  const bool is_formula = start != kNowhere && kFormulaStarts.find(text[start]) != kNowhere;
  if (!is_formula && text.find_first_of("\",; \t\r\n") == kNowhere) return std::string(text);
  std::string cell = is_formula ? "\"'" : "\"";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell + '"';
}

}  // namespace comove
