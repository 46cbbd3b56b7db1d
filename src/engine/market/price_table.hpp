#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"
#include "market/listings.hpp"
#include "market/market_hours.hpp"
#include "market/open_windows.hpp"
#include "market/past_prices.hpp"
#include "market/prices.hpp"
#include "market/symbol_table.hpp"
#include "market/twin_ranks.hpp"
#include "universe/universe.hpp"

namespace comove {

/// Turns quotes, in log order, into one Step for each sealed version.
///
/// A symbol passes through these states, and may come back:
///
///     in the table -> listed -> holds a slot -> listed -> in the table -> forgotten
///
/// It is in the table from its first quote, and listed from the first version that a quote counts
/// for. Listings and Universe decide the next states from sealed versions alone, so steps do not
/// depend on how far beyond a version the quotes had run when it was sealed.
class PriceTable {
 public:
  /// A seal's trail names what it releases, so it releases about this much, and the next goes on.
  static constexpr std::size_t kMaxReleasedBytes = 2 << 20;
  /// Gaps beyond this are only counted, so that a flood of long symbols cannot burst a record.
  static constexpr std::size_t kMaxGapBytes = 4 << 20;
  /// As much as all listed symbols may take, since a whole market can close at once.
  static constexpr std::size_t kMaxQuietTurnBytes = Listings::kMaxListedBytes;
  /// What a quote can add to open_bytes(): a price, a window and a twin's number.
  static constexpr std::size_t kMostOpenBytesPerQuote = 72;

  explicit PriceTable(wire::Settings settings);
  explicit PriceTable(const wire::BookState& state);
  /// Fills an empty state. One on an arena is several times as quick to fill and to drop.
  void save(wire::BookState& state) const;

  const wire::Settings& settings() const { return settings_; }
  /// For quotes added and versions sealed from now on, but those up to `spread_after` keep their
  /// `max_spread`. The step cannot change.
  void set_settings(const wire::Settings& settings, Version spread_after = {});
  const SpreadLimits& spreads() const { return spreads_; }

  /// The table that added quotes refer to. A seal releases the symbols that are no longer needed.
  SymbolTable& symbols() { return symbols_; }
  const SymbolTable& symbols() const { return symbols_; }

  const Listings& listings() const { return listings_; }
  /// How many instruments have a price from the last 300 steps, or `max_gap` if that is more. Those
  /// that are forgotten count too, so this depends on no window and no reach.
  std::uint32_t count_quoted() const;
  const Universe& universe() const { return universe_; }
  const MarketHours& hours() const { return hours_; }

  /// The symbol of each slot of the last step, with empty text for a vacant one.
  std::vector<std::string> slot_names() const;

  /// Quotes may come in any order of time. One whose window is sealed counts for the next. None
  /// counts for a version before `earliest`.
  void add(std::span<const Quote> quotes, Version earliest = {}) {
    open_.add(quotes, symbols_.size(), settings_, spreads_, std::max(sealed_, earliest - 1s));
  }

  /// The same for a record of twins. Among one run's quotes, the higher number wins a tie.
  void add(std::span<const Quote> quotes, const wire::TwinNumbers& numbers);

  const Splits& splits() const { return splits_; }
  /// Does nothing if the split is known, or late, or there is no room for it.
  void add(const wire::Split& split);
  /// Whether a price of its symbol from its time on has been sealed.
  bool is_late(const wire::Split& split) const;
  /// Those that the prices of a version which is not sealed are the first to follow.
  std::vector<wire::Split> splits_due(Version version) const;

  /// The prices that count for a version that is not sealed.
  std::vector<Tick> open_ticks(Version version) const { return open_.peek(version); }
  /// As OpenWindows::newest().
  std::vector<Tick> newest_open(std::int64_t until_ns) const { return open_.newest(until_ns); }

  /// The newest sealed version, or 0.
  Version sealed() const { return sealed_; }

  /// As in the step of that version, or 0 if it has none.
  Version reaches_from() const {
    return trail_from_ == Version{} ? Version{} : universe_.activity().reaches_from(sealed_);
  }

  /// The first unsealed version that a quote counts for. The versions before it are empty.
  std::optional<Version> first_open() const { return open_.first(); }

  /// The last such version, or 0.
  Version last_open() const { return open_.last(); }

  /// How many prices are held for unsealed versions. The caller bounds this.
  std::size_t open_prices() const { return open_.size(); }
  /// The same for the versions that they are for.
  std::size_t open_windows() const { return open_.windows(); }
  /// What they add to a checkpoint at most, with their windows and the numbers of twins.
  std::size_t open_bytes() const;

  /// Whether the symbols of unsealed versions are close to filling the table. Seals make room.
  bool is_crowded() const {
    return open_.size() > 0 && symbols_.in_use() > Listings::kMaxListed + kMaxSymbols / 8;
  }

  /// Seals `version`, a multiple of the step after sealed() and not after first_open(), together
  /// with the empty versions before it. Leaves what concerns feed lines and the clock to the
  /// caller. A `slot_limit` of 0 stands for kMaxInstruments.
  wire::Step seal(Version version, std::uint32_t slot_limit = 0, wire::Trail* trail = nullptr);

  /// The same as a log of format 3 did it, which kept no times with forgotten prices.
  wire::Step seal_format_3(Version version, std::uint32_t slot_limit);

  /// The same as a log of format 2 did it, which knew no gaps and no hours.
  wire::Step seal_format_2(Version version, std::uint32_t slot_limit);

  /// The same as a log of format 1 did it, with a slot for every instrument and nothing forgotten.
  /// Only before the first seal().
  wire::Step seal_format_1(Version version);

  /// The first version that seal() sealed, or 0. No slot or symbol changed its meaning before it.
  Version trail_from() const { return trail_from_; }

  /// The last version that took a slot from its holder or gave out a vacant one, or 0.
  Version reassigned_at() const { return reassigned_at_; }

 private:
  wire::Step seal(Version version, std::uint32_t slot_limit, wire::Trail* trail,
                  std::uint32_t format);
  /// Of the symbol's last sealed price, listed or forgotten.
  std::int64_t price_time_ns(std::string_view symbol) const;
  Listings::Changes take_ticks(Version version);
  void write_gaps(wire::Step& step, std::span<const Listings::Resumption> resumed);
  void write_quiet_turns(wire::Step& step, std::span<const Listings::Resumption> resumed) const;
  wire::Step begin_step(Version version) const;
  std::vector<SymbolId> holders() const;
  void leave_format_1();
  /// `slot_of` gives a listed symbol's slot, or Universe::kNoSlot. Returns whether all are quiet.
  bool write_quiet(wire::Step& step, const auto& slot_of) const;
  std::vector<SymbolId> find_unneeded() const;

  wire::Settings settings_;
  SpreadLimits spreads_;
  SymbolTable symbols_;
  OpenWindows open_;
  TwinRanks twin_ranks_;
  Listings listings_;
  Universe universe_;
  MarketHours hours_;
  PastPrices past_prices_;
  Splits splits_;
  Version sealed_;
  Version trail_from_;
  Version reassigned_at_;
  std::uint32_t trail_turn_ = 0;
};

/// Sets the bit of Step::quiet for one slot.
void mark_quiet(wire::Step& step, std::uint32_t slot);

}  // namespace comove
