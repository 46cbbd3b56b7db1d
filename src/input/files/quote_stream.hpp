#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/quote.hpp"
#include "files/read_options.hpp"
#include "files/read_report.hpp"

namespace comove {

/// Reads CSV as it arrives, from a pipe or a growing file. It does no I/O, and holds back no row.
///
/// Quotes come in the order of their rows, even where the time steps back, so the sequence does not
/// depend on how the bytes were cut. For the same reason the layout is chosen from the headings and
/// the first row alone: what that leaves open, such as the length of bars, needs its option.
class QuoteStream {
 public:
  /// `name` is for messages, and for a symbol or a date that the rows lack.
  QuoteStream(std::string name, ReadOptions options);
  QuoteStream(const QuoteStream&) = delete;
  QuoteStream& operator=(const QuoteStream&) = delete;
  ~QuoteStream();

  /// Takes the next bytes, cut anywhere, and returns the quotes of the rows that they complete.
  /// Those are valid until the next call. Throws Error with the line, the cause and the remedy.
  std::span<const Quote> add(std::string_view bytes);

  /// At the end of the input: the quotes of a last row that has no line end.
  std::span<const Quote> finish();

  /// The symbols that the quotes so far refer to, by number.
  std::span<const std::string> symbols() const;
  const ReadReport& report() const;

 private:
  class Reader;
  std::unique_ptr<Reader> reader_;
};

}  // namespace comove
