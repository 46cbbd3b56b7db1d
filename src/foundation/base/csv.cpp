#include "base/csv.hpp"

namespace comove {
namespace {

constexpr auto kNowhere = std::string_view::npos;

/// Text that only looks as if it had been given its apostrophe gets one too, so that it can be
/// told.
bool needs_apostrophe(std::string_view text) {
  constexpr std::string_view kFormulaStarts = "=+-@\t\r\n";
  const std::size_t start = text.find_first_not_of(' ', text.find_first_not_of('\''));
  return start != kNowhere && kFormulaStarts.find(text[start]) != kNowhere;
}

}  // namespace

std::string csv_cell(std::string_view text) {
  const bool is_formula = needs_apostrophe(text);
  if (!is_formula && text.find_first_of("\",; \t\r\n") == kNowhere) return std::string(text);
  std::string cell = is_formula ? "\"'" : "\"";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell + '"';
}

std::string_view without_apostrophe(std::string_view text) {
  return text.starts_with('\'') && needs_apostrophe(text) ? text.substr(1) : text;
}

}  // namespace comove
