#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <memory>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/version_flag.hpp"
#include "client/split_sender.hpp"
#include "cluster/cluster_file.hpp"
#include "market/splits.hpp"

namespace comove::cli {
namespace {

constexpr Duration kSitePatience = 10s;
/// Nanoseconds reach no further.
constexpr std::int64_t kLastSecond = 9'000'000'000;

struct Options {
  std::string cluster;
  std::string symbol;
  std::string ratio;
  std::int64_t at = 0;
};

wire::SplitReceipt announce(const Cluster& log, const wire::Split& split, auto... patience) {
  wire::SplitReceipt receipt = announce_splits(log, {split}, patience...).front();
  if (!receipt.refusal().empty()) throw Error("{}", receipt.refusal());
  return receipt;
}

void run(const Options& options) {
  wire::Split split = to_wire(parse_split(options.symbol, to_version(options.at), options.ratio));
  split.set_replaces(true);
  const Cluster cluster = load_cluster(options.cluster);
  split.set_stated_ns(announce(cluster, split).stated_ns());
  fmt::print("The log has {}.\n", to_string(split));
  // A site keeps its quotes when the main log is restored, so it must keep their splits too.
  for (const Site& site : cluster.sites) {
    try {
      announce(cluster.at_site(site.name), split, kSitePatience);
    } catch (const Error& error) {
      spdlog::warn("the split counts, but site {} has no copy for a restore of the main log: {}",
                   site.name, error.what());
    }
  }
}

}  // namespace

void add_split(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("split", "Announce a split, so that it is not a move");
  command.add_option("symbol", options->symbol, "The symbol, as its quotes spell it")->required();
  command.add_option("ratio", options->ratio, "New shares and old, as 4:1; 1:1 withdraws a split")
      ->required();
  command.add_option("--at", options->at, "Prices stamped from this time on are of the new shares")
      ->required()
      ->transform(second_or_time())
      ->check(CLI::Range(std::int64_t{1}, kLastSecond));
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
