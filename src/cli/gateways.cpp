#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "base/error.hpp"
#include "cli/added_gateways.hpp"
#include "cli/catalog_session.hpp"
#include "cli/cluster_survey.hpp"
#include "cli/commands.hpp"
#include "cli/gateway_change.hpp"
#include "cli/logs.hpp"
#include "cluster/cluster_file.hpp"
#include "wire/roster.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string cluster;
  std::string site;
  std::string name;
  std::vector<std::string> hosts;
  std::optional<std::uint16_t> port;
  std::optional<double> wait_s;
  bool gone = false;
  bool restore = false;
  bool only_main = false;

  GatewayChange begin() const {
    for (const std::string& host : hosts) require_host(host);
    return {cluster, site, wait_s ? std::optional(*wait_s * 1s) : std::nullopt};
  }
};

std::string describe(const SeatSurvey& survey, const wire::Seat& seat) {
  const auto found = survey.reports.find(address_of(seat));
  const bool is_down = found == survey.reports.end();
  if (survey.is_excused(seat.name()) && seat.votes()) return is_down ? "down, excused" : "excused";
  if (is_down) return seat.votes() ? "down" : "down, no vote yet";
  if (!seat.votes()) {
    const std::string& trouble = found->second.obstacle();
    return "copying the log, no vote yet" + (trouble.empty() ? "" : "; " + trouble);
  }
  if (!found->second.ready()) return "not ready";
  return found->second.leads() ? "ready, leader" : "ready";
}

void list_one_log(const Options& options) {
  GatewayChange change = options.begin();
  const SeatSurvey survey = change.survey();
  const wire::Roster roster = survey.roster();
  std::vector<Address> addresses;
  for (const wire::Seat& seat : roster.seats()) {
    addresses.push_back(address_of(seat));
    fmt::print("{}  {:21}  {}\n", seat.name(), to_string(addresses.back()), describe(survey, seat));
  }
  if (addresses != change.cluster().addresses(RoleKind::kGateway)) {
    fmt::print("\n{} lists other gateways than these.\n", options.cluster);
  }
}

void warn_of_unlisted_sites(Cluster cluster) {
  std::erase_if(cluster.nodes, [](const NodeSpec& node) {
    return node.role != RoleKind::kGateway || !node.site.empty();
  });
  const std::vector<NodeReport> reports = survey_cluster(cluster);
  const std::string unlisted = describe_unlisted(cluster, reports);
  if (!unlisted.empty()) spdlog::warn("these are not all the gateways: {}", unlisted);
}

/// A log that cannot be reached does not keep the others from being shown.
void list(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  const std::vector<Site>& sites = cluster.sites;
  if (options.site.empty()) warn_of_unlisted_sites(cluster);
  if (sites.empty() || !options.site.empty()) return list_one_log(options);
  bool has_failed = false;
  for (std::size_t i = 0; i <= sites.size(); ++i) {
    Options one = options;
    if (i > 0) one.site = sites[i - 1].name;
    try {
      list_one_log(one);
    } catch (const Error& error) {
      fmt::print("{}: {}\n", i > 0 ? "site " + one.site : "the main log", error.what());
      has_failed = true;
    }
  }
  if (has_failed) throw CLI::RuntimeError(1);
}

/// A gateway's name tells its site. The file may not list the gateway yet, if it is an older one.
Options at_site_of_gateway(Options options) {
  for (const Site& site : load_cluster(options.cluster).sites) {
    if (options.name.substr(0, options.name.rfind("-gateway-")) == site.name) {
      options.site = site.name;
    }
  }
  return options;
}

/// The roster of a cluster that can be changed.
wire::Roster require_several(const SeatSurvey& survey) {
  wire::Roster roster = survey.roster();
  if (roster.has_lineage() && roster.seats_size() > 1) return roster;
  throw Error("{}: list the gateways in the cluster file, start them all with it, and run `{}`",
              roster.has_lineage() ? "a single gateway cannot be changed while it runs"
                                   : "the gateways have no log",
              founding_command("FILE", ""));
}

/// The gateways as the log has them, which an older cluster file may not. For one that does not
/// answer, the file may already say where its successor will be.
std::vector<NodeSpec> current_gateways(const GatewayChange& change, const SeatSurvey& survey) {
  const wire::Roster roster = survey.roster();
  std::vector<NodeSpec> gateways = change.list_gateways(roster);
  for (std::size_t rank = 0; const wire::Seat& seat : roster.seats()) {
    if (survey.reports.contains(address_of(seat))) gateways[rank].address = address_of(seat);
    ++rank;
  }
  return gateways;
}

