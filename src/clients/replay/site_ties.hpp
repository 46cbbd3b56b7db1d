#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "market/twin_ranks.hpp"
#include "replay/stored_quotes.hpp"
#include "replay/tie_order.hpp"

namespace comove {

/// Of several logs' quotes with one symbol and time, the last to reach the main log wins. An export
/// has one log after another, so this holds a row with the winning price back until the end.
class SiteTies {
 public:
  /// `settings` hold until a record has others.
  SiteTies(wire::Settings settings, TieOrder::Write write)
      : settings_(std::move(settings)), write_(std::move(write)) {}

  /// Takes every record in order, the main log's first, before holds() is asked of its quotes.
  void take(const wire::Record& record, std::span<const Quote> quotes, const StoredQuotes& stored,
            bool is_main);
  /// Whether it keeps the row of the quote at that place of the last record, and will write it.
  bool holds(std::size_t place, const Quote& quote, const std::string& symbol,
             std::string_view row);
  void finish();

 private:
  /// A symbol's newest usable quote in a window of the main log.
  struct Newest {
    UnixNanos time;
    std::int64_t price = 0;
    std::string site_line;
    bool is_shared = false;
  };
  struct Winner {
    std::int64_t price = 0;
    std::string row;
  };

  /// Returns whether the quote wins a tie between logs, and changes the price by that.
  bool compete(const Quote& quote, const std::string& symbol, const std::string& site_line);

  wire::Settings settings_;
  TieOrder::Write write_;
  bool is_main_ = true;
  Version sealed_;
  TwinRanks ranks_;
  std::vector<std::size_t> outranked_;  ///< Places in the last record.
  std::map<Version, std::unordered_map<SymbolId, Newest>> open_;
  std::map<UnixNanos, std::map<std::string, Winner>> winners_;
};

}  // namespace comove
