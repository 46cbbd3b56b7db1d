#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <type_traits>

#include "cluster/cluster_file.hpp"
#include "cluster/file_keys.hpp"
#include "cluster/layout.hpp"
#include "cluster/small_file.hpp"
#include "cluster/toml_section.hpp"
#include "wire/list_reach.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kMaxPort = 65'535;
constexpr std::size_t kMinTokenBytes = 16;
constexpr std::size_t kMaxTokenBytes = 256;

std::uint32_t read_fraction(TomlSection& section, std::string_view key, std::uint32_t otherwise) {
  const auto value = section.number(key, 0, 1);
  if (!value) return otherwise;
  return section.checking(key, [&] { return wire::parse_fraction(key, fmt::to_string(*value)); });
}

void read_settings(TomlSection section, wire::Settings& settings) {
  // Checking after each key places the error. min_moves is bounded by the window, so it is held
  // at 0 until its turn.
  const wire::Settings defaults = settings;
  settings.set_min_moves(0);
  for (const file_keys::Setting& setting : file_keys::kSettings) {
    const auto value = section.integer(setting.key, 0, UINT32_MAX);
    (settings.*setting.set)(value.value_or((defaults.*setting.get)()));
    section.checking(setting.key, [&] { wire::validate(settings); });
  }
  if (!section.integer("max_gap", 0, UINT32_MAX)) {
    settings.set_max_gap(wire::default_max_gap(settings.step_s()));
  }
  settings.set_max_spread_e4(read_fraction(section, "max_spread", settings.max_spread_e4()));
  settings.set_trading_time(section.boolean("trading_time").value_or(false));
  for (const std::string& line : section.texts("lines")) settings.add_lines(line);
  section.checking("lines", [&] { wire::validate(settings); });
  section.refuse_unknown_keys();
}

void read_views(std::vector<TomlSection> sections, wire::Settings& settings) {
  const wire::View defaults = settings.views(0);
  if (!sections.empty()) settings.clear_views();
  for (TomlSection& section : sections) {
    wire::View& view = *settings.add_views();
    view.set_name(section.text("name").value_or(defaults.name()));
    view.set_threshold_e4(defaults.threshold_e4());
    if (section.boolean("emerging").value_or(false)) wire::make_emerging(view);
    if (section.boolean("residual").value_or(false)) wire::make_residual(view);
    view.set_threshold_e4(read_fraction(section, "threshold", view.threshold_e4()));
    view.set_window(section.integer("window", 2, wire::kMaxWindow).value_or(view.window()));
    view.set_robust(section.boolean("robust").value_or(view.robust()));
    view.set_market_neutral(section.boolean("market_neutral").value_or(view.market_neutral()));
    view.set_horizon(section.integer("horizon", 1, wire::kMaxHorizon).value_or(1));
    section.refuse_unknown_keys();
    section.checking("name", [&] { wire::validate(settings); });
  }
}

void read_tuning(TomlSection section, Tuning& tuning) {
  file_keys::for_each_tuning(tuning, [&]<typename Field>(std::string_view key, Field& field,
                                                         std::int64_t low, std::int64_t high) {
    if constexpr (std::is_same_v<Field, bool>) {
      field = section.boolean(key).value_or(field);
    } else if constexpr (std::is_integral_v<Field>) {
      field = section.integer(key, low, high).value_or(field);
    } else if constexpr (std::is_same_v<Field, Duration>) {
      const auto millis = section.number(key, low, high);
      if (millis) field = std::chrono::round<Duration>(*millis * 1.0ms);
    } else {
      field = section.number(key, low, high).value_or(field);
    }
  });
  section.refuse_unknown_keys();
}

/// Containers get their secrets in a read-only mount of memory, which only they can see. Its files
/// are open to all users by default.
bool is_mounted_secret(const fs::path& path) {
  struct statfs mount {};
  return ::statfs(path.c_str(), &mount) == 0 && mount.f_type == TMPFS_MAGIC &&
         (mount.f_flags & ST_RDONLY) != 0;
}

