#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "files/read_options.hpp"

namespace comove {

/// Why a row, a cell or a file gave no quote.
enum class Skip {
  kNoPrice,
  kNoTime,
  kNoSymbol,
  kDated1970,
  kNotData,
  kUnwanted,
  kBadRow,
  kUnfinished,
  kMember,
  kFile
};
inline constexpr std::size_t kSkipKinds = static_cast<std::size_t>(Skip::kFile) + 1;
/// Such as "with no price".
std::string_view to_string(Skip why);

inline constexpr std::string_view kMissingSideAdvice =
    "give --missing-side unchanged to carry the other side forward, or --missing-side withdrawn to "
    "take no price from them";

/// Why a quote moves no price.
enum class PriceFault { kNotPositive, kHuge, kTiny, kWide };
inline constexpr std::size_t kPriceFaults = static_cast<std::size_t>(PriceFault::kWide) + 1;

/// The last quote of a row that may not be whole. A bar has the time that it was written with.
struct OpenRow {
  std::string symbol;
  UnixNanos time;
  /// Its last cell, if that is for a split's ratio.
  std::optional<std::string> ratio;
};

/// How an input's first row got its time, by which a later run can tell that flags have moved it.
struct FirstRow {
  enum Clock : std::uint8_t { kOwnZone, kAssumedUtc, kGivenZone };

  /// Of its symbol, its prices, and its time as written. Cursors store it.
  std::uint64_t hash = 0;
  /// The same without the day that --date or the file's name gave. Cursors do not store it.
  std::uint64_t own_hash = 0;
  UnixNanos time;
  Clock clock = kOwnZone;
  /// That of the given zone, at that time.
  std::chrono::seconds offset{};
};

/// What was read and what was left out.
struct ReadReport {
  static constexpr std::size_t kMaxNotes = 20;

  struct Skipped {
    std::uint64_t count = 0;
    /// Where it first happened, as "file:line", with the cause if there is more to say.
    std::string first;
  };

  /// A number of symbols, with the names of the first few.
  struct Symbols {
    static constexpr std::size_t kMaxNamed = 8;
    std::uint64_t count = 0;
    std::vector<std::string> named;

    void add(std::string_view symbol);
  };

  struct Unusable {
    std::uint64_t quotes = 0;
    Symbols symbols;
  };

  std::uint64_t files = 0;
  std::uint64_t quotes = 0;
  std::uint64_t symbols = 0;
  /// Those that a Price can hold are handed out all the same.
  std::map<PriceFault, Unusable> unusable;
  /// The symbols that have no usable quote at all.
  Symbols unpriced;
  /// Quotes stamped earlier than the one before them in the input.
  std::uint64_t steps_back = 0;
  /// Rows with a bid or an ask alone, where nothing says what that means.
  std::uint64_t lone_sides = 0;
  /// With ReadOptions::may_be_unfinished: the last rows that were read although they have no line
  /// end, in the order of their files.
  std::vector<OpenRow> open_rows;
  /// The earliest time, as written, of the last rows that were skipped as unfinished.
  std::optional<UnixNanos> unfinished_at;
  /// If a flag, the headings or a split has shown it.
  std::optional<PriceKind> prices;
  std::optional<FirstRow> first_row;
  UnixNanos first = UnixNanos::max();
  UnixNanos last = UnixNanos::min();
  std::map<Skip, Skipped> skipped;
  /// That of the first file, with what only the whole input proves.
  Schema schema;
  /// How the files were understood: their columns, and anything that was assumed.
  std::vector<std::string> notes;

  /// Adds a note unless it is there already, or kMaxNotes are.
  void note(std::string_view text);
  void skip(Skip why, std::uint64_t count, std::string_view where);
};

std::string in_utc(UnixNanos time);

/// A few lines for a person, each ending in a newline.
std::string to_string(const ReadReport& report);

}  // namespace comove
