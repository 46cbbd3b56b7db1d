#include "files/describe/path_date.hpp"

#include <algorithm>
#include <regex>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/read/file_name.hpp"
#include "files/read/headings.hpp"

namespace comove {
namespace {

/// A pattern for dates that are written as this one is.
std::string shape_of(const std::string& date) {
  static const std::regex kDigit{R"(\d)"};
  return std::regex_replace(date, kDigit, R"(\d)");
}

std::optional<std::chrono::sys_days> date_in(std::string_view cell, DateOrder order) try {
  const auto day = parse_date(cell, order);
  const bool is_likely = day >= std::chrono::floor<std::chrono::days>(kEarliestRealTime) &&
                         day < std::chrono::sys_days{std::chrono::year{2100} / 1 / 1};
  return is_likely && !is_spreadsheet_day(cell) ? std::optional{day} : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

void check_path_date(Layout& layout, const Header& header) {
  for (std::size_t column = 0; column < header.keys.size(); ++column) {
    const auto is_in_heading = [&](std::string_view part) {
      return header.keys[column].find(part) != std::string::npos;
    };
    const auto first =
        std::ranges::find_if(header.sample, [&](const Row& row) { return has_digit(row[column]); });
    if (first == header.sample.end() || column == layout.symbol || column == layout.series[0].bid ||
        std::ranges::any_of(headings::kOtherDateParts, is_in_heading)) {
      continue;
    }
    const std::string& cell = (*first)[column];
    const auto one = date_in(cell, DateOrder::kDayFirst);
    const auto other = date_in(cell, DateOrder::kMonthFirst);
    if (!one && !other) continue;
    if (one != layout.time_style.day && other != layout.time_style.day) {
      throw Error("{}", ask_for_date_column(layout, column));
    }
    layout.path_date_cells.emplace_back(column, cell);
  }
  if (const auto dates = dates_in_name(layout.file); dates.size() > 1) {
    throw Error(
        "the times have no date, and the path has several; give --date-pattern '({})' for {}, "
        "--date-pattern '.*({})' for {}, or --date",
        shape_of(dates.front()), dates.front(), shape_of(dates.back()), dates.back());
  }
  if (!names_day(layout.file)) {
    throw Error(
        "the times have no date, and the one in a folder's name may be an expiry or a download's; "
        "give --date-pattern '({})' if it is their day, or else --date",
        shape_of(dates_in_name(layout.file).at(0)));
  }
  layout.notes.emplace_back("times of day are on the date in the path; --date gives another");
}

}  // namespace comove
