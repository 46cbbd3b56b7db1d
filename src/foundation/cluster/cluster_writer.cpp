#include <fmt/ranges.h>

#include <map>
#include <set>
#include <tuple>
#include <type_traits>

#include "base/error.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/file_keys.hpp"
#include "cluster/small_file.hpp"
#include "wire/list_reach.hpp"

namespace comove {
namespace {

/// One [[nodes]] table: on each host, `per_host` nodes whose ports count up from `first`'s.
struct NodeRun {
  NodeSpec first;
  std::vector<std::string> hosts;
  int per_host = 1;

  /// What the node at `index` on each host has, apart from its name and host.
  std::tuple<RoleKind, int, int, int, std::uint32_t, std::string> shape(int index) const {
    const auto nth = [index](int port) { return port == 0 ? 0 : port + index; };
    return {first.role,           nth(first.address.port),
            nth(first.http_port), nth(first.metrics_port),
            first.searchers,      first.site};
  }
};

std::vector<NodeRun> runs_of(const std::vector<NodeSpec>& nodes) {
  std::vector<NodeRun> on_one_host;
  for (const NodeSpec& node : nodes) {
    NodeRun run{node, {node.address.host}};
    NodeRun* last = on_one_host.empty() ? nullptr : &on_one_host.back();
    if (last != nullptr && last->hosts == run.hosts &&
        last->shape(last->per_host) == run.shape(0)) {
      ++last->per_host;
    } else {
      on_one_host.push_back(std::move(run));
    }
  }
  std::vector<NodeRun> runs;
  for (NodeRun& run : on_one_host) {
    if (!runs.empty() && runs.back().per_host == run.per_host &&
        runs.back().shape(0) == run.shape(0)) {
      runs.back().hosts.push_back(run.hosts.front());
    } else {
      runs.push_back(std::move(run));
    }
  }
  return runs;
}

/// Hosts and names need no escapes.
std::string format_list(const auto& words) {
  constexpr int kWordsPerLine = 5;
  std::string text = "[";
  int written = 0;
  for (const std::string& word : words) {
    if (written > 0) text += written % kWordsPerLine == 0 ? ",\n  " : ", ";
    text += fmt::format("\"{}\"", word);
    ++written;
  }
  return text + "]";
}

std::string format_run(const NodeRun& run) {
  const NodeSpec& first = run.first;
  std::string text = fmt::format("\n[[nodes]]\nrole = \"{}\"\nhosts = {}\n", to_string(first.role),
                                 format_list(run.hosts));
  if (!first.site.empty()) text += fmt::format("site = \"{}\"\n", first.site);
  if (run.per_host > 1) text += fmt::format("per_host = {}\n", run.per_host);
  if (first.searchers > 1) text += fmt::format("searchers = {}\n", first.searchers);
  text += fmt::format("port = {}\n", first.address.port);
  if (first.http_port != 0) text += fmt::format("http_port = {}\n", first.http_port);
  if (first.metrics_port != 0) text += fmt::format("metrics_port = {}\n", first.metrics_port);
  return text;
}

std::string format_machines(const Machines& machines) {
  if (machines.memory_gb.empty()) return {};
  std::map<unsigned, std::vector<std::string>> hosts_with;
  for (const auto& [host, memory_gb] : machines.memory_gb) hosts_with[memory_gb].push_back(host);
  std::string text = "\n# Only as many instruments get edges as fit this memory.";
  for (const auto& [memory_gb, hosts] : hosts_with) {
    text +=
        fmt::format("\n[[machines]]\nhosts = {}\nmemory_gb = {}\n", format_list(hosts), memory_gb);
  }
  return text;
}

std::string format_zones(const std::vector<NodeSpec>& nodes) {
  std::map<std::string, std::set<std::string>> hosts_in;
  for (const NodeSpec& node : nodes) {
    if (!node.zone.empty()) hosts_in[node.zone].insert(node.address.host);
  }
  std::string text = hosts_in.empty() ? "" : "\n# The hosts of a zone may fail together.";
  for (const auto& [zone, hosts] : hosts_in) {
    text += fmt::format("\n[[zones]]\nname = \"{}\"\nhosts = {}\n", zone, format_list(hosts));
  }
  return text;
}

bool holds(const std::filesystem::path& file, const std::string& text) {
  return std::filesystem::exists(file) && read_small_file(file) == text;
}

}  // namespace

std::string format_settings(const wire::Settings& settings) {
  std::string text = "[settings]\n";
  for (const file_keys::Setting& setting : file_keys::kSettings) {
    if (setting.key == "list_reach" && !wire::states_list_reach(settings)) continue;
    text += fmt::format("{} = {}\n", setting.key, (settings.*setting.get)());
  }
  text += fmt::format("max_spread = {}\nlines = {}\n", settings.max_spread_e4() / 1e4,
                      format_list(settings.lines()));
  // Options that are off are left out, so that `up` knows a file of an earlier release as its own.
  if (settings.trading_time()) text += "trading_time = true\n";
  for (const wire::View& view : settings.views()) {
    text += fmt::format(
        "\n[[views]]\nname = \"{}\"\nthreshold = {}\nmarket_neutral = {}\nhorizon = {}\n",
        view.name(), view.threshold_e4() / 1e4, view.market_neutral(), view.horizon());
    if (view.window() != 0) text += fmt::format("window = {}\n", view.window());
    if (view.robust() || view.emerging()) text += fmt::format("robust = {}\n", view.robust());
    if (view.emerging()) text += "emerging = true\n";
    if (view.residual()) text += "residual = true\n";
  }
  return text;
}

std::string format_tuning(const Tuning& tuning) {
  std::string text = "\n[tuning]\n";
  file_keys::for_each_tuning(
      tuning, [&]<typename Field>(std::string_view key, const Field& field, auto, auto) {
        // Clients of 0.7.0 refuse a file that has this key.
        if (key == "stripe_cores" && tuning.stripe_cores == 1) return;
        if constexpr (std::is_same_v<Field, Duration>) {
          text += fmt::format("{} = {}\n", key, to_millis(field));
        } else {
          text += fmt::format("{} = {}\n", key, field);
        }
      });
  return text;
}

std::string format_site(const Site& site) {
  return fmt::format("\n[[sites]]\nname = \"{}\"\nlines = {}\n", site.name,
                     format_list(site.lines));
}

std::string format_nodes(const std::vector<NodeSpec>& nodes) {
  std::string text;
  for (const NodeRun& run : runs_of(nodes)) text += format_run(run);
  return text;
}

std::string format_cluster(const Cluster& cluster) {
  std::string text = "# A comove cluster. Paths are relative to this file.\n";
  text += fmt::format("format = {}\nid = \"{}\"\n",
                      cluster.sites.empty() ? kClusterFormat : kClusterFormatWithSites, cluster.id);
  if (!cluster.names_csv.empty()) text += fmt::format("names = \"{}\"\n", file_keys::kNamesFile);
  if (cluster.machines.screens != 0)
    text += fmt::format("screens = {}\n", cluster.machines.screens);
  text +=
      "\n# A new log starts with these settings and views. `comove settings` changes them later.\n";
  text += format_settings(cluster.settings) + format_tuning(cluster.tuning) +
          format_machines(cluster.machines) + format_zones(cluster.nodes);
  if (cluster.credentials.secured()) {
    text += "\n# A client needs only the authority and its own token.\n[credentials]\n";
    for (const file_keys::Credential& credential : file_keys::kCredentials) {
      text += fmt::format("{} = \"{}\"\n", credential.key, credential.file);
    }
  }
  if (!cluster.sites.empty()) {
    text += "\n# Each site stores the feed lines that it lists. The main log stores all others.";
  }
  for (const Site& site : cluster.sites) text += format_site(site);
  text += "\n# Each table puts per_host nodes on each host, with ports counting up. The nodes of\n";
  text += "# a role are named ROLE-1, ROLE-2 and so on, in the order of this file.";
  return text + format_nodes(cluster.nodes);
}

void save_cluster(const Cluster& cluster, const std::filesystem::path& path) {
  const std::filesystem::path folder = path.parent_path();
  for (const file_keys::Credential& credential : file_keys::kCredentials) {
    const std::string& text = cluster.credentials.*credential.text;
    if (text.empty()) continue;
    write_small_file(folder / credential.file, text.ends_with('\n') ? text : text + '\n',
                     credential.secret ? Readers::kOwner : Readers::kEveryone);
  }
  if (!cluster.names_csv.empty()) {
    write_small_file(folder / file_keys::kNamesFile, cluster.names_csv, Readers::kEveryone);
  }
  write_small_file(path, format_cluster(cluster), Readers::kEveryone);
}

void save_new_cluster(const Cluster& cluster, const std::filesystem::path& path) {
  const auto refuse_to_replace = [](const std::filesystem::path& file) {
    if (!std::filesystem::exists(file)) return;
    throw Error("{} exists, and a cluster may depend on it; remove it or write to another folder",
                file.string());
  };
  refuse_folder(path);
  const auto lock = lock_folder(std::filesystem::absolute(path).parent_path());
  refuse_to_replace(path);
  for (const file_keys::Credential& credential : file_keys::kCredentials) {
    if (cluster.credentials.secured()) refuse_to_replace(path.parent_path() / credential.file);
  }
  const std::filesystem::path names = path.parent_path() / file_keys::kNamesFile;
  if (!cluster.names_csv.empty() && !holds(names, cluster.names_csv)) refuse_to_replace(names);
  save_cluster(cluster, path);
}

}  // namespace comove
