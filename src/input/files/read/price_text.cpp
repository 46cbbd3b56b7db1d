#include "files/read/price_text.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <regex>
#include <string>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"

namespace comove {
namespace {

constexpr int kPlaces = 9;
/// In billionths. Cutting the digits of a smaller price may change it by over a thousandth.
constexpr std::int64_t kLeastCutPrice = 1'000;
constexpr std::int64_t kMax = std::numeric_limits<std::int64_t>::max();

constexpr auto kPowers = [] {
  std::array<std::int64_t, 19> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) {
    powers[i] = 10 * powers[i - 1];
  }
  return powers;
}();

/// The usual case: up to nine digits either side of the mark, and nothing else.
std::optional<Price> parse_simple(std::string_view text, char mark) {
  const char* at = text.begin();
  std::int64_t digits = 0;
  const auto take_digits = [&] {
    const char* const start = at;
    for (; at != text.end() && at - start < kPlaces && is_digit(*at); ++at) {
      digits = 10 * digits + (*at - '0');
    }
    return at - start;
  };
  if (take_digits() == 0) {
    return std::nullopt;
  }
  std::ptrdiff_t places = 0;
  if (at != text.end() && *at == mark) {
    ++at;
    places = take_digits();
    at = digits >= kLeastCutPrice ? std::find_if_not(at, text.end(), is_digit) : at;
  }
  return at == text.end() ? std::optional{Price{digits * kPowers[kPlaces - places]}} : std::nullopt;
}

/// digits * 10^exponent
struct Decimal {
  bool negative = false;
  std::string digits;
  int exponent = 0;
};

std::size_t thousands_mark_size(std::string_view text, char decimal_mark) {
  const std::string_view other = decimal_mark == '.' ? "," : ".";
  // The last two are the no-break spaces that spreadsheets write in much of Europe.
  for (const auto mark : std::to_array<std::string_view>({other, "'", " ", "\u00a0", "\u202f"})) {
    if (text.starts_with(mark) && leading_digits(text.substr(mark.size())) == 3) {
      return mark.size();
    }
  }
  return 0;
}

std::string_view without_currency(std::string_view text) {
  for (const auto sign :
       std::to_array<std::string_view>({"$", "\u20ac", "\u00a3", "\u00a5", "\u20b9"})) {
    if (text.starts_with(sign) || text.ends_with(sign)) {
      text = text.substr(text.starts_with(sign) ? sign.size() : 0, text.size() - sign.size());
      text.remove_prefix(text.starts_with(' ') ? 1 : 0);
      text.remove_suffix(text.ends_with(' ') ? 1 : text.ends_with("\u00a0") ? 2 : 0);
      break;
    }
  }
  return text;
}

std::optional<Decimal> parse_decimal(std::string_view text, char mark) {
  Decimal number{.negative = text.starts_with('-')};
  text.remove_prefix(number.negative || text.starts_with('+') ? 1 : 0);
  text = without_currency(text);
  const auto take_digits = [&] {
    const std::size_t size = leading_digits(text);
    number.digits += text.substr(0, size);
    text.remove_prefix(size);
    return size;
  };
  if (const std::size_t size = take_digits(); size >= 1 && size <= 3 && number.digits[0] != '0') {
    while (const std::size_t mark_size = thousands_mark_size(text, mark)) {
      text.remove_prefix(mark_size);
      take_digits();
    }
  }
  if (text.starts_with(mark)) {
    text.remove_prefix(1);
    number.exponent = -static_cast<int>(take_digits());
  }
  if (text.starts_with('e') || text.starts_with('E')) {
    text.remove_prefix(text.substr(1).starts_with('+') ? 2 : 1);
    std::int16_t exponent = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), exponent);
    if (error != std::errc{}) {
      return std::nullopt;
    }
    text.remove_prefix(end - text.begin());
    number.exponent += exponent;
  }
  return text.empty() && !number.digits.empty() ? std::optional{number} : std::nullopt;
}

