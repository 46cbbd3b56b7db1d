#include <algorithm>
#include <filesystem>
#include <memory>
#include <string>

#include "catalog/machine_keys.hpp"
#include "cli/archive_access.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "machines/assignment.hpp"
#include "risk/sender.hpp"
#include "roles/gateway/restore.hpp"
#include "system/folder_disk.hpp"

namespace comove::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string cluster;
  Place place;
  std::string data;
  std::string host;
  bool takes_over = false;
  bool is_drill = false;
};

void restore_log(const Options& options, const Cluster& log, archive::Restorable newest) {
  const NodeSpec& first = *log.with_role(RoleKind::kGateway).front();
  const fs::path folder = fs::path(options.data) / first.name;
  wire::ArchivePlan& plan = *newest.point.mutable_state()->mutable_plan();
  plan.set_url(options.place.url());
  plan.set_region(options.place.region);
  plan.set_is_read_only(!options.takes_over);
  const std::string reach = describe(log.site, newest);
  const fs::path draft = folder.string() + ".new";
  // Added machines, drained ones and substitutes were the old cluster's.
  std::vector<std::string> forgotten{machines::kPrefix};
  if (options.is_drill) forgotten.push_back(risk::kDestinationPrefix);
  fs::remove_all(draft);
  restore_gateway(*open_folder(draft), log, std::move(newest), forgotten);
  fs::rename(draft, folder);
  fmt::print("{}; restored into {}\n", reach, folder.string());
}

void run(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  const auto store = options.place.open();
  std::vector<std::pair<Cluster, archive::Restorable>> wanted;
  for (const Cluster& log : logs_of(cluster)) {
    const auto gateways = log.with_role(RoleKind::kGateway);
    for (const NodeSpec* gateway : gateways) {
      const fs::path folder = fs::path(options.data) / gateway->name;
      if (fs::exists(folder) && !fs::is_empty(folder)) {
        throw Error("{} is not empty; stop its gateway, and move it away", folder.string());
      }
    }
    const std::string& host = gateways.front()->address.host;
    if (options.host.empty() ? !is_loopback(host) : host != options.host) {
      fmt::print("{0}: run this on {1}, with --host {1}\n", name_log(log.site), host);
      continue;
    }
    auto newest = archive::load_newest(*store, archive::folder_of(log.site));
    for (const std::string& site : newest.point.state().plan().sites()) {
      require_site(cluster.sites, site);
    }
    wanted.emplace_back(log, std::move(newest));
  }
  if (wanted.empty()) {
    if (machines::has_node_on(cluster, options.host)) return;
    throw Error("give --host, with a machine that {} lists", options.cluster);
  }
  for (auto& [log, newest] : wanted) restore_log(options, log, std::move(newest));
  fmt::print("Start every machine, with the other gateways empty. Then run `{}`.\n",
             fmt::format("comove gateways found --cluster {}", options.cluster));
}

}  // namespace

void add_restore(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("restore", "Prepare a cluster that goes on from an archive or a backup");
  command.add_option("--cluster", options->cluster, "The new cluster's file")->required();
  options->place.add_to(command, "--from");
  command.add_option("--data", options->data, "The folder that `up` will get")->required();
  command.add_option("--host", options->host, "This machine, as the cluster file names it");
  CLI::Option_group& use = *command.add_option_group("use", "What becomes of the place");
  use.add_flag("--take-over", options->takes_over,
               "It is the new cluster's archive. No other cluster may be using it");
  use.add_flag("--read-only")
      ->description("It is only read, until `archive set` copies it elsewhere");
  use.add_flag("--drill", options->is_drill, "The same, and no alert is sent to a destination");
  use.require_option(1);
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
