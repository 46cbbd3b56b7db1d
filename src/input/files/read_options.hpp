#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/quote_source.hpp"
#include "base/time.hpp"
#include "files/read/schema.hpp"

namespace comove {

/// Which of two different bars of one symbol and time counts.
enum class RepeatRule { kAsk, kFirst, kLast };
/// What to do where a bar is kLeastJump times the one before it, or as many times less, and no
/// split explains that: stop if it can spoil a graph, count it as a move, or stop in any case.
enum class JumpRule { kAsk, kKeep, kRescale };
inline constexpr double kLeastJump = 1.8;
/// Adjusted prices have had their splits taken out.
enum class PriceKind { kTraded, kAdjusted };
inline std::string_view to_string(PriceKind kind) {
  return kind == PriceKind::kTraded ? "traded" : "adjusted";
}

struct EarlierPrice {
  UnixNanos time;
  double price = 0;
};

/// What a log holds of a symbol.
struct StoredSymbol {
  /// Its price is 0 if there is none.
  EarlierPrice last;
  /// One that has been withdrawn is 1:1.
  std::map<UnixNanos, ShareSplit> splits;
};

struct StoredPrices {
  std::map<std::string, StoredSymbol> symbols;
  /// No price that the log keeps is older. It is absent if there is none.
  std::optional<UnixNanos> start;
};

struct PriceJump {
  std::string symbol;
  EarlierPrice from;
  EarlierPrice to;
};

/// How to read a quote file: its schema as far as it is stated, and what this run does with it.
struct ReadOptions : Schema {
  /// The schema is a saved one, so the file adds nothing to it.
  bool is_saved = false;
  RepeatRule repeats = RepeatRule::kAsk;
  JumpRule jumps = JumpRule::kAsk;
  std::optional<PriceKind> prices;
  /// A file that holds a table of splits.
  std::string splits;
  /// Takes each jump that no split explains, which then stops nothing. May be empty.
  std::function<void(const PriceJump&)> on_jump;
  /// The caller applies QuoteSource::splits(), so the prices stay as they are written.
  bool takes_splits = false;
  /// The quotes go to a log, where those of another input may follow them.
  bool has_sequel = false;
  /// Gives what is already stored where these quotes are going, or nothing if that cannot be read.
  /// It is called once, if there are bars to check. May be empty.
  std::function<std::optional<StoredPrices>()> earlier_prices;
  /// Whether the quotes of a stream's row were sent earlier, or are to be left out. `place` counts
  /// the stream's quotes up to the row's first. May be empty.
  std::function<bool(UnixNanos time, std::string_view row, std::uint64_t place)> is_passed;

  /// The settings that the quotes are read for. The step decides whether a bar's time must move,
  /// the gap which jumps make a return, and the spread which quotes are reported as unusable.
  std::chrono::seconds step{1};
  std::uint32_t max_gap = 10;
  std::uint32_t max_spread_e4 = 1'000;

  /// Count rows that cannot be understood instead of stopping at the first.
  bool skip_bad_rows = false;
  /// Leave out a last row with no line end if the file is still being written, or the row looks
  /// cut.
  bool may_be_unfinished = false;
  /// Hand out quotes at once, without a pass to check the file. A step back in time is an Error.
  bool in_order = false;
  /// Set by the readers: a pass has checked the input already, or its rows are a stream's.
  bool is_checked = false;
  bool is_followed = false;
  /// Set by them too: the files, by number and name, that an earlier pass has found to be copies,
  /// and of which.
  using Copies = std::map<std::pair<std::uint64_t, std::string>, std::string>;
  Copies copies;
  /// The most quotes to hold, in MiB. Beyond it, sorting uses the temporary folder.
  std::uint32_t memory_mib = 1024;
  /// Parsing threads, or 0 for one a core, up to 8.
  unsigned threads = 0;

  /// Called after each block of a pass, on the caller's thread, and with `done` at the pass's end.
  struct Progress {
    std::uint64_t quotes = 0;
    std::uint64_t bytes = 0;
    std::uint64_t bytes_total = 0;
    bool done = false;
  };
  std::function<void(const Progress&)> on_progress;

  bool trusts_dates() const { return is_saved ? has_own_dates : !time_column.empty(); }
  bool trusts_stamps() const { return is_saved ? has_aligned_bars : bar_seconds.has_value(); }
  /// kKeep alone takes every price as it is written.
  bool reads_splits() const { return jumps != JumpRule::kKeep || prices || !splits.empty(); }
  /// A split changes the prices before it, so none is handed out early where splits are expected.
  bool starts_at_once() const { return in_order && jumps != JumpRule::kRescale && splits.empty(); }
};

}  // namespace comove