/// The file may be an older one, or be ahead of a `replace` that was interrupted.
void warn_of_reverted(const GatewayChange& change, const std::vector<NodeSpec>& gateways,
                      std::string_view moving = {}) {
  for (const NodeSpec* listed : change.cluster().with_role(RoleKind::kGateway)) {
    const auto next = std::ranges::find(gateways, listed->name, &NodeSpec::name);
    if (next == gateways.end() || next->name == moving || next->address == listed->address)
      continue;
    spdlog::warn(
        "{0} goes back to {1} in the cluster file; to have it at {2}, run `comove gateways replace "
        "{0} {2}`",
        next->name, to_string(next->address), listed->address.host);
  }
}

void found(const Options& given) {
  if (given.restore) {
    throw Error(
        "a restore is now made while the gateways are stopped: move their folders away, and run "
        "`comove restore --cluster {}{} --from FOLDER --data DIR --take-over`. Then start them, "
        "and give this command without --restore",
        given.cluster, given.site.empty() ? "" : " --site " + given.site);
  }
  Options options = given;
  options.begin().found();
  if (!options.site.empty() || options.only_main) return;
  for (const Site& site : load_cluster(options.cluster).sites) {
    options.site = site.name;
    options.begin().found();
  }
}

void add(const Options& options) {
  GatewayChange change = options.begin();
  const SeatSurvey survey = change.survey_with_leader();
  const wire::Roster roster = require_several(survey);
  if (survey.leader() == nullptr) throw Error("no gateway leads; `comove status` says why");

  // An earlier run of this command may have seated some of the newcomers.
  if (options.hosts.size() != 2) throw Error("name two hosts, since the log needs 3 or 5 gateways");
  std::vector<NodeSpec> gateways = current_gateways(change, survey);
  const std::size_t first = wire::kMaxSeats - options.hosts.size();
  gateways.resize(first);
  Address address{.port = options.port.value_or(gateways.front().address.port)};
  for (const std::string& host : options.hosts) {
    if (std::exchange(address.host, host) == host) ++address.port;
    gateways.push_back(change.make_gateway(gateways.size(), address));
  }
  for (int rank = static_cast<int>(first); rank < roster.seats_size(); ++rank) {
    const wire::Seat& seat = roster.seats(rank);
    if (address_of(seat) == gateways[rank].address) continue;
    throw Error("{} is already at {}, and the log has at most {} gateways; {}", seat.name(),
                to_string(address_of(seat)), wire::kMaxSeats,
                "`comove gateways replace` moves one");
  }
  require_memory_for(change.cluster(), gateways);
  for (std::size_t rank = first; rank < gateways.size(); ++rank) change.expect(gateways[rank]);
  change.audit(fmt::format("asked to add gateways at {}", fmt::join(options.hosts, " and ")));
  warn_of_reverted(change, gateways);
  change.rewrite_file(gateways);
  change.announce({gateways.begin() + first, gateways.end()});
  for (std::size_t rank = first; rank < gateways.size(); ++rank) change.seat(rank, gateways[rank]);
}

/// With empty disks in most seats, more is lost than the log survives.
void require_most_disks(const SeatSurvey& survey, const wire::Roster& roster, std::size_t rank) {
  int empty = 1;
  for (std::size_t other = 0; const wire::Seat& seat : roster.seats()) {
    const auto answer = survey.reports.find(address_of(seat));
    if (other++ != rank && answer != survey.reports.end() && !answer->second.is_member()) ++empty;
  }
  if (empty <= roster.seats_size() / 2) return;
  throw Error(
      "most of the gateways would then be empty, so what only the old ones have acknowledged would "
      "be lost. If they are gone for good, start all the new ones, and restore the log with `{}`",
      founding_command("FILE", ""));
}

