#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace comove {

/// Why a row, a cell or a file gave no quote.
enum class Skip { kNoPrice, kHugePrice, kNoTime, kNoSymbol, kDated1970, kNotData, kBadRow, kFile };
inline constexpr std::size_t kSkipKinds = static_cast<std::size_t>(Skip::kFile) + 1;

/// What was read and what was left out.
struct ReadReport {
  static constexpr std::size_t kMaxNotes = 20;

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

  /// Adds a note unless it is there already, or kMaxNotes are.
  void note(std::string_view text);
  void skip(Skip why, std::uint64_t count, std::string_view where);
};

/// A few lines for a person, each ending in a newline.
std::string to_string(const ReadReport& report);

}  // namespace comove
