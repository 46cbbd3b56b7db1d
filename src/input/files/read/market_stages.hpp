#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/first_use.hpp"
#include "files/checks/census.hpp"
#include "files/read/best_quotes.hpp"

namespace comove {

/// Turns an input's rows, in time order, into quotes.
class MarketStages {
 public:
  /// Fixes the length of bars from what the census has seen, unless that has been done.
  void measure_bars(const Census& census) {
    if (!bar_delay_) bar_delay_ = census.bar_delay();
  }

  /// How far it moves each time. It is 0 until that is fixed.
  Duration bar_delay() const { return bar_delay_.value_or(0s); }

  /// It may leave fewer quotes than there were rows, or none.
  void apply(std::vector<Quote>& rows, const Census& census) {
    if (rows.empty()) return;
    measure_bars(census);
    if (bar_delay_ != 0s) {
      for (Quote& row : rows) row.time += *bar_delay_;
    }
    if (census.has_parts()) {
      best_.apply(rows, census.symbol_of());
    }
    table_.renumber(rows, census.symbols());
  }

  /// The symbols that the quotes so far refer to, by number.
  std::span<const std::string> symbols() const { return table_.symbols(); }
  const BestQuotes& best() const { return best_; }

 private:
  std::optional<Duration> bar_delay_;
  BestQuotes best_;
  FirstUse table_;
};

}  // namespace comove