std::string read_credential(const file_keys::Credential& credential, const fs::path& path) {
  if (credential.key != "authority" && ::access(path.c_str(), R_OK) != 0) return {};
  std::string text = read_small_file(path);
  if (credential.secret && !is_mounted_secret(path) &&
      (fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw Error("{0} is open to every user; run: chmod o= {0}", path.string());
  }
  if (!credential.key.ends_with("token")) {
    if (text.find("-----BEGIN") == std::string::npos) throw Error("{} is not PEM", path.string());
    return text;
  }
  const auto token = std::string_view(text).substr(0, text.find_last_not_of(" \r\n") + 1);
  if (token.size() < kMinTokenBytes || token.size() > kMaxTokenBytes ||
      !std::ranges::all_of(token, [](char c) { return c > ' ' && c <= '~'; })) {
    throw Error("{} must hold one word of {} to {} characters", path.string(), kMinTokenBytes,
                kMaxTokenBytes);
  }
  return std::string(token);
}

void read_credentials(TomlSection section, const fs::path& folder, Credentials& credentials) {
  for (const file_keys::Credential& credential : file_keys::kCredentials) {
    const auto file = section.text(credential.key);
    if (!file) continue;
    credentials.*credential.text = section.checking(
        credential.key, [&] { return read_credential(credential, folder / *file); });
    if (credential.source != nullptr) credentials.*credential.source = fs::absolute(folder / *file);
  }
  if (const auto file = section.text("sign_on")) credentials.sign_on_file = folder / *file;
  section.refuse_unknown_keys();
  if (!credentials.secured()) throw section.error("authority", "authority is missing");
}

void read_sites(std::vector<TomlSection> sections, std::vector<Site>& sites) {
  for (TomlSection& section : sections) {
    sites.push_back({section.text("name").value_or(""), section.texts("lines")});
    section.refuse_unknown_keys();
    section.checking("name", [&] { validate(sites); });
  }
}

void read_machines(std::vector<TomlSection> sections, Machines& machines) {
  for (TomlSection& section : sections) {
    const std::vector<std::string> hosts = section.texts("hosts");
    const auto memory_gb = section.integer("memory_gb", 1, kMaxMemoryGb);
    section.refuse_unknown_keys();
    if (hosts.empty()) throw section.error("hosts", "hosts must name at least one host");
    if (!memory_gb) throw section.error("memory_gb", "memory_gb is missing");
    for (const std::string& host : hosts) {
      section.checking("hosts", [&] { require_host(host); });
      if (machines.memory_gb.emplace(host, *memory_gb).second) continue;
      throw section.error("hosts", fmt::format("the memory of {} is given twice", host));
    }
  }
}

/// A host may be listed before it has a node, so that a gateway can move there.
void read_zones(std::vector<TomlSection> sections, std::vector<NodeSpec>& nodes) {
  std::map<std::string, std::string> zone_of;
  for (TomlSection& section : sections) {
    const std::string name = section.text("name").value_or("");
    const std::vector<std::string> hosts = section.texts("hosts");
    section.refuse_unknown_keys();
    section.checking("name", [&] { require_zone_name(name); });
    if (hosts.empty()) throw section.error("hosts", "hosts must name at least one host");
    for (const std::string& host : hosts) {
      section.checking("hosts", [&] { require_host(host); });
      if (zone_of.emplace(host, name).second) continue;
      throw section.error("hosts", fmt::format("{} is in zone {} already", host, zone_of[host]));
    }
  }
  for (NodeSpec& node : nodes) node.zone = zone_of[node.address.host];
}

/// Expands [[nodes]] tables into named nodes, and sees that no two share a port.
class NodeReader {
 public:
  explicit NodeReader(Cluster& cluster) : cluster_(cluster) {}

  void read(TomlSection& section) {
    const std::string role_name = section.text("role").value_or("");
    const RoleKind role = section.checking("role", [&] { return parse_role(role_name); });
    const std::vector<std::string> hosts = section.texts("hosts");
    const std::int64_t per_host = section.integer("per_host", 1, 1024).value_or(1);
    const auto first_port = [&](std::string_view key) {
      return section.integer(key, 1, kMaxPort - per_host + 1).value_or(0);
    };
    const std::int64_t port = first_port("port");
    const std::int64_t metrics_port = first_port("metrics_port");
    const std::int64_t http_port = role == RoleKind::kPublisher ? first_port("http_port") : 0;
    const std::uint32_t searchers =
        role == RoleKind::kSearcher ? section.integer("searchers", 1, 1024).value_or(1) : 1;
    const std::string site = role == RoleKind::kGateway ? section.text("site").value_or("") : "";
    section.refuse_unknown_keys();
    if (!site.empty()) section.checking("site", [&] { require_site(cluster_.sites, site); });
    if (hosts.empty()) throw section.error("hosts", "hosts must name at least one host");
    if (port == 0) throw section.error("port", "port is missing");
    if (role == RoleKind::kPublisher && http_port == 0) {
      throw section.error("http_port", "a publisher needs an http_port for its screens");
    }
    for (const std::string& host : hosts) {
      section.checking("hosts", [&] { check_host(host); });
      for (std::int64_t i = 0; i < per_host; ++i) {
        const auto nth = [i](std::int64_t first) -> std::uint16_t { return first ? first + i : 0; };
        add(section, {.name = node_name(role, counts_[{role, site}]++, site),
                      .role = role,
                      .address = {host, nth(port)},
                      .http_port = nth(http_port),
                      .metrics_port = nth(metrics_port),
                      .searchers = searchers,
                      .site = site});
      }
    }
  }

 private:
  void check_host(const std::string& host) const {
    require_host(host);
    if (is_loopback(host) || cluster_.credentials.secured()) return;
    throw Error("{} is not a loopback address, so the file needs [credentials]; {}", host,
                "`comove plan` creates them");
  }

  void add(const TomlSection& section, NodeSpec node) {
    if (cluster_.nodes.size() == kMaxNodes) {
      throw section.error("hosts", fmt::format("a cluster has at most {} nodes", kMaxNodes));
    }
    for (const Address& address : listeners(node)) {
      const auto [owner, is_new] = owners_.emplace(address, node.name);
      if (is_new) continue;
      throw section.error("port", fmt::format("{} and {} both listen on {}", owner->second,
                                              node.name, to_string(address)));
    }
    cluster_.nodes.push_back(std::move(node));
  }

  Cluster& cluster_;
  std::map<std::pair<RoleKind, std::string>, std::size_t> counts_;
  std::map<Address, std::string> owners_;
};

void check_gateways(const Cluster& cluster) {
  const std::size_t gateways = cluster.with_role(RoleKind::kGateway).size();
  if (gateways % 2 == 1 && gateways <= 5) return;
  throw Error("there are {} gateways{}, but the log needs 1, 3 or 5", gateways,
              cluster.site.empty() ? "" : " at site " + cluster.site);
}

void check_roles(const Cluster& cluster) {
  for (const RoleKind role : {RoleKind::kGateway, RoleKind::kJudge, RoleKind::kPublisher}) {
    if (cluster.with_role(role).empty()) throw Error("the cluster needs a {}", to_string(role));
  }
  check_gateways(cluster);
  for (const Site& site : cluster.sites) check_gateways(cluster.at_site(site.name));
  const std::size_t correlators = cluster.with_role(RoleKind::kCorrelator).size();
  if (correlators < cluster.tuning.stripes) {
    throw Error("{} stripes need as many correlators, but there are {}", cluster.tuning.stripes,
                correlators);
  }
  if (cluster.with_role(RoleKind::kRelay).empty() &&
      !cluster.with_role(RoleKind::kSearcher).empty()) {
    throw Error("searchers need a relay");
  }
}

toml::table parse(const std::string& text, const fs::path& path) {
  try {
    return toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

}  // namespace

void refuse_folder(const fs::path& path) {
  if (std::error_code ignored; fs::is_directory(path, ignored)) {
    throw Error("{} is a folder; name the cluster file, such as {}", path.string(),
                (path / "cluster.toml").string());
  }
}

Cluster load_cluster(const fs::path& path) {
  refuse_folder(path);
  return parse_cluster(read_small_file(path), path);
}

Cluster parse_cluster(const std::string& text, const fs::path& path) {
  const toml::table document = parse(text, path);
  const fs::path folder = path.parent_path();
  TomlSection root(document);
  const auto format = root.integer("format", 0, INT32_MAX);
  if (format != kClusterFormat && format != kClusterFormatWithSites) {
    throw root.error("format",
                     fmt::format("this comove reads cluster files that say format = {} or {}",
                                 kClusterFormat, kClusterFormatWithSites));
  }
  Cluster cluster{.id = root.text("id").value_or(""), .settings = wire::default_settings()};
  if (!wire::is_name(cluster.id)) {
    throw root.error("id", "id must be 1 to 64 letters, digits, dots, dashes or underscores");
  }
  if (const auto file = root.text("names")) {
    cluster.names_csv = root.checking("names", [&] { return read_small_file(folder / *file); });
  }
  cluster.machines.screens = root.integer("screens", 0, INT32_MAX).value_or(0);
  read_machines(root.sections("machines"), cluster.machines);
  const auto settings = root.section("settings");
  const auto views = root.sections("views");
  const auto tuning = root.section("tuning");
  const auto credentials = root.section("credentials");
  const auto sites = root.sections("sites");
  const auto zones = root.sections("zones");
  auto nodes = root.sections("nodes");
  root.refuse_unknown_keys();
  if (!sites.empty() && format != kClusterFormatWithSites) {
    throw root.error(
        "format", fmt::format("a file with sites must say format = {}", kClusterFormatWithSites));
  }

  if (settings) read_settings(*settings, cluster.settings);
  if (cluster.settings.list_reach() == 0) {
    cluster.settings.set_list_reach(wire::default_list_reach(cluster.settings));
  }
  read_views(views, cluster.settings);
  if (tuning) read_tuning(*tuning, cluster.tuning);
  if (credentials) read_credentials(*credentials, folder, cluster.credentials);
  read_sites(sites, cluster.sites);
  NodeReader reader(cluster);
  for (TomlSection& section : nodes) reader.read(section);
  read_zones(zones, cluster.nodes);
  root.checking("nodes", [&] { check_roles(cluster); });
  return cluster;
}

void require_node_credentials(const Cluster& cluster) {
  if (!cluster.credentials.secured()) return;
  for (const file_keys::Credential& credential : file_keys::kCredentials) {
    if (!(cluster.credentials.*credential.text).empty()) continue;
    throw Error("a node needs the file that the cluster file names as credentials.{}, {}",
                credential.key, "but it is missing or this user cannot read it");
  }
}

}  // namespace comove
