#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"

namespace comove {

/// A symbol's price. An unusable quote is kept as price 0 at time kNever, which displaces no usable
/// one.
struct Tick {
  static constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::min();

  SymbolId symbol{};
  std::int64_t time_ns = kNever;
  std::int64_t price = 0;  ///< bid + ask
};

Tick read_tick(const wire::PriceColumns& columns, int row);
void write_tick(const Tick& tick, wire::PriceColumns& columns);

/// The latest price of each symbol in each version that is not yet sealed.
class OpenWindows {
 public:
  OpenWindows() = default;
  explicit OpenWindows(const wire::BookState& state);
  void save(wire::BookState& state) const;

  /// Takes quotes whose symbols are below `symbols`. One whose window is sealed counts for the
  /// next.
  void add(std::span<const Quote> quotes, std::size_t symbols, const wire::Settings& settings,
           Version sealed);

  /// Removes a version's ticks. A symbol may have several, of which the later wins a tie.
  std::vector<Tick> take(Version version);

  std::optional<Version> first() const;
  std::size_t size() const { return size_; }
  bool holds(SymbolId symbol) const {
    return index(symbol) < places_.size() && places_[index(symbol)].ticks > 0;
  }

 private:
  /// Where a symbol's last tick went, so that the next in the same window overwrites it.
  struct Place {
    Version version;
    std::uint32_t position = 0;
    std::uint32_t ticks = 0;  ///< In all windows.
  };

  void put(Version version, std::vector<Tick>& window, SymbolId symbol, std::int64_t time_ns,
           std::int64_t price);
  void compact(Version version, std::vector<Tick>& window);
  void uncount(std::span<const Tick> ticks);

  std::vector<Place> places_;  ///< By symbol.
  std::map<Version, std::vector<Tick>> windows_;
  std::size_t size_ = 0;
};

}  // namespace comove
