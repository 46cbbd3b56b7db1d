#include "cli/read_flags.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <map>
#include <string>

#include "wire/settings.hpp"

namespace comove::cli {
namespace {

/// Adds a flag that takes one of the words in `choices`.
template <typename Value, typename Target>
void add_choice(CLI::App& group, const std::string& flag, Target& target,
                const std::map<std::string, Value>& choices, const std::string& help) {
  const auto choose = [&target, choices](const std::string& word) { target = choices.at(word); };
  group.add_option_function<std::string>(flag, choose, help)->check(CLI::IsMember(choices));
}

/// Leaves the cursor at the start of the line, so that an error message writes over it.
void show_progress(const ReadOptions::Progress& progress) {
  std::string text;
  if (!progress.done) {
    text = fmt::format("read {} quotes", fmt::group_digits(progress.quotes));
    if (progress.bytes_total != 0) {
      text += fmt::format(", {}%", 100 * progress.bytes / progress.bytes_total);
    }
  }
  fmt::print(stderr, "\x1b[K{}\r", text);
}

void add_column_flags(CLI::App& group, ReadOptions& options) {
  add_choice<Shape>(group, "--layout", options.shape,
                    {{"long", Shape::kLong}, {"wide", Shape::kWide}},
                    "A quote a row, or a time a row and a symbol a column");
  group.add_option("--time-column", options.time_column, "A heading, or a number from 1");
  group.add_option("--date-column", options.date_column, "Goes with times of day");
  group.add_option("--symbol-column", options.symbol_column, "A heading or a number");
  auto* bid = group.add_option("--bid-column", options.bid_column, "A heading or a number");
  auto* ask = group.add_option("--ask-column", options.ask_column, "A heading or a number");
  group.add_option("--price-column", options.price_column, "One price, for both bid and ask")
      ->excludes(bid, ask);
  group.add_option("--venue-column", options.venue_column, "Whose quote a row is, or none");
  group
      .add_option("--ignore-column", options.ignored_columns,
                  "A column that holds no prices, and does not tell series apart")
      ->allow_extra_args(false);
  group.add_option("--where", options.where, "Read only the rows that have this: SERIES=EQ")
      ->allow_extra_args(false)
      ->check([](const std::string& text) {
        return text.find('=', 1) == std::string::npos || text.starts_with('=')
                   ? "write it as COLUMN=VALUE"
                   : "";
      });
  group.add_option("--header", options.header, "Headings for a file with none: ts,symbol,bid,ask");
  group.add_option("--symbol", options.symbol, "The symbol of a file with no symbol column");
  group.add_option("--symbol-pattern", options.symbol_pattern,
                   "A regular expression whose first group finds the symbol in a file's path");
}

void add_value_flags(CLI::App& group, ReadOptions& options) {
  group.add_option("--date", options.date, "The day of a file with times of day alone: 2025-02-11");
  group
      .add_option("--date-pattern", options.date_pattern,
                  "A regular expression whose first group finds that day in a file's path")
      ->excludes("--date");
  group.add_option("--zone", options.zone,
                   "For times with no zone, and daily bars in UTC: America/New_York, +05:30");
  add_choice<DateOrder>(group, "--date-order", options.date_order,
                        {{"dmy", DateOrder::kDayFirst}, {"mdy", DateOrder::kMonthFirst}},
                        "How to read 01/02/2024");
  group.add_option("--time-format", options.time_format, "Any other written time: '%d %b %Y %T'");
  add_choice<std::int64_t>(group, "--time-unit", options.time_unit_ns,
                           {{"s", 1'000'000'000},
                            {"ms", 1'000'000},
                            {"us", 1'000},
                            {"ns", 1},
                            {"days", kSpreadsheetDayNs}},
                           "The unit of times that are numbers; days are a spreadsheet's");
  group.add_option("--clock-digits", options.clock_digits, "With 6, 93000 means 09:30:00")
      ->check(CLI::IsMember({4, 6, 9, 12, 15}))
      ->excludes("--time-unit", "--time-format");
  group
      .add_option("--bar-seconds", options.bar_seconds,
                  "The length of bars, so that each counts when it ends; 0 takes times as written")
      ->check(CLI::Range(0, 86'400));
  group
      .add_option("--next-day-from", options.next_day_from,
                  "The hour from which a daily bar belongs to the next date; 24 for none")
      ->check(CLI::Range(1, 24));
  add_choice<RepeatRule>(group, "--repeats", options.repeats,
                         {{"first", RepeatRule::kFirst}, {"last", RepeatRule::kLast}},
                         "Which of two different bars of one symbol and time counts");
  add_choice<JumpRule>(
      group, "--jumps", options.jumps, {{"keep", JumpRule::kKeep}, {"rescale", JumpRule::kRescale}},
      "Bars that jump several times over are true moves, or splits and changes of unit");
  add_choice<RowOrder>(
      group, "--row-order", options.row_order,
      {{"oldest-first", RowOrder::kOldestFirst}, {"newest-first", RowOrder::kNewestFirst}},
      "Which of two rows with the same time is the later");
  add_choice<MissingSide>(
      group, "--missing-side", options.missing_side,
      {{"unchanged", MissingSide::kUnchanged}, {"withdrawn", MissingSide::kWithdrawn}},
      "What a bid or ask that is empty or 0 means");
  add_choice<char>(group, "--separator", options.separator,
                   {{",", ','}, {";", ';'}, {"|", '|'}, {"tab", '\t'}, {"space", ' '}},
                   "What is between cells");
  add_choice<char>(group, "--decimal", options.decimal_mark, {{"point", '.'}, {"comma", ','}},
                   "The decimal mark in prices");
  group.add_option("--price-decimals", options.price_decimals, "With 4, 1234500 means 123.45")
      ->check(CLI::Range(-18, 18));
}

}  // namespace

void fit_to(ReadOptions& options, const wire::Settings& settings) {
  options.step = wire::step_of(settings);
  options.max_gap = settings.max_gap();
  options.max_spread_e4 = settings.max_spread_e4();
}

void add_read_flags(CLI::App& command, ReadOptions& options) {
  CLI::App& group = *command.add_option_group("Reading the file",
                                              "Needed only where the file itself does not say");
  add_column_flags(group, options);
  add_value_flags(group, options);
  group.add_flag("--skip-bad-rows", options.skip_bad_rows,
                 "Count unreadable or unusable rows and go on");
  group.add_flag("--in-order", options.in_order,
                 "Start at once, and stop at any step back in time");
  group
      .add_option("--sort-memory", options.memory_mib, "MiB of quotes to hold before using TMPDIR")
      ->check(CLI::Range(1, 1 << 20))
      ->capture_default_str();
  group.add_option("--read-threads", options.threads, "Default: one a core, up to 8")
      ->check(CLI::Range(1, 64));
  if (isatty(STDERR_FILENO) != 0) {
    options.on_progress = show_progress;
  }
}

}  // namespace comove::cli
