#include "base/money.hpp"

#include <fmt/format.h>

#include <cmath>

namespace comove {

std::string money_text(double amount) {
  const double whole = std::round(amount);
  const std::string digits = fmt::format("{:.0f}", std::abs(whole));
  std::string text = whole < 0 ? "-" : "";
  for (std::size_t at = 0; at < digits.size(); ++at) {
    if (at > 0 && (digits.size() - at) % 3 == 0) text += ',';
    text += digits[at];
  }
  return text;
}

}  // namespace comove
