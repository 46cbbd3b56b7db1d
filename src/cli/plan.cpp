#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "cli/cluster_flags.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/credentials.hpp"
#include "cluster/footprint.hpp"
#include "cluster/hosts_file.hpp"
#include "cluster/pods.hpp"
#include "cluster/site_layout.hpp"
#include "cluster/survival.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string hosts;
  std::string out = "cluster.toml";
  std::string kubernetes;
  unsigned cores = 4;
  Demand demand;
  std::uint32_t fan_out = Tuning{}.fan_out;
  ClusterFlags flags;
  bool secure = false;
  std::vector<std::string> aliases;
  int valid_days = kMaxCertificateDays;
};

void print_roles(const Cluster& cluster) {
  for (const RoleKind role : kRoles) {
    std::set<std::string> hosts;
    std::size_t count = 0;
    for (const NodeSpec* node : cluster.with_role(role)) {
      hosts.insert(node->address.host);
      count += node->searchers;
    }
    fmt::print("{:<10} {:>5} on {} machine{}\n", to_string(role), count, hosts.size(),
               hosts.size() == 1 ? "" : "s");
  }
}

void print_sites(const Cluster& cluster) {
  if (!cluster.sites.empty()) fmt::print("\n");
  for (const Site& site : cluster.sites) {
    std::vector<std::string> hosts;
    for (const Address& address : cluster.at_site(site.name).addresses(RoleKind::kGateway)) {
      hosts.push_back(address.host);
    }
    fmt::print("Site {} has gateways on {}, and stores the lines {}\n", site.name,
               fmt::join(hosts, ", "), fmt::join(site.lines, ", "));
    if (std::set(hosts.begin(), hosts.end()).size() < 3) {
      spdlog::warn("with fewer than three machines, the loss of one can stop site {}", site.name);
    }
  }
}

/// Says which machines have no node. A site needs only gateways, so its place may have some.
void print_unused(const Cluster& cluster, std::span<const Machine> machines) {
  for (const Machine& machine : machines) {
    const auto is_there = [&](const NodeSpec& node) { return node.address.host == machine.host; };
    if (machine.place.empty() || std::ranges::any_of(cluster.nodes, is_there)) continue;
    fmt::print("{} at {} is not needed\n", machine.host, machine.place);
  }
}

/// Machines that need about the same share a line.
void print_memory(const Cluster& cluster, std::span<const Machine> machines, const Demand& demand) {
  constexpr std::uint64_t kTenthOfGb = 100'000'000;
  std::map<std::uint64_t, std::vector<std::string>, std::greater<>> hosts_needing;
  for (const Machine& machine : machines) {
    const std::uint64_t bytes = memory_needed(cluster, machine.host, demand);
    hosts_needing[(bytes + kTenthOfGb - 1) / kTenthOfGb * kTenthOfGb].push_back(machine.host);
  }
  fmt::print("\nMemory for {} instruments, usually and in a market crash:\n", demand.instruments);
  for (const auto& [bytes, hosts] : hosts_needing) {
    fmt::print("{:>6.1f} GB {:>6.1f} GB  {}\n", bytes / 1e9, in_a_crash(bytes) / 1e9,
               fmt::join(hosts, ", "));
  }
}

void print_next_steps(const Cluster& cluster, const std::string& file) {
  fmt::print("\nWrote {}{}. Copy its folder to each machine, and run there:\n", file,
             cluster.credentials.secured() ? " and the credentials beside it" : "");
  fmt::print("  comove up --cluster {} --host HOST --data DIR\n", file);
  fmt::print("Then start the log, once and from anywhere:\n  {}\n", founding_command(file, ""));
  fmt::print("The screen will be at {}\n",
             screen_url(cluster, *cluster.with_role(RoleKind::kPublisher).front()));
}

void save_for_kubernetes(Cluster& cluster, const Options& options) {
  std::vector<std::string> names = move_into_pods(cluster, options.kubernetes, options.demand);
  names.insert(names.end(), options.aliases.begin(), options.aliases.end());
  cluster.credentials = create_credentials(names, options.valid_days);
  save_new_cluster(cluster, options.out);
  print_roles(cluster);
  unsigned memory_gb = 0;
  for (const auto& [pod, gb] : cluster.machines.memory_gb) memory_gb += gb;
  fmt::print("\nEach node is a pod, and together they ask for {} GB of memory.\n", memory_gb);
  fmt::print("Wrote {} and the credentials beside it. Give it to the Helm chart with\n",
             options.out);
  fmt::print("  --set-file cluster={}\n", options.out);
}

