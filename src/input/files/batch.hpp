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

/// What one block of a file's rows holds. Blocks are parsed apart from each other, so its symbol
/// ids are its own and its lines count from 1.
struct Batch {
  struct Tally {
    std::uint64_t count = 0;
    std::uint64_t first_line = 0;
  };

  /// In time order, and in the file's among equal times.
  std::vector<Quote> quotes;
  std::vector<std::string> symbols;
  std::uint64_t lines = 0;

  /// The first and last quote's times in the file's own order, and the first one's line.
  UnixNanos opening;
  UnixNanos closing;
  std::uint64_t opening_line = 0;
  Tally steps_back;

  std::uint64_t unusable = 0;
  std::array<Tally, kSkipKinds> skipped;
  /// What was wrong with the first bad row.
  std::string bad_row;
  bool assumed_utc = false;
  bool saw_absolute = false;
};

/// Parses whole rows. Unless `skip_bad_rows` is set, it stops after the first bad one.
Batch parse_batch(const Layout& layout, std::string_view text, bool skip_bad_rows);

}  // namespace comove
