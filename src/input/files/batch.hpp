#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "files/layout.hpp"
#include "files/read_report.hpp"

namespace comove {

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

    std::string_view symbol() const { return {key.data(), symbol_size}; }
  };

  /// Each has its listing's number in place of a symbol's, and may have a side that
  /// is kUnchanged or kWithdrawn.
  std::vector<Quote> quotes;
  std::vector<Listing> listings;
  std::uint64_t lines = 0;

  /// The first and last quote's times in the file's own order, and the first one's line.
  UnixNanos opening;
  UnixNanos closing;
  std::uint64_t opening_line = 0;
  Tally steps_back;

  /// Rows with one side alone, in a file that has not shown what it means by them.
  std::uint64_t lone_bids = 0;
  std::uint64_t lone_asks = 0;
  /// The line and the listing of the first split that shows as a move.
  std::optional<std::pair<std::uint64_t, SymbolId>> unadjusted;
  BarLength bars;
  written::DateEvidence dates;
  std::uint64_t unclear_date_line = 0;

  std::array<Tally, kSkipKinds> skipped;
  /// What was wrong with the first bad row.
  std::string bad_row;
  bool assumed_utc = false;
  bool saw_absolute = false;
};

enum class BatchOrder { kByTime, kAsWritten };

/// Parses whole rows. It throws nothing: whatever is wrong with them is told in the batch.
Batch parse_batch(const Layout& layout, std::string_view text, const ReadOptions& options,
                  BatchOrder order = BatchOrder::kByTime);

}  // namespace comove
