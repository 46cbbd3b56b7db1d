#include "monitoring/outlook.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/survival.hpp"

namespace comove {
namespace {

/// The gateways of one log, by name.
struct Attendance {
  std::set<std::string> all;
  std::set<std::string> absent;
  std::set<std::string> ready;
  /// Some gateway says that it has no quorum. Every other state has its remedy in its own row.
  bool waits = false;
  bool has_zones = false;
};

std::map<std::string, Attendance> attendance_by_site(const std::vector<NodeReport>& reports) {
  std::map<std::string, Attendance> logs;
  for (const NodeReport& report : reports) {
    if (report.spec->role != RoleKind::kGateway) continue;
    Attendance& log = logs[report.spec->site];
    if (log.all.insert(report.spec->name).second) log.absent.insert(report.spec->name);
    if (report.answered) log.absent.erase(report.spec->name);
    if (report.status.ready()) log.ready.insert(report.spec->name);
    log.has_zones = log.has_zones || !report.spec->zone.empty();
    log.waits = log.waits || report.status.state() == "no quorum";
  }
  return logs;
}

std::string remedy(const Attendance& log, const std::string& site, std::string_view file) {
  const std::string subject = site.empty() ? "The log" : "The log of site " + site;
  if (log.absent.empty()) {
    return subject + " has all its gateways. If it stays without a leader, they cannot reach " +
           "each other.\n";
  }
  std::string text =
      fmt::format("{} waits until you start {}.\n", subject, fmt::join(log.absent, ", "));
  if (log.absent.size() > log.all.size() / 2) {
    return text + fmt::format(
                      "If they are gone for good, start empty ones in their place and restore the "
                      "log, which may lose acknowledged quotes:\n  {}\n",
                      founding_command(file, site));
  }
  text += "For one that will never run again, and only then:\n";
  for (const std::string& name : log.absent) {
    text += fmt::format("  comove gateways replace {} NEW_HOST --gone --cluster {}\n", name, file);
  }
  return text;
}

/// A gateway that restarts must hear from all the others, or from a majority that has stayed up.
/// Five in zones excuse those that are absent.
std::string restart_warning(const Attendance& log) {
  if (log.has_zones && log.all.size() == 5) return {};
  if (log.absent.empty() || log.ready.size() > log.all.size() / 2 + 1) return {};
  return fmt::format("Without {}, a restart of any of {} would stop their log.\n",
                     fmt::join(log.absent, " and "), fmt::join(log.ready, ", "));
}

Survival survival_of(const Cluster& cluster, const std::vector<NodeReport>& reports,
                     bool gateways_must_be_ready) {
  std::set<const NodeSpec*> down;
  for (const NodeSpec& node : cluster.nodes) {
    if (gateways_must_be_ready || node.role != RoleKind::kGateway) down.insert(&node);
  }
  for (const NodeReport& report : reports) {
    const bool is_gateway = report.spec->role == RoleKind::kGateway;
    if (is_gateway ? report.status.ready() : report.answered) down.erase(report.spec);
  }
  return assess_survival(cluster, [&](const NodeSpec& node) { return !down.contains(&node); });
}

}  // namespace

std::vector<std::string> lacking_roles(const Cluster& cluster,
                                       const std::vector<NodeReport>& reports) {
  return survival_of(cluster, reports, false).lacking;
}

std::string outlook_text(const Cluster& cluster, const std::vector<NodeReport>& reports,
                         std::string_view file) {
  const std::set<std::string> leaderless = leaderless_logs(reports);
  std::string text;
  for (const auto& [site, log] : attendance_by_site(reports)) {
    if (!leaderless.contains(site)) {
      text += restart_warning(log);
    } else if (log.waits) {
      text += remedy(log, site, file);
    }
  }
  if (const std::vector<std::string> roles = lacking_roles(cluster, reports); !roles.empty()) {
    return text + fmt::format("It gives NO RESULTS: it lacks {}.\n", fmt::join(roles, ", "));
  }
  const auto is_elsewhere = [&](const NodeSpec& node) {
    return node.address.host != cluster.nodes.front().address.host;
  };
  if (!leaderless.empty() || std::ranges::none_of(cluster.nodes, is_elsewhere)) return text;
  return text + to_text(survival_of(cluster, reports, true));
}

}  // namespace comove
