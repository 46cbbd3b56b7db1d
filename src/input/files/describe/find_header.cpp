#include "files/describe/find_header.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/text.hpp"
#include "files/bytes/other_formats.hpp"
#include "files/describe/heading_rows.hpp"
#include "files/read/columns.hpp"
#include "files/read/file_name.hpp"
#include "files/read/partitions.hpp"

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

bool names_time(const Row& row, const Schema& options) {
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

/// Whether `below` cannot be under `headings`, as it is the real header and they are a title.
bool is_title(const Row& headings, const Row& below) {
  // A symbol that is spelled like a time's heading makes a row of data look like a header.
  const FoundColumn time = find_time(below);
  const bool is_header = time && (std::ranges::none_of(below, starts_with_digit) ||
                                  (time == 0 && heading_key(below[0]).size() > 2));
  // pandas gives the time's heading a row of its own, under the others.
  if (width_of(headings) < 2) return below.empty() || !is_value(below[0]);
  return is_header && width_of(below) >= width_of(headings);
}

/// `rows` has just read the last row of headings.
Header make_header(std::string_view start, char separator, const CsvRows& rows, Header header) {
  header.separator = separator;
  header.lines = rows.lines_read();
  header.bytes = rows.bytes_read();
  header.headings.resize(std::max<std::size_t>(width_of(header.headings), 1));
  header.keys = keys_of(header.headings);
  if (!header.fields.empty()) header.fields.resize(header.headings.size());
  // Where flags give the headings, a file may still start with its own.
  for (CsvRows top{start, separator}; top.next() && header.top_rows.size() < kMaxTitleRows;) {
    const bool is_below = top.bytes_read() > header.bytes;
    if (is_below && (header.line != 0 || std::ranges::any_of(top.cells(), is_value))) break;
    header.top_rows.emplace_back(top.row()).resize(width_of(top.row()));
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

/// Whether `row`, which is under `headings` and above all data, is data itself. Symbols and names
/// may have digits, and then only the time tells them from prices.
bool is_data(const Row& row, const Row& headings, const Schema& schema) {
  const std::size_t time = find_time(headings).value_or(0);
  return std::ranges::any_of(row, has_digit) &&
         (is_long_header(headings, schema) || std::ranges::any_of(row, is_value) ||
          has_digit(row[0]) || (time < row.size() && has_digit(row[time])));
}

/// R writes no heading above its rows' names, which are numbers or else the times.
bool lacks_first_heading(const Row& row, const Row& below) {
  if (row.size() + 1 != below.size() || below.back().empty() || !starts_with_digit(below[0]) ||
      std::ranges::any_of(row, is_value)) {
    return false;
  }
  if (const FoundColumn time = find_time(row); time && row[*time].size() > 1) {
    return leading_digits(below[0]) == below[0].size() && !is_value(below[*time]) &&
           is_value(below[*time + 1]);
  }
  return is_value(below[0]) &&
         (is_field(heading_key(row[0])) || likeness_of({row.data(), 1}) == Likeness::kTicker);
}

std::optional<Header> find_with(std::string_view file, std::string_view start, char separator,
                                const Schema& schema) {
  CsvRows rows{start, separator};
  if (!schema.header.empty()) {
    return make_header(start, separator, rows, {.headings = absl::StrSplit(schema.header, ',')});
  }
  const auto row_after = [](CsvRows ahead) { return ahead.next() ? ahead.row() : Row{}; };
  std::vector<HeadingRow> above;
  while (above.size() < kMaxTitleRows && rows.next()) {
    Row& row = above.emplace_back(rows.line(), rows.row()).cells;
    const Row below = row_after(rows);
    if (lacks_first_heading(row, below)) row.insert(row.begin(), "");
    const bool has_index = heading_key(row[0]) == "index" && !below.empty() && is_value(below[0]);
    const bool has_time = schema.header_row
                              ? rows.line() == schema.header_row
                              : has_index || (names_time(row, schema) && !is_title(row, below));
    // pandas may write fields and symbols with no heading for the time.
    const bool has_levels = !schema.header_row && !below.empty() && !is_data(below, row, schema) &&
                            (names_fields(row) || names_fields(below));
    if (row.size() < 2 || (!has_time && !has_levels)) continue;
    std::vector<HeadingRow> block = above;
    CsvRows end = rows;
    for (CsvRows next = rows; next.next() && !is_data(next.row(), row, schema); end = next) {
      if (block.size() > kMaxTitleRows) return std::nullopt;
      block.emplace_back(next.line(), next.row());
    }
    const Row first = row_after(end);
    // Until a stream's first row has come, more headings may.
    if (first.empty() && !has_time) continue;
    Header header = choose_headings(file, std::move(block), above.size() - 1, first, schema);
    if (width_of(header.headings) > 1 && (has_time || !header.fields.empty())) {
      return make_header(start, separator, end, std::move(header));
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

/// No heading marks the row if the time is in a folder's name. A job writes no titles, though.
std::optional<Header> first_header(std::string_view start, const ReadOptions& options) {
  const std::size_t place = start.substr(0, start.find('\n')).find_first_of(kSeparators);
  const char separator = options.separator.value_or(place == start.npos ? ',' : start[place]);
  CsvRows rows{start, separator};
  if (!rows.next()) return std::nullopt;
  return make_header(start, separator, rows, {.line = rows.line(), .headings = rows.row()});
}

}  // namespace

bool has_rows_of_prices(std::string_view start, const ReadOptions& options, bool is_table) {
  const Row row = first_row(start.substr(start.find('\n') + 1), options);
  const auto may_be_time = [](const std::string& cell) {
    return cell.size() >= 8 && is_value(cell);
  };
  if (is_table) {
    return std::ranges::any_of(row, may_be_time) && std::ranges::count_if(row, has_digit) > 1;
  }
  return is_text(start) && row.size() > 1 && may_be_time(row[0]) &&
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

std::string why_no_header(std::string_view file, std::string_view start,
                          const ReadOptions& options) {
  if (const std::string_view why = other_format(start); !why.empty()) return std::string{why};
  const Row row = first_row(start, options);
  if (row.empty()) return "is empty";
  if (!is_text(start) || !std::ranges::all_of(row, is_utf8)) return std::string{kNotText};
  const std::string line = shown(start.substr(0, start.find('\n')));
  for (const Partition& folder : partitions_of(file)) {
    if (!is_among(heading_key(folder.key), {headings::kTime}) || !options.time_column.empty() ||
        std::ranges::any_of(row, is_value))
      continue;
    return fmt::format(
        "has no heading for the time at or below {}; give --time-column its heading, or {} if the "
        "folders have it",
        line, shown(folder.key));
  }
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
      return make_header(start, ',', CsvRows{start, ','}, {.headings = usual});
    }
  }
  const auto holds_time = [&](const Partition& one) { return one.is_headed(options.time_column); };
  if (options.header.empty() && !options.time_column.empty() &&
      std::ranges::any_of(partitions_of(file), holds_time)) {
    return first_header(start, options);
  }
  if (options.separator) {
    auto header = find_with(file, start, *options.separator, options);
    // A table that does not fit a saved schema is refused for its headings, and never passed over.
    return header || !options.is_saved ? header : find_header(file, start, {});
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
  // R puts spaces between cells, and quotes around the headings.
  const bool is_spaced = start.substr(0, start.find('\n')).find(R"(" ")") != start.npos;
  return !best && is_spaced ? find_with(file, start, ' ', options) : best;
}

}  // namespace comove
