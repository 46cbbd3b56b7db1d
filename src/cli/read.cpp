#include <fmt/format.h>

#include <array>
#include <cmath>
#include <iostream>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/read_flags.hpp"
#include "cli/table_output.hpp"
#include "client/result_watch.hpp"
#include "client/split_sender.hpp"
#include "cluster/cluster_file.hpp"
#include "feeding/log_head.hpp"
#include "feeding/log_prices.hpp"
#include "files/output_file.hpp"
#include "files/quote_file.hpp"
#include "files/quote_writer.hpp"
#include "market/splits.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string file;
  std::uint32_t step_s = 1;
  std::optional<std::uint32_t> max_gap;
  std::optional<double> max_spread;
  bool packed = false;
  std::string out;
  std::string cluster;
  std::string line = "default";
  ReadOptions read;
};

/// Four 64-bit integers for each quote: its time, its symbol's number, its bid and its ask. Then
/// the symbols, a line each, and last the number of quotes as one more integer.
void write_packed(QuoteSource& source) {
  const auto write = [](auto values) {
    std::cout.write(reinterpret_cast<const char*>(values.data()), values.size_bytes());
  };
  std::int64_t total = 0;
  std::vector<std::array<std::int64_t, 4>> rows;
  for (auto quotes = source.next(); !quotes.empty(); quotes = source.next()) {
    rows.clear();
    for (const Quote& quote : quotes) {
      rows.push_back({count(quote.time), index(quote.symbol), quote.bid.nanos, quote.ask.nanos});
    }
    write(std::span{rows});
    total += std::ssize(rows);
  }
  for (const std::string& symbol : source.symbols()) std::cout << symbol << '\n';
  write(std::span{&total, 1});
  if (!std::cout.flush()) throw Error("cannot write to standard output");
}

/// For a caller that sends the quotes itself: they stay as they trade, and the log gets the splits.
std::unique_ptr<QuoteFile> open_for_log(Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  options.read.takes_splits = options.read.has_sequel = true;
  options.read.in_order = false;
  if (feeding::read_log_head(cluster, options.line).version() != 0 ||
      ResultWatch::is_allowed(cluster)) {
    feeding::compare_with_log(options.read, cluster, options.line);
  }
  auto quotes = open_quote_file(options.file, options.read);
  std::vector<wire::Split> splits;
  for (const ShareSplit& split : quotes->splits()) splits.push_back(to_wire(split));
  if (splits.empty()) return quotes;
  for (const auto& receipt : announce_splits(cluster.for_line(options.line), std::move(splits))) {
    if (receipt.refusal().empty()) continue;
    throw Error("{}. To send the prices without it, give it the ratio 1:1 in a table for --splits",
                receipt.refusal());
  }
  return quotes;
}

/// Any table of quotes in a folder is a part of it, so that of an earlier run is too.
void refuse_to_replace_input(const Options& options) {
  namespace fs = std::filesystem;
  for (const auto& input : {options.file, options.read.splits})
    refuse_to_replace(input, options.out);
  if (options.out != "-" && fs::is_directory(options.file) && fs::is_regular_file(options.out) &&
      *fs::relative(options.out, options.file).begin() != "..") {
    refuse_to_replace(options.out, options.out);
  }
}

void read(Options& options) {
  refuse_to_replace_input(options);
  wire::Settings settings = wire::default_settings();
  settings.set_step_s(options.step_s);
  settings.set_max_gap(options.max_gap.value_or(wire::default_max_gap(options.step_s)));
  if (options.max_spread) settings.set_max_spread_e4(std::lround(*options.max_spread * 1e4));
  wire::validate(settings);
  fit_to(options.read, settings);
  const auto quotes =
      options.cluster.empty() ? open_quote_file(options.file, options.read) : open_for_log(options);
  if (options.packed) {
    write_packed(*quotes);
  } else {
    write_quote_file(options.out, *quotes);
  }
  fmt::print(stderr, "{}", to_string(quotes->report()));
  if (const auto prices = quotes->report().prices; prices && options.packed) {
    fmt::print(stderr, "  the prices were taken as {}\n", to_string(*prices));
  }
}

}  // namespace

void add_read(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("read", "Print the quotes that a file gives, as plain CSV");
  command
      .add_option("file", options->file, "A file, an archive, a folder, or - for standard input")
      ->required();
  command.add_option("--step", options->step_s, "The step that bars are placed for [1]");
  command.add_option("--max-gap", options->max_gap, "The setting that jumps are judged by");
  command.add_option("--max-spread", options->max_spread, "The setting that spreads are judged by")
      ->check(CLI::Range(0.0, 100.0));
  add_out_flag(command, options->out);
  command
      .add_flag("--packed", options->packed, "Print the binary form that the Python client takes")
      ->excludes("--out");
  command.add_option("--cluster", options->cluster, "Announce splits there, and scale no price")
      ->needs("--packed");
  command.add_option("--line", options->line, "The line that will send the quotes [default]")
      ->needs("--cluster");
  add_read_flags(command, options->read);
  command.callback([options] { read(*options); });
}

}  // namespace comove::cli
