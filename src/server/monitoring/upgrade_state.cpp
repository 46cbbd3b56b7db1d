#include "monitoring/upgrade_state.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <span>

namespace comove {
namespace {

constexpr std::size_t kMaxNames = 30;

std::string some_of(std::span<const std::string> names) {
  if (names.size() <= kMaxNames) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.first(kMaxNames), ", "),
                     names.size() - kMaxNames);
}

}  // namespace

UpgradeState::UpgradeState(const std::vector<NodeReport>& reports, std::uint32_t least)
    : goal(least) {
  std::map<std::string, std::uint32_t> logs;
  for (const NodeReport& report : reports) {
    goal = std::max(goal, report.status.newest_format());
    if (report.status.active_format() == 0) continue;
    std::uint32_t& format = logs[report.spec->site];
    format = std::max(format, report.status.active_format());
  }
  active = logs[""];
  for (const auto& [site, format] : logs) {
    if (format < active) sites_behind.push_back(site);
  }
  for (const NodeReport& report : reports) {
    if (report.status.newest_format() >= goal) continue;
    (report.answered ? older_nodes : absent_nodes).push_back(report.spec->name);
  }
}

std::string UpgradeState::obstacle() const {
  std::vector<std::string> parts;
  if (!older_nodes.empty()) {
    parts.push_back(fmt::format("{} cannot speak format {}", some_of(older_nodes), goal));
  }
  if (!absent_nodes.empty()) parts.push_back(some_of(absent_nodes) + " did not answer");
  return fmt::format("{}", fmt::join(parts, ", and "));
}

std::string UpgradeState::text(std::string_view file) const {
  if (active == 0) return {};
  const std::string start = fmt::format("The log is in format {}.", active);
  if (active < goal && !obstacle().empty()) {
    return fmt::format(
        "{} An upgrade is under way, and any machine can still go back: {}.\n"
        "Start those with the newer release, one machine at a time.\n",
        start, obstacle());
  }
  if (active < goal) {
    return fmt::format(
        "{} Every node speaks format {}, and can go back until you run:\n"
        "  comove upgrade finish --cluster {}\n",
        start, goal, file);
  }
  if (!older_nodes.empty()) {
    return fmt::format("{} Start {} with the newer release.\n", start, some_of(older_nodes));
  }
  if (sites_behind.empty()) return start + "\n";
  return fmt::format("{} These sites follow once they are linked to it: {}.\n", start,
                     some_of(sites_behind));
}

}  // namespace comove
