#include "cli/revocation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <system_error>
#include <utility>

#include "cli/publishers.hpp"
#include "monitoring/survey.hpp"
#include "users/registry.hpp"

namespace comove::cli {
namespace {

constexpr Duration kPause = 50ms;

std::vector<NodeReport> show(SystemEnv& env, const Cluster& cluster, const std::string& pass) {
  std::optional<std::vector<NodeReport>> reports;
  const Survey survey(
      env, cluster, users::Registry::kLeaseLength,
      [&](std::vector<NodeReport> all) {
        reports = std::move(all);
        env.stop();
      },
      pass);
  env.run();
  return std::move(reports).value();
}

bool refuses(const NodeReport& report) {
  return report.status.state() == "refused" &&
         report.status.detail().ends_with(refusal_of(users::Action::kAskStatus));
}

/// A publisher knows users only at its HTTP port.
bool refuses_screens(const Cluster& cluster, const NodeSpec& publisher, const std::string& ticket) {
  Cluster alone = cluster;
  alone.nodes = {publisher};
  const Publishers::Answer answer = Publishers(alone).ask_once(
      {.path = "/v1/destinations", .headers = {{"Authorization", "Bearer " + ticket}}});
  return answer.status == 401;
}

/// Such a node is not waited for. It may be stopped, or run behind a firewall that rejects us.
bool is_unreachable(const NodeReport& report) {
  return report.status.state() == "down" &&
         report.status.detail().ends_with(std::generic_category().message(ECONNREFUSED));
}

}  // namespace

std::vector<std::string> find_unaware_nodes(SystemEnv& env, const Cluster& cluster,
                                            const users::Caller& ended, UnixNanos now) {
  Cluster unaware = cluster;
  std::erase_if(unaware.nodes, [](const NodeSpec& node) {
    return node.role != RoleKind::kGateway && node.role != RoleKind::kPublisher;
  });
  const users::Keyring keys(cluster);
  const std::string ticket = keys.ticket(ended);
  Cluster refusing = unaware;
  refusing.nodes.clear();
  std::vector<std::string> names;
  for (const Instant end = env.now() + 2 * users::Registry::kLeaseLength;;) {
    std::vector<NodeSpec> rest;
    for (const NodeReport& report : show(env, unaware, ticket)) {
      const NodeSpec& node = *report.spec;
      const bool has_heard =
          node.role == RoleKind::kGateway
              ? refuses(report)
              : report.status.state() == "refused" && refuses_screens(cluster, node, ticket);
      if (is_unreachable(report)) {
        names.push_back(node.name);
      } else {
        (has_heard ? refusing.nodes : rest).push_back(node);
      }
    }
    unaware.nodes = std::move(rest);
    if (unaware.nodes.empty() || env.now() > end) break;
    const Handle pause = env.after(kPause, [&] { env.stop(); });
    env.run();
  }
  for (const NodeSpec& node : unaware.nodes) names.push_back(node.name);
  if (refusing.nodes.empty()) return names;
  // A refusal says nothing if our token files differ from the node's, so that it takes no ticket.
  for (const NodeReport& report : show(env, refusing, keys.status_pass(ended, now))) {
    if (refuses(report)) names.push_back(report.spec->name);
    for (const std::string& site : report.status.sites()) {
      const std::string name = fmt::format("site {} (which the cluster file lacks)", site);
      const bool is_listed = std::ranges::count(cluster.sites, site, &Site::name) > 0;
      if (!is_listed && std::ranges::count(names, name) == 0) names.push_back(name);
    }
  }
  return names;
}

}  // namespace comove::cli
