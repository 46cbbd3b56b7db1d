#include <spdlog/spdlog.h>

#include <cmath>
#include <memory>
#include <optional>
#include <string>

#include "cli/archive_access.hpp"
#include "cli/catalog_session.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "objects/stores.hpp"

namespace comove::cli {
namespace {

constexpr double kHour = 3600;
constexpr double kDay = 24 * kHour;

struct Options {
  std::string cluster;
  Place place;
  std::optional<std::uint32_t> period_s;
  std::optional<double> local_hours;
  std::optional<double> quote_days;
  std::optional<double> days;
  bool has_region = false;
  bool forgets = false;
};

wire::ArchiveState first_state(const std::string& site) {
  wire::ArchiveState state;
  state.mutable_plan()->set_folder(archive::folder_of(site));
  state.mutable_plan()->set_period_s(30);
  state.mutable_plan()->set_local_s(3600);
  return state;
}

void apply(const Options& options, const Cluster& log, wire::ArchivePlan& plan) {
  if (!options.place.given.empty()) plan.set_url(options.place.url());
  if (plan.url().empty()) throw Error("{} has no archive yet, so give --to", name_log(log.site));
  if (options.has_region || plan.region().empty()) plan.set_region(options.place.region);
  const auto whole = [](double seconds) { return static_cast<std::uint64_t>(std::ceil(seconds)); };
  if (options.period_s) plan.set_period_s(*options.period_s);
  if (options.local_hours) plan.set_local_s(whole(*options.local_hours * kHour));
  if (options.quote_days) plan.set_quotes_s(whole(*options.quote_days * kDay));
  if (options.days) plan.set_history_s(whole(*options.days * kDay));
  plan.clear_sites();
  for (const Site& site : log.sites) plan.add_sites(site.name);
}

void print(const std::string& site, const wire::ArchiveState& state) {
  const wire::ArchivePlan& plan = state.plan();
  const auto limit = [](std::uint64_t seconds) {
    return seconds == 0 ? "ever" : fmt::format("{:g} days", static_cast<double>(seconds) / kDay);
  };
  if (plan.is_read_only()) return fmt::print("{}: {} is only read.\n", name_log(site), plan.url());
  const auto [shorter, longer] = std::minmax({plan.quotes_s(), plan.history_s()});
  fmt::print("{}: {} keeps quotes for {}, and history for {}. {}\n", name_log(site), plan.url(),
             limit(shorter != 0 ? shorter : longer), limit(plan.history_s()),
             state.point() == 0 ? "It has no restore point yet."
                                : "It restores to " + format_utc(to_time(state.point_ns())) + ".");
}

/// Makes a new place ready for a log's archive, which may grow meanwhile.
class Mover {
 public:
  /// Throws unless the place can be used, and is free or a backup of `present`.
  Mover(const wire::ArchiveState& present, const wire::ArchivePlan& plan)
      : from_(objects::open_store(present.plan().url(), present.plan().region())),
        to_(objects::open_store(plan.url(), plan.region())) {
    const auto points = archive::list_points(*to_, plan.folder());
    if (points.empty()) return;
    if (!present.has_root() || present.plan().is_read_only()) {
      throw Error("{} already has an archive or a backup; give an empty place", plan.url());
    }
    archive::require_own(points,
                         archive::load_newest(from_.store(), plan.folder()).point.lineage());
  }

  /// Copies what it has not yet, and has `state` wait for two gateways to see the new place.
  void catch_up(wire::ArchiveState& state) {
    state.mutable_plan()->set_is_read_only(false);
    state.set_shared(state.released());
    state.set_point(0);
    if (!state.has_root()) return;
    wire::ArchiveState rest = state;
    rest.set_first_marked(std::max(state.first_marked(), std::exchange(copied_, state.last())));
    for (const std::string& name : archive::copy(from_, rest, *to_).damaged) {
      spdlog::warn("missing or damaged, and not copied: {}", name);
    }
  }

