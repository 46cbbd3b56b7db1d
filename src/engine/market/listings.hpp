#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "market/open_windows.hpp"
#include "market/splits.hpp"
#include "market/symbol_table.hpp"
#include "universe/universe.hpp"

namespace comove {

/// The time of the oldest tick that is recent enough to start a return at `version`.
std::int64_t recent_from_ns(Version version, const wire::Settings& settings);

/// The instruments that are listed, with their prices as of the last sealed version.
///
/// A symbol is listed by the first version that one of its quotes counts for. It is delisted once
/// its price is too old to start a return and it has no move within reach, which therefore changes
/// no return. The book keeps its price apart, for the gap if it comes back.
class Listings {
 public:
  /// Beyond either bound, instruments without a slot are delisted early. The second bound keeps a
  /// seal within the size of a log record.
  static constexpr std::size_t kMaxListed = kMaxSymbols / 2;
  static constexpr std::size_t kMaxListedBytes = 6 << 20;
  static_assert(kMaxListed >= std::size_t{2} * kMaxInstruments);

  struct Listing {
    Tick tick;
    Version seen;  ///< The last version that one of its quotes counted for.

    void take(const Tick& later, Version version) {
      seen = version;
      if (later.time_ns >= tick.time_ns) tick = later;
    }
  };

  Listings() = default;
  explicit Listings(const wire::BookState& state);
  void save(wire::BookState& state) const;

  /// An instrument that was quoted when it had no price, or one too old to start a return.
  struct Resumption {
    SymbolId symbol{};
    std::uint32_t turn = 0;
    /// Its price is 0 if it had none.
    Tick before;
  };
  struct Changes {
    std::vector<Move> moves;
    std::vector<Resumption> resumed;
  };

  /// Takes the ticks that count for `version`, as OpenWindows::take() gives them.
  class Update {
   public:
    Update(Listings& listings, Version version, const wire::Settings& settings,
           const Splits& splits, const SymbolTable& symbols);

    void take(std::span<const Tick> ticks, bool are_last);
    Changes finish() &&;

   private:
    void make_moves(std::span<const Tick> starts);

    Listings& listings_;
    Version version_;
    const wire::Settings& settings_;
    const Splits& splits_;
    const SymbolTable& symbols_;
    std::int64_t recent_ns_;
    std::int64_t split_ns_;
    /// The prices from which moves start, until their symbols have had their last ticks.
    std::vector<Tick> starts_;
    std::vector<Tick> unlisted_;
    Changes changes_;
  };

  /// From an Update until delist(): those that had no usable quote for the last `max_gap` versions,
  /// in the order of all(). Only they can be quiet, or due to go.
  auto stale() const {
    return stale_ | std::views::transform([this](std::uint32_t position) -> const Listing& {
             return listings_[position];
           });
  }

  /// Takes it that every instrument had a quote for `version`.
  void mark_all_seen(Version version);

  /// Delists the instruments that are due to go at `version`, and returns their last ticks.
  std::vector<Tick> delist(Version version, const wire::Settings& settings,
                           const Universe& universe, const SymbolTable& symbols);

  /// In the order in which they were listed.
  std::span<const Listing> all() const { return listings_; }
  bool has(SymbolId symbol) const {
    return index(symbol) < position_of_.size() && position_of_[index(symbol)] != kUnlisted;
  }
  std::uint32_t position(SymbolId symbol) const { return position_of_[index(symbol)]; }

 private:
  static constexpr std::uint32_t kUnlisted = std::numeric_limits<std::uint32_t>::max();

  /// The version by which a price's age is judged at `version`. It is earlier only at a step of a
  /// day, by the days since any instrument had a quote: a holiday is no gap.
  Version aged_to(Version version, const wire::Settings& settings) const;
  void find_stale(Version version, const wire::Settings& settings);
  Listing& list(SymbolId symbol);
  void remove(std::span<const Tick> ticks);
  std::vector<Tick> surplus(const Universe& universe, const SymbolTable& symbols) const;

  std::vector<Listing> listings_;
  std::vector<std::uint32_t> position_of_;  ///< By symbol.
  std::vector<std::uint32_t> stale_;        ///< Positions.
};

}  // namespace comove
