// The table in a file of positions: its headings, its rows, and the user's words for some of them.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "cli/positions_file.hpp"
#include "cli/saved_text.hpp"

namespace comove::cli::positions {

inline constexpr std::size_t kNone = std::string::npos;

// A list of words has a space on either side of each.
inline constexpr std::string_view kOneCurrency =
    " usd eur gbp jpy chf cad aud hkd cny inr sek nok dkk sgd nzd base ";
inline constexpr std::string_view kUnits =
    " 000 000s 1000 1000s k m mm mn mln mio bn tsd thousand thousands million millions billion "
    "billions lakh lakhs crore crores pence cents gbx kusd musd keur teur meur ";
inline constexpr std::string_view kTotalBooks =
    " total totals subtotal sum all overall consolidated combined aggregate firm firmwide ";

bool is_among(std::string_view words, std::string_view word);
/// In lower case.
Cells words_of(std::string text);
bool mentions(const std::string& text, std::string_view words);
/// "Market Value (USD)" is among " marketvalue ".
bool is_headed(const std::string& heading, std::string_view names);
/// As XOM, 7203.T and "XOM US Equity" do, and Energy and SUBTOTAL do not.
bool looks_like_ticker(const std::string& symbol);

struct Row {
  std::size_t line = 0;
  Cells cells;
  double value = 0;

  std::string at(std::size_t column) const { return column < cells.size() ? cells[column] : ""; }
};

/// The rows with one text in a column, or with no column, the row of that line.
struct Choice {
  std::size_t column = kNone;
  std::string text;

  bool fits(const Row& row) const {
    return text == (column == kNone ? std::to_string(row.line) : row.at(column));
  }
};

/// Whatever could be meant in two ways throws Error, which names the flag that decides.
class Table {
 public:
  Table(const std::string& text, const PositionFlags& flags);

  /// The one that the user has `named`, or else the only one with one of the `usual` headings.
  std::size_t column(const std::string& named, std::string_view usual, std::string_view flag) const;

  /// The rows that a symbol, a book, COLUMN=TEXT or line=N stands for.
  Choice choice_of(const std::string& words, std::string_view flag) const;
  /// What choice_of() takes for the rows with that text, or for that row and no other.
  std::string words_for(std::size_t column, const std::string& text) const;
  std::string words_for(const Row& row) const;

  /// The lines above the headings.
  std::string titles;
  std::string separator;
  Cells headings;
  /// The cells of the line just above them.
  Row above;
  std::vector<Row> rows;
  std::size_t symbol = kNone;
  std::size_t book = kNone;

 private:
  /// `named` is the heading of the symbols, if the user has given it.
  void find(const Cells& lines, const std::string& named);
  std::ptrdiff_t count_rows(const Choice& choice) const;
  /// The column that a name alone stands for, or kNone if it is both a book and a symbol. A total
  /// may be called ALL, which is a stock too.
  std::size_t column_meant(const std::string& name) const;
};

}  // namespace comove::cli::positions
