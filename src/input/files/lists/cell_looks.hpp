#pragma once

#include <cstdint>
#include <string_view>

/// What a cell of a list of symbols looks like by itself.
namespace comove {

/// From the least like a symbol to the most.
enum class Look : std::uint8_t {
  kMissing,
  /// A name, a sentence or an ISIN.
  kWords,
  /// An amount, with any unit, or a date.
  kFigure,
  /// Four to six digits, as in Tokyo and Shanghai.
  kNumericCode,
  kLowerCase,
  kCode,
  /// The market has it, which only the caller can tell.
  kKnown
};
Look look_of(std::string_view cell);

/// How surely a cell heads a table's own symbols.
enum class Heading : std::uint8_t {
  kNone,
  /// It is a heading of something, as Name is, or the x that R writes.
  kName,
  /// Of symbols that may be another's than the row's, as Benchmark Ticker.
  kForeign,
  /// As Security or Code, which may hold other things.
  kPossible,
  kQualified,
  kPlain
};
Heading heading_of(std::string_view cell);

/// Whether a table's row is for cash or a sum.
bool is_total(std::string_view cell);
/// Whether words are a sentence, or have a colon.
bool is_note(std::string_view cell);
/// Whether the cell may be a label and a symbol, as in "Oil: XOM".
bool has_label(std::string_view cell);

}  // namespace comove
