#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace comove::cli {

/// What the user has said of a file of positions.
struct PositionFlags {
  std::string symbol_column;
  std::string value_column;
  std::string side_column;
  std::string book_column;
  std::vector<std::string> times;
  std::vector<std::string> only;
  std::vector<std::string> skip;
  std::vector<std::string> keep;
  std::optional<double> scale;
  std::string decimal_mark;
  bool add_repeats = false;
  bool no_totals = false;
  bool one_currency = false;

  void add_to(CLI::App& command);
};

/// Signed values by symbol.
using PositionValues = std::map<std::string, double>;

/// By book, which is "" if the file has no column of books. It warns of the rows that it leaves
/// out. Whatever could be read in two ways throws Error, which names the flag that decides.
std::map<std::string, PositionValues> read_books(const std::string& path,
                                                 const PositionFlags& flags);

/// The same for what has been read from that path.
std::map<std::string, PositionValues> parse_books(const std::string& saved, const std::string& path,
                                                  const PositionFlags& flags);

/// The same for a file that must hold one book.
PositionValues read_book(const std::string& path, const PositionFlags& flags);

}  // namespace comove::cli
