#include <spdlog/spdlog.h>

#include <memory>
#include <string>

#include "cli/archive_access.hpp"
#include "cli/catalog_session.hpp"
#include "cli/commands.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "objects/stores.hpp"

namespace comove::cli {
namespace {

/// For one upload, beyond its period.
constexpr Duration kPatience = 2min;

struct Options {
  std::string cluster;
  Place place;
};

/// Waits until the archive has a restore point with all that the log has now.
wire::ArchiveState await_point(SystemEnv& env, const Cluster& log) {
  ArchiveSession session(env, log);
  Archive reader(env, log, "backup");
  const auto end = static_cast<std::uint64_t>(read_summary(env, reader).last_position());
  std::uint64_t reached = 0;
  for (Instant moved_at = env.now();;) {
    const auto state = session.read();
    if (!state) {
      throw Error("{}: a backup is a copy of the archive; start one with `comove archive set`",
                  name_log(log.site));
    }
    if (state->plan().is_read_only()) {
      throw Error("this cluster only reads its archive; give it one with `comove archive set`");
    }
    if (state->point() >= end) return *state;
    if (std::exchange(reached, state->last()) != state->last()) moved_at = env.now();
    if (env.now() > moved_at + std::chrono::seconds(state->plan().period_s()) + kPatience) {
      throw Error("{}: the archive is stuck; `comove status` says why", name_log(log.site));
    }
    const Handle pause = env.after(200ms, [&] { env.stop(); });
    env.run();
  }
}

void run(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  const auto to = options.place.open();
  SystemEnv env(cluster.credentials);
  std::size_t damaged = 0;
  // The sites come last, so they have every quote that a version of the main log has counted.
  for (const Cluster& log : logs_of(cluster)) {
    const wire::ArchiveState state = await_point(env, log);
    const wire::ArchivePlan& plan = state.plan();
    if (plan.url() == options.place.url()) throw Error("{} is the archive itself", plan.url());
    archive::Blobs from(objects::open_store(plan.url(), plan.region()));
    const archive::Restorable newest = archive::load_newest(from.store(), plan.folder());
    if (newest.point.state().last() < state.point()) {
      throw Error("the archive's newest restore point is missing or damaged; run this again");
    }
    const archive::Tally tally = archive::back_up(from, newest, *to);
    fmt::print("{}; copied {} objects, {} bytes\n", describe(log.site, newest), tally.objects,
               tally.bytes);
    for (const std::string& name : tally.damaged) spdlog::warn("missing or damaged: {}", name);
    damaged += tally.damaged.size();
  }
  if (damaged > 0) throw Error("the backup lacks objects that the archive has lost: {}", damaged);
}

}  // namespace

void add_backup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("backup", "Copy all that a running cluster has, or what is new of it");
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  options->place.add_to(command, "--to");
  command.callback([options] {
    audit_and_do(options->cluster, "make a backup in " + options->place.url(),
                 [&] { run(*options); });
  });
}

}  // namespace comove::cli
