#pragma once

#include <optional>
#include <string>

namespace comove::cli {

/// A number as spreadsheets and brokers write it, such as "($1,250.00)" or "1 250,00-".
class Amount {
 public:
  explicit Amount(std::string text);

  /// Nothing if it is no number with that decimal mark. A lone dash is 0, as in accounts.
  std::optional<double> value(char mark) const;
  /// Its sign or code, or "".
  const std::string& currency() const { return currency_; }

 private:
  std::string digits_;
  std::string currency_;
  bool is_negative_ = false;
};

}  // namespace comove::cli
