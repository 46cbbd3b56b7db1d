#include "cli/read_flags.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <sstream>
#include <string>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

/// Adds a flag that takes one of the words in `choices`.
template <typename Value, typename Target>
CLI::Option* add_choice(CLI::App& group, const std::string& flag, Target& target,
                        const std::map<std::string, Value>& choices, const std::string& help) {
  const auto choose = [&target, choices](const std::string& word) { target = choices.at(word); };
  return group.add_option_function<std::string>(flag, choose, help)->check(CLI::IsMember(choices));
}

/// The flags of a schema. Each is also a key of a schema's file.
class SchemaFlags {
 public:
  explicit SchemaFlags(CLI::App& group) : group_(group) {}

  template <typename Value>
  CLI::Option* add(const std::string& flag, Value& target, const std::string& help) {
    if (target != Value{}) write(flag, target);
    if constexpr (std::is_same_v<Value, bool>) {
      return group_.add_flag(flag, target, help);
    } else {
      return group_.add_option(flag, target, help)->allow_extra_args(false);
    }
  }

  template <typename Value, typename Target>
  CLI::Option* choice(const std::string& flag, Target& target,
                      const std::map<std::string, Value>& choices, const std::string& help) {
    for (const auto& [word, value] : choices) {
      if (target == value) write(flag, word);
    }
    return add_choice(group_, flag, target, choices, help);
  }

  /// As TOML: the values that the targets had when they were added.
  std::string text() const { return text_.str(); }

 private:
  template <typename Value>
  void write(const std::string& flag, const Value& value) {
    text_ << toml::toml_formatter{toml::table{{flag.substr(2), value}},
                                  toml::format_flags::allow_unicode_strings}
          << '\n';
  }
  template <typename Value>
  void write(const std::string& flag, const std::optional<Value>& value) {
    write(flag, static_cast<std::int64_t>(*value));
  }
  void write(const std::string& flag, const std::vector<std::string>& values) {
    toml::array list;
    list.insert(list.end(), values.begin(), values.end());
    write(flag, list);
  }

  CLI::App& group_;
  std::ostringstream text_;
};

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

void add_table_flags(SchemaFlags& flags, Schema& schema) {
  flags.choice<char>("--separator", schema.separator,
                     {{",", ','}, {";", ';'}, {"|", '|'}, {"tab", '\t'}, {"space", ' '}},
                     "What is between cells");
  flags.add("--header", schema.header, "Headings for a file with none: ts,symbol,bid,ask");
  flags.add("--header-row", schema.header_row, "The line of the headings, or of a table's symbols")
      ->check(CLI::PositiveNumber)
      ->excludes("--header");
  flags.add("--headings", schema.headings, "Those that the file must have")->group("");
  flags.add("--one-table", schema.is_one_table, "No later row changes what the columns hold");
  flags
      .choice<Origin>("--written-by", schema.origin,
                      {{"read", Origin::kQuoteFile}, {"export", Origin::kLog}},
                      "The command of comove that wrote the file")
      ->group("");
  flags.choice<Shape>("--layout", schema.shape, {{"long", Shape::kLong}, {"wide", Shape::kWide}},
                      "A quote a row, or a time a row and a symbol a column");
}

void add_column_flags(SchemaFlags& flags, Schema& schema) {
  flags.add("--time-column", schema.time_column, "A heading, or a number from 1")
      ->each([&schema](const std::string&) { schema.has_own_dates = true; });
  flags.add("--own-dates", schema.has_own_dates, "The times' dates count, whatever a column says")
      ->group("");
  flags.add("--date-column", schema.date_column, "Goes with times of day");
  flags.add("--symbol-column", schema.symbol_column, "A heading or a number");
  flags.add("--daily-ids", schema.has_daily_ids, "The symbols are ids that last a day")->group("");
  auto* bid = flags.add("--bid-column", schema.bid_column, "A heading or a number");
  auto* ask = flags.add("--ask-column", schema.ask_column, "A heading or a number");
  flags.add("--price-column", schema.price_column, "One price, for both bid and ask")
      ->excludes(bid, ask);
  flags.add("--venue-column", schema.venue_column, "Whose quote a row is, or none");
  flags.add("--ignore-column", schema.ignored_columns,
            "A column that holds no prices, and does not tell series apart");
  flags.add("--where", schema.where, "Read only the rows that have this: SERIES=EQ")
      ->check([](const std::string& text) {
        return text.find('=', 1) == std::string::npos || text.starts_with('=')
                   ? "write it as COLUMN=VALUE"
                   : "";
      });
  flags.add("--symbol", schema.symbol, "The symbol of a file with no symbol column");
  flags.add("--symbol-pattern", schema.symbol_pattern,
            "A regular expression whose first group finds the symbol in a file's path");
}

