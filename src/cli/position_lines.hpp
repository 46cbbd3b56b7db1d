// Lines of book,symbol,value, as programs write them. Nothing in them is guessed at.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace comove::cli {

struct PositionLine {
  /// Its name or id.
  std::string book;
  std::string symbol;
  double value = 0;
  /// If not empty: the earlier lines that were taken for this book had another label, as this says.
  std::string doubt;
};

/// Takes a label such as `Crédit (EU)` for the book that `books load` makes of it, unless it may
/// mean another: if it has a mark that does more than part words, or another label has that name.
/// A book's own name always means that book.
class PositionLineParser {
 public:
  /// Whether it is a file's first line that is not empty, and has our headings. Throws Error for
  /// other headings, since the rest may then be quantities or changes. Call it for every line.
  bool is_heading(std::string_view line, std::size_t number);

  /// Nothing for an empty line. Throws Error for any other that is no position.
  std::optional<PositionLine> parse(std::string_view line);

 private:
  void find_book(const std::string& label, PositionLine& line);

  /// By name, the label that stands for it.
  std::map<std::string, std::string, std::less<>> labels_;
  bool has_begun_ = false;
};

/// By book, the symbols with their values.
using ManyBooks = std::map<std::string, std::vector<std::pair<std::string, double>>>;

/// A file of any length, or "-" for standard input. Throws Error, naming the line, unless all is
/// sound.
ManyBooks read_position_lines(const std::string& path);

}  // namespace comove::cli
