#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <memory>

#include "base/cores.hpp"
#include "base/error.hpp"
#include "cli/cluster_flags.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/site_layout.hpp"
#include "cluster/small_file.hpp"
#include "generator/describe.hpp"
#include "generator/generator.hpp"
#include "machines/assignment.hpp"
#include "monitoring/readiness.hpp"
#include "runtime/dialer.hpp"
#include "supervisor/host_share.hpp"
#include "system/system_env.hpp"
#include "wire/view.hpp"

namespace comove::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLocalHost = "127.0.0.1";
/// Lies beside a cluster file that `up` has made, until the logs of that file are founded.
constexpr const char* kUnfoundedMark = "unfounded";
constexpr std::string_view kDemoIdPrefix = "demo-";
constexpr const char* kDemoProfile = "desk";
constexpr std::uint64_t kDemoSeed = 1;
constexpr std::uint32_t kDemoThresholdE4 = 4000;
constexpr std::uint32_t kDemoNeutralThresholdE4 = 2000;
/// About eight minutes of the demo's quotes, on each gateway. Its steps and results all stay.
constexpr std::uint64_t kDemoQuoteBytes = 1'000'000'000;

struct Options {
  std::string data;
  std::string cluster;
  std::string host = kLocalHost;
  std::string only_site;
  std::optional<std::uint16_t> port;
  std::optional<std::uint32_t> searchers;
  bool demo = false;
  ClusterFlags flags;
};

generator::Generator demo_market() {
  return generator::Generator(
      {.profile = generator::find_profile(kDemoProfile), .seed = kDemoSeed});
}

/// Tasks that make a list view of each of a few sectors.
void add_demo_lists(std::vector<Supervisor::Program>& programs, const fs::path& file) {
  const generator::Generator market = demo_market();
  for (const std::string sector : {"Energy", "Financials", "Technology"}) {
    std::string symbols;
    for (const generator::Listing& listing : market.listings()) {
      if (listing.sector_name() == sector) symbols += listing.symbol + ',';
    }
    const std::string name = absl::AsciiStrToLower(sector);
    programs.push_back({.name = "list view " + name,
                        .command = own_command({"views", "create", name, "--symbols", symbols,
                                                "--cluster", fs::absolute(file)}),
                        .on_success = [] {}});
  }
}

void make_demo(Cluster& cluster) {
  cluster.id.insert(0, kDemoIdPrefix);
  cluster.names_csv = names_csv(demo_market().listings());
  cluster.tuning.retention_quote_bytes = kDemoQuoteBytes;
  cluster.settings.mutable_views(0)->set_threshold_e4(kDemoThresholdE4);
  wire::View& neutral = *cluster.settings.add_views();
  neutral.set_name("neutral");
  neutral.set_threshold_e4(kDemoNeutralThresholdE4);
  neutral.set_market_neutral(true);
  neutral.set_robust(true);
  neutral.set_horizon(1);
  wire::View& crowds = *cluster.settings.add_views();
  crowds.set_name("emerging");
  crowds.set_horizon(1);
  wire::make_emerging(crowds);
}

void lay_out_here(Cluster& cluster, const Demand& demand) {
  const Machine here{kLocalHost, count_cores()};
  lay_out_with_sites(cluster, {&here, 1}, demand);
}

Cluster create(const Options& options) {
  Cluster cluster = new_cluster();
  if (options.demo) make_demo(cluster);
  options.flags.apply_to(cluster);
  lay_out_here(cluster,
               {.searchers = options.searchers, .port = options.port.value_or(kDefaultPort)});
  return cluster;
}

/// Refuses flags that the existing log contradicts, and applies --port and --searchers.
Cluster reopen(const Options& options, const fs::path& file) {
  const Cluster stored = load_cluster(file);
  if (options.demo && !stored.id.starts_with(kDemoIdPrefix)) {
    throw Error("{} is not a demo, and --demo would put made-up quotes into its log; {}",
                file.string(), "choose another --data");
  }
  Cluster cluster = stored;
  options.flags.apply_to(cluster);
  if (cluster.settings.SerializeAsString() != stored.settings.SerializeAsString() ||
      cluster.names_csv != stored.names_csv || cluster.sites != stored.sites) {
    throw Error("the flags disagree with the settings in {}; {}", file.string(),
                "leave them out, or choose another --data");
  }
  const std::uint16_t port = stored.with_role(RoleKind::kPublisher).front()->http_port;
  const std::uint32_t searchers = stored.with_role(RoleKind::kSearcher).size();
  if (options.port.value_or(port) == port && options.searchers.value_or(searchers) == searchers) {
    return cluster;
  }
  Demand demand{.searchers = searchers,
                .gateways = stored.with_role(RoleKind::kGateway).size(),
                .stripes = stored.tuning.stripes,
                .port = port};
  lay_out_here(cluster, demand);
  if (read_small_file(file) != format_cluster(stored) || cluster.nodes != stored.nodes) {
    throw Error("{} has port {} and {} searchers, and `up` rewrites only a file of its own; {}",
                file.string(), port, searchers, "edit it, or leave the flags out");
  }
  demand.searchers = options.searchers.value_or(searchers);
  demand.port = options.port.value_or(port);
  lay_out_here(cluster, demand);
  return cluster;
}

