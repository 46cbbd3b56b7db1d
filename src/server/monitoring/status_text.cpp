#include "monitoring/status_text.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/json.hpp>
#include <cctype>
#include <cmath>
#include <optional>
#include <set>
#include <tuple>

#include "monitoring/outlook.hpp"
#include "monitoring/slow_nodes.hpp"

namespace comove {
namespace {

/// More nodes than this with one role and state share a row.
constexpr std::size_t kMaxAlikeRows = 8;

using Row = std::array<std::string, 7>;
using Reports = std::vector<NodeReport>;

std::int64_t newest_version(const Reports& reports) {
  std::int64_t newest = 0;
  for (const NodeReport& report : reports) newest = std::max(newest, report.status.version());
  return newest;
}

std::optional<std::int64_t> lag_s(const NodeReport& report, std::int64_t newest) {
  if (report.status.version() <= 0) return {};
  return newest - report.status.version();
}

Row node_row(const NodeReport& report, std::int64_t newest) {
  const wire::NodeStatus& status = report.status;
  const auto lag = lag_s(report, newest);
  return {report.spec->name,
          to_string(report.spec->address),
          report.answered ? std::to_string(status.pid()) : "-",
          status.state() + (status.leader() ? ", leader" : ""),
          lag ? std::to_string(status.version()) : "-",
          lag ? fmt::format("{} s", *lag) : "-",
          status.detail()};
}

/// Shows the one that is furthest behind.
Row shared_row(const std::vector<const NodeReport*>& alike, std::int64_t newest) {
  const NodeReport& last = **std::ranges::min_element(
      alike, {}, [](const NodeReport* report) { return report->status.version(); });
  Row row = node_row(last, newest);
  row[6] = fmt::format("such as {}{}{}", row[0], row[6].empty() ? "" : ": ", row[6]);
  row[0] = fmt::format("{} {}s", alike.size(), to_string(last.spec->role));
  row[1] = row[2] = "";
  return row;
}

std::string align(const std::vector<Row>& rows) {
  std::array<std::size_t, std::tuple_size_v<Row>> widths{};
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    std::string line;
    for (std::size_t i = 0; i < row.size(); ++i) line += fmt::format("{:{}}  ", row[i], widths[i]);
    // What a node sent must not steer the terminal.
    std::ranges::replace_if(
        line, [](unsigned char c) { return std::iscntrl(c) != 0; }, ' ');
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

/// A table of the feed lines, after an empty line, or nothing if no gateway tells of any.
std::string line_table(const Reports& reports) {
  std::vector<Row> rows{{"LINE", "LAG", "LATE QUOTES"}};
  std::set<std::string> told;
  // The main log tells of its sites' lines too, and knows how far they are behind its own versions.
  std::vector<NodeReport> main_first = reports;
  std::ranges::stable_partition(main_first,
                                [](const auto& each) { return each.spec->site.empty(); });
  for (const NodeReport& report : main_first) {
    for (const wire::LineReport& line : report.status.lines()) {
      if (!told.insert(line.name()).second) continue;
      rows.push_back({line.name(), fmt::format("{:.3f} s", line.lag_ms() * 1ms / 1.0s),
                      std::to_string(line.late_quotes()),
                      line.silent() ? "silent: it runs, but sends no usable quote" : ""});
    }
  }
  return rows.size() == 1 ? "" : '\n' + align(rows);
}

/// A site's leader knows of its own lines' clocks, and the main log's does not.
std::string wrong_clocks(const Reports& reports) {
  constexpr double kNoticeableSeconds = 0.25;
  std::string text;
  for (const NodeReport& report : reports) {
    for (const wire::LineReport& line : report.status.lines()) {
      const double error = static_cast<double>(line.clock_error_ms()) / 1000;
      if (std::abs(error) < kNoticeableSeconds) continue;
      text += align({{fmt::format("The CLOCK of line {} is {:.1f} s {} the cluster's.", line.name(),
                                  std::abs(error), error > 0 ? "ahead of" : "behind")}});
    }
  }
  return text;
}

std::string verdict(const Reports& reports) {
  const std::set<std::string> logs = leaderless_logs(reports);
  if (const auto views = stalled_views(reports); logs.empty() && !views.empty()) {
    return fmt::format(
        "takes quotes, but gives NO RESULTS for view {}: look at the judges, and at "
        "their way to the gateways",
        fmt::join(views, ", "));
  }
  if (logs.empty() && screens_in(reports) == Screens::kCutOff) {
    return "takes quotes, but screens get NO RESULTS: no publisher reaches most gateways";
  }
  if (logs.empty() && screens_in(reports) == Screens::kStale) {
    return "takes quotes, but screens get NO RESULTS though a feed is connected: look at the "
           "publishers' details, and at what the feed prints";
  }
  if (logs.empty() && screens_in(reports) == Screens::kIdle) {
    return "can take quotes, but screens get no results until a feed sends some";
  }
  if (logs.empty()) return "can take quotes";
  if (std::ranges::any_of(reports, is_unverified_gateway)) {
    return "CANNOT be seen to take quotes, since a gateway's certificate is not accepted here";
  }
  if (logs.contains("")) return "CANNOT take quotes";
  return fmt::format("CANNOT take quotes at {}", fmt::join(logs, ", "));
}

boost::json::array lines_json(const wire::NodeStatus& status) {
  boost::json::array lines;
  for (const wire::LineReport& line : status.lines()) {
    lines.push_back(boost::json::object{{"name", line.name()},
                                        {"lag_ms", line.lag_ms()},
                                        {"late_quotes", line.late_quotes()},
                                        {"clock_error_ms", line.clock_error_ms()},
                                        {"silent", line.silent()}});
  }
  return lines;
}

boost::json::array slow_json(const wire::NodeStatus& status) {
  boost::json::array names;
  for (const SlowCause& cause : slow_causes(status)) {
    if (cause.applies) names.emplace_back(cause.name);
  }
  return names;
}

}  // namespace

std::string status_json(const Reports& reports) {
  const std::int64_t newest = newest_version(reports);
  const auto known = [](bool is_known, const auto& value) {
    return is_known ? boost::json::value(value) : nullptr;
  };
  std::string text;
  for (const NodeReport& report : reports) {
    const wire::NodeStatus& status = report.status;
    const auto lag = lag_s(report, newest);
    text += boost::json::serialize(boost::json::object{
        {"name", report.spec->name},
        {"role", to_string(report.spec->role)},
        {"site", known(!report.spec->site.empty(), report.spec->site)},
        {"zone", known(!report.spec->zone.empty(), report.spec->zone)},
        {"host", report.spec->address.host},
        {"port", report.spec->address.port},
        {"http_port", known(report.spec->http_port != 0, report.spec->http_port)},
        {"metrics_port", known(report.spec->metrics_port != 0, report.spec->metrics_port)},
        {"pid", known(report.answered, status.pid())},
        {"state", status.state()},
        {"ready", status.ready()},
        {"leader", status.leader()},
        {"version", known(lag.has_value(), status.version())},
        {"lag", known(lag.has_value(), lag.value_or(0))},
        {"oldest_format", known(status.oldest_format() != 0, status.oldest_format())},
        {"newest_format", known(status.newest_format() != 0, status.newest_format())},
        {"active_format", known(status.active_format() != 0, status.active_format())},
        {"data", known(report.answered, status.data())},
        {"detail", status.detail()},
        {"loss", known(!status.loss().empty(), status.loss())},
        {"slow", known(status.has_vitals(), slow_json(status))},
        {"lines", known(status.leader(), lines_json(status))},
        {"stalled_views", known(status.leader(), boost::json::array(status.stalled_views().begin(),
                                                                    status.stalled_views().end()))},
    });
    text += '\n';
  }
  return text;
}

std::string status_table(const Reports& reports, bool every_node) {
  const std::int64_t newest = newest_version(reports);
  std::map<std::tuple<RoleKind, std::string, std::string>, std::vector<const NodeReport*>> kinds;
  for (const NodeReport& report : reports) {
    kinds[{report.spec->role, report.spec->site, report.status.state()}].push_back(&report);
  }
  std::vector<Row> rows{{"NODE", "ADDRESS", "PID", "STATE", "VERSION", "LAG", "DETAIL"}};
  for (const NodeReport& report : reports) {
    const auto& alike = kinds.at({report.spec->role, report.spec->site, report.status.state()});
    if (every_node || alike.size() <= kMaxAlikeRows) {
      rows.push_back(node_row(report, newest));
    } else if (&report == alike.front()) {
      rows.push_back(shared_row(alike, newest));
    }
  }
  const auto is_ready = [](const NodeReport& report) { return report.status.ready(); };
  return fmt::format("{}\nThe cluster {}. Of {} nodes, {} answered and {} are ready.\n",
                     align(rows) + line_table(reports) + wrong_clocks(reports), verdict(reports),
                     reports.size(), std::ranges::count(reports, true, &NodeReport::answered),
                     std::ranges::count_if(reports, is_ready));
}

}  // namespace comove
