#include "files/path_date.hpp"

#include <algorithm>
#include <regex>

#include "base/error.hpp"
#include "files/csv.hpp"
#include "files/file_name.hpp"
#include "files/headings.hpp"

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

std::optional<std::chrono::sys_days> choose_day(const Layout& layout, const ReadOptions& options) {
  if (!options.date.empty()) return parse_date(options.date, options.date_order);
  if (options.date_pattern.empty()) return layout.date ? std::nullopt : date_in_name(layout.file);
  return parse_date(find_in_path(layout.file, "--date-pattern", options.date_pattern),
                    options.date_order);
}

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
  layout.notes.emplace_back("times of day are on the date in the path; --date gives another");
}

std::string ask_for_date_column(const Layout& layout, std::size_t column) {
  return fmt::format(
      "{0} has another date than the path; give --date-column {0}, or --date or "
      "--date-pattern if the path's is right",
      shown(layout.name_of(column)));
}

}  // namespace comove
