#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "base/quote.hpp"

namespace comove {

/// In place of a bid or an ask: the row leaves that side as it was, or says that there is none.
inline constexpr Price kUnchanged{std::numeric_limits<std::int64_t>::min()};
inline constexpr Price kWithdrawn{kUnchanged.nanos + 1};

/// Turns rows that tell part of a symbol's quote, one side or one venue's, into the best bid and
/// offer over all its venues.
///
/// A listing is a symbol at one venue. Rows come with the listing's number in place of a symbol's.
class BestQuotes {
 public:
  /// A quote that another venue trades through is out of date once it is this old. Until then the
  /// market is really crossed, as separate exchanges often are, and its middle is still the price.
  static constexpr Duration kCrossedFor = 1s;
  /// Neither a side nor a symbol's venues are carried across a silence as long as a night.
  static constexpr Duration kCarriedFor = 4h;

  /// Replaces each row, in time order, with its symbol's quote as of that row. It removes those
  /// after which the symbol lacks a side. `symbol_of` is by listing, and may grow between calls.
  void apply(std::vector<Quote>& rows, std::span<const SymbolId> symbol_of);

  /// How many rows it has had.
  std::uint64_t rows() const { return rows_; }
  /// How many of the first rows no later quote depends on. It looks at every listing.
  std::uint64_t spent_rows() const;

 private:
  /// A stream's later row may be stamped so much earlier than this one.
  static constexpr Duration kMostDisorder = 1h;

  struct Listing {
    UnixNanos time;
    std::uint32_t number = 0;
    Price bid = kWithdrawn;
    Price ask = kWithdrawn;
    /// How many rows came before those that told these.
    std::uint64_t bid_row = 0;
    std::uint64_t ask_row = 0;

    bool is_crossed() const { return ask.nanos > 0 && bid > ask; }
  };

  Listing& update(std::vector<Listing>& venues, const Quote& row);
  static bool has_row_since(std::span<const Listing> venues, UnixNanos time);
  static void take_best(std::span<Listing> venues, const Listing& latest, Quote& quote);

  /// By symbol.
  std::vector<std::vector<Listing>> venues_;
  std::uint64_t rows_ = 0;
  UnixNanos latest_;
};

}  // namespace comove
