#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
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

/// Closes or a wide table's rows that are seconds apart may be ticks, several to a stamp.
enum class RowKind : std::uint8_t { kQuote, kTickOrBar, kBar, kDailyBar };

/// A file that comove wrote has its symbols and times in their final form, so nothing is guessed
/// about them. The quotes of a log also mean just what they meant there, whatever they look like.
enum class Origin : std::uint8_t { kOther, kQuoteFile, kLog };

/// How one file's rows become quotes. Columns count from 0.
struct Layout {
  /// One quote of each row. A long file has one, and a wide table one for each symbol.
  struct Series {
    std::size_t bid = 0;
    std::size_t ask = 0;
    /// Unless the layout has a symbol column.
    std::string symbol;
    /// A column of split ratios.
    std::optional<std::size_t> split;
    /// The prices are headed as adjusted, so those ratios say only how they may differ from a
    /// log's.
    bool is_adjusted = false;
  };

  /// What an unread column says in the sample of a file that is named for its symbol.
  struct Words {
    std::string heading;
    /// The first few.
    std::set<std::string> seen;
    /// Every row has one of a few, and they share a time or take turns.
    bool mingle = false;
  };

  std::string file;
  /// The file is one of a folder or an archive.
  bool is_member = false;
  char separator = ',';
  Row headings;
  /// As Header::top_rows.
  std::vector<Row> top_rows;
  /// The headings are symbols, and another row has their fields.
  bool has_field_row = false;
  /// By column, the least and the most of the sample's prices that are written with digits alone.
  std::map<std::size_t, std::pair<double, double>> whole_prices;
  Origin origin = Origin::kOther;
  std::size_t time = 0;
  std::optional<std::size_t> date;
  std::optional<std::size_t> symbol;
  std::optional<std::size_t> suffix;
  std::vector<Series> series;
  bool is_wide = false;
  /// Only rows that have these texts in these columns are read.
  std::vector<std::pair<std::size_t, std::string>> wanted;
  /// The columns that may tell series apart, though they were not taken to.
  std::vector<std::size_t> unread;
  std::vector<Words> words;
  TimeStyle time_style;
  /// If its times of day take the path's date: the columns that repeat it, and how they write it.
  std::vector<std::pair<std::size_t, std::string>> path_date_cells;
  PriceStyle price_style;

  /// The symbol was taken from the file's path.
  bool is_named_for_symbol = false;
  /// The symbol column holds ids that are unique only within a day. `symbology` may name them.
  bool has_daily_ids = false;
  std::shared_ptr<const Symbology> symbology;

  /// Rows are the quotes of the venue in this column.
  std::optional<std::size_t> venue;
  /// The price of a trade. A row that has it and neither side says nothing of its venue's quote.
  std::optional<std::size_t> trade;
  /// If it is still kDetect, a missing side is taken as withdrawn for as long as few are missing.
  MissingSide missing_side = MissingSide::kDetect;
  /// It is the export of a log with splits, each in a row of its own that fills the last column.
  bool has_split_rows = false;

  RowKind kind = RowKind::kQuote;
  /// The rows are read as quotes, and a jump between two of them counts as a bar's does.
  bool may_be_bars = false;
  /// The prices are the closes of bars, and so were not known at the bars' start.
  bool holds_closes = false;
  /// A wide table with one time. Only the gaps to the other files can show that it holds closes.
  bool is_snapshot = false;
  bool is_stamped_at_end = false;
  /// Set if each row counts on its own date.
  std::optional<DailyCalendar> calendar;
  bool newest_first = false;

  /// For ReadReport::notes.
  std::vector<std::string> notes;

  /// The column's heading, or else its number, as a flag takes it.
  std::string name_of(std::size_t column) const {
    return headings[column].empty() ? std::to_string(column + 1) : headings[column];
  }

  bool states_splits() const {
    return std::ranges::any_of(series,
                               [](const Series& one) { return one.split && !one.is_adjusted; });
  }

  bool may_hold_closes() const { return holds_closes || is_snapshot; }

  bool wants(std::span<const std::string_view> cells) const {
    return std::ranges::all_of(wanted,
                               [&](const auto& one) { return cells[one.first] == one.second; });
  }

  /// Whether comove wrote these cells for a book with an empty side.
  bool withdraws(std::string_view bid, std::string_view ask) const {
    return origin != Origin::kOther && (bid == kEmptySide || ask == kEmptySide);
  }

  /// Whether a row may be less than a symbol's whole quote.
  bool has_parts() const { return venue || missing_side == MissingSide::kUnchanged; }
};

/// How many rows have a bid alone, an ask alone, and both.
struct SideCounts {
  std::size_t bids = 0;
  std::size_t asks = 0;
  std::size_t both = 0;

  void add(const Layout& layout, std::string_view bid, std::string_view ask);
  /// Whether they show that a side which a row lacks is meant as unchanged.
  bool are_carried(const Layout& layout) const;
};

/// Throws Error if no price proves the mark, and one has two readings.
char choose_decimal_mark(std::span<const std::string_view> prices, char separator);

/// Decides what the columns mean.
/// Throws Error, naming the flag that would settle it, where there is more than one reading.
Layout choose_layout(std::string_view file, bool is_member, const Header& header,
                     const ReadOptions& options);

}  // namespace comove