void run(Options options) {
  // Kubernetes restarts pods unasked, and three gateways allow no restart while one is down.
  if (!options.kubernetes.empty()) options.demand.gateways = options.demand.gateways.value_or(5);
  const std::vector<Machine> machines = read_hosts(options.hosts, options.cores);
  Cluster cluster = new_cluster();
  options.flags.apply_to(cluster);
  cluster.tuning.fan_out = options.fan_out;
  lay_out_with_sites(cluster, machines, options.demand);
  cluster.require_room(options.demand.instruments, cluster.settings);
  require_fit(cluster, machines, options.demand);
  cluster.machines = declare(cluster, machines, options.demand);

  std::vector<std::string> hosts = options.aliases;
  std::ranges::for_each(hosts, require_host);
  if (!options.kubernetes.empty()) return save_for_kubernetes(cluster, options);
  for (const Machine& machine : machines) hosts.push_back(machine.host);
  if (options.secure || !std::ranges::all_of(hosts, is_loopback)) {
    cluster.credentials = create_credentials(hosts, options.valid_days);
  }
  save_new_cluster(cluster, options.out);
  std::set<std::string> gateway_hosts;
  for (const Address& at : cluster.addresses(RoleKind::kGateway)) gateway_hosts.insert(at.host);
  if (gateway_hosts.size() < 3) {
    spdlog::warn(
        "with fewer than three machines for the main log, the loss of one can stop the cluster");
  }
  print_roles(cluster);
  fmt::print("\n{}", to_text(assess_survival(cluster, [](const NodeSpec&) { return true; })));
  print_sites(cluster);
  print_unused(cluster, machines);
  print_memory(cluster, machines, options.demand);
  print_next_steps(cluster, options.out);
}

}  // namespace

void add_plan(CLI::App& app) {
  auto options = std::make_shared<Options>();
  Demand& demand = options->demand;
  CLI::App& command = *app.add_subcommand("plan", "Lay a cluster out over many machines");
  command
      .add_option("--hosts", options->hosts,
                  "A file with a host, its cores, GB, zone=NAME and @place on each line")
      ->required();
  command.add_option("--out", options->out, "The cluster file to write [cluster.toml]");
  command.add_option("--cores", options->cores, "Cores of a host whose line gives none [4]")
      ->check(CLI::Range(1U, kMaxCores));
  command.add_option("--port", demand.port, "The screen's port; the rest are just above [7400]")
      ->check(CLI::Range(1, 65'535));
  command.add_option("--kubernetes", options->kubernetes, "Make each node a pod of the Helm chart")
      ->type_name("NAME.NAMESPACE");
  options->flags.add_to(*command.add_option_group("Settings"));

  CLI::App& size = *command.add_option_group("Size");
  size.add_option("--instruments", demand.instruments, "Instruments to size for [4000]")
      ->check(CLI::Range(1U, kMaxInstruments));
  size.add_option("--rate", demand.rate, "Quotes a second; beyond 8 million, sites share them")
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{1'000'000'000}));
  options->flags.add_sites_to(size);
  size.add_option("--screens", demand.screens, "Screens to size for [200]")
      ->check(CLI::Range(0, 1'000'000));
  size.add_option("--list-views", demand.list_views, "List views to size for [0]")
      ->check(CLI::Range(0, 100'000));
  size.add_option("--books", demand.books, "Books to size for [0]")
      ->check(CLI::Range(0, 1'000'000));
  size.add_option("--publishers", demand.publishers, "[by screens and books]")
      ->check(CLI::Range(2, 256));
  size.add_option("--searchers", demand.searchers, "[one for each spare core]")
      ->check(CLI::Range(std::size_t{0}, kMaxNodes));
  size.add_option("--gateways", demand.gateways,
                  "[5 from eight machines up, or five in three zones; else 3]")
      ->check(CLI::IsMember({1, 3, 5}));
  size.add_option("--judges", demand.judges, "[2 or 3, and more by list views]")
      ->check(CLI::Range(2, 64));
  size.add_option("--stripes", demand.stripes, "[by instruments, views and machines]")
      ->check(CLI::Range(1U, kMaxStripes));
  size.add_option("--fan-out", options->fan_out, "The most children of a relay [16]")
      ->check(CLI::Range(2U, kMaxFanOut));

  CLI::App& security = *command.add_option_group("Credentials");
  security.add_flag("--secure", options->secure, "Create them even if every host is loopback");
  security.add_option("--alias", options->aliases, "Another name for the certificate; repeatable");
  security.add_option("--valid-days", options->valid_days, "The certificate's life [825]")
      ->check(CLI::Range(1, kMaxCertificateDays));
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
