#include "files/header.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "base/text.hpp"
#include "files/csv.hpp"
#include "files/file_name.hpp"
#include "files/headings.hpp"

namespace comove {
namespace {

/// Enough to see a decimal mark in, without copying a wide table whole.
constexpr std::size_t kSampleCells = 5'000;
constexpr std::size_t kTailBytes = 16 << 10;

/// A number, a date or a clock time. A symbol can be all digits, so this settles nothing alone.
bool starts_with_digit(std::string_view cell) { return has_digit(cell.substr(0, 1)); }

/// Cells of fixed width with no space between them, as in "2025020302AAA".
bool is_run_together(std::string_view word) {
  return word.size() > 9 && word.find_first_not_of("0123456789") >= 8 && !is_value(word);
}

bool names_time(const Row& row, const ReadOptions& options) {
  // A sale condition of T, or the symbol TS, does not make a row of data the header.
  if (std::ranges::any_of(row, is_value) &&
      (heading_key(row.front()).size() <= 2 || has_digit(row.front()) ||
       !find_heading(keys_of({row.front()}), headings::kTime)) &&
      options.time_column.empty()) {
    return false;
  }
  if (options.time_column.empty()) {
    return row.front().empty() || find_heading(keys_of(row), headings::kTime);
  }
  if (starts_with_digit(options.time_column)) {
    return !std::ranges::all_of(row, starts_with_digit) && std::ranges::none_of(row, is_value);
  }
  return std::ranges::count(keys_of(row), heading_key(options.time_column)) != 0;
}

/// Whether every heading after the first is the likes of Close or Volume.
bool is_field_row(const Row& row) {
  const auto is_field = [](const std::string& key) {
    return is_among(key,
                    {headings::kAdjusted, headings::kPrice, headings::kSplit, headings::kOther});
  };
  const Row keys = keys_of(row);
  return keys.size() > 1 && std::count_if(keys.begin() + 1, keys.end(), is_field) * 2 >=
                                static_cast<std::ptrdiff_t>(keys.size());
}

/// Whether these are yfinance's rows of fields and of symbols, in either order.
bool is_two_level(const Row& upper, const Row& lower) {
  const auto is_label = [](const Row& row) {
    return heading_key(row.front()).empty() || labels_headings(row.front());
  };
  const auto is_full = [](const Row& row) {
    return std::count(row.begin() + 1, row.end(), "") == 0;
  };
  // A long table may start with `ticker` too, above a symbol that has no Latin letter.
  const auto time = find_heading(keys_of(upper), headings::kTime);
  if (time && *time < lower.size() && has_digit(lower[*time]) && is_field_row(upper)) return false;
  return upper.size() == lower.size() && is_label(upper) && is_label(lower) && is_full(upper) &&
         is_full(lower) && is_field_row(upper) != is_field_row(lower);
}

/// Whether `below` cannot be under `headings`, as it is the real header and they are a title.
bool is_title(const Row& headings, const Row& below) {
  const auto width = [](const Row& row) {
    return row.rend() - std::ranges::find_if(row.rbegin(), row.rend(), &std::string::size);
  };
  const Row keys = keys_of(below);
  // A symbol such as T or TS makes a row of data look like a header, but for its numbers.
  const bool is_header =
      find_heading(keys, headings::kTime) &&
      (std::ranges::none_of(below, starts_with_digit) ||
       (keys.front().size() > 2 && find_heading({keys.data(), 1}, headings::kTime)));
  return width(headings) < 2 || (is_header && width(below) >= width(headings));
}

/// `rows` has just read the last row of headings. A row of units below them is passed over.
Header make_header(std::string_view start, char separator, CsvRows rows, Row headings) {
  const std::uint64_t line = rows.line();
  if (CsvRows ahead = rows;
      line != 0 && ahead.next() && std::ranges::none_of(ahead.cells(), has_digit)) {
    rows.next();
  }
  Header header{.separator = separator,
                .line = line,
                .lines = rows.lines_read(),
                .bytes = rows.bytes_read(),
                .headings = std::move(headings)};
  while (header.headings.size() > 1 && header.headings.back().empty()) {
    header.headings.pop_back();
  }
  header.keys = keys_of(header.headings);
  for (CsvRows top{start.substr(0, header.bytes), separator}; top.next();) {
    Row& row = header.top_rows.emplace_back(top.row());
    while (row.size() > 1 && row.back().empty()) row.pop_back();
  }
  CsvRows below{start.substr(header.bytes), separator};
  for (std::size_t cells = 0; cells < kSampleCells && below.next(); cells += header.keys.size()) {
    header.sample.push_back(below.row());
    header.sample.back().resize(header.headings.size());
  }
  // The first rows of a large file may all have one time, or one symbol.
  const std::size_t tail = start.size() - std::min(start.size(), kTailBytes);
  const std::size_t from = std::max(header.bytes + below.bytes_read(), start.rfind('\n', tail) + 1);
  for (CsvRows last{start.substr(from), separator}; last.next();) {
    if (last.cells().size() == header.headings.size()) {
      header.sample.push_back(last.row());
    }
  }
  return header;
}

/// Whether the cells after the first are different, and mostly look like tickers.
bool has_tickers(const Row& row) {
  static const std::set<std::string_view> traits{"USD", "EUR", "GBP",  "GBX",    "JPY", "CHF",
                                                 "CAD", "AUD", "HKD",  "INR",    "CNY", "SEK",
                                                 "NOK", "DKK", "NYSE", "NASDAQ", "LSE", "XETRA"};
  const auto is_ticker = [](std::string_view cell) {
    static const std::set<std::string_view> markets{"Equity", "Index", "Curncy", "Comdty", "US",
                                                    "LN",     "JP",    "GY",     "FP",     "HK"};
    return (cell.find(' ') != cell.npos && markets.contains(cell.substr(cell.rfind(' ') + 1))) ||
           (cell.find(' ') == cell.npos && std::ranges::none_of(cell, absl::ascii_islower) &&
            !traits.contains(cell));
  };
  return std::set(row.begin(), row.end()).size() == row.size() &&
         std::count_if(row.begin() + 1, row.end(), is_ticker) * 2 >= std::ssize(row) - 1;
}

/// Whether `below` would be taken for the header, though it may only describe the symbols above it.
bool may_displace(const Row& below, const Row& headings) {
  return below.size() == headings.size() && below.front().empty() && !headings.front().empty() &&
         !is_field_row(headings) && has_tickers(headings) && !has_tickers(below);
}

std::optional<Header> find_with(std::string_view file, std::string_view start, char separator,
                                const ReadOptions& options) {
  CsvRows rows{start, separator};
  if (!options.header.empty()) {
    return make_header(start, separator, rows, absl::StrSplit(options.header, ','));
  }
  for (std::size_t tried = 0; tried < kMaxTitleRows && rows.next(); ++tried) {
    Row row = rows.row();
    CsvRows ahead = rows;
    const Row below = ahead.next() ? ahead.row() : Row{};
    if (row.size() < 2) {
      continue;
    }
    if (is_two_level(row, below)) {
      const bool fields_first = is_field_row(row);
      Header header = make_header(start, separator, ahead, fields_first ? below : row);
      header.fields = keys_of(fields_first ? row : below);
      header.headings.front() = header.keys.front() = "time";
      return header;
    }
    if (names_time(row, options) && !is_title(row, below)) {
      Header header = make_header(start, separator, rows, std::move(row));
      if (header.sample.empty() || std::ranges::any_of(header.sample.front(), has_digit)) {
        return header;
      }
      if (may_displace(below, header.headings) && header.sample.front().front().empty()) {
        throw Error(
            "{}:{}: this row or the next may hold the symbols; leave only their row, and at most "
            "one row below it",
            file, header.line);
      }
    }
  }
  return std::nullopt;
}

/// How many cells of the sample hold anything: the right separator finds the most.
std::size_t first_row_cells(const Header& header) {
  const Row& row = header.sample.empty() ? header.headings : header.sample.front();
  return header.headings.size() + row.size() - std::ranges::count(row, "");
}

Row first_row(std::string_view start, const ReadOptions& options) {
  Row widest;
  for (const char separator :
       options.separator ? std::string_view{&*options.separator, 1} : kSeparators) {
    if (CsvRows rows{start, separator}; rows.next() && rows.cells().size() > widest.size()) {
      widest = rows.row();
    }
  }
  return widest;
}

}  // namespace

bool is_value(std::string_view cell) {
  return starts_with_digit(cell) && cell.find_first_not_of("0123456789-+:./ TZ") == cell.npos &&
         (cell.size() > 9 || cell.find_first_not_of("0123456789TZ.") != cell.npos ||
          (cell.find('.') != cell.npos && has_digit(cell.substr(cell.size() - 1))));
}

bool labels_headings(std::string_view cell) {
  const std::string key = heading_key(cell);
  return key == "price" || key == "ticker";
}

bool has_rows_of_prices(std::string_view start, const ReadOptions& options) {
  const Row row = first_row(start.substr(start.find('\n') + 1), options);
  return is_text(start) && row.size() > 1 && row[0].size() >= 8 && is_value(row[0]) &&
         std::any_of(row.begin() + 1, row.end(), is_value);
}

bool lists_splits(std::string_view file, std::string_view start, const ReadOptions& options) {
  const auto is_split = [](std::string_view text) {
    // A table of companies may have each one's last split, however old, or say "split adjusted".
    const std::string key = heading_key(text);
    return key.find("split") != std::string::npos && !key.starts_with("lastsplit") &&
           !key.ends_with("adjusted");
  };
  const auto is_date = [](std::string_view text) { return heading_key(text).ends_with("date"); };
  const bool is_named = is_split(file.substr(file.rfind('/') + 1));
  if (!is_text(start)) return false;
  for (std::size_t line = 0; line <= kMaxTitleRows && start.find('\n') != start.npos; ++line) {
    const Row row = first_row(start.substr(0, start.find('\n') + 1), options);
    start.remove_prefix(start.find('\n') + 1);
    if (row.size() > 1 && std::ranges::any_of(row, is_date) &&
        (is_named || std::ranges::any_of(row, is_split))) {
      const Row below = first_row(start, options);
      for (std::size_t at = 0; at < std::min(row.size(), below.size()); ++at) {
        const bool is_prose = std::ranges::count(row[at], ' ') > 2 && !starts_with_digit(below[at]);
        if (is_date(row[at]) && has_digit(below[at]) && !is_prose) return true;
      }
    }
  }
  return false;
}

std::string why_no_header(std::string_view start, const ReadOptions& options) {
  const Row row = first_row(start, options);
  if (row.empty()) return "is empty";
  if (!is_text(start) || !std::ranges::all_of(row, is_utf8)) return std::string{kNotText};
  if (start.find_first_of("{[<") == 0 && start.find_first_of("\"?") <= 3) {
    return start[0] == '<' ? "is XML; export it as CSV"
                           : "is one JSON document; give each quote a line, as `jq -c '.[]'` does";
  }
  const std::string line = shown(start.substr(0, start.find('\n')));
  if (row.size() == 1) {
    CsvRows words{start, ' '};
    const std::size_t first = words.next() ? words.cells().size() : 0;
    const bool is_even = first > 1 && words.next() && words.cells().size() == first &&
                         std::ranges::none_of(words.cells(), is_run_together);
    return fmt::format(
        "has no table at or below {}; {}", line,
        !options.separator && (is_even || find_with("the input", start, ' ', options))
            ? "for cells between spaces, give --separator space"
            : "for cells of fixed width, pick out the time, the symbol and the price with `cut -c "
              "1-8,9-20,21-30 --output-delimiter=,` and their own places, and read that with "
              "--header time,symbol,price");
  }
  if (std::ranges::any_of(row, is_value)) {
    return fmt::format(
        "has no headings above {}; name its {} columns with --header, calling those that are "
        "needed time, symbol, and bid and ask or price",
        line, row.size());
  }
  if (!options.time_column.empty()) {
    return fmt::format("has no heading {} at or below {}", shown(options.time_column), line);
  }
  return fmt::format(
      "has no heading for the time at or below {}; give --time-column its heading or its number",
      line);
}

std::optional<Header> find_header(std::string_view file, std::string_view start,
                                  const ReadOptions& options) {
  if (!is_text(start)) {
    return std::nullopt;
  }
  if (options.header.empty() && starts_with_digit(start)) {
    const Row usual = absl::StrSplit(header_for_name(file), ',');
    if (usual.size() > 1 && usual.size() == first_row(start, options).size()) {
      return make_header(start, ',', CsvRows{start, ','}, usual);
    }
  }
  if (options.separator) {
    return find_with(file, start, *options.separator, options);
  }
  constexpr std::size_t kMaxTitleBytes = 64 << 10;
  std::optional<Header> best;
  for (const char separator : kSeparators) {
    if (start.substr(0, kMaxTitleBytes).find(separator) == start.npos) {
      continue;
    }
    auto header = find_with(file, start, separator, options);
    if (header && (!best || first_row_cells(*header) > first_row_cells(*best))) {
      best = std::move(header);
    }
  }
  return best;
}

}  // namespace comove
