#include <malloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <utility>

#include "base/control_groups.hpp"
#include "base/error.hpp"
#include "base/trace.hpp"
#include "cli/commands.hpp"
#include "cli/restored_folder.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/credentials.hpp"
#include "http/server.hpp"
#include "machines/agent.hpp"
#include "monitoring/monitor_server.hpp"
#include "monitoring/readiness.hpp"
#include "monitoring/relief.hpp"
#include "node/double_watch.hpp"
#include "node/reception.hpp"
#include "roles/factory/make_role.hpp"
#include "roles/gateway/gateway.hpp"
#include "roles/gateway/ingest/quote_lanes.hpp"
#include "roles/publisher/publisher.hpp"
#include "supervisor/hangup.hpp"
#include "supervisor/host_share.hpp"
#include "system/open_files.hpp"
#include "system/scheduling.hpp"
#include "system/system_env.hpp"
#include "system/tcp_listener.hpp"

namespace comove::cli {
namespace {

constexpr Duration kLeaveTimeout = 1s;

struct Options {
  std::string cluster;
  std::string name;
  std::string host;
  std::string data;
  std::string assignment;
  std::string machine;
  double stop_patience_s = 0;
  double busy_mb_s = 32;
  std::filesystem::path trace;
};

void set_policy_of_this_thread(int policy) {
  const sched_param none{};
  if (::sched_setscheduler(0, policy, &none) != 0) spdlog::warn("cannot lower the priority");
}

/// A searcher never takes a core from another role when it wakes. One that never rests gets only
/// the cycles that nothing else wants; any other would then go unheard on a busy machine. The
/// node's own thread must still answer, and cannot leave the idle class without privilege. So the
/// role is made on another thread, whose class the role's threads inherit.
std::unique_ptr<Role> make_searcher(Env& env, const Cluster& cluster, const NodeSpec& spec) {
  set_policy_of_this_thread(SCHED_BATCH);
  const auto make = [&] {
    if (cluster.tuning.search_duty >= 1) set_policy_of_this_thread(SCHED_IDLE);
    return make_role(env, cluster, spec);
  };
  return std::async(std::launch::async, make).get();
}

/// A gateway frees and takes megabytes at every seal. Were they given back to the system in
/// between, faulting them in again would take as long as the seal itself.
void keep_freed_memory() {
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 64 << 20);
}

/// Neither a crowd of callers nor the end of whatever reads our log may stop the node.
void prepare_process() {
  constexpr std::size_t kSockets = Reception::kMaxStrangers + 2 * Reception::kMaxClients;
  if (reserve_sockets(kSockets) < kSockets) {
    spdlog::warn("callers can use up the open files; raise the hard limit (ulimit -Hn) to 65536");
  }
  std::signal(SIGPIPE, SIG_IGN);
  ignore_hangups_without_terminal();
}

/// A window that is filling, or a crash, brings updates many times the usual size from every
/// stripe at once, and the allocator would keep that memory for good.
Handle give_back_freed_memory(Env& env, RoleKind role) {
  if (role == RoleKind::kGateway) return {};
  // Left alone, these bounds grow with the largest block that was ever freed.
  ::mallopt(M_MMAP_THRESHOLD, 4 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 16 << 20);
  // A result's freed names would wait in the fast bins, and be coalesced just after the next close.
  if (role == RoleKind::kJudge) ::mallopt(M_MXFAST, 0);
  // A publisher trims after its history queries, and not on the thread that feeds the screens.
  if (role == RoleKind::kPublisher) return {};
  return env.every(1min, [] { ::malloc_trim(0); });
}

std::unique_ptr<Role> make_own_role(Env& env, const Cluster& cluster, const NodeSpec& spec,
                                    bool is_double) {
  if (is_double) return std::make_unique<Bystander>();
  return (spec.role == RoleKind::kSearcher ? make_searcher : make_role)(env, cluster, spec);
}

/// Has a gateway start again, with `is_double` changed, whenever that turns out to be wrong.
Handle watch_for_double(Env& env, const Cluster& cluster, const NodeSpec& spec, std::uint64_t boot,
                        bool& is_double) {
  if (spec.role != RoleKind::kGateway || !listens_everywhere(spec.address)) return {};
  return std::make_shared<DoubleWatch>(env, cluster, spec, boot, [&](bool found) {
    if (std::exchange(is_double, found) == found) return;
    throw StartAgain("{} leads to {} gateway", to_string(spec.address), found ? "another" : "this");
  });
}

/// A container cannot be stopped while `restore` runs in it.
Handle watch_for_restore(Env& env, const Cluster& cluster, const NodeSpec& spec, const Role& role,
                         const std::string& data) {
  if (spec.role != RoleKind::kGateway) return {};
  return env.every(200ms, [&] {
    if (!role.log_tag() && has_restored_folder(data, cluster, spec)) {
      throw StartAgain("its folder has been restored");
    }
  });
}

Handle tell_of_start(Env& env, const Reception& reception) {
  const auto notice = std::make_shared<StartNotice>();
  if (!notice->is_due()) return {};
  return env.every(200ms, [notice, &reception] {
    if (notice->is_due()) notice->consider(std::array{reception.status()});
  });
}

/// The file may declare more memory than a container or a service has been given.
void heed_memory_limit(Cluster& cluster, const std::string& host) {
  const auto limit = memory_limit();
  if (!limit) return;
  const auto allowed_gb = static_cast<unsigned>(std::max<std::uint64_t>(*limit / 1'000'000'000, 1));
  unsigned& declared_gb = cluster.machines.memory_gb.try_emplace(host, allowed_gb).first->second;
  if (declared_gb <= allowed_gb) return;
  spdlog::warn("the cluster file gives {} {} GB of memory, but its control group allows {} GB",
               host, declared_gb, allowed_gb);
  declared_gb = allowed_gb;
}

void run(const Options& options, const Cluster& file, bool& is_double) {
  Cluster whole =
      machines::with_assigned_nodes(file, machines::load_assignment(options.assignment));
  heed_memory_limit(whole, whole.node(options.name).address.host);
  const Cluster cluster = whole.at_site(whole.node(options.name).site);
  require_node_credentials(cluster);
  const NodeSpec& spec = cluster.node(options.name);
  spdlog::set_default_logger(spdlog::default_logger()->clone(spec.name));
  prepare_process();

  if (spec.role == RoleKind::kGateway) take_restored_folder(options.data, cluster, spec);

  PrometheusMetrics metrics(spec);
  metrics.state_build(COMOVE_VERSION);
  SystemEnv env(cluster.credentials, options.data, &metrics);
  // Before the role starts its threads, which inherit this.
  if (spec.role == RoleKind::kGateway) {
    ask_to_run_promptly();
    keep_freed_memory();
    env.use_link_threads(options.busy_mb_s * 1e6);
    if (options.busy_mb_s == 0) QuoteLanes::assume_busy();
  }
  if (spec.role == RoleKind::kPublisher) ask_to_run_promptly();
  const auto role = make_own_role(env, cluster, spec, is_double);
  if (const auto* gateway = dynamic_cast<const Gateway*>(role.get())) {
    env.pace([gateway] { return gateway->calm(); });
  }
  wire::NodeStatus identity;
  identity.set_pid(::getpid());
  identity.set_machine(options.machine);
  identity.set_boot(env.entropy());
  identity.set_data(std::filesystem::absolute(options.data));
  const std::filesystem::path share = std::filesystem::path(identity.data()).parent_path();
  identity.set_under_up(is_share_locked(share, spec.address.host) ||
                        is_share_locked(share, spec.address.host + "-" + spec.site));
  Reception reception(env, cluster, spec, *role, identity);
  users::Registry& registry = reception.registry();
  registry.keep_audit_in(env.disk(), "unsent-audit");
  const auto status = [&] {
    if (const auto expiry = reception.expiry()) {
      metrics.set("certificate_expiry_time_seconds", expiry->time_since_epoch() / 1.0s);
    }
    return reception.status();
  };
  const Handle monitor = serve_monitor(env, cluster, spec, metrics, status, [&] {
    registry.audit({}, users::Event::kRefusal, "GET /metrics");
  });
  const Handle notice = tell_of_start(env, reception);
  std::optional<http::Server> screens;
  if (auto* publisher = dynamic_cast<Publisher*>(role.get())) {
    screens.emplace(env, cluster, spec, *publisher, http::Limits{}, &env.disk());
  }
  const Handle watch = watch_for_double(env, cluster, spec, identity.boot(), is_double);
  const Handle restoring = watch_for_restore(env, cluster, spec, *role, options.data);
  const Handle following = machines::follow_assignments(env, file, spec, *role);
  const Handle trimming = give_back_freed_memory(env, spec.role);

  Handle deadline;
  const auto leave = [&] {
    deadline = env.after(kLeaveTimeout, [&] { env.stop(); });
    const auto done = [&env, parts = std::make_shared<int>(screens ? 3 : 2)] {
      if (--*parts == 0) env.stop();
    };
    registry.flush_audit(done);
    if (screens) screens->flush_audit(done);
    role->leave(done);
  };
  Handle relief;
  const Handle interrupt = env.on_interrupt([&] {
    const auto patience = std::chrono::duration_cast<Duration>(options.stop_patience_s * 1s);
    relief = await_relief(env, cluster, spec, status, relief ? 0s : patience, leave);
  });
  env.run();
}

void keep_running(Options options) {
  const Cluster file = load_cluster(options.cluster);
  if (options.name.empty()) {
    const std::vector<NodeSpec> nodes = nodes_on(file, options.host);
    if (nodes.size() > 1) throw Error("{} has {} nodes; give --name", options.host, nodes.size());
    options.name = nodes.front().name;
  }
  if (!options.trace.empty()) {
    trace::start((options.trace / fmt::format("{}.{}.trace", options.name, ::getpid())).c_str());
  }
  bool is_double = false;
  while (true) {
    try {
      return run(options, file, is_double);
    } catch (const StartAgain& reason) {
      spdlog::warn("{}", reason.what());
    }
  }
}

}  // namespace

void add_node(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("node", "Run one node of a cluster");
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  CLI::App& which = *command.add_option_group("The node")->require_option(1);
  which.add_option("--name", options->name, "Its name, such as gateway-1");
  which.add_option("--host", options->host, "Its host, if that has no other node");
  command.add_option("--data", options->data, "The node's own folder")->required();
  command.add_option("--machine", options->machine, "The machine, if its host is a container");
  command
      .add_option("--stop-patience", options->stop_patience_s,
                  "Seconds to go on after SIGTERM while no other node can do its work")
      ->check(CLI::Range(0.0, 86'400.0));
  // `up` gives this to a node that the cluster file does not list.
  command.add_option("--assignment", options->assignment)->group("");
  command
      .add_option(
          "--busy-mb-s", options->busy_mb_s,
          "The traffic at which a gateway moves its links to threads; 0 uses all its threads")
      ->envname("COMOVE_BUSY_MB_S")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command
      .add_option("--trace", options->trace, "A folder for the times at which results pass here")
      ->envname("COMOVE_TRACE_DIR")
      ->check(CLI::ExistingDirectory);
  command.callback([options] { keep_running(*options); });
}

}  // namespace comove::cli
