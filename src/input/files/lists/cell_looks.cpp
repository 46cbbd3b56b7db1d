#include "files/lists/cell_looks.hpp"

#include <absl/strings/ascii.h>

#include <array>
#include <regex>

#include "files/bytes/csv.hpp"

namespace comove {
namespace {

/// Only the start of a long cell is tried, since std::regex recurses on each character.
bool fits(std::string_view cell, const std::regex& form) {
  cell = cell.substr(0, 64);
  return std::regex_match(cell.begin(), cell.end(), form);
}

std::regex any_case(const char* form) { return std::regex{form, std::regex::icase}; }

}  // namespace

Look look_of(std::string_view cell) {
  static const std::regex missing{"-*|#?[Nn]/[Aa]|[Nn]a[Nn]|[Nn]one|null|-?inf"};
  static const std::regex figure{
      "[-+(~<>]*([$]|€|£|¥)?-?[.]?[0-9]([0-9.,:/ '-]*[0-9])?([eE][-+][0-9]+)?"
      " ?([KMBTkmbx%]|[bm]n|bps?|€)?[)]?"};
  static const std::regex words{
      "[A-Z][^A-Z0-9:.]*[a-z]{2}[^:]*|[^A-Za-z0-9]+|.*:( .*)?|(INC|LTD|CORP)[.]|"
      "[A-Z]{2}[A-Z0-9]{9}[0-9]"};
  static const std::regex spaced{"[^ ]+( [A-Z]{1,2}| [a-z])?( Equity| Index| Comdty| Curncy)?"};
  static constexpr auto kLabels = std::to_array<std::string_view>(
      {"long", "short", "buy", "sell", "LONG", "SHORT", "BUY", "SELL", "NYSE", "NASDAQ"});
  if (cell.empty()) return Look::kMissing;
  if (std::ranges::count(kLabels, cell) != 0) return Look::kWords;
  if (std::ranges::all_of(cell, absl::ascii_isupper)) return Look::kCode;
  if (leading_digits(cell) == cell.size()) {
    return cell.size() >= 4 && cell.size() <= 6 ? Look::kNumericCode : Look::kFigure;
  }
  if (fits(cell, missing)) return Look::kMissing;
  if (fits(cell, figure)) return Look::kFigure;
  if (cell.size() > 64 || fits(cell, words) || !fits(cell, spaced)) return Look::kWords;
  return std::ranges::any_of(cell, absl::ascii_islower) &&
                 std::ranges::none_of(cell, absl::ascii_isupper)
             ? Look::kLowerCase
             : Look::kCode;
}

Heading heading_of(std::string_view cell) {
  static const auto plain = any_case("(ticker[ _]?)?symbols?( ?[(/].*)?|tickers?( ?[(/].*)?");
  static const auto qualified = any_case(
      "([a-z]+[ _.-]){1,2}(ticker|symbol)s?( "
      "?[(/].*)?|[a-z]+symbol|(asx|local|scrip|security|share|stock|trading)[ _]code");
  static const std::regex joined{"[A-Za-z]+[a-z]Ticker"};
  static const auto foreign =
      any_case("bm[ _.-].*|.*(bench|hedge|parent|proxy|peer|currency|index|sector).*");
  // Not in capitals, since SYM is a symbol.
  static const std::regex possible{
      "[Ss]ym|[Cc]odes?|[Rr]ic|[Ss]tocks?|[Ii]nstruments?|INSTRUMENTS?|[Ss]ecurit(y|ies)|SECURITY"};
  static const std::regex name{"[Nn]ames?|x|0|V1|Column ?1|value"};
  if (cell.size() < 6 && std::ranges::all_of(cell, absl::ascii_isupper)) return Heading::kNone;
  if (fits(cell, plain)) return Heading::kPlain;
  if (fits(cell, qualified) || fits(cell, joined)) {
    return fits(cell, foreign) ? Heading::kForeign : Heading::kQualified;
  }
  if (fits(cell, possible)) return Heading::kPossible;
  return fits(cell, name) ? Heading::kName : Heading::kNone;
}

bool is_total(std::string_view cell) {
  static const std::regex form{
      "((Grand|Account|Portfolio|Fund) |Sub)?[Tt]otals?:?( .*)?|Cash( .*)?|(PORTFOLIO|GRAND) "
      "TOTALS?:?|Weighted Average"};
  return fits(cell, form);
}

bool is_note(std::string_view cell) {
  static const std::regex form{".*:( .*)?|[A-Z].* [a-z]{2}.*|([^ ]+ +){4}.*"};
  return fits(cell, form);
}

bool has_label(std::string_view cell) {
  static const std::regex form{"(?!.*[(][^)]*:).*: *[A-Z][^a-z]*"};
  return fits(cell, form);
}

}  // namespace comove
