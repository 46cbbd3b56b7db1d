#include "files/describe/heading_rows.hpp"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "files/read/columns.hpp"

namespace comove {
namespace {

Likeness likeness_of_cell(const std::string& cell) {
  static constexpr auto kMarkets = std::to_array<std::string_view>(
      {"Equity", "Index", "Curncy", "Comdty", "US", "LN", "JP", "GY", "FP", "HK"});
  if (is_among(heading_key(cell), {headings::kTrait})) return Likeness::kNone;
  // Symbols in Tokyo, Hong Kong and Shanghai have four to six digits.
  if (leading_digits(cell) == cell.size()) {
    return cell.size() >= 4 && cell.size() <= 6 ? Likeness::kTicker : Likeness::kNone;
  }
  if (const std::size_t space = cell.rfind(' '); space != cell.npos) {
    return is_among(cell.substr(space + 1), {kMarkets}) ? Likeness::kTicker : Likeness::kName;
  }
  const auto is_small = [](char c) { return absl::ascii_islower(c) || !absl::ascii_isascii(c); };
  if (std::ranges::any_of(cell, is_small)) return Likeness::kName;
  if (std::ranges::none_of(cell, absl::ascii_isupper)) return Likeness::kNone;
  const bool is_isin = cell.size() == 12 && is_digit(cell.back()) && has_digit(cell.substr(2, 3));
  return is_isin ? Likeness::kIsin : Likeness::kTicker;
}

bool heads_time(const std::string& cell, const Schema& schema) {
  return !cell.empty() &&
         (cell == schema.time_column || is_among(heading_key(cell), {headings::kTime}));
}

/// A row that may hold a wide table's symbols.
struct Candidate {
  Candidate(const HeadingRow& heading_row, const Schema& schema) : row(&heading_row) {
    const std::string& label = row->cells[0];
    Row cells{row->cells.begin() + 1, row->cells.end()};
    std::erase(cells, "");
    filled = cells.size();
    distinct = std::set(cells.begin(), cells.end()).size();
    is_chosen = row->line == schema.header_row;
    is_labelled = labels_symbols(label);
    is_own = is_labelled || label.empty() || heads_time(label, schema);
    likeness = likeness_of(cells);
    // Beside the time's own heading, aapl and USD are tickers too.
    const auto may_be_ticker = [](const std::string& cell) {
      return could_be_ticker(cell) || (cell.find(' ') == cell.npos && !heading_key(cell).empty() &&
                                       std::ranges::none_of(cell, absl::ascii_isupper));
    };
    if (is_own && !label.empty() && std::ranges::all_of(cells, may_be_ticker)) {
      likeness = Likeness::kTicker;
    }
  }

  auto rank() const { return std::tuple{is_chosen, is_own, likeness, is_labelled, distinct}; }

