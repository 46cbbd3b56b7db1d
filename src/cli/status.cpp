#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "monitoring/outlook.hpp"
#include "monitoring/status_text.hpp"
#include "runtime/dialer.hpp"
#include "system/system_env.hpp"
#include "users/entries.hpp"

namespace comove::cli {
namespace {

constexpr Duration kRetryPause = 100ms;

struct Options {
  std::string cluster;
  bool json = false;
  bool all = false;
  double wait_s = 0;
  std::string expect = "results";
};

bool is_as_expected(const Cluster& cluster, const std::vector<NodeReport>& reports,
                    std::string_view expect) {
  if (!can_take_quotes(reports)) return false;
  if (expect == "quotes") return true;
  return stalled_views(reports).empty() && lacking_roles(cluster, reports).empty() &&
         std::ranges::all_of(reports, [&](const NodeReport& report) {
           return expect == "results" || (expect == "up" ? report.answered : report.status.ready());
         });
}

std::vector<NodeReport> ask_everyone(const Cluster& cluster) {
  SystemEnv env(cluster.credentials);
  std::vector<NodeReport> reports;
  const Survey survey(env, cluster, kLinkPatience, [&](std::vector<NodeReport> answers) {
    reports = std::move(answers);
    env.stop();
  });
  env.run();
  return reports;
}

/// The gateways that were added to a log after this file was written. If none of the file's
/// leads, also those that are still where the file no longer has them.
std::vector<NodeSpec> find_unlisted(const Cluster& cluster,
                                    const std::vector<NodeReport>& reports) {
  std::vector<NodeSpec> found;
  const std::set<std::string> leaderless = leaderless_logs(reports);
  for (const NodeReport& report : reports) {
    for (const wire::Seat& seat : report.status.roster().seats()) {
      const auto has = [&](const auto& nodes) {
        return leaderless.contains(report.spec->site)
                   ? std::ranges::count(nodes, address_of(seat), &NodeSpec::address) > 0
                   : std::ranges::count(nodes, seat.name(), &NodeSpec::name) > 0;
      };
      if (has(cluster.nodes) || has(found)) continue;
      found.push_back(
          {.name = seat.name(), .address = address_of(seat), .site = report.spec->site});
    }
  }
  return found;
}

void run(const Options& options) {
  const auto deadline = std::chrono::steady_clock::now() + options.wait_s * 1s;
  const auto may_retry = [&] {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kRetryPause);
    return true;
  };
  // An `up` that has only just been started has yet to write the file, or to change its ports.
  while (!std::filesystem::exists(options.cluster) && may_retry()) continue;
  Cluster cluster;
  std::vector<NodeReport> reports;
  do {
    cluster = load_cluster(options.cluster);
    if (cluster.hello("status", wire::Hello::STATUS).token().starts_with(users::kTokenMark)) {
      throw Error("status needs one of the cluster's token files: most nodes know no named token");
    }
    reports = ask_everyone(cluster);
    if (const std::vector<NodeSpec> unlisted = find_unlisted(cluster, reports); !unlisted.empty()) {
      const auto end = std::ranges::find_if(
          cluster.nodes, [](const NodeSpec& node) { return node.role != RoleKind::kGateway; });
      cluster.nodes.insert(end, unlisted.begin(), unlisted.end());
      reports = ask_everyone(cluster);
      // Beside the file's gateway of its name, only one that leads is worth a row.
      std::erase_if(reports, [&](const NodeReport& report) {
        return !report.status.leader() && report.spec != &cluster.node(report.spec->name);
      });
    }
  } while (!is_as_expected(cluster, reports, options.expect) && may_retry());

  fmt::print("{}", options.json ? status_json(reports) : status_table(reports, options.all));
  if (!options.json) fmt::print("{}", outlook_text(cluster, reports, options.cluster));
  if (!is_as_expected(cluster, reports, options.expect)) throw CLI::RuntimeError(1);
}

}  // namespace

void add_status(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show every node; exit 0 if the cluster takes quotes and gives results");
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.add_flag("--json", options->json, "One JSON object a node");
  command.add_flag("--all", options->all, "A row for each node, however many are alike");
  command.add_option("--wait", options->wait_s, "Keep asking for up to this many seconds")
      ->check(CLI::Range(0.0, 86'400.0));
  command
      .add_option("--expect", options->expect,
                  "Require only quotes, or also that every node is up, or ready")
      ->check(CLI::IsMember({"quotes", "results", "up", "ready"}));
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
