#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "cli/cluster_survey.hpp"
#include "cli/commands.hpp"
#include "cli/logs.hpp"
#include "cluster/cluster_file.hpp"
#include "monitoring/outlook.hpp"
#include "monitoring/status_text.hpp"
#include "monitoring/upgrade_state.hpp"

namespace comove::cli {
namespace {

constexpr Duration kRetryPause = 100ms;

struct Options {
  std::string cluster;
  bool json = false;
  bool all = false;
  double wait_s = 0;
  std::string expect;
};

bool is_as_expected(const Cluster& cluster, const std::vector<NodeReport>& reports,
                    std::string_view expect) {
  if (!can_take_quotes(reports)) return false;
  if (expect == "quotes") return true;
  const Screens screens = screens_in(reports);
  if (screens == Screens::kCutOff || !stalled_views(reports).empty() ||
      !lacking_roles(cluster, reports).empty()) {
    return false;
  }
  if (expect == "up") return std::ranges::all_of(reports, &NodeReport::answered);
  if (!alert_trouble(reports).empty()) return false;
  // A user's deleted book must not stop a rolling restart.
  if (expect == "ready") return are_all_ready(reports);
  if (!lost_entries(reports).empty()) return false;
  if (expect == "due" && screens == Screens::kIdle) return true;
  return screens == Screens::kResults && stopped_rules(reports).empty();
}

/// Whoever waits for a start, or has a new log, has yet to start the feed.
std::string_view expectation(const Options& options, const std::vector<NodeReport>& reports) {
  if (!options.expect.empty()) return options.expect;
  const auto has_version = [](const NodeReport& report) { return report.status.version() != 0; };
  return options.wait_s > 0 || std::ranges::none_of(reports, has_version) ? "due" : "results";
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
    reports = survey_cluster(cluster);
  } while (!is_as_expected(cluster, reports, expectation(options, reports)) && may_retry());

  fmt::print("{}", options.json ? status_json(reports) : status_table(reports, options.all));
  const std::string unlisted = describe_unlisted(cluster, reports);
  if (!options.json) {
    fmt::print("{}{}", unlisted.empty() ? UpgradeState(reports).text(options.cluster) : "",
               outlook_text(cluster, reports, options.cluster));
  }
  if (!unlisted.empty()) spdlog::warn("this is not the whole cluster: {}", unlisted);
  if (!is_as_expected(cluster, reports, expectation(options, reports))) throw CLI::RuntimeError(1);
}

}  // namespace

void add_status(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show every node; exit 0 if screens get results and no rule is stopped");
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.add_flag("--json", options->json, "One JSON object a node");
  command.add_flag("--all", options->all, "A row for each node, however many are alike");
  command.add_option("--wait", options->wait_s, "Keep asking for up to this many seconds")
      ->check(CLI::Range(0.0, 86'400.0));
  command
      .add_option("--expect", options->expect,
                  "What to require [results; with --wait or a new log, those that are due]")
      ->check(CLI::IsMember({"quotes", "due", "results", "up", "ready"}));
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
