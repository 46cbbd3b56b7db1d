#include <absl/hash/hash.h>
#include <fmt/format.h>

#include <memory>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/read_flags.hpp"
#include "files/output_file.hpp"
#include "files/read/price_text.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string file;
  std::string out;
  std::uint32_t step_s = 1;
  ReadOptions read;
};

/// All that one reading of an input gives.
struct Reading {
  Reading(const std::string& file, const ReadOptions& options) {
    constexpr std::uint64_t kShown = 10;
    const auto source = open_quote_file(file, options);
    std::uint64_t seen = 0;
    for (auto quotes = source->next(); !quotes.empty(); quotes = source->next()) {
      for (const Quote& quote : quotes) {
        const std::string& symbol = source->symbols()[index(quote.symbol)];
        digest = absl::HashOf(digest, count(quote.time), symbol, quote.bid.nanos, quote.ask.nanos);
        if (++seen > kShown) continue;
        first_quotes += fmt::format("  {}.{:09} UTC  {}  ", in_utc(quote.time),
                                    count(quote.time) % 1'000'000'000, csv_cell(symbol));
        append_price(first_quotes, quote.bid);
        append_price(first_quotes += "  ", quote.ask);
        first_quotes += '\n';
      }
    }
    report = source->report();
  }

  std::size_t digest = 0;
  std::string first_quotes;
  ReadReport report;
};

/// JSON becomes a table with headings of its own, and the flags must still find its messages'
/// fields.
Schema as_given(Schema schema, const Schema& given) {
  if (std::exchange(schema.header, given.header) != given.header) schema.headings.clear();
  schema.where = given.where;
  for (const auto flag :
       {&Schema::time_column, &Schema::date_column, &Schema::symbol_column, &Schema::bid_column,
        &Schema::ask_column, &Schema::price_column, &Schema::venue_column}) {
    if (!(given.*flag).empty() && !(schema.*flag).empty()) schema.*flag = given.*flag;
  }
  return schema;
}

/// The files of a folder may each prove another schema, and the first one's must serve them all.
void require_same_quotes(const Options& options, const Reading& proven, std::string_view schema) {
  ReadOptions saved = options.read;
  use_schema(saved, schema);
  std::string why = "the first one's gives other quotes";
  try {
    if (Reading{options.file, saved}.digest == proven.digest) return;
  } catch (const Error& error) {
    why = error.what();
  }
  throw Error(
      "{}: no one schema reads all its files ({}); describe each kind apart, or read them with no "
      "schema",
      options.file, why);
}

void describe(Options& options) {
  for (const auto& input : {options.file, options.read.splits})
    refuse_to_replace(input, options.out);
  wire::Settings settings = wire::default_settings();
  settings.set_step_s(options.step_s);
  settings.set_max_gap(wire::default_max_gap(options.step_s));
  wire::validate(settings);
  fit_to(options.read, settings);
  const Reading reading{options.file, options.read};
  const std::string text = to_toml(as_given(reading.report.schema, options.read));
  if (std::filesystem::is_regular_file(options.file) ||
      std::filesystem::is_directory(options.file)) {
    require_same_quotes(options, reading, text);
  }
  fmt::print(stderr, "{}the first quotes, with their bids and asks:\n{}", to_string(reading.report),
             reading.first_quotes);
  if (options.out.empty()) return fmt::print("{}", text);
  OutputFile file{options.out};
  file.write(text);
  file.publish();
}

}  // namespace

void add_describe(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("describe", "Show how a file is read, and write its schema for --schema");
  command
      .add_option("file", options->file, "A file, an archive, a folder, or - for standard input")
      ->required();
  command.add_option("--out", options->out, "The schema's file [standard output]");
  command.add_option("--step", options->step_s, "The step that bars are placed for [1]");
  add_read_flags(command, options->read);
  command.callback([options] { describe(*options); });
}

}  // namespace comove::cli
