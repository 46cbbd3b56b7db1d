#include "files/lists/symbol_list.hpp"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/quote.hpp"
#include "files/lists/cell_looks.hpp"
#include "files/lists/loose_csv.hpp"
#include "files/lists/pasted_lines.hpp"

namespace comove {
namespace {

using Columns = std::vector<std::size_t>;

constexpr std::size_t kMaxColumns = 256;
constexpr std::string_view kSeveral = "several columns may hold the symbols";

bool is_filled(const std::string& cell) { return !cell.empty(); }

const std::string& cell_at(const Row& row, std::size_t column) {
  static const std::string none;
  return column < row.size() ? row[column] : none;
}

class ListReader {
 public:
  ListReader(std::string_view text, std::span<const std::string> market, std::string_view column)
      : market_(market.begin(), market.end()), named_(column), lines_(pasted_lines(text)) {
    take_headings();
    const std::string separators = choose_separators();
    if (!heading_line_.empty()) headings_ = cells_of(heading_line_, separators);
    for (const std::string& line : lines_) rows_.push_back(cells_of(line, separators));
  }

  SymbolList read() {
    const bool has_rows = std::ranges::any_of(rows_, [](const Row& row) { return row.size() > 1; });
    if (rows_.empty()) {
      std::erase_if(headings_, [&](const auto& cell) {
        return heading_of(cell) != Heading::kNone || look(cell) == Look::kWords;
      });
      add_bare({headings_});
    } else if (headings_.size() > 1 || (has_rows && is_table())) {
      add_table();
    } else {
      add_bare(rows_);
    }
    return std::move(list_);
  }

 private:
  /// The screen corrects letter case, but Gold is not GOLD.
  Look look(const std::string& cell) const {
    if (market_.contains(cell)) return Look::kKnown;
    const Look own = look_of(cell);
    return own == Look::kLowerCase && market_.contains(absl::AsciiStrToUpper(cell)) ? Look::kKnown
                                                                                    : own;
  }

  bool is_named(const std::string& heading) const {
    return !named_.empty() && absl::AsciiStrToLower(heading) == absl::AsciiStrToLower(named_);
  }

  /// The headings are the widest row that has one for symbols, since a title may have one too.
  void take_headings() {
    std::size_t top = 0;
    std::ptrdiff_t widest = 0;
    for (std::size_t at = 0; at < std::min(lines_.size(), kMaxTitleRows); ++at) {
      Row row = cells_of(lines_[at]);
      if (row.size() == 1 && at == 0 && heading_of(row[0]) == Heading::kNone && is_spaced()) {
        row = cells_of(lines_[at], " ");
      }
      row.resize(std::min(row.size(), kMaxColumns));
      const bool has_symbol = std::ranges::any_of(row, [&](const auto& cell) {
        return look(cell) >= Look::kNumericCode && heading_of(cell) == Heading::kNone;
      });
      const auto is_heading = [&](const std::string& cell) {
        const Heading heading = heading_of(cell);
        if (is_named(cell)) return true;
        if (heading == Heading::kNone || market_.contains(cell)) return false;
        return heading == Heading::kName ? at == 0 && !has_symbol
                                         : at == 0 || heading != Heading::kPossible;
      };
      const std::ptrdiff_t width = std::ranges::count_if(row, is_filled);
      if (width > widest && std::ranges::any_of(row, is_heading))
        std::tie(top, widest) = std::tie(at, width);
    }
    if (widest == 0) return;
    const auto above = std::span{lines_}.first(top);
    const auto has_only_symbols = [&](const std::string& line) {
      return std::ranges::all_of(cells_of(line),
                                 [&](const auto& cell) { return look(cell) >= Look::kCode; });
    };
    if (std::ranges::count_if(above, has_only_symbols) > 1) {
      throw Error("there are symbols above the heading {}; remove it", shown(lines_[top]));
    }
    heading_line_ = lines_[top];
    lines_.erase(lines_.begin(), lines_.begin() + static_cast<std::ptrdiff_t>(top) + 1);
    std::erase(lines_, heading_line_);
  }

  /// Whether spaces separate cells. They do not in BRK B, Crude Oil or GOLD SPOT.
  bool is_spaced() const {
    const auto has_cells = [&](const std::string& line) {
      const Row words = cells_of(line, " ");
      const auto has = [&](Look wanted) {
        return std::ranges::any_of(words, [&](const auto& word) { return look(word) == wanted; });
      };
      if (words.size() < 2 || cells_of(line).size() > 1 ||
          market_.contains(std::string{trimmed(line)}))
        return false;
      if (lines_.size() == 1) return true;
      if (look_of(trimmed(line)) == Look::kCode) return false;
      return has(Look::kKnown) || ((has(Look::kCode) || has(Look::kNumericCode)) &&
                                   (has(Look::kFigure) || has(Look::kWords)));
    };
    return std::ranges::count_if(lines_, has_cells) * 2 > std::ssize(lines_);
  }