std::vector<NodeSpec> share_of(const Cluster& cluster, const Options& options,
                               const fs::path& file) {
  std::vector<NodeSpec> nodes = nodes_on(cluster, options.host);
  if (options.only_site.empty()) {
    for (const Site& site : cluster.sites) {
      if (!is_run_apart(file, options.data, options.host, site.name)) continue;
      std::erase_if(nodes, [&](const NodeSpec& node) { return node.site == site.name; });
    }
    if (nodes.empty()) throw Error("{} has no other node", options.host);
    return nodes;
  }
  require_site(cluster.sites, options.only_site);
  std::erase_if(nodes, [&](const NodeSpec& node) { return node.site != options.only_site; });
  if (nodes.empty()) throw Error("site {} has no gateway on {}", options.only_site, options.host);
  return nodes;
}

/// Returns the cluster of the first form of `up`, saved only once it is known to fit.
Cluster prepare_local(const Options& options, const fs::path& file) {
  const bool exists = fs::exists(file);
  const Cluster cluster = exists ? reopen(options, file) : create(options);
  const std::vector<NodeSpec> nodes = nodes_on(cluster, kLocalHost);
  if (nodes.size() != cluster.nodes.size()) {
    throw Error("{} has nodes on other hosts; use --cluster and --host", file.string());
  }
  try {
    require_free_ports(share_of(cluster, options, file));
  } catch (const Error& error) {
    throw Error("{}; choose another --port", error.what());
  }
  if (!exists) std::ofstream(file.parent_path() / kUnfoundedMark).close();
  if (!exists || cluster.nodes != load_cluster(file).nodes) save_cluster(cluster, file);
  return cluster;
}

/// Where the machine's agent keeps the assignment, so that a start needs no log.
fs::path assignment_file(const Cluster& cluster, const Options& options) {
  return fs::absolute(options.data) / fmt::format("assignment-{}-{}", cluster.id, options.host);
}

/// Whether the machine has its place from `comove machines add`, and not from the file.
bool was_added(Cluster cluster, const Options& options) {
  if (machines::has_node_on(cluster, options.host) || !options.only_site.empty()) return false;
  machines::Assignment assignment = machines::load_assignment(assignment_file(cluster, options));
  if (machines::find_machine(assignment, options.host) != nullptr) return true;
  std::erase_if(cluster.nodes,
                [](const NodeSpec& node) { return node.role != RoleKind::kGateway; });
  SystemEnv env(cluster.credentials);
  const Survey survey(env, cluster, kLinkPatience, [&](const std::vector<NodeReport>& reports) {
    assignment = machines::find_assignment(reports);
    env.stop();
  });
  env.run();
  return machines::find_machine(assignment, options.host) != nullptr;
}

/// What the machine is to run now: the file's `listed` nodes unless it is drained, and any others
/// that the log has given it.
std::vector<Supervisor::Program> assigned_programs(const Cluster& cluster, const Options& options,
                                                   std::vector<NodeSpec> listed) {
  const fs::path saved = assignment_file(cluster, options);
  const machines::Assignment assignment = machines::load_assignment(saved);
  std::erase_if(listed,
                [&](const NodeSpec& node) { return machines::is_drained(assignment, node); });
  std::vector<Supervisor::Program> programs = node_programs(listed, options.cluster, options.data);
  std::vector<NodeSpec> further = machines::assigned_nodes(cluster, assignment);
  std::erase_if(further, [&](const NodeSpec& node) { return node.address.host != options.host; });
  for (Supervisor::Program& program : node_programs(further, options.cluster, options.data)) {
    program.command.insert(program.command.end(), {"--assignment", saved});
    programs.push_back(std::move(program));
  }
  return programs;
}

void ask_if_started(Cluster cluster, const Options& options, std::vector<NodeSpec> nodes,
                    const Supervisor& supervisor, StartNotice& notice) {
  const auto assignment = machines::load_assignment(assignment_file(cluster, options));
  std::erase_if(nodes,
                [&](const NodeSpec& node) { return machines::is_drained(assignment, node); });
  if (nodes.empty()) return notice.consider({});
  cluster.nodes = std::move(nodes);
  SystemEnv env(cluster.credentials);
  const Survey survey(env, cluster, 1s, [&](const std::vector<NodeReport>& reports) {
    std::vector<wire::NodeStatus> statuses(reports.size());
    std::ranges::transform(reports, statuses.begin(), &NodeReport::status);
    // One that is silent may have much of its log to check. One that has ended may never answer.
    const auto is_settled = [&](const NodeReport& report) {
      return report.answered || supervisor.has_failed(report.spec->name);
    };
    if (std::ranges::all_of(reports, is_settled)) notice.consider(statuses);
    env.stop();
  });
  env.run();
}

