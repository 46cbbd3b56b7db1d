#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <map>
#include <memory>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/logs.hpp"
#include "cli/read_flags.hpp"
#include "cli/version_flag.hpp"
#include "client/split_sender.hpp"
#include "cluster/cluster_file.hpp"
#include "files/checks/split_table.hpp"
#include "files/quote_file.hpp"
#include "files/read/time_text.hpp"
#include "market/splits.hpp"
#include "wire/settings.hpp"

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
  const std::set<std::string> real = sites_beside_drill(cluster);
  for (const Site& site : cluster.sites) {
    if (real.contains(site.name)) continue;
    try {
      require_taken(announce_splits(cluster.at_site(site.name), {split}, kSitePatience).front());
    } catch (const Error& error) {
      spdlog::warn("the split counts, but site {} has no copy for a restore of the main log: {}",
                   site.name, error.what());
    }
  }
}

struct Proposal {
  std::string file;
  std::uint32_t step_s = 1;
  ReadOptions read;
};

void propose(Proposal& options) {
  wire::Settings settings = wire::default_settings();
  settings.set_step_s(options.step_s);
  wire::validate(settings);
  fit_to(options.read, settings);
  std::map<std::string, std::string> rows;
  options.read.jumps = JumpRule::kRescale;
  options.read.takes_splits = true;
  options.read.on_jump = [&](const PriceJump& jump) {
    rows[propose_row(jump, options.read)] = fmt::format("{},{}", jump.from.price, jump.to.price);
  };
  open_quote_file(options.file, options.read);
  fmt::print("{},price_before,price_after\n", kSplitHeadings);
  for (const auto& [row, prices] : rows) fmt::print("{},{}\n", row, prices);
  fmt::print(stderr,
             "jumps that no split explains: {}. Their ratios are guesses, so check each, write 1:1 "
             "for a true move, and add any split of under {}. Then give the table to --splits\n",
             rows.size(), kLeastJump);
}

}  // namespace

void add_splits(CLI::App& app) {
  const auto options = std::make_shared<Proposal>();
  CLI::App& command =
      *app.add_subcommand("splits", "Work with tables of splits")
           ->require_subcommand(1)
           ->add_subcommand("propose", "Draft a table from a file's jumps, for review");
  command
      .add_option("file", options->file, "A file, an archive, a folder, or - for standard input")
      ->required();
  command.add_option("--step", options->step_s, "The step that bars are placed for [1]");
  add_read_flags(command, options->read);
  command.callback([options] { propose(*options); });
}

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
