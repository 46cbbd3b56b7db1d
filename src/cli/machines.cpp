#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <memory>
#include <set>

#include "base/control_groups.hpp"
#include "base/error.hpp"
#include "cli/catalog_session.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/small_file.hpp"
#include "cluster/survival.hpp"
#include "machines/agent.hpp"
#include "supervisor/hangup.hpp"
#include "system/system_env.hpp"

namespace comove::cli {
namespace {

using machines::Assignment;

constexpr Duration kLookPeriod = 100ms;

struct Options {
  std::string cluster;
  std::string host;
  std::string zone;
  std::string out;
  std::uint32_t patience_s = 0;
  std::optional<double> wait_s;
};

Cluster load_as_node(const std::string& path) {
  Cluster file = load_cluster(path);
  if (file.credentials.secured() && file.credentials.node_token.empty()) {
    throw Error("this needs the cluster's node token");
  }
  return file;
}

/// An operator's hold on the assignment. Its calls block, and throw Error.
class Session {
 public:
  explicit Session(const Options& options)
      : file_(load_cluster(options.cluster)),
        env_(file_.credentials),
        catalog_(env_, file_, {machines::kPrefix}) {}

  const Cluster& file() const { return file_; }
  Assignment assignment() const { return machines::find_assignment(catalog_.copy()); }
  Cluster cluster() const { return machines::with_assigned_nodes(file_, assignment()); }
  bool has_heard_of(const std::string& host) const {
    return catalog_.copy().find(machines::kCapacityPrefix + host) != nullptr;
  }

  /// `edit` is called again if the assignment changes meanwhile. `what` is for the audit trail.
  void change(const std::string& what, const std::function<void(Assignment&)>& edit) {
    if (catalog_.copy().starting_with(machines::kCapacityPrefix).empty()) {
      throw Error("this needs machines that are run by `comove up --cluster FILE --host HOST`");
    }
    Assignment next;
    do {
      next = assignment();
      edit(next);
    } while (!catalog_.try_change(machines::replace_assignment(catalog_.copy(), next), what));
  }

  void pause() {
    const Handle timer = env_.after(kLookPeriod, [this] { env_.stop(); });
    env_.run();
  }

