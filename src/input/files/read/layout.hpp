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

#include "files/read/bar_times.hpp"
#include "files/read/header.hpp"
#include "files/read/partitions.hpp"
#include "files/read/price_text.hpp"
#include "files/read/row_lines.hpp"
#include "files/read/symbology.hpp"
#include "files/read/time_text.hpp"
#include "files/read_options.hpp"

namespace comove {

/// Closes or a wide table's rows that are seconds apart may be ticks, several to a stamp.
enum class RowKind : std::uint8_t { kQuote, kTickOrBar, kBar, kDailyBar };

/// How one file's rows become quotes: its schema, with the columns found. Columns count from 0.
struct Layout {
  /// One quote of each row. A long file has one, and a wide table one for each symbol.
  struct Series {
    std::size_t bid = 0;
    std::size_t ask = 0;
    /// Unless the layout has a symbol column.
    std::string symbol;
    /// A column of split ratios.
    std::optional<std::size_t> split;
    /// The prices are headed as adjusted.
    bool is_adjusted = false;
    /// That column is headed as by yfinance, whose closes never have a split.
    bool is_usually_adjusted = false;
  };

  /// What an unread column says in the sample of a file that is named for its symbol.
  struct Words {
    std::string heading;
    /// The first few.
    std::set<std::string> seen;
    /// Every row has one of a few, and they share a time or take turns.
    bool mingle = false;
  };

  /// A column that is empty in the sample, and would have been read if it were not.
  struct Unproven {
    std::size_t column = 0;
    /// If the one that is read in its place is empty there too.
    std::optional<std::size_t> rival;
    /// The cause and the remedy, once it has a price and its rival has none.
    std::string question;
  };

  Schema schema;
  std::string file;
  /// Its place among the input's files. An archive may hold one name twice.
  std::uint64_t number = 0;
  bool is_parquet = false;
  /// The file is one of a folder or an archive.
  bool is_member = false;
  char separator = ',';
  Row headings;
  /// As in Header.
  Row path_cells;
  std::vector<Row> top_rows;
  /// The headings are symbols, and another row has their fields.
  bool has_field_row = false;
  Origin origin = Origin::kOther;
  std::size_t time = 0;
  std::optional<std::size_t> date;
  std::optional<std::size_t> symbol;
  std::optional<std::size_t> suffix;
  std::vector<Series> series;
  bool is_wide = false;
  std::set<std::optional<std::size_t>> ignored;
  /// Only rows that have these texts in these columns are read.
  std::vector<std::pair<std::size_t, std::string>> wanted;
  /// The columns that may tell series apart, though they were not taken to.
  std::vector<std::size_t> unread;
  /// So may these folders, from one file to another.
  std::vector<Partition> unread_folders;
  std::vector<Words> words;
  std::vector<Unproven> unproven;
  TimeStyle time_style;
  /// If its times of day take the path's date: the columns that repeat it, and how they write it.
  std::vector<std::pair<std::size_t, std::string>> path_date_cells;
  PriceStyle price_style;

  /// The symbol was taken from the file's path.
  bool is_named_for_symbol = false;
  /// May name the ids that are unique only within a day.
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
  /// What the sample shows of that: time runs forward, or it does not and the order matters.
  bool runs_forward = false;
  bool needs_order = false;

  /// For ReadReport::notes.
  std::vector<std::string> notes;

  /// Only for rows that were made from JSON.
  std::shared_ptr<const RowLines> row_lines;

  /// As in "quotes.csv:7".
  std::string place(std::uint64_t row) const {
    return file + ":" + std::to_string(row_lines ? row_lines->line_of(row) : row);
  }

  /// How many cells a row of the text has.
  std::size_t width() const { return headings.size() - path_cells.size(); }

  /// A row of that width, with a cell for every column. It may be put together in `storage`.
  std::span<const std::string_view> complete(std::span<const std::string_view> cells,
                                             std::vector<std::string_view>& storage) const {
    if (path_cells.empty()) return cells;
    storage.assign(cells.begin(), cells.begin() + static_cast<std::ptrdiff_t>(width()));
    storage.insert(storage.end(), path_cells.begin(), path_cells.end());
    return storage;
  }

  /// The column's heading, or else its number, as a flag takes it.
  std::string name_of(std::size_t column) const {
    return headings[column].empty() ? std::to_string(column + 1) : headings[column];
  }

  bool states_splits() const {
    return std::ranges::any_of(series, [](const Series& one) { return one.split.has_value(); });
  }
  bool is_adjusted() const { return std::ranges::all_of(series, &Series::is_adjusted); }

  /// Whether a price may count later than its time says.
  bool may_hold_closes() const {
    return schema.bar_seconds || (holds_closes && !is_stamped_at_end) || is_snapshot;
  }

  bool may_hold_prices(std::size_t column) const {
    return column != time && column != date && !ignored.contains(column);
  }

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

/// The message for a column whose date is not the path's.
std::string ask_for_date_column(const Layout& layout, std::size_t column);

/// As Schema::headings.
Row headings_to_keep(const Header& header, Shape shape);

/// Finds the schema's columns among the headings. Throws Error if they do not fit.
Layout apply_schema(std::string_view file, bool is_member, const Header& header,
                    const ReadOptions& schema);

}  // namespace comove