 private:
  archive::Blobs from_;
  std::shared_ptr<ObjectStore> to_;
  std::uint64_t copied_ = 0;
};

void set_for(SystemEnv& env, const Options& options, const Cluster& log) {
  ArchiveSession session(env, log);
  std::optional<Mover> mover;
  wire::ArchiveState state;
  do {
    const wire::ArchiveState present = state = session.read().value_or(first_state(log.site));
    apply(options, log, *state.mutable_plan());
    if (state.plan().url() != present.plan().url()) {
      if (!mover) mover.emplace(present, state.plan());
      mover->catch_up(state);
    } else if (present.plan().is_read_only()) {
      throw Error("this cluster only reads {}; --to copies that to an archive of its own",
                  present.plan().url());
    }
  } while (!session.write(state));
  print(log.site, state);
}

void set(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  SystemEnv env(cluster.credentials);
  for (const Cluster& log : logs_of(cluster)) set_for(env, options, log);
}

void switch_off(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  SystemEnv env(cluster.credentials);
  for (const Cluster& log : logs_of(cluster)) {
    ArchiveSession session(env, log);
    for (auto state = session.read(); state; state = session.read()) {
      if (state->released() != 0 && !options.forgets) {
        throw Error("{}: its older part is only in {}; --forget has the cluster do without that",
                    name_log(log.site), state->plan().url());
      }
      session.write({});
    }
    fmt::print("{}: no archive\n", name_log(log.site));
  }
}

void show(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  SystemEnv env(cluster.credentials);
  for (const Cluster& log : logs_of(cluster)) {
    const auto state = ArchiveSession(env, log).read();
    state ? print(log.site, *state) : fmt::print("{}: no archive\n", name_log(log.site));
  }
}

void verify(const Place& place) {
  archive::Blobs blobs(place.open());
  std::vector<std::string> sites{""};
  std::size_t damaged = 0;
  for (std::size_t i = 0; i < sites.size(); ++i) {
    const auto newest = archive::load_newest(blobs.store(), archive::folder_of(sites[i]));
    const wire::ArchiveState& state = newest.point.state();
    const archive::Tally tally = archive::verify(blobs, state);
    fmt::print("{}; {} objects, {} bytes\n", describe(sites[i], newest), tally.objects,
               tally.bytes);
    for (const std::string& name : tally.damaged) fmt::print("missing or damaged: {}\n", name);
    damaged += tally.damaged.size();
    if (i == 0) sites.insert(sites.end(), state.plan().sites().begin(), state.plan().sites().end());
  }
  if (damaged > 0) throw Error("objects missing or damaged: {}; copy them from a backup", damaged);
}

}  // namespace

void add_archive(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("archive", "Keep the log in object storage or a folder");
  command.require_subcommand(1);

  CLI::App& setter = *command.add_subcommand("set", "Start the archive, or change what is given");
  setter.add_option("--cluster", options->cluster, "The cluster file")->required();
  options->place.add_to(setter, "--to")->required(false);
  setter.add_option("--every", options->period_s, "The seconds between uploads [30]")
      ->check(CLI::Range(1, 300));
  setter.add_option("--local-hours", options->local_hours, "How long gateways keep a copy [1]")
      ->check(CLI::Range(0.0, 1e5));
  setter.add_option("--quote-days", options->quote_days, "How long quotes are kept [0: for ever]")
      ->check(CLI::Range(0.0, 36'500.0));
  setter.add_option("--days", options->days, "How long anything is kept [0: for ever]")
      ->check(CLI::Range(0.0, 36'500.0));
  setter.callback([options, &setter] {
    options->has_region = setter.count("--region") > 0;
    const std::string what = options->place.given.empty()
                                 ? "change the archive"
                                 : "set the archive in " + options->place.url();
    audit_and_do(options->cluster, what, [&] { set(*options); });
  });

  CLI::App& ender = *command.add_subcommand("off", "Stop using the archive, and leave it as it is");
  ender.add_option("--cluster", options->cluster, "The cluster file")->required();
  ender.add_flag("--forget", options->forgets, "Even if it has what the gateways no longer do");
  ender.callback([options] {
    audit_and_do(options->cluster, "switch the archive off", [&] { switch_off(*options); });
  });

  CLI::App& shower = *command.add_subcommand("show", "Say where the archive is, and how far it is");
  shower.add_option("--cluster", options->cluster, "The cluster file")->required();
  shower.callback([options] { show(*options); });

  CLI::App& verifier = *command.add_subcommand("verify", "Read all of an archive or a backup");
  options->place.add_to(verifier, "--from");
  verifier.callback([options] { verify(options->place); });
}

}  // namespace comove::cli