void replace(const Options& options) {
  GatewayChange change = options.begin();
  const SeatSurvey survey = options.gone ? change.survey() : change.survey_with_leader();
  const wire::Roster roster = require_several(survey);
  const auto seat = std::ranges::find(roster.seats(), options.name, &wire::Seat::name);
  if (seat == roster.seats().end()) {
    throw Error("there is no gateway named \"{}\"; `comove gateways list` shows them",
                options.name);
  }
  const std::size_t rank = seat - roster.seats().begin();
  std::vector<NodeSpec> gateways = current_gateways(change, survey);
  NodeSpec& newcomer = gateways[rank];
  if (options.port && *options.port != newcomer.address.port) {
    newcomer = change.make_gateway(rank, {.port = *options.port});
  }
  newcomer.address.host = options.hosts.front();

  const Address old = address_of(*seat);
  if (options.gone && old != newcomer.address && survey.reports.contains(old)) {
    throw Error("{} still runs at {}, so leave out --gone", options.name, to_string(old));
  }
  if (!options.gone && survey.leader() == nullptr) {
    throw Error("no gateway leads. If {} at {} will never run again, add --gone", options.name,
                to_string(old));
  }
  if (options.gone) require_most_disks(survey, roster, rank);
  change.expect(newcomer);
  // A gateway that restarts waits for every seat's holder. So the old one gives way at once if it
  // is down, or if its `up` runs most of them: with the new file that restarts all but this one.
  const auto beside = std::ranges::count(roster.seats(), old.host, &wire::Seat::host);
  const bool gives_way = !survey.reports.contains(old) ||
                         (beside > roster.seats_size() / 2 && change.is_under_up(*seat));
  change.audit(fmt::format("asked to move {} to {}", options.name, newcomer.address.host));
  warn_of_reverted(change, gateways, options.name);
  change.rewrite_file(gateways);
  // The new file does not lead to the old holder, which may go on leading for a long time.
  if (!options.gone && !gives_way && old != newcomer.address) change.publish(roster, rank);
  try {
    if (!options.gone && gives_way) change.reserve_seat(rank, newcomer);
  } catch (const Error& error) {
    throw Error("{} already lists the new gateway, which may have no seat yet: {}", options.cluster,
                error.what());
  }
  change.announce({newcomer});
  if (options.gone) return change.stand_in(roster, rank, newcomer);
  change.seat(rank, newcomer);
  if (old != newcomer.address && survey.reports.contains(old)) {
    fmt::print("The gateway at {} takes no further part. Stop it.\n", to_string(old));
  }
}

void audit(const Options& options, const std::string& what) {
  const Cluster cluster = load_cluster(options.cluster).at_site(options.site);
  SystemEnv env(cluster.credentials);
  audit_change(env, cluster, fmt::format("{} {}", what, fmt::join(options.hosts, " and ")));
}

}  // namespace

void add_gateways(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& parent =
      *app.add_subcommand("gateways", "List, replace or add gateways, or found a log");
  parent.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* help, void (*run)(const Options&)) {
    CLI::App* command = parent.add_subcommand(name, help);
    command->add_option("--cluster", options->cluster, "The cluster file")->required();
    return command->callback([options, run] { run(*options); });
  };
  CLI::App* listing = add_command("list", "Show the gateways that keep the log now", list);

  CLI::App* replacing =
      add_command("replace", "Move a gateway to another address", [](const Options& given) {
        replace(at_site_of_gateway(given));
        audit(at_site_of_gateway(given), "moved " + given.name + " to");
      });
  replacing->add_option("name", options->name, "The gateway, such as gateway-2")->required();
  replacing->add_option("host", options->hosts, "Its new host")->required()->expected(1);
  replacing->add_flag("--gone", options->gone,
                      "The old one will never run again; this works without a leader");

  CLI::App* adding =
      add_command("add", "Grow from three gateways to five", [](const Options& given) {
        add(given);
        audit(given, "added gateways at");
      });
  adding->add_option("hosts", options->hosts, "The hosts of gateway-4 and gateway-5")->required();

  CLI::App* founding =
      add_command("found", "Start a new log, or one that has been restored", found);
  auto* site = founding->add_option("--site", options->site,
                                    "Only this site's [the main log and every site's]");
  founding->add_flag("--main", options->only_main, "Only the main log")->excludes(site);
  founding->add_flag("--restore", options->restore)->group("");

  listing->add_option("--site", options->site,
                      "Only this site's [the main log's and every site's]");
  adding->add_option("--site", options->site, "Grow this site [the main log]");
  for (CLI::App* command : {replacing, adding}) {
    command->add_option("--port", options->port, "The new gateway's port [as the others']")
        ->check(CLI::Range(1, 65'534));
  }
  for (CLI::App* command : {replacing, adding, founding}) {
    command->add_option("--wait", options->wait_s, "Give up after this many seconds [never]")
        ->check(CLI::Range(0.0, 1e7));
  }
}

}  // namespace comove::cli
