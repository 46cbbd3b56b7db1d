#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/logs.hpp"
#include "client/feed.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/sites/line_owners.hpp"

namespace comove::cli {
namespace {

constexpr Duration kPatience = 10s;

struct Options {
  std::string cluster;
  std::string line;
  bool gone = false;
  std::optional<std::string> cursor;
};

bool is_site(const std::string& line) { return line.starts_with(line_of_site("")); }

/// Ends the line in that log, and returns the time that its quotes had reached.
UnixNanos end_line(Cluster cluster, const std::string& site, const std::string& name,
                   const std::optional<std::string>& cursor) {
  // Ending a line takes its name for life, which only the log that should have it may do.
  const bool is_elsewhere = site != site_of(cluster.sites, name) && !is_site(name);
  for (Site& each : cluster.sites) each.lines.assign(each.name == site ? 1 : 0, name);
  // As history, the new run sends no heartbeat, so it passes no version.
  // A new cursor ends the refusal only as it is stored, in case this is interrupted.
  using enum FeedOptions::IfVoid;
  Feed feed(std::move(cluster),
            {.line = name,
             .history = true,
             .existing = true,
             .owned = is_elsewhere,
             .if_void = cursor == "" ? kForget : kAdmit},
            {}, kPatience);
  const UnixNanos reached = feed.stored_time();
  if (cursor && !is_site(name) && !feed.stored_cursor().empty() &&
      feed.stored_cursor() != *cursor) {
    feed.finish();
    throw Error("line \"{}\" has ended, but keeps its cursor, which is not void", name);
  }
  try {
    feed.send(std::span<const Quote>{}, cursor.value_or(""));
    feed.finish();
  } catch (const Error&) {
    if (!feed.has_ended()) throw;
    // A site that is heard meanwhile ends the run or starts another, and so is back already.
    // Otherwise finish() says why the run has failed.
    if (!is_site(name) || cursor == kGoneCursor) feed.finish();
  }
  return reached;
}

/// A line stays in the log that first took it, whatever the cluster file has come to say since.
UnixNanos end_line_anywhere(const Cluster& cluster, const std::string& name,
                            const std::optional<std::string>& cursor) {
  const std::string listed = site_of(cluster.sites, name);
  std::vector<std::string> logs{""};
  for (const Site& site : cluster.sites) logs.push_back(site.name);
  for (const std::string& real : sites_beside_drill(cluster)) std::erase(logs, real);
  std::ranges::stable_partition(logs, [&](const std::string& log) { return log == listed; });
  std::vector<std::string> reasons;
  for (const std::string& log : logs) {
    try {
      return end_line(cluster, log, name, cursor);
    } catch (const Error& error) {
      if (logs.size() == 1) throw;
      reasons.push_back((log.empty() ? "the main log: " : "site " + log + ": ") + error.what());
    }
  }
  throw Error("no log has ended line \"{}\"\n  {}", name, fmt::join(reasons, "\n  "));
}

void run(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  if (is_site(options.line)) {
    if (options.cursor) throw Error("--cursor is for a producer's line, and this is a site");
    // An empty cursor would leave an earlier --gone in force.
    end_line(cluster, {}, options.line, std::string(options.gone ? kGoneCursor : "away"));
    if (options.gone) return fmt::print("Other logs may now take the names of {}.\n", options.line);
    fmt::print("Line {} is not waited for until the site is back, with its old log or a new one.\n",
               options.line);
    return;
  }
  if (options.gone) throw Error("--gone is for a site: name it as site.NAME");
  const UnixNanos reached = end_line_anywhere(cluster, options.line, options.cursor);
  fmt::print("Line {} is not waited for until a producer opens it again.\n", options.line);
  if (reached == UnixNanos{}) return;
  const Version second = std::chrono::floor<std::chrono::seconds>(reached);
  fmt::print("It had reached {:%FT%T}.{:09}Z.\n", fmt::gmtime(count(second)),
             (reached - second).count());
}

}  // namespace

void add_retire(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("retire", "End a feed line whose producer is gone");
  command.add_option("line", options->line, "The line; a producer that still has it is fenced")
      ->required();
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.add_flag("--gone", options->gone,
                   "The site will never be back, so other logs may take the names that it lists");
  command.add_option_function<std::string>(
      "--cursor", [options](const std::string& text) { options->cursor = text; },
      "Where its producer goes on after a restore has voided its cursor; '' for nowhere");
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
