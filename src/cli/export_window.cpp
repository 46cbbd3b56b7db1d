#include <iostream>
#include <memory>

#include "cli/commands.hpp"
#include "cli/past_flags.hpp"
#include "cli/table_output.hpp"
#include "cli/version_flag.hpp"
#include "files/output_file.hpp"
#include "replay/export.hpp"

namespace comove::cli {
namespace {

struct Options {
  PastFlags past;
  std::int64_t version = 0;
  std::vector<std::string> symbols;
  double least = -1;
  std::string out = "-";
};

CLI::App& add_kind(CLI::App& parent, const std::string& name, const std::string& help,
                   const std::shared_ptr<Options>& options, const EachWindow& write) {
  CLI::App& command = *parent.add_subcommand(name, help);
  command.add_option("--version", options->version, "The second at which the window closed")
      ->transform(second_or_time())
      ->required();
  options->past.add_to(command);
  options->past.add_list_to(command);
  command.callback([options, write] {
    for (const std::string& input : options->past.files()) refuse_to_replace(input, options->out);
    const Version version = to_version(options->version);
    options->past.read(version, version, LogReturns::kStored, [&](const WindowPtr& window) {
      print_table(options->out, [&] { write(window); });
    });
  });
  return command;
}

}  // namespace

void add_window_exports(CLI::App& parent) {
  const auto options = std::make_shared<Options>();
  add_kind(parent, "graph", "One version's graph, as DIMACS", options,
           [](const WindowPtr& window) { export_graph(std::cout, window); });
  CLI::App& correlations =
      add_kind(parent, "correlations", "One version's correlations", options,
               [options](const WindowPtr& window) {
                 export_correlations(std::cout, *window, options->symbols, options->least);
               });
  correlations.parse_complete_callback([options] { options->past.include_every_mover(); });
  correlations.add_option("--among", options->symbols, "Only the pairs among these symbols")
      ->type_name("A,B,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_out_flag(correlations, options->out);
  correlations
      .add_option("--min", options->least,
                  "Only correlations of at least this; in a residual view, in size")
      ->check(CLI::Range(-1.0, 1.0));
}

}  // namespace comove::cli
