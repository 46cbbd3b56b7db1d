#include <fmt/format.h>

#include <memory>

#include "cli/commands.hpp"
#include "client/feed.hpp"
#include "cluster/cluster_file.hpp"

namespace comove::cli {
namespace {

constexpr Duration kPatience = 10s;

struct Options {
  std::string cluster;
  std::string line;
};

void run(const Options& options) {
  // As history, the new run sends no heartbeat, so it passes no version.
  const FeedOptions line{.line = options.line, .history = true, .existing = true};
  Feed(load_cluster(options.cluster), line, {}, kPatience).finish();
  fmt::print("Line {} is not waited for until a producer opens it again.\n", options.line);
}

}  // namespace

void add_retire(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("retire", "End a feed line whose producer is gone");
  command.add_option("line", options->line, "The line; a producer that still has it is fenced")
      ->required();
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
