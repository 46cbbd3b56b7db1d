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
};

/// Nothing for an empty line, or for headings in line 1. Throws Error for any other that is no
/// position.
std::optional<PositionLine> parse_position_line(std::string_view line, std::size_t number);

/// By book, the symbols with their values.
using ManyBooks = std::map<std::string, std::vector<std::pair<std::string, double>>>;

/// A file of any length, or "-" for standard input. Throws Error, naming the line, unless all is
/// sound.
ManyBooks read_position_lines(const std::string& path);

}  // namespace comove::cli
