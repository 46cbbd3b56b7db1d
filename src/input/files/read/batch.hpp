#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote_source.hpp"
#include "files/read/later_header.hpp"
#include "files/read/layout.hpp"
#include "files/read_report.hpp"

namespace comove {

/// The line, and the cause and remedy, of what shows that rows are not as they were read.
using Misreading = std::pair<std::uint64_t, std::string>;

/// What one block of a file's rows holds. Blocks are parsed apart from each other, so its listings'
/// numbers are its own and its lines count from 1.
struct Batch {
  struct Tally {
    std::uint64_t count = 0;
    std::uint64_t first_line = 0;
  };

  /// A symbol at one venue, or simply a symbol if the rows name no venue.
  struct Listing {
    /// Starts with the symbol.
    std::string key;
    std::size_t symbol_size = 0;
    bool has_price = false;
    std::array<std::uint32_t, kPriceFaults> faults{};
    /// The times of its first and last rows, if anything depends on them.
    std::optional<UnixNanos> opening;
    std::optional<UnixNanos> closing;

    std::string_view symbol() const { return {key.data(), symbol_size}; }
  };

  /// Each has its listing's number in place of a symbol's, and may have a side that
  /// is kUnchanged or kWithdrawn.
  std::vector<Quote> quotes;
  std::vector<Listing> listings;
  /// One for each quote, if they are in order and of a folder or an archive.
  std::vector<std::uint64_t> hashes;
  std::uint64_t lines = 0;

  /// The first and last quote's times in the file's own order, and the first one's line.
  UnixNanos opening;
  UnixNanos closing;
  std::uint64_t opening_line = 0;
  FirstRow first_row;
  Tally steps_back;
  /// In a file that is named for its symbol: the quotes at which time starts again, as it does
  /// where files were joined.
  std::vector<std::size_t> restarts;

  /// Rows with one side alone, in a file that has not shown what it means by them.
  std::uint64_t lone_bids = 0;
  std::uint64_t lone_asks = 0;
  /// Usable quotes, and those whose bid is over the ask.
  std::uint64_t open = 0;
  std::uint64_t crossed = 0;
  BarLength bars;
  /// What the cells of a column of ratios state, whether or not their rows have a price.
  std::vector<ShareSplit> splits;
  /// Those that have rows of their own.
  std::vector<ShareSplit> split_rows;
  TimeEvidence times;
  std::uint64_t unclear_date_line = 0;

  std::array<Tally, kSkipKinds> skipped;
  /// What was wrong with the first bad row.
  std::string bad_row;
  std::optional<Misreading> misread;
  std::vector<RowMark> marks;
  /// By a calendar: the first row that may be an eastern midnight, which no row of an intraday file
  /// is. The lead is of rows that come hours or less after their symbol's last, over the others.
  std::optional<Misreading> eve;
  std::int64_t intraday_lead = 0;

  /// For each listing, the first that has its symbol.
  std::vector<SymbolId> first_listings() const;
};

/// Whether a symbol's time, from one row to the next, turns back as at the end of summer time. A
/// zone with a name knows its own changes, and a tick that is a minute late is no such turn.
bool ends_summer(const Layout& layout, const ReadOptions& options, UnixNanos before,
                 UnixNanos time);

/// The question to ask, if a symbol's time steps back as a clock does that starts again.
std::optional<std::string> ask_if_clock_wraps(const Layout& layout, const TimeEvidence& seen,
                                              Duration back);

inline constexpr std::string_view kSummerEnds =
    "the clock turns back an hour, as when summer time ends; give --zone a name such as "
    "America/New_York, or --row-order oldest-first if the rows are only out of order";

enum class BatchOrder { kByTime, kAsWritten };

/// Parses whole rows. It throws nothing: whatever is wrong with them is told in the batch.
/// `after` is the time of the row before, on which only an hour that comes twice, and what is
/// asked, depend.
Batch parse_batch(const Layout& layout, std::string_view text, const ReadOptions& options,
                  BatchOrder order = BatchOrder::kByTime, UnixNanos after = {});

}  // namespace comove