  /// A table has one separator, so that a name may hold another.
  std::string choose_separators() const {
    const bool is_headed = cells_of(heading_line_).size() > 1;
    for (const std::string separator : {"\t", "|", ";", ","}) {
      const auto has_it = [&](const std::string& line) {
        return line.find(separator) != line.npos;
      };
      if (is_headed ? has_it(heading_line_)
                    : lines_.size() > 1 && std::ranges::all_of(lines_, has_it)) {
        return separator;
      }
    }
    return is_spaced() ? " " : std::string{kSeparators};
  }

  /// The commonest.
  std::size_t width() const {
    std::map<std::size_t, std::size_t> rows;
    for (const Row& row : rows_) ++rows[row.size()];
    return std::ranges::max_element(rows, {}, [](const auto& one) { return one.second; })->first;
  }

  /// Rows with no headings are a table, unless they are symbols from end to end.
  bool is_table() const {
    const std::size_t columns = width();
    if (rows_.size() == 1 || columns == 1) {
      // One row with a weight is a table, and a symbol may have digits.
      return columns > 1 && std::ranges::any_of(rows_[0], [&](const auto& cell) {
               return look(cell) == Look::kFigure && cell.find_first_of(".,%$") != cell.npos;
             });
    }
    const auto is_other = [&](const std::string& cell) {
      return look(cell) == Look::kFigure || look(cell) == Look::kWords;
    };
    if (!named_.empty() || std::ranges::any_of(rows_, [&](const Row& row) {
          return std::ranges::any_of(row, is_other);
        })) {
      return true;
    }
    // Any of the market's symbols in a second column may be meant.
    const Columns found = candidates(all_columns(columns), rows_.size() + 1);
    const bool is_ragged =
        std::ranges::any_of(rows_, [&](const Row& row) { return row.size() != columns; });
    if (found.size() == 1 && !is_ragged) {
      // The feed may be yet to carry those of a column that looks the same. Numbers are quantities.
      const Look form = form_of(found[0]);
      Columns alike = possible(all_columns(columns));
      std::erase_if(alike, [&](std::size_t column) { return form_of(column) != form; });
      if (alike.size() > 1 && form > Look::kNumericCode) throw unclear(kSeveral, alike);
      return true;
    }
    // Numbers may be quantities, and words in lower case anything, where others are symbols.
    const auto best_in = [&](std::size_t column) {
      Look best = Look::kMissing;
      for (const Row& row : rows_) best = std::max(best, look(cell_at(row, column)));
      return std::min(best, Look::kCode);
    };
    return std::ranges::any_of(all_columns(columns), [&](std::size_t column) {
      return best_in(column) != best_in(0) || best_in(column) == Look::kNumericCode;
    });
  }

  /// The likeliest look in the column, whatever the market has.
  Look form_of(std::size_t column) const {
    Look best = Look::kMissing;
    for (const Row& row : rows_) best = std::max(best, look_of(cell_at(row, column)));
    return best;
  }

  static Columns all_columns(std::size_t count) {
    Columns columns(std::min(count, kMaxColumns));
    for (std::size_t column = 0; column < columns.size(); ++column) columns[column] = column;
    return columns;
  }

  /// How many different cells of the column have that look or a likelier one.
  std::size_t count_in(std::size_t column, Look least) const {
    absl::flat_hash_set<std::string> cells;
    for (const Row& row : rows_) {
      if (look(cell_at(row, column)) >= least) cells.insert(row[column]);
    }
    return cells.size();
  }

  bool may_hold_symbols(std::size_t column) const {
    std::ptrdiff_t lead = 0;
    bool counts_rows = rows_.size() > 1;
    for (std::int64_t number = 0, last = -1; const Row& row : rows_) {
      const std::string& cell = cell_at(row, column);
      const bool is_whole = absl::SimpleAtoi(cell, &number);
      counts_rows &= is_whole && (last < 0 ? number <= 1 : number == last + 1) &&
                     cell.size() == std::to_string(number).size();
      last = number;
      // Short codes, as 5 and 700 are in Hong Kong, come first in their rows.
      if (look(cell) == Look::kMissing || (is_whole && column == 0 && look(cell) == Look::kFigure))
        continue;
      lead += look(cell) >= Look::kNumericCode ? 1 : -1;
    }
    return lead > 0 && !counts_rows;
  }

  /// Keeps the columns that have over a share of the best one's different cells of that look.
  void keep_richest(Columns& columns, Look least, std::size_t parts) const {
    std::size_t most = 0;
    for (const std::size_t column : columns) most = std::max(most, count_in(column, least));
    std::erase_if(columns, [&](std::size_t column) {
      return most != 0 && count_in(column, least) * parts <= most;
    });
  }

