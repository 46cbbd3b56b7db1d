#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"
#include "market/spread_limits.hpp"

namespace comove {

/// A symbol's price. An unusable quote is kept as price 0 at time kNever, which displaces no usable
/// one.
struct Tick {
  static constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::min();

  SymbolId symbol{};
  std::uint32_t turn = 0;  ///< How many ticks its window had before it.
  std::int64_t time_ns = kNever;
  std::int64_t price = 0;  ///< bid + ask
};

Tick read_tick(const wire::PriceColumns& columns, int row);

/// Writes the ticks of a range, or those that `to_tick` finds in its elements.
template <typename Range, typename Projection = std::identity>
void write_ticks(const Range& range, wire::PriceColumns& columns, Projection to_tick = {}) {
  columns.mutable_symbol()->Reserve(range.size());
  columns.mutable_time_ns()->Reserve(range.size());
  columns.mutable_price()->Reserve(range.size());
  for (const auto& element : range) {
    const Tick& tick = std::invoke(to_tick, element);
    columns.add_symbol(index(tick.symbol));
    columns.add_time_ns(tick.time_ns);
    columns.add_price(tick.price);
  }
}

/// The latest price of each symbol in each version that is not yet sealed.
///
/// A symbol's tick lies in an array by symbol until a quote for another window displaces it. So a
/// quote touches one cache line, and a seal gets most ticks in the order of their symbols, in which
/// all that it looks up lies too.
class OpenWindows {
 public:
  OpenWindows() = default;
  explicit OpenWindows(const wire::BookState& state);
  void save(wire::BookState& state) const;

  /// Takes quotes whose symbols are below `symbols`. One whose window is sealed counts for the
  /// next.
  void add(std::span<const Quote> quotes, std::size_t symbols, const wire::Settings& settings,
           const SpreadLimits& spreads, Version sealed);

  /// Is given some ticks, and told whether each is the last of its symbol. Those come last.
  using Taker = std::function<void(std::span<Tick> ticks, bool are_last)>;

  /// Removes a version's ticks, a few at a time so that they stay in the cache. A symbol may have
  /// several, of which the later wins a tie. Apart from that, only their turns tell in which order
  /// they came.
  void take(Version version, const Taker& taker);

  /// The same ticks in the same order, which stay.
  std::vector<Tick> peek(Version version) const;

  /// By symbol: its latest tick up to that time, with price 0 if it has none that is usable.
  std::vector<Tick> newest(std::int64_t until_ns) const;

  std::optional<Version> first() const;
  /// The newest version that has a tick, or 0.
  Version last() const { return windows_.empty() ? Version{} : windows_.rbegin()->first; }
  std::size_t size() const { return size_; }
  std::size_t windows() const { return windows_.size(); }
  bool holds(SymbolId symbol) const {
    return index(symbol) < places_.size() && places_[index(symbol)].ticks > 0;
  }

 private:
  /// The version of a place that holds no tick.
  static constexpr Version kEmpty = Version::min();

  /// A symbol's last tick, which the next quote in the same window overwrites.
  struct alignas(32) Place {
    Version version = kEmpty;
    std::int64_t time_ns = 0;
    std::int64_t price = 0;
    std::uint32_t turn = 0;
    std::uint32_t ticks = 0;  ///< In all windows.

    Tick tick(SymbolId symbol) const { return {symbol, turn, time_ns, price}; }
  };

  struct Window {
    std::vector<Tick> displaced;
    std::uint32_t size = 0;  ///< With the ticks that are still in their places.
  };

  void put(Version version, Window& window, SymbolId symbol, std::int64_t time_ns,
           std::int64_t price);
  void claim(Version version, Window& window, SymbolId symbol);
  void drain(Version version, Window& window, const Taker& taker);
  void compact(Version version, Window& window);

  std::vector<Place> places_;  ///< By symbol.
  std::map<Version, Window> windows_;
  std::size_t size_ = 0;
};

}  // namespace comove
