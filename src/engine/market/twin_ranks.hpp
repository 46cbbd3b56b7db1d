#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"
#include "market/spread_limits.hpp"

namespace comove {

/// The numbers of the quotes of twins that can still set a price.
///
/// Of two quotes with one symbol and time, the later in the source wins. A twin may store the
/// earlier one afterwards, to fill a loss, so only their numbers tell which that is.
class TwinRanks {
 public:
  TwinRanks() = default;
  explicit TwinRanks(const wire::RankColumns& columns);
  void save(wire::RankColumns& columns) const;

  /// Takes the quotes of one record. Returns, in order, the places of those that would set a price
  /// but for a usable quote with the same symbol and time and a higher number. As in a PriceTable,
  /// a quote from before `sealed` counts for the next window.
  std::vector<std::size_t> take(std::span<const Quote> quotes, const wire::TwinNumbers& numbers,
                                const wire::Settings& settings, const SpreadLimits& spreads,
                                Version sealed);

  /// For a place in the table of symbols that goes to another.
  void forget(SymbolId symbol);
  /// Drops the numbers of sealed windows that can no longer decide a tie.
  void prune(Version sealed);

  std::size_t size() const { return size_; }

 private:
  struct Rank {
    UnixNanos time;
    std::uint64_t source = 0;
    std::uint64_t number = 0;
  };
  /// In order of time. Only the last time of each window is kept, once for each source.
  using Ranks = std::vector<Rank>;

  Ranks& ranks_of(SymbolId symbol);
  /// The times before `until` share one window, in which only the last counts.
  static void keep_last(Ranks& ranks, UnixNanos until);
  /// Returns false if it is outranked. Its window takes the times from `from` until `until`.
  static bool enter(Ranks& ranks, const Rank& rank, UnixNanos from, UnixNanos until);

  std::vector<Ranks> by_symbol_;
  std::size_t size_ = 0;
};

}  // namespace comove
