#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/quote_source.hpp"
#include "files/json/json_shape.hpp"
#include "files/read_options.hpp"
#include "files/read_report.hpp"

namespace comove {

class BestQuotes;

/// Reads CSV or JSON lines as they arrive, from a pipe or a growing file. It does no I/O, and holds
/// back only the rows of a RepeatedHour.
///
/// Quotes come in the order of their rows, even where the time steps back, so the sequence does not
/// depend on how the bytes were cut. For the same reason the layout is chosen from the headings and
/// the first row alone: a later row that shows another reading is an Error that names its option.
/// Its Opening is checked as a file is.
class QuoteStream {
 public:
  /// Sees each row, and the line on which it starts. It may refuse it with an Error.
  using RowCheck =
      std::function<void(std::string_view row, std::uint64_t line, std::size_t quotes)>;

  /// Sees each row that is joined with others, whose sides may be kUnchanged. `listing` stands for
  /// its symbol and venue.
  using OnPart =
      std::function<void(std::string_view symbol, std::string_view listing, const Quote& row)>;

  /// `name` is for messages, and for a symbol or a date that the rows lack.
  QuoteStream(std::string name, ReadOptions options, RowCheck check_row = {});
  QuoteStream(const QuoteStream&) = delete;
  QuoteStream& operator=(const QuoteStream&) = delete;
  ~QuoteStream();

  /// Call these two before add(). With the first, JSON is read as an earlier stream has read it.
  void keep_to(std::optional<JsonShape> earlier);
  void watch_parts(OnPart on_part);
  /// Changes ReadOptions::skip_bad_rows for the rows that follow.
  void skip_bad_rows(bool skips);
  /// Nothing for CSV, or before the first quote.
  std::optional<JsonShape> json_shape() const;

  /// Takes the next bytes, cut anywhere, and returns the quotes of the rows that they complete.
  /// Those are valid until the next call. Throws Error with the line, the cause and the remedy. If
  /// good rows come before the fault, it returns their quotes, and every later call throws.
  std::span<const Quote> add(std::string_view bytes);

  /// The same for rows that are known to be whole, so that an open double quote holds none back.
  std::span<const Quote> add_whole(std::string_view rows);

  /// At the end of the input: the quotes of the rows that an open double quote has held back. A
  /// last row with no line end is a fault, since its writer may have died in the middle of a price.
  std::span<const Quote> finish();

  /// In place of finish(), if the input is left before its end. Both settle the stated splits that
  /// no price has followed, and may throw Error for one, or for rows that are held back.
  void stop();

  /// Throws the fault that followed the quotes last returned, if any.
  void check() const;

  /// What has come and is not yet a whole row.
  std::string_view unfinished() const;
  bool holds_rows() const;

  /// Whether a quote is made of several rows, as the best of venues or with a side carried forward.
  bool joins_rows() const;
  /// Whether it does that, or needs earlier rows to judge splits.
  bool remembers_rows() const;
  /// What joins them.
  const BestQuotes& best() const;
  /// As QuoteFile::bar_delay().
  Duration bar_delay() const;

  /// The symbols that the quotes so far refer to, by number.
  std::span<const std::string> symbols() const;
  /// As QuoteSource::splits().
  std::span<const ShareSplit> splits() const;
  const ReadReport& report() const;

 private:
  class Reader;
  std::unique_ptr<Reader> reader_;
};

}  // namespace comove
