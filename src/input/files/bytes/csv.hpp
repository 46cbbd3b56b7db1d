#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace comove {

/// The separators that are tried when none is given.
inline constexpr std::string_view kSeparators = ",;\t|";

/// A header is looked for among this many rows; those above it are titles.
inline constexpr std::size_t kMaxTitleRows = 50;

using Row = std::vector<std::string>;

/// How many cells a row has, without the empty ones at its end.
inline std::size_t width_of(const Row& row) {
  return row.rend() - std::ranges::find_if(row.rbegin(), row.rend(), &std::string::size);
}

/// The rows of CSV text (RFC 4180, with any separator), trimmed, without the empty ones.
class CsvRows {
 public:
  /// `text` must outlive this. With `is_exact`, quoted cells are not trimmed.
  CsvRows(std::string_view text, char separator, bool is_exact = false)
      : text_(text), separator_(separator), is_exact_(is_exact) {}

  /// False after the last row. A double quote that is never closed is an ordinary character.
  bool next();

  /// Valid until the next call of next().
  std::span<const std::string_view> cells() const { return cells_; }
  Row row() const { return {cells_.begin(), cells_.end()}; }

  /// The line on which the row starts, from 1.
  std::uint64_t line() const { return line_; }

  /// How much of the text has been read.
  std::size_t bytes_read() const { return at_; }
  std::uint64_t lines_read() const { return lines_read_; }

 private:
  bool read_row();
  std::string_view read_plain();
  std::optional<std::string_view> read_quoted();

  std::string_view text_;
  char separator_;
  bool is_exact_;
  std::size_t at_ = 0;
  std::uint64_t line_ = 0;
  std::uint64_t lines_read_ = 0;
  std::vector<std::string_view> cells_;
  std::deque<std::string> unescaped_;
};

/// The length of the first row of `text` with its line end, as CsvRows reads it, or 0 if more text
/// is needed to tell. Any of `separators` may be between cells.
///
/// Text that never ends cannot show that a quote is never closed. So with `is_row`, a quote is also
/// an ordinary character if its cell would take in a line that passes that test. Such a row must be
/// parsed apart from what follows.
std::size_t first_row_size(std::string_view text, std::string_view separators,
                           const std::function<bool(std::string_view line)>& is_row = {});

/// The length of all the rows of `text` that are complete.
std::size_t whole_rows_size(std::string_view text, std::string_view separators);

/// Replaces the CRs of a text that has no LF. Excel for the Mac ends lines so.
void end_lines_with_lf(std::string& text);

std::string_view without_byte_order_mark(std::string_view start);

/// Whether a file that starts so can be UTF-8 text, which holds no NUL.
bool is_text(std::string_view start);
inline constexpr std::string_view kNotText = "is not UTF-8 text; save or export it as CSV in UTF-8";

/// A heading's letters and digits in lower case, so that "Bid Price" and "bid_price" are equal.
std::string heading_key(std::string_view heading);
Row keys_of(const Row& headings);

/// The place in `keys` of the first of `wanted` that is there.
std::optional<std::size_t> find_heading(std::span<const std::string> keys,
                                        std::span<const std::string_view> wanted);

/// Whether a cell says that it has no value: empty, NaN, null, N/A, kdb+'s 0n and the like.
bool is_missing(std::string_view cell);

constexpr bool is_digit(char c) { return c >= '0' && c <= '9'; }

inline std::size_t leading_digits(std::string_view text) {
  return std::ranges::find_if_not(text, is_digit) - text.begin();
}

inline bool has_digit(std::string_view cell) { return std::ranges::any_of(cell, is_digit); }

/// A cell as a message shows it: in quotes, cut short, with control characters escaped.
std::string shown(std::string_view cell);

}  // namespace comove
