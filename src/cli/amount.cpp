#include "cli/amount.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace comove::cli {
namespace {

/// Thousands come in threes, or in India in twos before the last three.
bool is_well_grouped(const std::string& whole, char separator) {
  const std::vector<std::string> groups = absl::StrSplit(whole, separator);
  if (groups.size() == 1) return true;
  const auto is_inner = [](const std::string& it) { return it.size() == 2 || it.size() == 3; };
  return !groups[0].empty() && groups[0].size() <= 3 && !whole.starts_with('0') &&
         groups.back().size() == 3 && std::all_of(groups.begin() + 1, groups.end(), is_inner);
}

}  // namespace

Amount::Amount(std::string text) {
  for (const char* sign : {"USD", "EUR", "GBP", "JPY", "CHF", "CAD", "AUD", "HKD", "CNY", "INR",
                           "$", "€", "£", "¥", "₹"}) {
    if (absl::StrReplaceAll({{sign, ""}}, &text) > 0) currency_ += sign;
  }
  digits_ = absl::StrReplaceAll(
      text, {{" ", ""}, {"\u202f", ""}, {"'", ""}, {"’", ""}, {"−", "-"}, {"–", "-"}});
  const bool is_bracketed = digits_.starts_with('(') && digits_.ends_with(')');
  is_negative_ = is_bracketed || digits_.starts_with('-') || digits_.ends_with('-');
  const bool leads = digits_.starts_with('-') || digits_.starts_with('+');
  if (is_negative_ && !leads) digits_.pop_back();
  if (is_bracketed || leads) digits_.erase(0, 1);
}

std::optional<double> Amount::value(char mark) const {
  if (digits_.empty()) return is_negative_ ? std::optional{0.0} : std::nullopt;
  if (!absl::ascii_isdigit(digits_[0]) && digits_[0] != mark) return {};
  const char separator = mark == '.' ? ',' : '.';
  const std::size_t point = digits_.find(mark);
  std::string plain = digits_.substr(0, point);
  if (!is_well_grouped(plain, separator)) return {};
  std::erase(plain, separator);
  if (point != std::string::npos) plain += "." + digits_.substr(point + 1);
  double size = 0;
  if (!absl::SimpleAtod(plain, &size) || !std::isfinite(size)) return {};
  return is_negative_ ? -size : size;
}

}  // namespace comove::cli
