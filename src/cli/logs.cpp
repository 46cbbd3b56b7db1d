#include "cli/logs.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "cli/cluster_survey.hpp"
#include "client/blocking.hpp"
#include "client/seat_survey.hpp"

namespace comove::cli {

std::vector<Cluster> logs_of(const Cluster& cluster) {
  std::vector<Cluster> logs{cluster};
  for (const Site& site : cluster.sites) logs.push_back(cluster.at_site(site.name));
  return logs;
}

std::string name_log(const std::string& site) { return site.empty() ? "main log" : "site " + site; }

std::string describe_unlisted(const Cluster& cluster,
                              const google::protobuf::RepeatedPtrField<std::string>& sites) {
  std::vector<std::string> unlisted;
  for (const std::string& site : sites) {
    if (std::ranges::count(cluster.sites, site, &Site::name) == 0) unlisted.push_back(site);
  }
  if (unlisted.empty()) return {};
  return fmt::format(
      "the cluster file lacks site {}. Use the file that `comove sites add` wrote, or for a site "
      "that will never be back run `comove retire {} --gone`",
      fmt::join(unlisted, " and site "), line_of_site(unlisted.front()));
}

std::string describe_unlisted(const Cluster& cluster, const std::vector<NodeReport>& reports) {
  const auto leader = std::ranges::find_if(reports, [](const NodeReport& report) {
    return report.status.leader() && report.spec->site.empty();
  });
  return leader == reports.end() ? "" : describe_unlisted(cluster, leader->status.sites());
}

std::vector<Cluster> live_logs(const Cluster& cluster, const wire::Summary& main) {
  if (const std::string lack = describe_unlisted(cluster, main.sites()); !lack.empty()) {
    throw Error("{}", lack);
  }
  std::vector<Cluster> logs = logs_of(cluster);
  std::erase_if(logs, [&](const Cluster& log) {
    return std::ranges::count(main.gone_sites(), log.site) != 0;
  });
  return logs;
}

std::vector<Cluster> live_logs(SystemEnv& env, const Cluster& cluster) {
  Archive main(env, cluster, "sites");
  std::vector<Cluster> logs = live_logs(cluster, read_summary(env, main));
  const std::set<std::string> real = sites_beside_drill(cluster);
  std::erase_if(logs, [&](const Cluster& log) { return real.contains(log.site); });
  return logs;
}

std::set<std::string> sites_beside_drill(Cluster cluster) {
  std::set<std::string> real;
  if (cluster.sites.empty()) return real;
  std::erase_if(cluster.nodes, [](const NodeSpec& node) {
    return node.role != RoleKind::kGateway || !node.site.empty();
  });
  std::set<std::string> linked;
  bool is_drill = false;
  for (const NodeReport& report : survey_cluster(cluster)) {
    is_drill = is_drill || report.status.roster().lineage().restore().is_drill();
    linked.insert(report.status.sites().begin(), report.status.sites().end());
  }
  for (const Site& site : cluster.sites) {
    if (!is_drill || linked.contains(site.name)) continue;
    spdlog::warn("site {} is left alone: the main log is a drill, and has not heard it", site.name);
    real.insert(site.name);
  }
  return real;
}

wire::Lineage read_lineage(SystemEnv& env, const Cluster& log) {
  const std::vector<Address> gateways = log.addresses(RoleKind::kGateway);
  const SeatSurvey survey = survey_seats(env, log, {gateways.begin(), gateways.end()});
  return (survey.leader() != nullptr ? survey.leader()->roster() : survey.roster()).lineage();
}

std::vector<std::string> read_lines(SystemEnv& env, const Cluster& log, Duration patience) {
  Archive archive(env, log, "lines", patience);
  std::vector<std::string> lines;
  await_query(env, [&](Archive::Done done) {
    return archive.lines([&](std::string& line) { lines.push_back(line); }, std::move(done));
  });
  return lines;
}

}  // namespace comove::cli
