#include "documents/spreadsheet.hpp"

#include <fmt/format.h>

#include <regex>

#include "base/csv.hpp"

namespace comove::documents {

// A spreadsheet converts what looks like a number, a date, a time or a truth value, even in
// quotes. Only a short whole number comes back as it was.
std::string text_cell(std::string_view text) {
  constexpr std::size_t kLongestConverted = 64;
  static const std::regex converted{
      R"('*(?![1-9]\d{0,10}$)(true|false|(?=.*\d)([\d .,:/%$()+-]|\de[+-]?\d|\d ?[ap]m$|)"
      R"((jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec))"
      R"((uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?)+))",
      std::regex::icase};
  std::string cell = csv_cell(text);
  const bool may_match = text.find_first_of("0123456789") != std::string_view::npos ||
                         text.ends_with('e') || text.ends_with('E');
  if (!may_match || text.size() > kLongestConverted ||
      !std::regex_match(text.begin(), text.end(), converted)) {
    return cell;
  }
  if (!cell.starts_with('"')) return fmt::format("\"'{}\"", cell);
  // What starts like a formula has its apostrophe already.
  return cell.size() == text.size() + 2 ? cell.insert(1, "'") : cell;
}

}  // namespace comove::documents
