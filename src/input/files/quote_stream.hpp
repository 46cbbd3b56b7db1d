#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "files/census.hpp"
#include "files/market_stages.hpp"

namespace comove {

/// Reads CSV as it arrives, from a pipe or a growing file. It does no I/O, and holds back no row.
///
/// Quotes come in the order of their rows, even where the time steps back, so the sequence does not
/// depend on how the bytes were cut. For the same reason the layout is chosen from the headings and
/// the first row alone: what that leaves open, such as the length of bars, needs its option.
/// As the first 2 MiB grow, they are checked as a file's are. Later rows are not: by then the
/// reading is proved, and one odd print must not end a live line.
class QuoteStream {
 public:
  /// `name` is for messages, and for a symbol or a date that the rows lack.
  QuoteStream(std::string name, ReadOptions options);
  QuoteStream(const QuoteStream&) = delete;
  QuoteStream& operator=(const QuoteStream&) = delete;

  /// Takes the next bytes, cut anywhere, and returns the quotes of the rows that they complete.
  /// Those are valid until the next call. Throws Error with the line, the cause and the remedy.
  std::span<const Quote> add(std::string_view bytes) { return take(bytes, false); }

  /// At the end of the input: the quotes of a last row that has no line end.
  std::span<const Quote> finish() { return take({}, true); }

  /// The symbols that the quotes so far refer to, by number.
  std::span<const std::string> symbols() const { return stages_.symbols(); }
  const ReadReport& report() const { return census_.report(); }

 private:
  std::span<const Quote> take(std::string_view bytes, bool is_end);
  bool find_layout(bool is_end);
  void parse(std::string_view rows);
  void judge(bool is_last_look);

  std::string name_;
  ReadOptions options_;
  Census census_;
  std::optional<Layout> layout_;
  MarketStages stages_;
  /// What has arrived and is not yet parsed.
  std::string text_;
  /// All the text until the last look at it, and how much of it has been judged.
  std::string opening_;
  std::size_t judged_ = 0;
  std::vector<Quote> quotes_;
};

}  // namespace comove
