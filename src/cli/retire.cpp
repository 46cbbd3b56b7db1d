#include <fmt/format.h>

#include <memory>
#include <utility>

#include "cli/commands.hpp"
#include "client/feed.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/site.hpp"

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
  Cluster cluster = load_cluster(options.cluster);
  // The line that stands for a site is the main log's, even if the sites share out every name.
  const bool is_site = options.line.starts_with(line_of_site(""));
  if (is_site) cluster.sites.clear();
  Feed(std::move(cluster), line, {}, kPatience).finish();
  fmt::print(
      "Line {} is not waited for until {}.\n", options.line,
      is_site ? "the site is back, with its old log or a new one" : "a producer opens it again");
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