PriceCell to_price(const Decimal& number, int decimals) {
  const int size = static_cast<int>(number.digits.size());
  const int kept = size + number.exponent + kPlaces - decimals;
  std::int64_t nanos = 0;
  for (int i = 0; i < kept; ++i) {
    const int digit = i < size ? number.digits[i] - '0' : 0;
    if (nanos > (kMax - digit) / 10) {
      return {PriceStatus::kHuge};
    }
    nanos = 10 * nanos + digit;
  }
  if (nanos < kLeastCutPrice &&
      number.digits.find_first_not_of('0', std::max(kept, 0)) != std::string::npos) {
    return {PriceStatus::kTiny};
  }
  return {.price = Price{number.negative ? -nanos : nanos}};
}

/// Whether the text has a digit, perhaps a full-width or an Arabic one, which cannot be read.
bool has_any_digit(std::string_view text) {
  static const std::regex kDigit{"[0-9]|\xef\xbc[\x90-\x99]|\xd9[\xa0-\xa9]|\xdb[\xb0-\xb9]"};
  return has_digit(text) || (!std::ranges::all_of(text, absl::ascii_isascii) &&
                             std::regex_search(text.begin(), text.end(), kDigit));
}

/// Databento's and LOBSTER's numbers for an empty side of the book.
bool is_sentinel(std::string_view text) {
  return text == "9223372036854775807" || text == "9999999999" || text == "-9999999999";
}

}  // namespace

PriceCell parse_price(std::string_view text, PriceStyle style) {
  if (style.decimals == 0) {
    if (const auto price = parse_simple(text, style.decimal_mark)) {
      return {.price = *price};
    }
  }
  // A spreadsheet's failed formulas start with #.
  if (!has_any_digit(text) || text.starts_with('#') || is_sentinel(text) || is_missing(text)) {
    return {PriceStatus::kMissing};
  }
  if (style.doubts_apostrophes && may_be_32nds(text)) {
    throw Error(
        "the price {} may be in 32nds; write such prices as decimals, or give --decimal point if "
        "the apostrophe marks thousands",
        shown(text));
  }
  if (const auto number = parse_decimal(text, style.decimal_mark)) {
    return to_price(*number, style.decimals);
  }
  const bool point = style.decimal_mark == '.';
  if (parse_decimal(text, point ? ',' : '.')) {
    throw Error("the price {} has a decimal {}, but this file is read with a {}; see --decimal",
                shown(text), point ? "comma" : "point", point ? "point" : "comma");
  }
  throw Error("{} is not a price; write a number alone, such as 123.45", shown(text));
}

bool may_be_32nds(std::string_view text) {
  const std::size_t mark = leading_digits(text);
  return mark != 0 && text.size() == mark + 4 && text[mark] == '\'' &&
         leading_digits(text.substr(mark + 1)) == 3 && text.substr(mark + 1) < "320";
}

bool is_number(std::string_view text) {
  return parse_decimal(text, '.') || parse_decimal(text, ',');
}

std::optional<char> proven_decimal_mark(std::string_view text) {
  const bool point = parse_decimal(text, '.').has_value();
  const bool comma = parse_decimal(text, ',').has_value();
  return point == comma ? std::nullopt : std::optional{point ? '.' : ','};
}

void append_price(std::string& text, Price price) {
  const auto nanos = static_cast<std::uint64_t>(price.nanos);
  const std::uint64_t size = price.nanos < 0 ? 0 - nanos : nanos;
  text += price.nanos < 0 ? "-" : "";
  text += fmt::format_int{size / Price::kOne}.c_str();
  if (size % Price::kOne != 0) {
    // The added one keeps the fraction's leading zeros.
    const fmt::format_int padded{Price::kOne + size % Price::kOne};
    const std::string_view fraction{padded.data() + 1, kPlaces};
    (text += '.') += fraction.substr(0, fraction.find_last_not_of('0') + 1);
  }
}

}  // namespace comove
