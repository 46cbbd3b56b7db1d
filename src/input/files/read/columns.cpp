#include "files/read/columns.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/read/price_text.hpp"

namespace comove {

bool is_value(std::string_view cell) {
  return has_digit(cell.substr(0, 1)) &&
         cell.find_first_not_of("0123456789-+:./ TZ") == cell.npos &&
         (cell.size() > 9 || cell.find_first_not_of("0123456789TZ.") != cell.npos ||
          (cell.find('.') != cell.npos && has_digit(cell.substr(cell.size() - 1))));
}

bool has_key(const Header& header, std::string_view key) {
  return std::ranges::count(header.keys, key) != 0;
}

bool is_known(std::string_view key) {
  using namespace headings;
  return is_among(key, {kTime, kDate, kSymbol, kBid, kAsk, kAdjusted, kPrice, kOther});
}

bool is_field(std::string_view key) {
  using namespace headings;
  const auto starts_field = [&](std::string_view word) {
    return key.starts_with(word) &&
           (key == word || is_among(key.substr(word.size()), {kFieldWords}));
  };
  return is_among(key, {kAdjusted, kPrice, kSplit, kOther}) ||
         std::ranges::any_of(kFieldWords, starts_field);
}

bool labels_symbols(std::string_view cell) {
  return is_among(heading_key(cell), {headings::kSymbol, headings::kSymbolRow});
}

bool could_be_ticker(std::string_view heading) {
  return heading.size() <= 4 && std::ranges::all_of(heading, absl::ascii_isupper);
}

FoundColumn find_time(Row row) {
  for (std::size_t column = 1; column < row.size(); ++column) {
    if (row[column].size() <= 2 && could_be_ticker(row[column])) row[column].clear();
  }
  return find_heading(keys_of(row), headings::kTime);
}

FoundColumn lettered_close(const Header& header) {
  const auto has = [&](const char* letter) {
    return std::ranges::count(header.headings, letter) != 0;
  };
  const bool is_bar = has("o") && has("h") && has("l") && has("c") && has("t");
  return is_bar ? find_column(header, "", "c", {}) : std::nullopt;
}

std::string listed(const Header& header) {
  return shown(fmt::to_string(fmt::join(header.headings, ", ")));
}

FoundColumn find_column(const Header& header, std::string_view flag, const std::string& given,
                        Keys usual) {
  if (given.empty()) {
    return find_heading(header.keys, usual);
  }
  if (const auto exact = std::ranges::find(header.headings, given);
      exact != header.headings.end()) {
    return exact - header.headings.begin();
  }
  if (std::size_t number = 0; absl::SimpleAtoi(given, &number) && number - 1 < header.keys.size()) {
    return number - 1;
  }
  const std::string key = heading_key(given);
  if (const FoundColumn column = find_heading(header.keys, std::array{std::string_view{key}});
      column && !key.empty()) {
    return column;
  }
  throw Error("{} {} is not among the headings {}", flag, shown(given), listed(header));
}

std::string name_for(const Header& header, FoundColumn column) {
  if (!column) return "";
  const std::string& heading = header.headings[*column];
  if (!heading.empty() && find_column(header, "", heading, {}) == column) return heading;
  // A heading that is a number comes before a column's number, and a plus sign tells them apart.
  const std::string number = std::to_string(*column + 1);
  return std::ranges::count(header.headings, number) == 0 ? number : '+' + number;
}

FoundColumn find_only_column(const Header& header, std::string_view flag, const std::string& given,
                             Keys usual) {
  const FoundColumn column = find_column(header, flag, given, usual);
  if (column && given.empty() && std::ranges::count(header.keys, header.keys[*column]) > 1) {
    throw Error("two columns are headed {}; give the right one's number to {}",
                shown(header.headings[*column]), flag);
  }
  return column;
}

std::set<FoundColumn> find_ignored(const Header& header, bool is_member, const Schema& schema) {
  std::set<FoundColumn> columns;
  for (std::size_t i = 1; i <= header.path_cells.size(); ++i)
    columns.insert(header.keys.size() - i);
  for (const std::string& ignored : schema.ignored_columns) {
    // Only some of a folder's files may have the column.
    if (!is_member || has_key(header, heading_key(ignored)) ||
        ignored.find_first_not_of("0123456789") == std::string::npos) {
      columns.insert(find_column(header, "--ignore-column", ignored, {}));
    }
  }
  return columns;
}

double rough_price(std::string_view cell, char usual_mark) try {
  const Price price = parse_price(cell, {proven_decimal_mark(cell).value_or(usual_mark)}).price;
  return static_cast<double>(price.nanos) / Price::kOne;
} catch (const Error&) {
  return 0;
}

bool holds_splits(const Header& header, std::size_t column) {
  const auto is_label = [&](const Row& row) {
    return is_among(heading_key(row[column]), {headings::kDataSet});
  };
  return std::ranges::none_of(header.sample, is_label);
}

}  // namespace comove
