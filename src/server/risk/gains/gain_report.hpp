// The answer about books' gains. See docs/api.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "comove/result.pb.h"
#include "risk/gains/gains.hpp"
#include "risk/gains/listed_symbols.hpp"

namespace comove::risk {

struct GainReport {
  Version from;
  std::chrono::seconds step{};
  std::string view;
  /// The view's groups at the end, if it has any.
  std::optional<wire::Result> result;
  /// It tells which positions are unmatched.
  Instruments market;
  /// How many books are shown, and how many names of each.
  std::size_t limit = 0;
  std::size_t names = 0;
  /// Of each book's series, or 0 for none.
  std::chrono::seconds every{};
  bool is_csv = false;

  /// As a Gains::Reader.
  std::string write(GainLedger& ledger, std::span<Gains::Row> rows, Version to) const;
};

}  // namespace comove::risk
