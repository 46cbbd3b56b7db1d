#include "wire/settings.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/file_keys.hpp"
#include "documents/documents.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string cluster;
  bool apply = false;
  bool json = false;
};

/// The last version for which some of the head's settings do not hold.
std::int64_t after_version(const wire::Head& head) {
  return std::max(head.version(), head.spread_after());
}

/// With the keys of the cluster file.
std::string settings_json(const wire::Head& head) {
  const wire::Settings& settings = head.settings();
  boost::json::object fields{{"after_version", after_version(head)}};
  if (head.spread_after() != 0) fields["others_after_version"] = head.version();
  for (const file_keys::Setting& setting : file_keys::kSettings) {
    fields[setting.key] = (settings.*setting.get)();
  }
  fields["max_spread"] = settings.max_spread_e4() / 1e4;
  fields["trading_time"] = settings.trading_time();
  fields["lines"] = screen::array_of(settings.lines());
  return screen::compact(documents::with_settings(std::move(fields), settings));
}

/// The lines of the file's [tuning] that differ from those that a gateway runs with.
std::vector<std::string> changed_tuning(const Tuning& wanted, const std::string& running) {
  std::vector<std::string> lines = absl::StrSplit(format_tuning(wanted), '\n', absl::SkipEmpty());
  std::erase_if(lines, [&](const std::string& line) {
    return running.empty() || running.find('\n' + line + '\n') != std::string::npos;
  });
  return lines;
}

void run(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  SystemEnv env(cluster.credentials);
  Archive archive(env, cluster, "settings");
  const wire::Summary summary = read_summary(env, archive);
  const wire::Head head =
      options.apply ? change_settings(env, cluster, cluster.settings) : summary.head();
  if (options.json) {
    fmt::print("{}\n", settings_json(head));
  } else {
    fmt::print("# In force for the versions after {}.\n", after_version(head));
    if (head.spread_after() != 0) {
      fmt::print("# Only max_spread waits until then. The rest holds after {}.\n", head.version());
    }
    fmt::print("{}", format_settings(head.settings()));
  }
  if (format_settings(head.settings()) != format_settings(cluster.settings)) {
    spdlog::warn("{} has other settings; --apply puts those in force", options.cluster);
  }
  const std::vector<std::string> changed = changed_tuning(cluster.tuning, summary.tuning());
  if (changed.empty()) return;
  const std::string advice = fmt::format(
      "not in force: {}. Nodes read [tuning] only when they start, so put the file on every "
      "machine and restart them",
      fmt::join(changed, ", "));
  if (options.apply) throw Error("[settings] and [[views]] were applied, but {}", advice);
  spdlog::warn("{}", advice);
}

}  // namespace

void add_settings(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("settings", "Show the settings in force, or change them");
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.add_flag("--apply", options->apply, "Record the cluster file's settings in the log");
  command.add_flag("--json", options->json, "One JSON object");
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
