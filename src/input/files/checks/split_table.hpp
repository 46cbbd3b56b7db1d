#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote_source.hpp"
#include "files/read_options.hpp"

/// Splits as people and vendors write them.
namespace comove {

/// Reads new shares for old, as 1.5, 3:2 or 3-for-2, into a split that has no symbol or time yet.
/// Nothing if the cell is 0 or says that it has no value. Throws Error if it cannot be read.
std::optional<ShareSplit> parse_ratio(std::string_view cell, char usual_mark);

struct SplitTable {
  std::vector<ShareSplit> splits;
  /// The lines of the rows that have a symbol and no ratio, as a dividend's may.
  std::vector<std::uint64_t> without_ratio;
};

/// The rows of the file `options.splits`, or of all that it holds. Throws Error.
SplitTable read_split_table(const ReadOptions& options);

inline constexpr std::string_view kSplitHeadings = "symbol,date,ratio";

/// The row that would explain a jump, with the likeliest ratio. Only a person can confirm it.
std::string propose_row(const PriceJump& jump, const ReadOptions& options);

}  // namespace comove