 private:
  Cluster file_;
  SystemEnv env_;
  CatalogSession catalog_;
};

Assignment::Machine& entry_for(Assignment& assignment, const std::string& host) {
  for (Assignment::Machine& machine : *assignment.mutable_machines()) {
    if (machine.host() == host) return machine;
  }
  Assignment::Machine& machine = *assignment.add_machines();
  machine.set_host(host);
  return machine;
}

std::string describe_state(const Session& session, const Assignment::Machine* machine) {
  if (machine == nullptr) return "in use";
  if (machine->state() == Assignment::Machine::DRAINED) return "drained";
  if (machine->state() == Assignment::Machine::DRAINING) return "draining";
  if (machines::has_node_on(session.cluster(), machine->host())) return "in use";
  return session.has_heard_of(machine->host()) ? "idle" : "not started";
}

void list(const Options& options) {
  const Session session(options);
  const Assignment assignment = session.assignment();
  const Cluster cluster = session.cluster();
  std::map<std::string, std::vector<std::string>> nodes_on;
  for (const Assignment::Machine& machine : assignment.machines()) nodes_on[machine.host()];
  for (const NodeSpec& node : cluster.nodes) {
    if (!machines::is_drained(assignment, node)) nodes_on[node.address.host].push_back(node.name);
  }
  for (const auto& [host, names] : nodes_on) {
    const std::string zone = machines::zone_of(session.file(), assignment, host);
    fmt::print("{:15}  {:8}  {:11}  {}\n", host, zone.empty() ? "-" : zone,
               describe_state(session, machines::find_machine(assignment, host)),
               fmt::join(names, " "));
  }
  fmt::print("\nA correlator or judge that is silent for {} s gets a substitute.\n",
             machines::patience_of(assignment) / 1s);
}

void require_zone(const Cluster& file, const Assignment& assignment, const Options& options) {
  const std::string known = machines::zone_of(file, assignment, options.host);
  const bool has_zones =
      std::ranges::any_of(file.nodes, [](const NodeSpec& node) { return !node.zone.empty(); });
  if (options.zone.empty()) {
    if (has_zones && known.empty()) throw Error("this cluster has zones, so give --zone");
    return;
  }
  require_zone_name(options.zone);
  if (!has_zones) throw Error("this cluster has no zones, so leave out --zone");
  if (const std::string listed = machines::zone_of(file, {}, options.host);
      !listed.empty() && listed != options.zone) {
    throw Error("the cluster file has {} in zone {}", options.host, listed);
  }
}

void add(const Options& options) {
  require_host(options.host);
  Session session(options);
  if (!is_loopback(options.host) && !session.file().credentials.secured()) {
    throw Error("{} is not a loopback address, and this cluster has no credentials; {}",
                options.host, "`comove plan --secure` makes one that has");
  }
  session.change("put machine " + options.host + " in use", [&](Assignment& assignment) {
    require_zone(session.file(), assignment, options);
    Assignment::Machine& machine = entry_for(assignment, options.host);
    machine.set_state(Assignment::Machine::IN_USE);
    machine.clear_waits_for();
    if (!options.zone.empty()) machine.set_zone(options.zone);
  });
  fmt::print(
      "{0} is in use. Unless it runs already, copy the cluster file's folder there, and run:\n"
      "  comove up --cluster {1} --host {0} --data DIR\n",
      options.host, options.cluster);
}

void print_what_is_left(const Session& session, const Options& options) {
  const Assignment assignment = session.assignment();
  const Cluster cluster = session.cluster();
  fmt::print("{} is drained.\n", options.host);
  for (const NodeSpec& node : cluster.nodes) {
    if (node.role != RoleKind::kGateway || node.address.host != options.host) continue;
    fmt::print(
        "It still has {0}. To give the machine up for good, first run:\n"
        "  comove gateways replace {0} NEW_HOST --cluster {1}\n",
        node.name, options.cluster);
  }
  const Survival survival = assess_survival(cluster, [&](const NodeSpec& node) {
    return machines::state_of(assignment, node.address.host) != Assignment::Machine::DRAINED;
  });
  if (survival.lacking.empty()) {
    return fmt::print("With the drained machines stopped, the cluster goes on.\n{}",
                      to_text(survival));
  }
  fmt::print("Do NOT stop all the drained machines at once: the cluster would lack {}.\n",
             fmt::join(survival.lacking, ", "));
}

void drain(const Options& options) {
  Session session(options);
  session.change("asked to drain machine " + options.host, [&](Assignment& assignment) {
    if (!machines::has_node_on(session.file(), options.host) &&
        machines::find_machine(assignment, options.host) == nullptr) {
      throw Error("there is no machine \"{}\"; `comove machines list` shows them", options.host);
    }
    Assignment::Machine& machine = entry_for(assignment, options.host);
    if (machine.state() != Assignment::Machine::IN_USE) return;
    machine.set_state(Assignment::Machine::DRAINING);
    machine.set_waits_for("the `up` of the leading gateway");
    const auto stays = [&](const Address& address) {
      return machines::state_of(assignment, address.host) == Assignment::Machine::IN_USE;
    };
    if (std::ranges::any_of(session.file().addresses(RoleKind::kPublisher), stays)) return;
    throw Error("{} has the last publisher, without which no screen would work", options.host);
  });
  std::string said;
  for (Duration waited{};; waited += kLookPeriod) {
    Assignment assignment = session.assignment();
    const Assignment::Machine& machine = entry_for(assignment, options.host);
    if (machine.state() == Assignment::Machine::DRAINED) break;
    if (machine.state() == Assignment::Machine::IN_USE) {
      throw Error("{} has been put back in use", options.host);
    }
    if (std::exchange(said, machine.waits_for()) != machine.waits_for()) {
      fmt::print(stderr, "Waiting for {}.\n", said);
    }
    if (options.wait_s && waited >= *options.wait_s * 1s) {
      throw Error("{0} is still draining; `comove machines add {0}` puts it back in use",
                  options.host);
    }
    session.pause();
  }
  print_what_is_left(session, options);
}

void set_patience(const Options& options) {
  Session(options).change(
      fmt::format("set the patience for silent nodes to {} s", options.patience_s),
      [&](Assignment& assignment) { assignment.set_patience_s(options.patience_s); });
}

/// Keeps the assignment in a file, by which `up` starts and stops the machine's nodes.
void run_agent(const Options& options) {
  spdlog::set_default_logger(spdlog::default_logger()->clone("agent"));
  std::signal(SIGPIPE, SIG_IGN);
  ignore_hangups_without_terminal();
  const Cluster file = load_as_node(options.cluster);
  SystemEnv env(file.credentials);
  wire::Capacity capacity;
  capacity.set_cores(env.cores());
  capacity.set_memory_gb(usable_memory() / 1'000'000'000);
  std::string saved = std::filesystem::exists(options.out) ? read_small_file(options.out) : "";
  const machines::Agent agent(env, file, options.host, capacity, [&](const Assignment& assignment) {
    if (assignment.SerializeAsString() == saved) return;
    saved = assignment.SerializeAsString();
    write_small_file(options.out, saved, Readers::kEveryone);
  });
  const Handle interrupt = env.on_interrupt([&] { env.stop(); });
  env.run();
}

}  // namespace

void add_machines(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& parent = *app.add_subcommand("machines", "List, add or drain machines");
  parent.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* help, void (*run)(const Options&)) {
    CLI::App* command = parent.add_subcommand(name, help);
    command->add_option("--cluster", options->cluster, "The cluster file")->required();
    return command->callback([options, run] { run(*options); });
  };
  add_command("list", "Show each machine and the nodes that it is to run", list);

  CLI::App* adding = add_command("add", "Put a new or drained machine in use", add);
  adding->add_option("host", options->host, "Its name or address")->required();
  adding->add_option("--zone", options->zone, "A new machine's zone, if the cluster has zones");

  CLI::App* draining = add_command("drain", "Move a machine's work to the others", drain);
  draining->add_option("host", options->host, "Its name or address")->required();
  draining->add_option("--wait", options->wait_s, "Stop waiting after this many seconds [never]")
      ->check(CLI::Range(0.0, 1e7));

  add_command("patience", "Set how long a node is silent before it gets a substitute", set_patience)
      ->add_option("seconds", options->patience_s, "[180]")
      ->required()
      ->check(CLI::Range(1, 10'000'000));

  CLI::App* agent = add_command("agent", "`up` runs this on each machine", run_agent)->group("");
  agent->add_option("--host", options->host)->required();
  agent->add_option("--out", options->out)->required();
}

}  // namespace comove::cli
