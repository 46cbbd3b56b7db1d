#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace comove {

/// Why a row, a cell or a file gave no quote.
enum class Skip { kNoPrice, kHugePrice, kNoTime, kNoSymbol, kDated1970, kNotData, kBadRow, kFile };

/// What was read and what was left out.
struct ReadReport {
  struct Skipped {
    std::uint64_t count = 0;
    /// Where it first happened, as "file:line", with the cause if there is more to say.
    std::string first;
  };

  std::uint64_t files = 0;
  std::uint64_t quotes = 0;
  std::uint64_t symbols = 0;
  /// Quotes with a zero, negative or crossed side. They are handed out, and move no price.
  std::uint64_t unusable = 0;
  /// Quotes stamped earlier than the one before them in the input.
  std::uint64_t steps_back = 0;
  UnixNanos first = UnixNanos::max();
  UnixNanos last = UnixNanos::min();
  std::map<Skip, Skipped> skipped;
  /// How the files were understood: their columns, and anything that was assumed.
  std::vector<std::string> notes;
};

/// A few lines for a person, each ending in a newline.
std::string to_string(const ReadReport& report);

}  // namespace comove
