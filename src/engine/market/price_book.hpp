#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"
#include "market/symbol_table.hpp"

namespace comove {

/// Whether a quote may move a price: 0 < bid <= ask < 10^9, and a spread within the bound.
bool is_usable(const Quote& quote, std::uint32_t max_spread_e4);

/// The return from price `a` to price `b`, both positive, in ten-millionths: their difference over
/// their mean, rounded half away from zero and clamped to 10%.
std::int32_t step_return(std::int64_t a, std::int64_t b);

/// The first version that a quote stamped `time` counts for, when `sealed` is the newest sealed.
Version first_version(UnixNanos time, Version sealed, std::chrono::seconds step);

/// Turns quotes, in log order, into one Step for each sealed version.
///
/// A symbol becomes an instrument in the first version that one of its quotes counts for. So steps
/// do not depend on how far beyond a version the quotes had run when it was sealed.
class PriceBook {
 public:
  explicit PriceBook(wire::Settings settings);
  explicit PriceBook(const wire::BookState& state);
  wire::BookState save() const;

  const wire::Settings& settings() const { return settings_; }
  /// For quotes added and versions sealed from now on. The step cannot change.
  void set_settings(const wire::Settings& settings);

  /// The table that added quotes refer to.
  SymbolTable& symbols() { return symbols_; }
  const SymbolTable& symbols() const { return symbols_; }

  /// The symbol of each instrument, in the order of Step::returns.
  std::span<const SymbolId> instruments() const { return instruments_; }

  /// Quotes may come in any order of time. One whose window is sealed counts for the next.
  void add(std::span<const Quote> quotes);

  /// The newest sealed version, or 0.
  Version sealed() const { return sealed_; }

  /// The first unsealed version that a quote counts for. The versions before it are empty.
  std::optional<Version> first_open() const;

  /// How many prices are held for unsealed versions. The caller bounds this.
  std::size_t open_prices() const { return open_prices_; }

  /// Seals `version`, a multiple of the step after sealed() and not after first_open(), together
  /// with the empty versions before it. Leaves missing_lines and sealed_at_ns to the caller.
  wire::Step seal(Version version);

 private:
  static constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::min();
  static constexpr std::uint32_t kNoInstrument = std::numeric_limits<std::uint32_t>::max();

  /// An unusable quote is kept as price 0 at time kNever, which displaces no usable one.
  struct Tick {
    SymbolId symbol{};
    std::int64_t time_ns = kNever;
    std::int64_t price = 0;  ///< bid + ask
  };
  /// Where a symbol's last tick went, so that the next in the same window overwrites it.
  struct Slot {
    Version version;
    std::uint32_t position = 0;
    std::uint32_t instrument = kNoInstrument;
  };

  void put(Version version, std::vector<Tick>& window, SymbolId symbol, std::int64_t time_ns,
           std::int64_t price);
  void compact(Version version, std::vector<Tick>& window);
  std::uint32_t join(SymbolId symbol);

  wire::Settings settings_;
  SymbolTable symbols_;
  std::vector<Slot> slots_;  ///< By symbol.
  std::vector<SymbolId> instruments_;
  std::vector<Tick> prices_;  ///< By instrument, as of sealed_.
  std::map<Version, std::vector<Tick>> open_;
  std::size_t open_prices_ = 0;
  Version sealed_;
};

}  // namespace comove