  /// Those that could hold symbols. A side, a currency or a fund's own ticker repeats itself.
  Columns possible(Columns columns) const {
    std::erase_if(columns, [&](std::size_t column) {
      return heading_of(cell_at(headings_, column)) < Heading::kQualified &&
             !may_hold_symbols(column);
    });
    keep_richest(columns, Look::kWords, 2);
    return columns;
  }

  /// Of those, the ones that hold the market's symbols, if any does.
  Columns candidates(Columns columns, std::size_t parts = 3) const {
    columns = possible(std::move(columns));
    keep_richest(columns, Look::kKnown, parts);
    return columns;
  }

  std::size_t choose_column(std::size_t count) const {
    const Columns all = all_columns(count);
    const auto heading = [&](std::size_t column) { return heading_of(cell_at(headings_, column)); };
    if (!named_.empty()) {
      const auto found =
          std::ranges::find_if(headings_, [&](const auto& one) { return is_named(one); });
      if (found != headings_.end()) return found - headings_.begin();
      if (std::size_t number = 0; absl::SimpleAtoi(named_, &number) && number - 1 < count)
        return number - 1;
      throw unclear(fmt::format("the table has no column {}", shown(named_)), all);
    }
    Columns found = all;
    std::erase_if(found, [&](std::size_t column) { return heading(column) < Heading::kPossible; });
    found = candidates(found);
    if (found.empty()) {
      found = candidates(all);
    } else {
      const Heading surest = heading(std::ranges::max(found, {}, heading));
      std::erase_if(found, [&](std::size_t column) { return heading(column) != surest; });
    }
    const auto differs = [&](std::size_t column) {
      return std::ranges::count_if(
                 rows_,
                 [&](const Row& row) { return cell_at(row, column) != cell_at(row, found[0]); }) *
                 2 >
             std::ssize(rows_);
    };
    if (std::ranges::any_of(found, differs)) throw unclear(kSeveral, found);
    // Numbers after the first column may as well be quantities.
    if (found.empty() || heading(found[0]) == Heading::kForeign ||
        (found[0] != 0 && heading(found[0]) < Heading::kPossible &&
         count_in(found[0], Look::kLowerCase) == 0)) {
      throw unclear("no column surely holds the symbols", all);
    }
    return found[0];
  }

  UnclearColumn unclear(std::string_view cause, const Columns& columns) const {
    Row listed;
    for (const std::size_t column : columns) {
      listed.push_back(
          fmt::format("{} {}", column + 1,
                      shown(cell_at(headings_.size() > 1 ? headings_ : rows_[0], column))));
    }
    return UnclearColumn(
        "{}: {}. Name the column, or head it Symbol, or give each symbol its own line", cause,
        fmt::join(listed, ", "));
  }

  /// A row with cells to spare has a name of its own, as R writes it, or a stray separator. So its
  /// symbol is in place counting from the left, or from the right.
  std::string symbol_in(const Row& row, std::size_t column, std::size_t count) const {
    const std::string& left = cell_at(row, column);
    if (row.size() <= count) return left;
    const std::string& right = row[column + row.size() - count];
    if (look(right) < Look::kNumericCode || look(right) < look(left) || left == right) return left;
    const auto is_thousands = [](const std::string& before, const std::string& after) {
      return look_of(before) == Look::kFigure && leading_digits(after) == 3;
    };
    const auto rest = std::span{row}.subspan(column + 1);
    if (look(left) != Look::kWords && look(left) != Look::kFigure &&
        std::ranges::adjacent_find(rest, is_thousands) != rest.end())
      return left;
    if (look(right) > look(left)) return right;
    throw Error(
        "{} has more cells than the table has columns; put double quotes around text with a comma, "
        "or give each symbol its own line",
        shown(fmt::to_string(fmt::join(row, ","))));
  }

  /// Headings that name no symbols are text above figures.
  void take_other_headings() {
    if (!headings_.empty()) return;
    const auto top = std::ranges::find_if(
        rows_, [](const Row& row) { return std::ranges::count_if(row, is_filled) > 1; });
    const auto has = [&](Look least, Look most) {
      return std::any_of(rows_.begin(), top + 1, [&](const Row& row) {
        return std::ranges::any_of(
            row, [&](const auto& cell) { return least <= look(cell) && look(cell) <= most; });
      });
    };
    if (rows_.end() - top < 2 || has(Look::kKnown, Look::kKnown) ||
        has(Look::kFigure, Look::kNumericCode))
      return;
    const Columns all = all_columns(top->size());
    const auto heads_figures = [&](std::size_t column) {
      return look((*top)[column]) != Look::kMissing &&
             std::all_of(top + 1, rows_.end(), [&](const Row& row) {
               return look(cell_at(row, column)) == Look::kFigure ||
                      look(cell_at(row, column)) == Look::kNumericCode;
             });
    };
    if (has(Look::kLowerCase, Look::kCode) && std::ranges::none_of(all, heads_figures)) return;
    const auto is_known = [&](std::size_t column) { return count_in(column, Look::kKnown) != 0; };
    if (has(Look::kCode, Look::kCode) && std::ranges::none_of(all, is_known)) {
      throw unclear("the first row may be headings", all);
    }
    headings_ = *top;
    rows_.erase(rows_.begin(), top + 1);
  }

