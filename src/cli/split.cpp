#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <memory>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/version_flag.hpp"
#include "client/split_sender.hpp"
#include "cluster/cluster_file.hpp"
#include "files/time_text.hpp"
#include "market/splits.hpp"

namespace comove::cli {
namespace {

constexpr Duration kSitePatience = 10s;

struct Options {
  std::string cluster;
  std::string symbol;
  std::string ratio;
  std::int64_t at = 0;
};

void require_taken(const wire::SplitReceipt& receipt) {
  if (!receipt.refusal().empty()) throw Error("{}", receipt.refusal());
}

/// Returns its stamp. Each request names the one that it replaces, so that it is void if it arrives
/// after this command has been ended and another given.
std::int64_t state(const Cluster& cluster, wire::Split split) {
  split.set_stated_ns(kBeforeAnyStamp);
  while (true) {
    const wire::SplitReceipt receipt = announce_splits(cluster, {split}).front();
    if (receipt.refusal().empty() || receipt.stated_ns() <= split.stated_ns()) {
      require_taken(receipt);
      return receipt.stated_ns();
    }
    split.set_stated_ns(receipt.stated_ns());
  }
}

void run(const Options& options) {
  using std::chrono::floor;
  const Version at = to_version(options.at);
  if (at < floor<std::chrono::seconds>(kEarliestRealTime) ||
      at >= floor<std::chrono::seconds>(kEndOfRealTime)) {
    throw Error(
        "--at must be a Unix second or a time from 1971 to 2099, such as 2024-06-10T00:00Z");
  }
  wire::Split split = to_wire(parse_split(options.symbol, to_version(options.at), options.ratio));
  split.set_replaces(true);
  const Cluster cluster = load_cluster(options.cluster);
  split.set_stated_ns(state(cluster, split));
  fmt::print("The log has {}.\n", to_string(split));
  // A site keeps its quotes when the main log is restored, so it must keep their splits too.
  for (const Site& site : cluster.sites) {
    try {
      require_taken(announce_splits(cluster.at_site(site.name), {split}, kSitePatience).front());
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
      ->transform(second_or_time());
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