void announce(const Cluster& cluster, const Options& options, const fs::path& file,
              const std::vector<NodeSpec>& nodes) {
  if (nodes.empty()) {
    return fmt::print("Running the nodes that the log gives {} until interrupted.\n", options.host);
  }
  fmt::print("Running {} nodes of {} until interrupted.\n", nodes.size(), file.string());
  if (options.only_site.empty() && nodes.size() != nodes_on(cluster, options.host).size()) {
    fmt::print("The gateways of sites that have been run with --only are left to that command.\n");
  }
  const auto publisher = std::ranges::find(nodes, RoleKind::kPublisher, &NodeSpec::role);
  if (publisher != nodes.end()) fmt::print("Screen: {}\n", screen_url(cluster, *publisher));
}

void run(const Options& options) {
  const bool local = options.cluster.empty();
  const fs::path file = local ? fs::path(options.data) / "cluster.toml" : fs::path(options.cluster);
  require_host(options.host);
  if (!options.only_site.empty()) require_site_name(options.only_site);
  lock_share(options.data,
             options.host + (options.only_site.empty() ? "" : "-") + options.only_site);
  const Cluster cluster = local ? prepare_local(options, file) : load_cluster(file);
  const std::vector<NodeSpec> nodes =
      was_added(cluster, options) ? std::vector<NodeSpec>() : share_of(cluster, options, file);
  require_node_credentials(cluster);
  if (!local) require_free_ports(nodes);
  // Only a machine with other nodes has another `up`.
  if (!options.only_site.empty() && nodes.size() != nodes_on(cluster, options.host).size()) {
    note_run_apart(file, options.data, options.host, options.only_site);
  }

  std::vector<Supervisor::Program> programs;
  std::function<std::vector<Supervisor::Program>()> assigned;
  if (local || !options.only_site.empty() || !machines::has_agent(cluster, options.host)) {
    programs = node_programs(nodes, file, options.data);
  } else {
    assigned = [&] { return assigned_programs(cluster, options, nodes); };
    programs.push_back(
        {.name = "agent",
         .command = own_command({"machines", "agent", "--cluster", fs::absolute(file), "--host",
                                 options.host, "--out", assignment_file(cluster, options)})});
  }
  if (const fs::path mark = file.parent_path() / kUnfoundedMark; local && fs::exists(mark)) {
    programs.push_back(
        {.name = "founder",
         .command = own_command({"gateways", "found", "--cluster", fs::absolute(file)}),
         .on_success = [mark] { fs::remove(mark); }});
    if (options.demo) add_demo_lists(programs, file);
  }
  if (options.demo) {
    programs.push_back(
        {"generator", own_command({"gen", "--profile", kDemoProfile, "--seed",
                                   std::to_string(kDemoSeed), "--cluster", fs::absolute(file)})});
  }
  Supervisor supervisor(std::move(programs), assigned);
  announce(cluster, options, file, nodes);
  std::fflush(stdout);
  StartNotice notice;
  supervisor.run([&] {
    if (notice.is_due()) ask_if_started(cluster, options, nodes, supervisor, notice);
    return !notice.is_due();
  });
}

}  // namespace

void add_up(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("up", "Run a cluster, or one machine's share of one");
  command.add_option("--data", options->data, "The folder for the nodes' data")->required();

  CLI::App& local = *command.add_option_group("A cluster on this machine, kept in DATA");
  local.add_flag("--demo", options->demo, "Feed it a synthetic market of 4,000 instruments");
  local.add_option("--port", options->port, "The screen's port; the rest are just above [7400]")
      ->check(CLI::Range(1, 65'535));
  local.add_option("--searchers", options->searchers, "[half the cores, up to 8]")
      ->check(CLI::Range(std::size_t{0}, kMaxNodes));
  options->flags.add_to(local);
  options->flags.add_sites_to(local);

  CLI::App& share = *command.add_option_group("One machine's share of a planned cluster");
  auto* cluster = share.add_option("--cluster", options->cluster, "The file from `comove plan`");
  auto* host = share.add_option("--host", options->host, "This machine, as that file names it");
  share.add_option("--only", options->only_site, "Run only the gateways of this site")
      ->type_name("SITE")
      ->needs(cluster);
  cluster->needs(host);
  host->needs(cluster);
  command.callback([options, &local, cluster] {
    if (cluster->count() > 0 && local.count_all() > 0) {
      throw Error("with --cluster, the file decides everything; give only --host and --data");
    }
    run(*options);
  });
}

}  // namespace comove::cli
