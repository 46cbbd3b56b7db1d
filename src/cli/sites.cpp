#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <set>

#include "base/error.hpp"
#include "cli/added_gateways.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/gateway_tables.hpp"
#include "cluster/site_layout.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string cluster;
  std::string name;
  std::vector<std::string> hosts;
  std::vector<std::string> lines;
  std::uint16_t port = 0;
};

void list(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  for (const std::string& line : options.lines) {
    const std::string site = site_of(cluster.sites, line);
    fmt::print("{} is stored {}.\n", line, site.empty() ? "in the main log" : "at site " + site);
  }
  if (!options.lines.empty()) return;
  if (cluster.sites.empty()) fmt::print("There is no site: the main log stores every line.\n");
  for (const Site& site : cluster.sites) {
    std::vector<std::string> addresses;
    for (const Address& address : cluster.at_site(site.name).addresses(RoleKind::kGateway)) {
      addresses.push_back(to_string(address));
    }
    fmt::print("{}  at {}  stores {}\n", site.name, fmt::join(addresses, ", "),
               fmt::join(site.lines, ", "));
  }
}

void add(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  require_site_name(options.name);
  std::ranges::for_each(options.hosts, require_host);
  const Site site =
      options.lines.empty() ? make_site(options.name) : Site{options.name, options.lines};
  for (const Site& other : cluster.sites) {
    const auto shared = std::ranges::find_first_of(site.lines, other.lines);
    if (shared == site.lines.end() || other.name == site.name) continue;
    throw Error("site {} lists \"{}\", and sharing that would move its lines; name others",
                other.name, *shared);
  }
  std::vector<Site> sites = cluster.sites;
  sites.push_back(site);
  validate(sites);
  const auto gateways = make_site_gateways(cluster, site.name, options.hosts, options.port);
  require_memory_for(cluster, gateways);
  add_site(options.cluster, site, gateways);

  fmt::print("{} now has site {}, which stores the lines {}.\n", options.cluster, site.name,
             fmt::join(site.lines, ", "));
  fmt::print(
      "No running node needs a restart. Copy the file's folder to each host, and run there:\n");
  for (const std::string& host : std::set(options.hosts.begin(), options.hosts.end())) {
    fmt::print("  comove up --cluster {} --host {} --only {} --data DIR\n", options.cluster, host,
               site.name);
  }
  fmt::print("Start its log, once and from anywhere:\n  {}\n",
             founding_command(options.cluster, site.name));
  fmt::print(
      "Then start the producers of those lines with the new file. A line that another log has had "
      "stays there, so a feed that comes from one needs a new name.\n"
      "Backups, exports and upgrades need the new file too. With an archive, run `comove archive "
      "set --to` again.\n");
}

}  // namespace

void add_sites(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& parent = *app.add_subcommand("sites", "List or add groups of gateways for some lines");
  parent.require_subcommand(1);
  CLI::App& listing = *parent.add_subcommand("list", "Show the sites, or where lines are stored");
  listing.add_option("lines", options->lines, "Feed lines to look up");
  listing.callback([options] { list(*options); });

  CLI::App& adding = *parent.add_subcommand("add", "Add a site, also while the cluster runs");
  adding.add_option("name", options->name, "The site, such as tokyo")->required();
  adding.add_option("hosts", options->hosts, "The hosts of its 1, 3 or 5 gateways")->required();
  adding.add_option("--lines", options->lines, "The lines that it stores [NAME,NAME-*]")
      ->delimiter(',')
      ->allow_extra_args(false);
  adding.add_option("--port", options->port, "Its gateways' port [just above the cluster's]")
      ->check(CLI::Range(1, 65'534));
  adding.callback([options] { add(*options); });
  for (CLI::App* command : {&listing, &adding}) {
    command->add_option("--cluster", options->cluster, "The cluster file")->required();
  }
}

}  // namespace comove::cli
