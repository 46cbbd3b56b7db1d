#include "files/columns.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "files/csv.hpp"
#include "files/price_text.hpp"

namespace comove {

bool has_key(const Header& header, std::string_view key) {
  return std::ranges::count(header.keys, key) != 0;
}

bool is_known(std::string_view key) {
  using namespace headings;
  return is_among(key, {kTime, kDate, kSymbol, kBid, kAsk, kAdjusted, kPrice, kOther});
}

bool could_be_ticker(std::string_view heading) {
  return heading.size() <= 4 && std::ranges::all_of(heading, absl::ascii_isupper);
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

FoundColumn find_only_column(const Header& header, std::string_view flag, const std::string& given,
                             Keys usual) {
  const FoundColumn column = find_column(header, flag, given, usual);
  if (column && given.empty() && std::ranges::count(header.keys, header.keys[*column]) > 1) {
    throw Error("two columns are headed {}; give the right one's number to {}",
                shown(header.headings[*column]), flag);
  }
  return column;
}

double rough_price(std::string_view cell, char usual_mark) try {
  const Price price = parse_price(cell, {proven_decimal_mark(cell).value_or(usual_mark)}).price;
  return static_cast<double>(price.nanos) / Price::kOne;
} catch (const Error&) {
  return 0;
}

double split_ratio(std::string_view cell, char usual_mark) {
  if (cell == "1" || cell == "0" || is_missing(cell)) return 0;
  const std::string text =
      absl::StrReplaceAll(absl::AsciiStrToLower(std::string{cell}),
                          {{"-for-", ":"}, {"for", ":"}, {"/", ":"}, {" ", ""}});
  static constexpr auto kNone =
      std::to_array<std::string_view>({"false", "no", "n", "nosplit", "–", "—"});
  if (is_among(text, {kNone})) return 0;
  const std::size_t mark = text.find(':');
  const std::string above = text.substr(0, mark);
  const std::string below = mark == text.npos ? "1" : text.substr(mark + 1);
  const double shares = rough_price(above, usual_mark);
  const double per = rough_price(below, usual_mark);
  double number = 0;
  if (absl::SimpleAtod(absl::StrReplaceAll(above, {{",", "."}}), &number) && number == 0) return 0;
  if (shares <= 0 || per <= 0) {
    throw Error("{} is not a split's ratio; write new shares for old, as 1.5 or 3:2", shown(cell));
  }
  const double size = std::max(shares / per, per / shares);
  if (size <= 1.2) return 0;
  // One for twelve is written as 0.083333, and two for three as 0.6667.
  const double halves = std::round(2 * size) / 2;
  const double exact = std::abs(halves / size - 1) < 1e-3 ? halves : size;
  return shares > per ? exact : 1 / exact;
}

bool holds_splits(const Header& header, std::size_t column) {
  const auto is_label = [&](const Row& row) {
    return is_among(heading_key(row[column]), {headings::kDataSet});
  };
  return std::ranges::none_of(header.sample, is_label);
}

}  // namespace comove
