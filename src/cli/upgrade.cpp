#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <thread>

#include "base/error.hpp"
#include "cli/cluster_survey.hpp"
#include "cli/commands.hpp"
#include "cli/logs.hpp"
#include "client/seat_survey.hpp"
#include "cluster/cluster_file.hpp"
#include "monitoring/upgrade_state.hpp"

namespace comove::cli {
namespace {

/// Enough for an election, and for the links of a stopped node to close.
constexpr Duration kPatience = 10s;

struct Options {
  std::string cluster;
  std::vector<std::string> without;
};

/// Repeats `attempt` until it returns no obstacle. Throws Error with one that lasts.
void insist(const std::function<std::string()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  for (std::string obstacle = attempt(); !obstacle.empty(); obstacle = attempt()) {
    if (std::chrono::steady_clock::now() > deadline) throw Error("{}", obstacle);
    std::this_thread::sleep_for(100ms);
  }
}

UpgradeState look_at(const std::vector<Cluster>& logs, const Options& options) {
  Cluster cluster = logs.front();
  std::vector<NodeReport> reports = survey_cluster(cluster);
  std::erase_if(reports, [&](const NodeReport& report) {
    return std::ranges::count(logs, report.spec->site, &Cluster::site) == 0;
  });
  for (const std::string& name : options.without) {
    const NodeSpec* spec = &cluster.node(name);
    std::erase_if(reports, [&](const auto& it) { return it.spec == spec && !it.answered; });
  }
  return UpgradeState(reports, cluster.formats.newest);
}

void activate(const Cluster& cluster) {
  SystemEnv env(cluster.credentials);
  const std::vector<Address> gateways = cluster.addresses(RoleKind::kGateway);
  wire::SeatRequest request;
  request.set_format(cluster.formats.newest);
  insist([&]() -> std::string {
    const SeatSurvey survey =
        survey_seats(env, cluster, {gateways.begin(), gateways.end()}, request);
    if (!survey.refusal.empty()) throw Error("{}", survey.refusal);
    const wire::SeatReport* leader = survey.leader();
    if (leader != nullptr && leader->active_format() >= request.format()) return {};
    if (leader != nullptr && !leader->obstacle().empty()) return leader->obstacle();
    return "the gateways did not confirm this; `comove status` shows whether it was done";
  });
}

void finish(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  const std::vector<Cluster> logs = [&] {
    SystemEnv env(cluster.credentials);
    return live_logs(env, cluster);
  }();
  const UpgradeState state = look_at(logs, options);
  if (state.goal > cluster.formats.newest) {
    throw Error("some nodes speak format {}, and this program does not: run the newer one",
                state.goal);
  }
  if (state.active < state.goal) {
    if (const std::string obstacle = state.obstacle(); !obstacle.empty()) {
      throw Error("{}. Start those with the newer release{}", obstacle,
                  state.absent_nodes.empty() ? "" : ", or name any that stay down in --without");
    }
    activate(cluster);
  }
  insist([&]() -> std::string {
    const std::vector<std::string> sites = look_at(logs, options).sites_behind;
    if (sites.empty()) return {};
    return fmt::format("the main log is in format {}, and these sites follow once linked to it: {}",
                       state.goal, fmt::join(sites, ", "));
  });
  fmt::print("The cluster is in format {}.\n", state.goal);
}

}  // namespace

void add_upgrade(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& parent = *app.add_subcommand("upgrade", "Finish a rolling upgrade");
  parent.require_subcommand(1);
  CLI::App& command = *parent.add_subcommand(
      "finish", "Go on in this release's format. No machine can go back afterwards");
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command
      .add_option("--without", options->without,
                  "Nodes that are down, and will get the newer release before they return")
      ->delimiter(',');
  command.callback([options] { finish(*options); });
}

}  // namespace comove::cli