  const HeadingRow* row;
  std::size_t filled = 0;
  std::size_t distinct = 0;
  bool is_chosen = false;
  /// Its first cell says that it holds symbols, or at least does not say otherwise.
  bool is_labelled = false;
  bool is_own = false;
  Likeness likeness = Likeness::kNone;
};

const HeadingRow* choose_symbols(std::string_view file, std::vector<Candidate>& rows) {
  if (rows.empty()) return nullptr;
  std::ranges::stable_sort(rows, std::greater{}, &Candidate::rank);
  const Candidate& best = rows.front();
  const auto rival = std::find_if(rows.begin() + 1, rows.end(), [&](const Candidate& other) {
    return other.rank() == best.rank() ||
           (other.likeness > best.likeness && other.distinct >= std::max(best.distinct, 2UL));
  });
  if (rival == rows.end() || best.is_chosen) return best.row;
  const auto text = [](const HeadingRow* row) {
    return shown(fmt::to_string(fmt::join(std::span{row->cells}.subspan(1), ", ")));
  };
  throw Error(
      "{0}:{1}: the symbols may be {2} or {4}; give --header-row {1} for the first, or "
      "--header-row {3} for the second",
      file, best.row->line, text(best.row), rival->row->line, text(rival->row));
}

/// A spreadsheet saves a merged cell in its first column alone.
Row unmerged(Row row, const Row& other) {
  for (std::size_t column = 2; column < row.size(); ++column) {
    if (row[column].empty() && !other[column].empty()) row[column] = row[column - 1];
  }
  return row;
}

}  // namespace

Likeness likeness_of(std::span<const std::string> cells) {
  std::vector<Likeness> all;
  for (const std::string& cell : cells) {
    if (!cell.empty()) all.push_back(likeness_of_cell(cell));
  }
  std::ranges::sort(all);
  return all.empty() ? Likeness::kNone : all[all.size() / 2];
}

bool names_fields(const Row& row) {
  std::size_t cells = 0;
  std::size_t fields = 0;
  std::set<std::string_view> tickers;
  for (const std::string& cell : std::span{row}.subspan(1)) {
    cells += cell.empty() ? 0 : 1;
    fields += is_field(heading_key(cell)) ? 1 : 0;
    if (!cell.empty() && could_be_ticker(cell)) tickers.insert(cell);
  }
  return fields * 2 > cells && tickers.size() < cells;
}

bool is_long_header(const Row& row, const Schema& schema) {
  if (schema.shape != Shape::kDetect) return schema.shape == Shape::kLong;
  if (!schema.symbol_column.empty()) return true;
  std::multiset<std::string> fields;
  const bool has_time = find_time(row) || (!schema.time_column.empty() &&
                                           std::ranges::count(row, schema.time_column) != 0);
  for (const std::string& cell : row) {
    const std::string key = heading_key(cell);
    const bool is_named =
        !cell.empty() && (cell == schema.price_column || cell == schema.bid_column);
    if (could_be_ticker(cell) && !is_named) continue;
    if (&cell != row.data() && is_among(key, {headings::kSymbol})) return true;
    if (is_named || (is_known(key) && !heads_time(cell, schema))) fields.insert(key);
  }
  return has_time && !fields.empty() && std::ranges::adjacent_find(fields) == fields.end();
}

Header choose_headings(std::string_view file, std::vector<HeadingRow> rows, std::size_t found,
                       const Row& first, const Schema& schema) {
  for (std::size_t row = found + 1; row < rows.size() && !schema.header_row; ++row) {
    if (find_time(rows[row].cells) && is_long_header(rows[row].cells, schema)) found = row;
  }
  const std::size_t width = first.size();
  Header header{.line = rows[found].line, .headings = rows[found].cells};
  if (rows.size() == 1 || width < 2 || (!has_digit(first[0]) && !first[0].empty()) ||
      is_long_header(header.headings, schema) || std::ranges::any_of(header.headings, is_value))
    return header;

  std::erase_if(rows, [&](const HeadingRow& row) {
    return width_of(row.cells) > width || std::ranges::any_of(row.cells, is_value);
  });
  const HeadingRow* fields = nullptr;
  std::vector<Candidate> all;
  for (HeadingRow& row : rows) {
    row.cells.resize(width);
    if (names_fields(row.cells) && row.line != schema.header_row) {
      fields = &row;
    } else if (width_of(row.cells) > 1) {
      all.emplace_back(row, schema);
    }
  }
  // A row with gaps is a title or groups the columns, unless each symbol heads several fields.
  std::size_t most = fields ? Candidate{*fields, schema}.filled : 0;
  const bool has_groups = fields && Candidate{*fields, schema}.distinct < most;
  for (const Candidate& row : all) most = std::max(most, row.filled);
  std::erase_if(all, [&](const Candidate& row) {
    const bool is_full = row.filled == most ||
                         (row.is_own && row.filled * 2 > most && row.likeness == Likeness::kTicker);
    const bool is_unit =
        fields && fields->line == header.line && (!row.is_own || row.likeness == Likeness::kNone);
    return !has_groups && !row.is_chosen && (!is_full || is_unit);
  });
  const HeadingRow* symbols = choose_symbols(file, all);
  if (!symbols) return header;

  const bool repeat = all.front().distinct < all.front().filled;
  if (fields && !repeat && Candidate{*fields, schema}.filled < all.front().filled) fields = nullptr;
  if (!fields && repeat && all.size() > 1) fields = all[1].row;
  header.line = symbols->line;
  header.headings = fields ? unmerged(symbols->cells, fields->cells) : symbols->cells;
  if (fields) header.fields = keys_of(unmerged(fields->cells, symbols->cells));
  for (const HeadingRow& row : rows) {
    for (std::size_t column = 0; column == 0 || (column < width && symbols->cells[column].empty());
         ++column) {
      if (heads_time(row.cells[column], schema)) header.headings[column] = row.cells[column];
    }
  }
  if ((fields || all.front().is_labelled) && !heads_time(header.headings[0], schema)) {
    const bool has_time = find_time(header.headings).has_value();
    if (fields || !has_time) header.headings[0] = has_time ? "" : "time";
  }
  return header;
}

}  // namespace comove
