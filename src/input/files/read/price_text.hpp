#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/quote.hpp"

namespace comove {

struct PriceStyle {
  char decimal_mark = '.';
  /// Prices are written in units of 10^-decimals.
  int decimals = 0;
  /// Nothing has shown that an apostrophe marks thousands, so a price that may_be_32nds() is an
  /// error.
  bool doubts_apostrophes = false;
};

/// What a cell held in place of a price, if anything. A tiny price is one under a millionth that
/// has digits after the ninth place, so that cutting them would hide its moves.
enum class PriceStatus { kPrice, kMissing, kHuge, kTiny };

struct PriceCell {
  PriceStatus status = PriceStatus::kPrice;
  Price price;
};

/// Reads a decimal exactly, cutting digits after the ninth place. Takes a sign, an exponent,
/// a currency sign and thousands marks. Text with no digit is no price, however it says so. Throws
/// Error for any other that is not a vendor's way to say that.
PriceCell parse_price(std::string_view text, PriceStyle style);

/// As futures on bonds are written: 110'315 is 110 and 31.5/32.
bool may_be_32nds(std::string_view text);

/// With either decimal mark.
bool is_number(std::string_view text);

/// The decimal mark that a number proves: "1,5" and "1.234,567" prove a comma, "1,234" nothing.
std::optional<char> proven_decimal_mark(std::string_view text);

/// How a plain quote file writes the empty side of a book. Users write that header too, and may
/// mean by a bare 0 that the side is unchanged.
inline constexpr std::string_view kEmptySide = "0.000000000";

/// Appends the shortest decimal that reads back as `price`.
void append_price(std::string& text, Price price);

}  // namespace comove
