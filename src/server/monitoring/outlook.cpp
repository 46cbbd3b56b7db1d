#include "monitoring/outlook.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "cluster/survival.hpp"
#include "monitoring/slow_nodes.hpp"

namespace comove {
namespace {

/// The gateways of one log, by name.
struct Attendance {
  std::set<std::string> all;
  std::set<std::string> absent;
  /// Those of the absent whose certificates were not accepted.
  std::set<std::string> unverified;
  /// Those that answered.
  std::map<std::string, const NodeReport*> present;
  /// Those that answered, but whose seats the log has given to others, or to nobody yet.
  std::set<std::string> seatless;
  /// As the leader has them, or else the file, which may list gateways that have no seat yet.
  std::set<std::string> voters;
  /// Some gateway says that it has no quorum. Every other state has its remedy in its own row.
  bool waits = false;

  bool misses(const std::string& hearer, const std::string& speaker) const {
    const auto found = present.find(hearer);
    return found != present.end() &&
           std::ranges::count(found->second->status.unheard(), speaker) > 0;
  }
  bool are_linked(const std::string& a, const std::string& b) const {
    return !misses(a, b) && !misses(b, a);
  }
};

using Logs = std::map<std::string, Attendance>;

Logs attendance_by_site(const std::vector<NodeReport>& reports) {
  Logs logs;
  for (const NodeReport& report : reports) {
    if (report.spec->role != RoleKind::kGateway) continue;
    Attendance& log = logs[report.spec->site];
    if (log.all.insert(report.spec->name).second) log.absent.insert(report.spec->name);
    if (report.answered) log.absent.erase(report.spec->name);
    if (is_unverified_gateway(report)) log.unverified.insert(report.spec->name);
    if (report.answered) log.present.try_emplace(report.spec->name, &report);
    if (report.status.leader()) {
      log.present[report.spec->name] = &report;
      log.voters.insert(report.status.voters().begin(), report.status.voters().end());
    }
    if (report.status.state() == "no seat") log.seatless.insert(report.spec->name);
    log.waits = log.waits || report.status.state() == "no quorum";
  }
  for (auto& [site, log] : logs) {
    if (log.voters.empty()) log.voters = log.all;
  }
  return logs;
}

/// `logs` outlives the result.
Electorate electorate_of(const Logs& logs) {
  return {.votes =
              [&logs](const NodeSpec& node) {
                return !logs.contains(node.site) || logs.at(node.site).voters.contains(node.name);
              },
          .are_linked =
              [&logs](const NodeSpec& a, const NodeSpec& b) {
                return !logs.contains(a.site) || logs.at(a.site).are_linked(a.name, b.name);
              }};
}

std::string remedy(const Attendance& log, const std::string& site, std::string_view file) {
  const std::string subject = site.empty() ? "The log" : "The log of site " + site;
  if (!log.unverified.empty()) {
    return fmt::format(
        "{} waits, and the certificate of {} is not accepted here. Renew it, or check the "
        "authority and the clocks.\n",
        subject, fmt::join(log.unverified, ", "));
  }
  if (log.seatless.size() > log.all.size() / 2) {
    return fmt::format(
        "{} has no seat for {}, and waits for its own gateways.\nIf they are gone for good, "
        "restore "
        "the log, which may lose acknowledged quotes:\n  {}\n",
        subject, fmt::join(log.seatless, ", "), founding_command(file, site));
  }
  if (log.absent.empty() && !log.seatless.empty()) {
    return fmt::format("{} has no seat for {}. `comove gateways list` shows whom it waits for.\n",
                       subject, fmt::join(log.seatless, ", "));
  }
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
  for (const auto& [name, report] : log.present) {
    if (report->status.state() != "disk error") continue;
    text += fmt::format("It may be enough to mend the disk error that {} shows.\n", name);
  }
  text += "For one that will never run again, and only then:\n";
  for (const std::string& name : log.absent) {
    text += fmt::format("  comove gateways replace {} NEW_HOST --gone --cluster {}\n", name, file);
  }
  return text;
}

/// Those that a gateway would have to hear after a restart, if no leader were left, and would not.
std::set<std::string> awaited_by(const Attendance& log, const NodeReport& gateway) {
  std::set<std::string> names(gateway.status.unheard().begin(), gateway.status.unheard().end());
  for (const std::string& name : log.all) {
    const bool is_down = log.absent.contains(name) && log.voters.contains(name);
    if (is_down || log.misses(name, gateway.spec->name)) names.insert(name);
  }
  for (const std::string& name : gateway.status.excused()) names.erase(name);
  return names;
}

std::string restart_warning(const Attendance& log, const Electorate& electorate) {
  std::vector<const NodeSpec*> ready;
  for (const auto& [name, report] : log.present) {
    if (report->status.ready()) ready.push_back(report->spec);
  }
  std::set<std::string> needed;
  std::set<std::string> awaited;
  for (const NodeSpec* gateway : ready) {
    std::vector<const NodeSpec*> others = ready;
    std::erase(others, gateway);
    std::set<std::string> names = awaited_by(log, *log.present.at(gateway->name));
    if (names.empty() || electorate.can_elect(others, log.voters.size())) continue;
    needed.insert(gateway->name);
    awaited.merge(names);
  }
  if (needed.empty()) return {};
  return fmt::format("Without {}, a restart of any of {} would stop their log.\n",
                     fmt::join(awaited, " and "), fmt::join(needed, ", "));
}

Survival survival_of(const Cluster& cluster, const std::vector<NodeReport>& reports,
                     bool gateways_must_be_ready) {
  std::set<const NodeSpec*> down;
  for (const NodeSpec& node : cluster.nodes) {
    if (gateways_must_be_ready || node.role != RoleKind::kGateway) down.insert(&node);
  }
  MachineOfHost machines;
  for (const NodeReport& report : reports) {
    const std::string& machine = report.status.machine();
    if (!machine.empty()) machines[report.spec->address.host] = machine;
    const bool is_gateway = report.spec->role == RoleKind::kGateway;
    if (is_gateway ? report.status.ready() : report.answered) down.erase(report.spec);
  }
  const Logs logs = attendance_by_site(reports);
  const auto is_up = [&](const NodeSpec& node) { return !down.contains(&node); };
  return assess_survival(cluster, is_up, electorate_of(logs), machines);
}

}  // namespace

bool is_unverified_gateway(const NodeReport& report) {
  return report.spec->role == RoleKind::kGateway && !report.answered &&
         report.status.detail().find("certificate verify failed") != std::string::npos;
}

std::vector<std::string> lacking_roles(const Cluster& cluster,
                                       const std::vector<NodeReport>& reports) {
  return survival_of(cluster, reports, false).lacking;
}

std::string alert_trouble(const std::vector<NodeReport>& reports) {
  // A publisher that is cut off does not hear the one that checks the rules.
  const auto found = std::ranges::find_if(reports, [](const NodeReport& report) {
    return report.status.ready() && !report.status.alert_trouble().empty();
  });
  return found != reports.end() ? found->status.alert_trouble() : "";
}

std::string lost_entries(const std::vector<NodeReport>& reports) {
  const auto found = std::ranges::find_if(
      reports, [](const NodeReport& report) { return !report.status.loss().empty(); });
  if (found == reports.end()) return {};
  return fmt::format("{}: {}", found->status.name(), found->status.loss());
}

std::string stopped_rules(const std::vector<NodeReport>& reports) {
  // Each publisher tells of its own, as in "3 (stale), 1 (no such book)".
  std::map<std::string, int> by_reason;
  for (const NodeReport& report : reports) {
    std::istringstream text(report.status.follows_log() ? report.status.stopped_rules() : "");
    std::string reason;
    for (int rules = 0; text >> rules && std::getline(text, reason, ',');)
      by_reason[reason] += rules;
  }
  std::string text;
  for (const auto& [reason, rules] : by_reason) {
    text += fmt::format("{}{}{}", text.empty() ? "" : ", ", rules, reason);
  }
  return text;
}

bool are_all_ready(const std::vector<NodeReport>& reports) {
  const bool is_quiet = std::ranges::any_of(reports, [](const NodeReport& each) {
    return each.spec->site.empty() && each.status.is_quiet();
  });
  return std::ranges::all_of(reports, [&](const NodeReport& each) {
    return each.status.ready() || (is_quiet && each.status.follows_log());
  });
}

std::string outlook_text(const Cluster& cluster, const std::vector<NodeReport>& reports,
                         std::string_view file) {
  const std::set<std::string> leaderless = leaderless_logs(reports);
  std::string text = slow_nodes_text(reports);
  const Logs logs = attendance_by_site(reports);
  for (const auto& [site, log] : logs) {
    if (!leaderless.contains(site)) {
      text += restart_warning(log, electorate_of(logs));
    } else if (log.waits) {
      text += remedy(log, site, file);
    }
  }
  if (const std::string loss = lost_entries(reports); !loss.empty()) {
    text += fmt::format("Confirmed data is LOST, says {}.\n", loss);
  }
  if (const std::string trouble = alert_trouble(reports); !trouble.empty()) {
    text += fmt::format("ALERTS are missed: {}.\n", trouble);
  }
  if (const std::string stopped = stopped_rules(reports); !stopped.empty()) {
    text += fmt::format("RULES are stopped, and their owners have been told: {}.\n", stopped);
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
