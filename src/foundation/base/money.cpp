#include "base/money.hpp"

#include <fmt/format.h>

#include <cmath>

namespace comove {

std::string money_text(double amount) {
  const double whole = std::round(amount);
  std::string text = fmt::format("{:.0f}", std::abs(whole));
  for (std::ptrdiff_t at = std::ssize(text) - 3; at > 0; at -= 3) text.insert(at, ",");
  return whole < 0 ? "-" + text : text;
}

}  // namespace comove