void add_time_flags(SchemaFlags& flags, Schema& schema) {
  flags.add("--date", schema.date, "The day of a file with times of day alone: 2025-02-11");
  flags
      .add("--date-pattern", schema.date_pattern,
           "A regular expression whose first group finds that day in a file's path")
      ->excludes("--date");
  flags.add("--zone", schema.zone,
            "For times with no zone, and daily bars in UTC: America/New_York, +05:30");
  flags.choice<DateOrder>("--date-order", schema.date_order,
                          {{"dmy", DateOrder::kDayFirst}, {"mdy", DateOrder::kMonthFirst}},
                          "How to read 01/02/2024");
  flags.add("--time-format", schema.time_format, "Any other written time: '%d %b %Y %T'");
  flags.choice<std::int64_t>("--time-unit", schema.time_unit_ns,
                             {{"s", 1'000'000'000},
                              {"ms", 1'000'000},
                              {"us", 1'000},
                              {"ns", 1},
                              {"days", kSpreadsheetDayNs}},
                             "The unit of times that are numbers; days are a spreadsheet's");
  flags.add("--clock-digits", schema.clock_digits, "With 6, 93000 means 09:30:00")
      ->check(CLI::IsMember({4, 6, 9, 12, 15}))
      ->excludes("--time-unit", "--time-format");
  flags.choice<RowContent>("--rows", schema.rows,
                           {{"quotes", RowContent::kQuotes},
                            {"bars", RowContent::kBars},
                            {"daily-bars", RowContent::kDailyBars}},
                           "A price counts at its time, when its bar ends, or on its date");
  flags.choice<BarStamp>("--stamp", schema.stamp,
                         {{"start", BarStamp::kStart}, {"end", BarStamp::kEnd}},
                         "Which end of a bar its time is");
  flags
      .add("--bar-seconds", schema.bar_seconds,
           "The length of bars, so that each counts when it ends; 0 takes times as written")
      ->check(CLI::Range(0, 86'400))
      ->each([&schema](const std::string&) { schema.has_aligned_bars = true; });
  flags.add("--aligned-bars", schema.has_aligned_bars, "No symbol's bars are stamped a step late")
      ->group("");
  flags
      .add("--next-day-from", schema.next_day_from,
           "The hour from which a daily bar belongs to the next date; 24 for none")
      ->check(CLI::Range(1, 24));
  flags
      .choice<RowOrder>(
          "--row-order", schema.row_order,
          {{"oldest-first", RowOrder::kOldestFirst}, {"newest-first", RowOrder::kNewestFirst}},
          "Which of two rows with the same time is the later")
      ->each([&schema](const std::string&) { schema.is_unsorted = true; });
  flags.add("--unsorted", schema.is_unsorted, "A clock that turns back is only a row out of order")
      ->group("");
}

void add_price_flags(SchemaFlags& flags, Schema& schema) {
  flags.choice<MissingSide>(
      "--missing-side", schema.missing_side,
      {{"unchanged", MissingSide::kUnchanged}, {"withdrawn", MissingSide::kWithdrawn}},
      "What a bid or ask that is empty or 0 means");
  flags.choice<char>("--decimal", schema.decimal_mark, {{"point", '.'}, {"comma", ','}},
                     "The decimal mark in prices");
  flags.add("--price-decimals", schema.price_decimals, "With 4, 1234500 means 123.45")
      ->check(CLI::Range(-18, 18));
}

/// Returns the schema as TOML.
std::string add_schema_flags(CLI::App& group, Schema& schema) {
  SchemaFlags flags{group};
  for (const auto add : {add_table_flags, add_column_flags, add_time_flags, add_price_flags}) {
    add(flags, schema);
  }
  return flags.text();
}

/// Sets each flag of `group` that the text has a key for, unless the command line has overruled it.
void load_schema(CLI::App& group, ReadOptions& options, std::string_view text,
                 const std::string& file) try {
  const Schema given = options;
  const toml::table keys = toml::parse(text, file);
  for (const auto& [key, node] : keys) {
    CLI::Option* flag = group.get_option_no_throw(fmt::format("--{}", key.str()));
    if (flag == nullptr)
      throw Error("{}:{}: no schema has the key {}", file, key.source().begin.line,
                  shown(key.str()));
    if (flag->count() != 0 || std::ranges::any_of(flag->get_excludes(), &CLI::Option::count))
      continue;
    const auto add = [&](const toml::node& value) {
      std::ostringstream word;
      word << toml::node_view{value};
      flag->add_result(value.value_exact<std::string>().value_or(word.str()));
    };
    if (const toml::array* list = node.as_array()) {
      std::ranges::for_each(*list, add);
    } else {
      add(node);
    }
    if (flag->count() != 0) flag->run_callback();
    flag->clear();
  }
  // Other flags imply these on the command line, where a person gives them, and not in a schema.
  for (const auto& [key, answer] : {std::pair{"unsorted", &Schema::is_unsorted},
                                    {"own-dates", &Schema::has_own_dates},
                                    {"aligned-bars", &Schema::has_aligned_bars}}) {
    options.*answer = given.*answer || keys[key].value_or(false);
  }
  options.is_saved = true;
} catch (const toml::parse_error& error) {
  throw Error("{}:{}: {}", file, error.source().begin.line, error.description());
} catch (const CLI::Error& error) {
  throw Error("{}: {}", file, error.what());
}

}  // namespace

void fit_to(ReadOptions& options, const wire::Settings& settings) {
  options.step = wire::step_of(settings);
  options.max_gap = settings.max_gap();
  options.max_spread_e4 = settings.max_spread_e4();
}

std::string to_toml(Schema schema) {
  CLI::App unused;
  return add_schema_flags(unused, schema);
}

void use_schema(ReadOptions& options, std::string_view toml) {
  static_cast<Schema&>(options) = {};
  CLI::App flags;
  add_schema_flags(flags, options);
  load_schema(flags, options, toml, "the schema");
}

void add_read_flags(CLI::App& command, ReadOptions& options) {
  CLI::App& schema = *command.add_option_group("The file's schema",
                                               "Needed only where the file itself does not say");
  add_schema_flags(schema, options);
  CLI::App& group = *command.add_option_group("Reading the file");
  const auto load = [&schema, &options](const std::string& file) {
    load_schema(schema, options, (std::ostringstream{} << std::ifstream{file}.rdbuf()).str(), file);
  };
  group
      .add_option_function<std::string>("--schema", load,
                                        "Read by this, which `comove describe` wrote")
      ->check(CLI::ExistingFile);
  add_choice<RepeatRule>(group, "--repeats", options.repeats,
                         {{"first", RepeatRule::kFirst}, {"last", RepeatRule::kLast}},
                         "Which of two different bars of one symbol and time counts");
  add_choice<JumpRule>(
      group, "--jumps", options.jumps, {{"keep", JumpRule::kKeep}, {"rescale", JumpRule::kRescale}},
      "Take every price as it is written, or stop at every jump that no split explains");
  group.add_option("--splits", options.splits, "A table of splits: symbol,date,ratio")
      ->check(CLI::ExistingFile);
  add_choice<PriceKind>(group, "--prices", options.prices,
                        {{"traded", PriceKind::kTraded}, {"adjusted", PriceKind::kAdjusted}},
                        "Whether the prices have had their splits taken out");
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
