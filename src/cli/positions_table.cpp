#include "cli/positions_table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.hpp"
#include "cli/amount.hpp"

namespace comove::cli::positions {
namespace {

constexpr std::size_t kLongestTicker = 5;
constexpr std::string_view kSymbols = " symbol ticker tickersymbol sym ";
constexpr std::string_view kLooseSymbols = " instrument code security stock ric ";
constexpr std::string_view kBooks =
    " book bookname portfolio account accountnumber acct fund strategy desk trader ";

}  // namespace

bool is_among(std::string_view words, std::string_view word) {
  return words.find(fmt::format(" {} ", word)) != kNone;
}

Cells words_of(std::string text) {
  for (char& each : text) each = absl::ascii_isalnum(each) ? absl::ascii_tolower(each) : ' ';
  return absl::StrSplit(text, ' ', absl::SkipEmpty());
}

bool mentions(const std::string& text, std::string_view words) {
  return std::ranges::any_of(words_of(text), [&](const auto& it) { return is_among(words, it); });
}

bool is_headed(const std::string& heading, std::string_view names) {
  Cells words = words_of(heading.substr(0, heading.find_first_of("([")));
  std::erase_if(words, [](const std::string& word) {
    return word == "in" || is_among(kOneCurrency, word) || is_among(kUnits, word);
  });
  return heading.find('%') == kNone && is_among(names, absl::StrJoin(words, ""));
}

bool looks_like_ticker(const std::string& symbol) {
  const std::string letters(symbol.begin(), std::ranges::find_if_not(symbol, absl::ascii_isalpha));
  return !symbol.empty() && letters.size() <= kLongestTicker &&
         std::ranges::none_of(letters, absl::ascii_islower);
}

Table::Table(const std::string& text, const PositionFlags& flags) {
  find(rows_of(text), flags.symbol_column);
  book = column(flags.book_column, kBooks, "--book-column");
}

void Table::find(const Cells& lines, const std::string& named) {
  const auto heads_symbols = [&](const std::string& cell) {
    if (!named.empty()) return absl::EqualsIgnoreCase(cell, named);
    return is_headed(cell, kSymbols) || is_headed(cell, kLooseSymbols);
  };
  for (std::size_t at = 0; at < lines.size(); ++at) {
    for (const char* mark : {"\t", ";", "|", ","}) {
      headings = cells_of(lines[at], mark);
      if (headings.size() < 2 || !absl::StrContains(lines[at], mark)) continue;
      const Amount second{headings[1]};
      const bool is_bare = at == 0 && headings.size() == 2 && looks_like_ticker(headings[0]) &&
                           (second.value('.') || second.value(','));
      if (!is_bare && std::ranges::none_of(headings, heads_symbols)) continue;
      if (is_bare) headings = {"Symbol", "Value"};
      separator = mark;
      if (at > 0) above = {at, cells_of(lines[at - 1], mark)};
      for (std::size_t below = is_bare ? 0 : at + 1; below < lines.size(); ++below) {
        rows.push_back({below + 1, cells_of(lines[below], mark)});
      }
      symbol = column(named, kSymbols, "--symbol-column");
      if (symbol == kNone) symbol = column("", kLooseSymbols, "--symbol-column");
      return;
    }
    titles += lines[at] + " ";
  }
  throw Error("no column is headed Symbol or the like; save it as CSV, or give --symbol-column");
}

std::size_t Table::column(const std::string& named, std::string_view usual,
                          std::string_view flag) const {
  if (named == "none") return kNone;
  const auto fits = [&](const std::string& heading) {
    return named.empty() ? is_headed(heading, usual) : absl::EqualsIgnoreCase(heading, named);
  };
  const auto fitting = std::ranges::count_if(headings, fits);
  if (fitting == 1) return std::ranges::find_if(headings, fits) - headings.begin();
  if (fitting == 0 && named.empty()) return kNone;
  throw Error("give {} one of these columns: {}", flag, fmt::join(headings, ", "));
}

std::ptrdiff_t Table::count_rows(const Choice& choice) const {
  return std::ranges::count_if(rows, [&](const Row& row) { return choice.fits(row); });
}

std::size_t Table::column_meant(const std::string& name) const {
  if (book == kNone || name.empty() || count_rows({book, name}) == 0) return symbol;
  return count_rows({symbol, name}) == 0 || mentions(name, kTotalBooks) ? book : kNone;
}

Choice Table::choice_of(const std::string& words, std::string_view flag) const {
  const Cells parts = absl::StrSplit(words, absl::MaxSplits('=', 1));
  if (parts.size() == 2 && parts[0] == "line") return {kNone, parts[1]};
  // A symbol may hold the sign too, as EUR= does.
  const auto is_named = [&](const auto& it) { return absl::EqualsIgnoreCase(it, parts[0]); };
  if (parts.size() == 2 && std::ranges::any_of(headings, is_named)) {
    return {column(parts[0], "", flag), parts[1]};
  }
  if (const std::size_t meant = column_meant(words); meant != kNone) return {meant, words};
  throw Error("{0} is both a book and a symbol; give {1} '{2}={0}' or {1} '{3}={0}'", words, flag,
              headings[book], headings[symbol]);
}

std::string Table::words_for(std::size_t column, const std::string& text) const {
  return column_meant(text) == column ? text : fmt::format("{}={}", headings[column], text);
}

std::string Table::words_for(const Row& row) const {
  const std::string name = row.at(symbol);
  if (count_rows({symbol, name}) == 1) return words_for(symbol, name);
  return fmt::format("line={}", row.line);
}

}  // namespace comove::cli::positions
