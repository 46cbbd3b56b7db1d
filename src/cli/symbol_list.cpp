#include "cli/symbol_list.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <regex>
#include <span>
#include <vector>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "cli/saved_text.hpp"
#include "files/csv.hpp"

namespace comove::cli {
namespace {

using Lines = std::span<const std::string_view>;

constexpr std::size_t kMaxHeadingLength = 40;
constexpr std::size_t kMaxTitleRows = 50;

/// How surely a cell heads symbols. One of names heads them only if they look like symbols.
enum Rank : std::uint8_t { kNone, kNames, kCodes, kQualified, kPlain };

/// Only short cells are tried, since std::regex recurses on each character.
bool fits(const std::string& cell, const std::regex& form) {
  return cell.size() <= kMaxHeadingLength && std::regex_match(cell, form);
}

bool is_plain_heading(const std::string& cell) {
  static const std::regex form{"(ticker[ _]?)?symbols?|tickers?", std::regex::icase};
  return fits(cell, form);
}

Rank rank_of(const std::string& cell, bool is_in_first_row = false) {
  struct Heading {
    Rank rank;
    std::regex form;
    /// It counts only in the first row, and not in capitals, since SYM is a symbol.
    bool is_short = false;
  };
  const auto any_case = [](const char* form) { return std::regex{form, std::regex::icase}; };
  static const std::vector<Heading> headings{
      {kQualified,
       any_case("(([a-z]+[ _.-]){0,2}ticker|([a-z]+[ _.-]){0,2}[a-z]*symbol)( ?[(/].*)?")},
      {kQualified, std::regex{"[A-Za-z]+[a-z]Ticker"}},
      {kQualified, any_case("(asx|local|scrip|security|share|stock|trading)[ _]code")},
      {kCodes, any_case("instruments?")},
      {kNames, any_case("security|securities")},
      {kCodes, std::regex{"[Ss]ym|[Cc]odes?|[Rr]ic"}, true},
      {kNames, std::regex{"[Ss]tocks?|[Nn]ames?"}, true}};
  if (is_plain_heading(cell)) return kPlain;
  for (const auto& [rank, form, is_short] : headings) {
    if ((is_in_first_row || !is_short) && fits(cell, form)) return rank;
  }
  return kNone;
}

bool is_figure(const std::string& cell) {
  static const std::regex form{"[-+($]*[0-9][0-9.,]*([eE][-+][0-9]+)?[)%]?"};
  return fits(cell, form);
}

/// As in Tokyo, Hong Kong and Shanghai.
bool is_numeric_code(const std::string& cell) {
  static const std::regex form{"[0-9]{4,6}"};
  return fits(cell, form);
}

/// What a table has in place of a symbol.
bool is_no_symbol(const std::string& cell) {
  static const std::regex form{
      "-*|[Nn]/[Aa]|((Grand|Account) |Sub)?[Tt]otals?:?( .*)?|Cash( .*)?|"
      "(Portfolio|Fund|PORTFOLIO|GRAND) ([Tt]otals?|TOTALS?):?|Weighted Average"};
  return fits(cell.substr(0, kMaxHeadingLength), form);
}

bool has_lower_case(std::string_view cell) {
  return std::ranges::any_of(cell, absl::ascii_islower);
}

bool is_in_capitals(const std::string& cell) {
  return std::ranges::any_of(cell, absl::ascii_isupper) && !has_lower_case(cell) &&
         !is_figure(cell);
}

bool is_plain_symbol(const std::string& cell) {
  return is_in_capitals(cell) && cell.find(' ') == std::string::npos;
}

bool may_be_symbol(const std::string& cell) {
  static const std::regex form{"(?!(long|short|buy|sell)$)[a-z.]{1,5}([-./][a-z]{1,2})?"};
  return fits(cell, form);
}

bool is_label(const std::string& cell) {
  static const std::regex form{
      "NYSE|NASDAQ|AMEX|ARCA|BATS|OTC|LSE|TSE|TSX|NSE|BSE|ASX|HKEX|XETRA|XNYS|XNAS|XLON|"
      "USD|EUR|GBP|JPY|CHF|CAD|AUD|HKD|INR|CNY|LONG|SHORT|BUY|SELL"};
  return fits(cell, form);
}

bool may_be_ticker(const std::string& cell) {
  static const std::regex form{"(?![A-Z][a-z]+$)(?=.*[A-Za-z])[^ ]+( [A-Z]{2}( Equity)?)?"};
  return is_figure(cell) ? is_numeric_code(cell) : fits(cell, form) && !is_label(cell);
}

bool is_listable(const std::string& cell) {
  static const std::regex form{"[A-Z]{2}[^ ]*"};  // As RDSa.L.
  return (is_plain_symbol(cell) || fits(cell, form)) && !is_label(cell);
}

/// Countries, sectors or ISINs. Some are symbols too, so those do not show it by themselves.
bool are_traits(const Cells& cells) {
  static const std::regex sure{
      "US|USA|UK|GB|JP|CH|HK|CN|SEK|DKK|[A-Z]{2}[A-Z0-9]{9}[0-9]|ENERGY|TECHNOLOGY|FINANCE|"
      "FINANCIALS?|BANKS|HEALTH( ?CARE)?|UTILITIES|INDUSTRIALS?|MATERIALS|TELECOMS?|"
      "REAL[ _]?ESTATE|(CONSUMER|COMMUNICATION|INFORMATION)[A-Z _]*"};
  static const std::regex unsure{"TECH|IT|DE|FR|NL|ES|SE|DK|NO|FI|BE|IE|CA|AU|IN|KR|TW|SG|BR|NOK"};
  const auto count = [&](const std::regex& form) {
    return std::ranges::count_if(cells, [&](std::string cell) {
      if (cell.ends_with('.')) cell.pop_back();
      return fits(absl::AsciiStrToUpper(cell), form);
    });
  };
  return count(sure) > 0 && count(sure) + count(unsure) == std::ssize(cells);
}

bool is_sector(const std::string& cell) {
  static const std::regex form{
      "(energy|(information )?technology|financ(e|ials?|ial services)|banks|health( ?care)?|"
      "utilities|industrials?|(basic )?materials|telecoms?|real estate|(consumer|communication) "
      "[a-z]+):?",
      std::regex::icase};
  return fits(cell, form);
}

/// Numbers after a symbol are values, unless one starts with 0 or has symbols in its column.
bool may_be_listed(const Cells& cells, bool is_first) {
  std::set<std::string> listed;
  std::set<std::string> codes;
  is_first &= cells[0] != "0" && cells[0] != "1";  // Rows may be numbered.
  const bool has_short_codes = is_first && std::ranges::any_of(cells, is_numeric_code);
  for (const std::string& cell : cells) {
    if (is_listable(cell)) listed.insert(cell);
    if (has_short_codes ? is_figure(cell) : is_numeric_code(cell)) codes.insert(cell);
  }
  if (!listed.empty() || is_first || (!codes.empty() && codes.begin()->starts_with('0'))) {
    listed.merge(codes);
  }
  return listed.size() * 2 > cells.size() && (is_first || !are_traits(cells));
}

bool is_name(const std::string& cell) {
  const bool is_word = absl::ascii_isupper(cell[0]) && absl::ascii_islower(cell[1]);
  return (is_word || cell.find(' ') != std::string::npos) &&
         !absl::AsciiStrToLower(cell).ends_with(" equity");
}

bool are_names(const Cells& cells) {
  return std::ranges::count_if(cells, is_name) * 2 > std::ssize(cells);
}

/// Symbols with spaces look like BRK B, brk b or XOM US Equity.
bool is_prose(const std::string& cell) {
  const Cells words = absl::StrSplit(cell, ' ', absl::SkipEmpty());
  if (words.size() < 2 || words.size() > 4) return words.size() > 4;
  const std::string last = absl::AsciiStrToLower(words.back());
  return has_lower_case(words[0]) && last != "equity" &&
         !(last.size() == 1 && absl::ascii_isalpha(last[0]));
}

Error no_symbol(std::string_view cell) {
  return Error("{} is not a symbol; remove its line", shown(cell));
}

Error no_heading(std::string_view line) {
  return Error("no heading in {} is that of symbols; head their column Symbol", shown(line));
}

Error unclear_row(std::string_view line) {
  return Error(
      "{} may be a row of a table, or several symbols; head the column of symbols Symbol, or give "
      "each its own line",
      shown(line));
}

Error label_in(std::string_view cell) {
  return Error(
      "the text before the colon in {} may be a label; remove it, or give each symbol its own "
      "line, in double quotes",
      shown(cell));
}

/// A feed may have such a symbol as Crude Oil.
bool is_sentence(const std::string& cell) {
  static const std::regex form{"[A-Z].* [a-z]{2}.*"};
  return is_prose(cell) &&
         (std::ranges::count(cell, ' ') > 3 || fits(cell.substr(0, kMaxHeadingLength), form));
}

void refuse_sentences(const Cells& cells) {
  const auto found = std::ranges::find_if(cells, is_sentence);
  if (found != cells.end()) throw no_symbol(*found);
}

std::size_t count_filled(const Cells& row) { return row.size() - std::ranges::count(row, ""); }

/// The columns that every row has, and that are not empty.
std::vector<Cells> columns_of(const std::vector<Cells>& rows) {
  std::vector<Cells> columns(std::ranges::min(rows, {}, &Cells::size).size());
  for (const Cells& row : rows) {
    for (std::size_t at = 0; at < columns.size(); ++at) columns[at].push_back(row[at]);
  }
  std::erase_if(columns, [](const Cells& cells) { return count_filled(cells) == 0; });
  return columns;
}

/// The symbols of a table with no headings, or none if the rows are no table.
Cells from_bare_table(const std::vector<Cells>& rows, const std::vector<Cells>& columns,
                      std::string_view first_line) {
  static const std::regex no_value{
      "n/?a|nan|none|null|-?inf|(about|approx[.]?|ca[.]|circa) [$]?[0-9][0-9.,]*%?",
      std::regex::icase};
  static const std::regex labelled{"(?!.*[(][^)]*:).*[a-z].*: *[A-Z][^a-z]*"};
  if (std::ranges::all_of(rows, [](const Cells& row) {
        return fits(row[0], labelled) && is_in_capitals(row[1]);
      })) {
    throw label_in(rows[0][0]);
  }
  Cells symbols;
  std::size_t most = 0;
  std::vector<const Cells*> others;
  for (const Cells& cells : columns) {
    if (has_lower_case(cells[0]) && !fits(cells[0], no_value) &&
        std::all_of(cells.begin() + 1, cells.end(), is_figure)) {
      throw no_heading(first_line);
    }
    if (std::ranges::none_of(cells, is_in_capitals)) others.push_back(&cells);
    if (!std::ranges::all_of(cells, is_in_capitals)) continue;
    const std::size_t plain =
        std::ranges::count_if(std::set(cells.begin(), cells.end()), is_plain_symbol);
    if (symbols.empty() || plain > most) std::tie(symbols, most) = std::tie(cells, plain);
  }
  const auto is_rival = [&](const Cells& cells) {
    return cells != symbols && may_be_listed(cells, &cells == columns.data());
  };
  const std::ptrdiff_t width = std::ssize(std::ranges::min(rows, {}, &Cells::size));
  const auto has_more = [&](const Cells& row) {
    return std::any_of(row.begin() + width, row.end(), is_listable);
  };
  if (!symbols.empty() && !others.empty() &&
      (std::ranges::any_of(columns, is_rival) || std::ranges::any_of(rows, has_more))) {
    throw unclear_row(first_line);
  }
  bool is_unclear = false;
  for (const Cells* cells : others) {
    if (!symbols.empty() && !std::ranges::all_of(*cells, may_be_symbol)) return symbols;
    is_unclear |= !symbols.empty() || std::ranges::all_of(*cells, is_figure);
  }
  if (!is_unclear) return {};
  throw unclear_row(first_line);
}

Cells without_heading(Lines lines) {
  std::vector<Cells> rows;
  for (const std::string_view line : lines) rows.push_back(cells_of(line));
  if (rows.size() == 1 && rows[0][0] == trimmed(lines[0])) return absl::StrSplit(rows[0][0], ' ');
  if (const auto columns = rows.size() > 1 ? columns_of(rows) : std::vector<Cells>{};
      columns.size() > 1) {
    if (Cells symbols = from_bare_table(rows, columns, lines[0]); !symbols.empty()) return symbols;
  }
  Cells all;
  for (std::size_t at = 0; at < rows.size(); ++at) {
    if (trimmed(lines[at]).find_first_of("\"'") != 0) refuse_sentences(rows[at]);
    all.insert(all.end(), rows[at].begin(), rows[at].end());
  }
  const auto has_value = [](const Cells& row) {
    return count_filled(row) > 1 && is_figure(row.back());
  };
  if (rows.size() > 1 && std::ranges::count_if(rows, has_value) * 2 > std::ssize(rows)) {
    throw unclear_row(lines[std::ranges::find_if(rows, has_value) - rows.begin()]);
  }
  return all;
}

/// A quoted cell may hold line ends. A mark that no later line closes is an ordinary character.
Cells join_quoted(Lines lines) {
  const auto is_odd = [](std::string_view line) { return std::ranges::count(line, '"') % 2 != 0; };
  Cells joined;
  for (auto line = lines.begin(); line != lines.end(); ++line) {
    const std::string bare = absl::StrReplaceAll(joined.emplace_back(*line), {{R"("")", ""}});
    const std::size_t mark = bare.rfind('"');
    if (!is_odd(*line) || (mark != 0 && kSeparators.find(bare[mark - 1]) == kSeparators.npos))
      continue;
    const auto end = std::find_if(line + 1, lines.end(), is_odd);
    while (end != lines.end() && line != end) (joined.back() += ' ') += *++line;
  }
  return joined;
}

struct Column {
  std::string heading;
  /// By row.
  Cells cells;
  Cells symbols;
  Rank rank = kNone;
  int weight = 0;
};

/// Its weight is 0 if it holds no symbols.
Column weigh_column(const Cells& headings, std::size_t at, Rank rank,
                    const std::vector<Cells>& rows) {
  Column column{.heading = headings[at], .rank = rank};
  if (rank == kNone) return column;
  for (const Cells& row : rows) {
    const std::string cell = at < row.size() ? row[at] : "";
    const bool is_note =
        is_prose(row[0]) && (row.size() < headings.size() || count_filled(row) == 1);
    column.cells.push_back(is_note && !is_plain_symbol(cell) ? "" : cell);
    if (!is_no_symbol(column.cells.back())) column.symbols.push_back(cell);
  }
  const Cells& symbols = column.symbols;
  if (rank == kNames && are_names(symbols)) return column;
  // A fund's own ticker is the same in all its holdings' rows.
  const bool varies = std::ranges::adjacent_find(symbols, std::not_equal_to{}) != symbols.end();
  column.weight = rank + (varies ? kPlain : kNone);
  return column;
}

/// The words before Ticker may speak of another instrument than the row's own.
bool is_rival(const Column& other, const Column& qualified) {
  const auto distinct = [](const Cells& cells) {
    return std::set(cells.begin(), cells.end()).size();
  };
  return qualified.rank == kQualified && other.weight != 0 && other.rank < kQualified &&
         !are_names(other.symbols) && distinct(other.symbols) >= distinct(qualified.symbols);
}

bool is_not_held(const std::string& heading) {
  static const std::regex form{"bm[ _.-].*|.*(bench|hedge|parent|proxy).*", std::regex::icase};
  return fits(heading, form);
}

bool is_foreign(const std::string& heading) {
  static const std::regex form{".*(currency|etf|index|sector).*", std::regex::icase};
  return is_not_held(heading) || fits(heading, form);
}

/// Whether that column has nearly as many different tickers as `symbols`, or more.
bool has_tickers(const std::vector<Cells>& rows, std::size_t at, const Cells& symbols) {
  std::set<std::string> tickers;
  for (const Cells& row : rows) {
    if (at < row.size() && may_be_ticker(row[at])) tickers.insert(row[at]);
  }
  return tickers.size() > 1 &&
         tickers.size() * 4 > std::set(symbols.begin(), symbols.end()).size() * 3;
}

/// Some words surely do, if the row's own symbol is beside them.
bool yields_to(const Column& qualified, const Column& other) {
  static const std::regex names{"[Nn]ames?"};
  return is_rival(other, qualified) && is_foreign(qualified.heading) &&
         !fits(other.heading, names) && !std::ranges::all_of(other.symbols, is_figure);
}

/// Also those of the rows that were taken for notes, if half of the others are such names.
Cells with_lone_names(const std::vector<Cells>& rows, const Column& first) {
  Cells symbols = first.symbols;
  const auto names = std::ranges::count_if(symbols, is_prose);
  const bool lists_names = names > 0 && names * 2 >= std::ssize(symbols);
  for (std::size_t at = 0; at < rows.size(); ++at) {
    const std::string& cell = rows[at][0];
    if (cell == first.cells[at] || is_sentence(cell) || is_no_symbol(cell) ||
        cell.find(':') != std::string::npos) {
      continue;
    }
    if (!lists_names || is_sector(cell)) {
      throw Error("{} may be a symbol or a heading; remove its line, or fill in its row",
                  shown(cell));
    }
    symbols.push_back(cell);
  }
  return symbols;
}

/// A stray separator ahead of the symbol moves it to the right.
void refuse_moved_symbols(const std::vector<Cells>& rows, std::size_t width, std::size_t at) {
  const auto are_one_figure = [](const std::string& left, const std::string& right) {
    static const std::regex thousand{"[0-9]{3}([.][0-9]+)?[)]?"};
    return is_figure(left) && fits(right, thousand);
  };
  for (const Cells& row : rows) {
    if (at == 0 || row.size() <= width || !is_listable(row[at + row.size() - width])) continue;
    const Cells after(row.begin() + static_cast<std::ptrdiff_t>(at) + 1, row.end());
    const std::string& cell = row[at];
    const bool is_word = std::ranges::any_of(cell.substr(0, cell.find(' ')), absl::ascii_islower);
    if (!is_word && std::ranges::adjacent_find(after, are_one_figure) != after.end()) continue;
    if (cell.empty() || is_numeric_code(cell) || (is_in_capitals(cell) && !cell.ends_with('.')))
      continue;
    throw Error("{} has more cells than headings; put double quotes around text with a comma",
                shown(absl::StrJoin(row, ",")));
  }
}

Cells from_table(std::string_view head, bool is_first, Lines lines) {
  const Cells headings = cells_of(head);
  std::string used{kSeparators};
  std::erase_if(used, [&](char each) { return head.find(each) == std::string_view::npos; });
  if (used.empty()) used = kSeparators;
  std::vector<Cells> rows;
  for (const std::string& line : join_quoted(lines)) {
    Cells& row = rows.emplace_back(cells_of(line, used));
    const bool ends_empty = used.find(trimmed(line).back()) != std::string::npos;
    if (ends_empty && row.size() < headings.size()) row.emplace_back();
  }
  std::erase(rows, headings);
  std::vector<Column> columns;
  columns.reserve(headings.size());
  for (std::size_t at = 0; at < headings.size(); ++at) {
    columns.push_back(weigh_column(headings, at, rank_of(headings[at], is_first), rows));
  }
  for (Column& column : columns) {
    if (std::ranges::any_of(columns,
                            [&](const Column& other) { return yields_to(column, other); })) {
      column.weight = 0;
    }
  }
  const Column& best = *std::ranges::max_element(columns, {}, &Column::weight);
  if (best.weight == 0 || is_not_held(best.heading)) throw no_heading(head);
  for (std::size_t at = 0; at < columns.size(); ++at) {
    static const std::regex held{"holdings?|assets?|ric", std::regex::icase};
    const bool is_held = best.rank == kQualified && fits(headings[at], held);
    if (columns[at].rank == kNone && (is_held || is_foreign(best.heading)) &&
        has_tickers(rows, at, best.symbols)) {
      throw no_heading(head);
    }
  }
  for (const Column& other : columns) {
    if (other.weight < best.weight && !is_rival(other, best)) continue;
    const std::size_t unlike =
        std::inner_product(other.cells.begin(), other.cells.end(), best.cells.begin(),
                           std::size_t{0}, std::plus{}, std::not_equal_to{});
    if (unlike * 2 <= rows.size()) continue;
    throw Error("both {} and {} may hold the symbols; head the right column Symbol",
                shown(best.heading), shown(other.heading));
  }
  for (const Cells& row : rows) {
    if (std::ranges::none_of(row, is_plain_heading)) continue;
    throw Error("another table starts at {}; leave only one", shown(absl::StrJoin(row, ",")));
  }
  refuse_moved_symbols(rows, headings.size(), &best - columns.data());
  refuse_sentences(best.symbols);
  return &best == columns.data() ? with_lone_names(rows, best) : best.symbols;
}

/// The headings are the widest row that surely has one, since a title may have one too.
Cells symbols_in(Lines lines) {
  std::size_t top = 0;
  std::size_t top_weight = 0;
  for (std::size_t at = 0; at < std::min(lines.size(), kMaxTitleRows); ++at) {
    const Cells row = cells_of(lines[at]);
    Rank rank = kNone;
    for (const std::string& cell : row) rank = std::max(rank, rank_of(cell, at == 0));
    const std::size_t weight =
        rank >= kQualified ? 1 + count_filled(row) : (rank != kNone ? 1U : 0U);
    if (weight > top_weight) std::tie(top, top_weight) = std::tie(at, weight);
  }
  if (top_weight == 0) return without_heading(lines);
  Cells above;
  for (const std::string_view line : lines.first(top)) {
    std::ranges::move(cells_of(line), std::back_inserter(above));
  }
  std::erase(above, "");
  if (above.size() > 1 && std::ranges::all_of(above, is_plain_symbol)) {
    throw Error("there are symbols above the heading {}; remove it", shown(lines[top]));
  }
  Cells row = cells_of(lines[top]);
  if (row.size() == 1) return without_heading(lines.subspan(top + 1));
  if (lines.size() > 1) return from_table(lines[top], top == 0, lines.subspan(top + 1));
  std::erase_if(row, [](const std::string& cell) { return rank_of(cell, true) != kNone; });
  return std::ranges::all_of(row, is_name) ? Cells{} : row;
}

/// A sector's name with a line to itself, above a symbol in capitals. HEALTHCARE is a symbol.
void refuse_sectors(const Cells& found, Lines lines) {
  for (std::size_t at = 0; at + 1 < found.size(); ++at) {
    const std::string& name = found[at];
    if (!has_lower_case(name) || has_lower_case(found[at + 1]) || !is_sector(name)) continue;
    for (const std::string_view line : lines) {
      Cells row = cells_of(line);
      std::erase(row, "");
      if (row != Cells{name} || trimmed(line) == '"' + name + '"') continue;
      throw Error("{} may head a sector; remove its line, or quote it if it is a symbol",
                  shown(name));
    }
  }
}

}  // namespace

std::set<std::string> parse_symbol_list(std::string_view text) {
  const std::string plain = absl::StrReplaceAll(std::string{text}, {{"\ufeff", ""},
                                                                    {"\u200b", ""},
                                                                    {"\u00a0", " "},
                                                                    {"“", "\""},
                                                                    {"”", "\""},
                                                                    {"‘", "'"},
                                                                    {"’", "'"},
                                                                    {"\r", "\n"}});
  text = trimmed(plain);
  if ((text.starts_with('[') && text.ends_with(']')) ||
      (text.find_first_of("({") == 0 && text.find_first_of(")}") == text.size() - 1)) {
    text = text.substr(1, text.size() - 2);
  }
  if (const std::size_t colon = text.find(':');
      colon < text.size() && rank_of(std::string{text.substr(0, colon)}) != kNone) {
    text.remove_prefix(colon + 1);
  }
  const Cells all = absl::StrSplit(std::string{text}, '\n');
  std::vector<std::string_view> lines;
  for (const std::string& line : all) {
    const bool is_empty = std::ranges::all_of(cells_of(line), &std::string::empty);
    if (!is_empty && !line.starts_with("# ") && !line.starts_with("```")) lines.push_back(line);
  }
  Cells found = symbols_in(lines);
  std::erase(found, "");
  refuse_sectors(found, lines);
  for (const std::string& symbol : found) {
    const bool has_label = (symbol + ' ').find(": ") != std::string::npos;
    if (has_label && text.find('"' + symbol + '"') == text.npos) throw label_in(symbol);
  }
  std::set<std::string> symbols{found.begin(), found.end()};
  for (const std::string& symbol : symbols) {
    if (symbol.size() > kMaxSymbolBytes) throw no_symbol(symbol);
  }
  return symbols;
}

std::set<std::string> read_symbol_list(const std::string& path) {
  return parse_symbol_list(read_saved_text(path));
}

}  // namespace comove::cli
