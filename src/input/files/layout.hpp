#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "files/bar_times.hpp"
#include "files/header.hpp"
#include "files/price_text.hpp"
#include "files/read_options.hpp"
#include "files/symbology.hpp"
#include "files/time_text.hpp"

namespace comove {

enum class RowKind : std::uint8_t { kQuote, kBar, kDailyBar };

/// How one file's rows become quotes. Columns count from 0.
struct Layout {
  /// One quote of each row. A long file has one, and a wide table one for each symbol.
  struct Series {
    std::size_t bid = 0;
    std::size_t ask = 0;
    /// Unless the layout has a symbol column.
    std::string symbol;
  };

  std::string file;
  char separator = ',';
  Row headings;
  std::size_t time = 0;
  std::optional<std::size_t> date;
  std::optional<std::size_t> symbol;
  std::optional<std::size_t> suffix;
  std::vector<Series> series;
  bool is_wide = false;
  /// If it is set, only rows that have this text in this column are read.
  std::optional<std::pair<std::size_t, std::string>> wanted;
  TimeStyle time_style;
  PriceStyle price_style;

  /// The symbol was taken from the file's name, by the usual rules.
  bool is_named_for_symbol = false;
  /// The symbol column holds ids that are unique only within a day. `symbology` may name them.
  bool has_daily_ids = false;
  std::shared_ptr<const Symbology> symbology;

  /// Rows are the quotes of the venue in this column.
  std::optional<std::size_t> venue;
  /// If it is still kDetect, a missing side is taken as withdrawn for as long as few are missing.
  MissingSide missing_side = MissingSide::kDetect;
  /// A column of split ratios, beside prices that may not have been adjusted for them.
  std::optional<std::size_t> split;

  RowKind kind = RowKind::kQuote;
  /// The prices are the closes of bars, and so were not known at the bars' start.
  bool holds_closes = false;
  bool is_stamped_at_end = false;
  /// Set for daily bars.
  std::optional<DailyCalendar> calendar;
  bool newest_first = false;

  /// For ReadReport::notes.
  std::vector<std::string> notes;

  /// Whether a row may be less than a symbol's whole quote.
  bool has_parts() const { return venue || missing_side == MissingSide::kUnchanged; }
};

/// How many rows have a bid alone, an ask alone, and both.
struct SideCounts {
  std::size_t bids = 0;
  std::size_t asks = 0;
  std::size_t both = 0;

  void add(std::string_view bid, std::string_view ask);
  /// Whether they show that a side which a row lacks is meant as unchanged.
  bool are_carried(const Layout& layout) const;
};

/// Throws Error if no price proves the mark, and one has two readings.
char choose_decimal_mark(std::span<const std::string_view> prices, char separator);

/// Decides what the columns mean. `is_member` says that the file is one of a folder or an archive.
/// Throws Error, naming the flag that would settle it, where there is more than one reading.
Layout choose_layout(std::string_view file, bool is_member, const Header& header,
                     const ReadOptions& options);

}  // namespace comove
