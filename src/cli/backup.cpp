#include <spdlog/spdlog.h>

#include <memory>
#include <string>

#include "cli/archive_access.hpp"
#include "cli/catalog_session.hpp"
#include "cli/commands.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "comove/record.pb.h"
#include "log/archive/backup.hpp"
#include "log/archive/ownership.hpp"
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

std::uint32_t format_of(const archive::Restorable& found) {
  wire::LedgerState tally;
  if (!tally.ParseFromString(found.checkpoint.state())) throw Error("a checkpoint is malformed");
  return tally.format();
}

void run(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  const auto to = options.place.open();
  SystemEnv env(cluster.credentials);
  audit_change(env, cluster, "asked to make a backup in " + options.place.url());
  std::size_t damaged = 0;
  // The sites come last, so they have every quote that a version of the main log has counted.
  for (const Cluster& log : live_logs(env, cluster)) {
    const wire::ArchiveState state = await_point(env, log);
    const wire::ArchivePlan& plan = state.plan();
    const archive::Stores from = archive::without_lagging(
        archive::open_stores(plan, objects::open_store_for_command), state);
    const auto is_target = [&](const auto& store) {
      return archive::are_same_place(*to, *store, env.entropy());
    };
    const std::string url = options.place.url();
    if (url == plan.url() || url == plan.second_url() || std::ranges::any_of(from, is_target)) {
      throw Error("{} is the archive itself", url);
    }
    const archive::Restorable newest = archive::load_newest(*from.front(), plan.folder());
    if (newest.point.state().last() < state.point()) {
      throw Error("the archive's newest restore point is missing or damaged; run this again");
    }
    const archive::Tally tally = archive::back_up(from, newest, format_of(newest), to);
    fmt::print("{}; copied {} objects, {} bytes\n", describe(log.site, newest), tally.objects,
               tally.bytes);
    for (const auto& damage : tally.damaged)
      spdlog::warn("missing or damaged: {}", damage.object());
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
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