  void add_table() {
    take_other_headings();
    // R gives the names of its rows no heading, and pandas prints none.
    if (!headings_.empty() && width() == headings_.size() + 1 && !may_hold_symbols(0) &&
        count_in(0, Look::kFigure) == rows_.size() &&
        std::ranges::all_of(rows_,
                            [](const Row& row) { return std::ranges::all_of(row[0], is_digit); })) {
      headings_.emplace(headings_.begin());
    }
    const std::size_t count = headings_.size() > 1 ? headings_.size() : width();
    const std::size_t column = choose_column(count);
    Row cells;
    for (const Row& row : rows_) {
      if (std::ranges::any_of(row, [&](const auto& cell) {
            return heading_of(cell) == Heading::kPlain && !market_.contains(cell);
          })) {
        throw Error("another table starts at {}; leave only one",
                    shown(fmt::to_string(fmt::join(row, ","))));
      }
      if (headings_.empty() && column != 0 && has_label(row[0])) refuse(row[0]);
      const std::string cell = symbol_in(row, column, count);
      const bool is_alone = row.size() + 1 < count || std::ranges::count_if(row, is_filled) == 1;
      if (market_.contains(cell) ||
          !(look(cell) == Look::kMissing || is_total(cell) ||
            (is_alone && is_note(row[0]) && look(cell) == Look::kWords))) {
        cells.push_back(cell);
      }
    }
    add(cells, {});
  }

  void add_bare(const std::vector<Row>& rows) {
    Row cells;
    std::set<std::string> meant;
    const auto is_quoted = [](const std::string& line) {
      return line.find_first_of("\"'") == line.find_first_not_of(' ');
    };
    // R quotes every cell, and so a heading too.
    const bool may_be_headed =
        headings_.empty() && rows.size() > 1 && std::ranges::all_of(lines_, is_quoted);
    for (std::size_t at = 0; at < rows.size(); ++at) {
      const bool has_quotes =
          at < lines_.size() &&
          (is_quoted(lines_[at]) || lines_[at].find('"') != std::string::npos) &&
          !(may_be_headed && at == 0);
      for (const std::string& cell : rows[at]) {
        if (cell.empty()) continue;
        cells.push_back(cell);
        // One line has no headings or totals.
        if (has_quotes || (rows.size() == 1 && !is_note(cell))) meant.insert(cell);
      }
    }
    add(cells, meant);
  }

  /// Words that the market lacks may be a heading, a sector or a sum, unless they are `meant`.
  void add(const Row& cells, const std::set<std::string>& meant) {
    const auto count = [&](Look wanted) {
      return std::ranges::count_if(cells, [&](const auto& cell) { return look(cell) == wanted; });
    };
    const bool lists_names =
        count(Look::kKnown) == 0 && count(Look::kWords) * 2 > std::ssize(cells);
    const auto is_lower = [](const std::string& cell) { return look_of(cell) == Look::kLowerCase; };
    const bool stands_out = cells.size() > 2 && look(cells[0]) == Look::kLowerCase &&
                            std::ranges::count_if(cells, is_lower) == 1;
    for (const std::string& cell : cells) {
      if (cell.size() > kMaxSymbolBytes)
        throw Error("{} is not a symbol; remove its line", shown(cell));
      const bool is_odd = look(cell) == Look::kWords ? !lists_names || is_note(cell)
                                                     : &cell == cells.data() && stands_out;
      if (is_odd && !meant.contains(cell)) refuse(cell);
      list_.symbols.insert(cell);
      if (!market_.contains(cell)) list_.unknown.insert(cell);
    }
  }

  [[noreturn]] static void refuse(const std::string& cell) {
    throw Error(
        "{} may be a heading, a label or a note, and the feed has no such symbol; remove it, or "
        "give each symbol its own line, and this one double quotes",
        shown(cell));
  }

  absl::flat_hash_set<std::string> market_;
  std::string named_;
  /// Those below the headings.
  Row lines_;
  std::string heading_line_;
  Row headings_;
  std::vector<Row> rows_;
  SymbolList list_;
};

}  // namespace

SymbolList parse_symbol_list(std::string_view text, std::span<const std::string> market,
                             std::string_view column) {
  return ListReader{text, market, column}.read();
}

}  // namespace comove
