#include "cli/cluster_survey.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "machines/assignment.hpp"
#include "runtime/dialer.hpp"
#include "system/system_env.hpp"
#include "users/entries.hpp"

namespace comove::cli {
namespace {

std::vector<NodeReport> ask_everyone(const Cluster& cluster, const std::string& pass) {
  SystemEnv env(cluster.credentials);
  std::vector<NodeReport> reports;
  const auto done = [&](std::vector<NodeReport> answers) {
    reports = std::move(answers);
    env.stop();
  };
  const Survey survey(env, cluster, kLinkPatience, done, pass);
  env.run();
  return reports;
}

/// Only gateways know named tokens. Empty for any other token.
std::string pass_for(Cluster cluster) {
  if (!cluster.hello("status", wire::Hello::STATUS).token().starts_with(users::kTokenMark))
    return {};
  std::erase_if(cluster.nodes,
                [](const NodeSpec& node) { return node.role != RoleKind::kGateway; });
  std::string failure = "most gateways do not answer, so only a token file can be checked";
  for (const NodeReport& report : ask_everyone(cluster, {})) {
    if (!report.pass.empty()) return report.pass;
    if (report.status.state() == "refused") failure = report.status.detail();
  }
  throw Error("{}", failure);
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

}  // namespace

std::vector<NodeReport> survey_cluster(Cluster& cluster) {
  const std::string pass = pass_for(cluster);
  std::vector<NodeReport> reports = ask_everyone(cluster, pass);
  const machines::Assignment assignment = machines::find_assignment(reports);
  const std::vector<NodeSpec> unlisted = find_unlisted(cluster, reports);
  if (!unlisted.empty() || !assignment.nodes().empty()) {
    cluster = machines::with_assigned_nodes(cluster, assignment);
    const auto end = std::ranges::find_if(
        cluster.nodes, [](const NodeSpec& node) { return node.role != RoleKind::kGateway; });
    cluster.nodes.insert(end, unlisted.begin(), unlisted.end());
    reports = ask_everyone(cluster, pass);
    // Beside the file's gateway of its name, only one that leads is worth a row.
    std::erase_if(reports, [&](const NodeReport& report) {
      return !report.status.leader() && report.spec != &cluster.node(report.spec->name);
    });
  }
  std::erase_if(reports, [&](const NodeReport& report) {
    return machines::is_drained(assignment, *report.spec);
  });
  return reports;
}

}  // namespace comove::cli
