#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "cli/archive_access.hpp"
#include "cli/cluster_survey.hpp"
#include "cli/commands.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "log/archive/ownership.hpp"
#include "log/archive/succession.hpp"
#include "log/archive/upload.hpp"
#include "log/archive/verification.hpp"
#include "objects/stores.hpp"
#include "roles/gateway/restore.hpp"

namespace comove::cli {
namespace {

constexpr double kHour = 3600;
constexpr double kDay = 24 * kHour;
/// For the gateways to copy the books out of the archive.
constexpr Duration kBooksPatience = 30s;

struct Options {
  std::string cluster;
  Place place;
  std::vector<std::string> places;
  std::string mend_from;
  std::optional<std::uint32_t> period_s;
  std::optional<double> local_hours;
  std::optional<double> quote_days;
  std::optional<double> days;
  bool has_region = false;
  bool forgets = false;
  bool accepts_loss = false;
};

std::vector<std::string> urls_of(const wire::ArchivePlan& plan) {
  std::vector urls{plan.url(), plan.second_url()};
  std::erase(urls, "");
  return urls;
}

std::string name_places(const wire::ArchivePlan& plan) {
  return fmt::to_string(fmt::join(urls_of(plan), " with "));
}

/// A site starts with the periods and limits of the `main` log's plan.
wire::ArchiveState first_state(const std::string& site, const wire::ArchivePlan& main) {
  wire::ArchiveState state;
  wire::ArchivePlan& plan = *state.mutable_plan();
  plan.set_folder(archive::folder_of(site));
  plan.set_period_s(site.empty() ? 30 : main.period_s());
  plan.set_local_s(site.empty() ? 3600 : main.local_s());
  plan.set_quotes_s(main.quotes_s());
  plan.set_history_s(main.history_s());
  plan.set_region(main.region());
  return state;
}

void apply(const Options& options, const Cluster& log, wire::ArchivePlan& plan) {
  if (!options.places.empty()) {
    plan.set_url(objects::normal_place(options.places[0]));
    plan.set_second_url(options.places.size() > 1 ? objects::normal_place(options.places[1]) : "");
  }
  if (plan.url().empty()) throw Error("{} has no archive yet, so give --to", name_log(log.site));
  if (options.has_region || plan.region().empty()) plan.set_region(options.place.region);
  const auto whole = [](double seconds) { return static_cast<std::uint64_t>(std::ceil(seconds)); };
  if (options.period_s) plan.set_period_s(*options.period_s);
  if (options.local_hours) plan.set_local_s(whole(*options.local_hours * kHour));
  if (options.quote_days) plan.set_quotes_s(whole(*options.quote_days * kDay));
  if (options.days) plan.set_history_s(whole(*options.days * kDay));
}

void print(const std::string& site, const wire::ArchiveState& state) {
  const wire::ArchivePlan& plan = state.plan();
  const auto limit = [](std::uint64_t seconds) {
    return seconds == 0 ? "ever" : fmt::format("{:g} days", static_cast<double>(seconds) / kDay);
  };
  if (plan.is_read_only()) return fmt::print("{}: {} is only read.\n", name_log(site), plan.url());
  const auto [shorter, longer] = std::minmax({plan.quotes_s(), plan.history_s()});
  fmt::print("{}: {} keeps quotes for {}, and history for {}. {}\n", name_log(site),
             name_places(plan), limit(shorter != 0 ? shorter : longer), limit(plan.history_s()),
             state.point() == 0 ? "It has no restore point yet."
                                : "It restores to " + format_utc(to_time(state.point_ns())) + ".");
  if (!archive::is_durable(plan)) {
    fmt::print(
        "One folder is one copy, so the gateways keep theirs too. To free their disks, give "
        "--to a second folder as well, or a bucket.\n");
  }
  if (state.has_lag()) {
    fmt::print("{} has missed uploads, and gets them once it is in reach.\n",
               archive::url_of(plan, state.lag().place()));
  }
  for (const auto& damage : state.damaged())
    fmt::print("missing or damaged: {}\n", damage.object());
}

/// Fills the places that a log's archive is to get, while it may grow.
class Mover {
 public:
  /// Throws unless each place of `plan` can be used, and is empty or in use by this log.
  Mover(const wire::ArchiveState& present, const wire::ArchivePlan& plan, std::uint64_t entropy)
      : from_(archive::open_stores(present.plan(), objects::open_store_for_command)) {
    const archive::Stores stores = archive::open_stores(plan, objects::open_store_for_command);
    const std::vector<std::string> urls = urls_of(plan);
    for (std::size_t i = 0; i < stores.size(); ++i) {
      const bool is_used = std::ranges::count(urls_of(present.plan()), urls[i]) > 0;
      if (is_used && present.plan().is_read_only()) throw only_read(present);
      const bool is_empty = archive::list_points(*stores[i], plan.folder()).empty();
      if (!is_empty && !is_used) {
        throw Error("{} already has an archive or a backup; give an empty place", urls[i]);
      }
      if (is_empty) to_.push_back(stores[i]);
      if (!is_empty) kept_[urls[i]] = stores[i];
    }
    if (kept_.empty() && present.has_root()) warn_of_displaced(present);
    if (urls.size() > 1 &&
        (urls[0].starts_with(urls[1] + '/') || urls[1].starts_with(urls[0] + '/'))) {
      throw Error("one of {} and {} is within the other, so they would be one copy", urls[0],
                  urls[1]);
    }
    if (stores.size() > 1 && archive::are_same_place(*stores[0], *stores[1], entropy)) {
      throw Error("{} and {} are the same place", urls[0], urls[1]);
    }
  }

  static Error only_read(const wire::ArchiveState& state) {
    return Error("this cluster only reads {}; --to copies that to an archive of its own",
                 state.plan().url());
  }

  /// Copies what it has not yet, and has `state` wait for two gateways to see the new places.
  void catch_up(const wire::ArchiveState& present, wire::ArchiveState& state) {
    if (present.has_lag()) {
      const std::string& url = archive::url_of(present.plan(), present.lag().place());
      if (auto lagging = kept_.extract(url)) {
        to_.push_back(lagging.mapped());
        copied_ = 0;
      }
      state.clear_lag();
    }
    if (to_.empty()) return;
    state.mutable_plan()->set_is_read_only(false);
    state.set_shared(state.released());
    state.set_point(0);
    if (!state.has_root()) return;
    archive::Inspection copying(from_, to_, archive::Inspection::Mode::kFill);
    copying.check(state, {std::exchange(copied_, state.last()), state.last()});
    for (const auto& damage : copying.tally.damaged) {
      spdlog::warn("missing or damaged, and not copied: {}", damage.object());
    }
  }

 private:
  void warn_of_displaced(const wire::ArchiveState& present) const try {
    const auto place = archive::without_lagging(from_.stores(), present).front();
    if (archive::count_displaced(*place, present.plan().folder()) == 0) return;
    spdlog::warn("what a take-over has hidden is not moved: keep {} for `restore --displaced`",
                 name_places(present.plan()));
  } catch (const Error& failure) {
    spdlog::warn("the old place may have states that a take-over has hidden: {}", failure.what());
  }

  archive::Blobs from_;
  archive::Stores to_;
  /// The others, by their URLs. They need nothing unless they lag.
  std::map<std::string, std::shared_ptr<ObjectStore>> kept_;
  std::uint64_t copied_ = 0;
};

/// Gives a site that was founded anew its former log's folder in the `main` log's places. The last
/// state of that log stays there.
void succeed_former_log(SystemEnv& env, const Cluster& site, const wire::ArchivePlan& main) {
  const std::string folder = archive::folder_of(site.site);
  const archive::Stores stores = archive::open_stores(main, objects::open_store_for_command);
  for (std::size_t place = 0; place < stores.size(); ++place) {
    const auto points = archive::list_points(*stores[place], folder);
    if (points.empty()) continue;
    const wire::Lineage lineage = read_lineage(env, site);
    if (wire::origin_of(lineage) == wire::origin_of(points.front().lineage())) continue;
    Archive reader(env, site, "archive");
    if (const std::string doubt = read_summary(env, reader).doubt(); !doubt.empty()) {
      throw Error("{}", doubt);
    }
    if (const auto kept = archive::take_over(*stores[place], folder, {lineage}, points.front())) {
      fmt::print("{}: `restore --displaced {}` takes its former log from {}.\n",
                 name_log(site.site), *kept, archive::url_of(main, place));
    }
  }
}

/// Returns the plan that it has set.
wire::ArchivePlan set_for(SystemEnv& env, const Options& options, const Cluster& log,
                          const wire::ArchivePlan& main) {
  ArchiveSession session(env, log);
  if (!log.site.empty() && !options.places.empty() && !session.read()) {
    succeed_former_log(env, log, main);
  }
  std::optional<Mover> mover;
  wire::ArchiveState state;
  do {
    const wire::ArchiveState present = state = session.read().value_or(first_state(log.site, main));
    apply(options, log, *state.mutable_plan());
    if (!options.places.empty()) {
      if (!mover) mover.emplace(present, state.plan(), env.entropy());
      mover->catch_up(present, state);
    } else if (present.plan().is_read_only()) {
      throw Mover::only_read(present);
    }
  } while (!session.write(state));
  print(log.site, state);
  return state.plan();
}

void set(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  SystemEnv env(cluster.credentials);
  wire::ArchivePlan main;
  for (const Cluster& log : live_logs(env, cluster)) {
    const wire::ArchivePlan plan = set_for(env, options, log, main);
    if (log.site.empty()) main = plan;
  }
}

/// Whether the leader and most gateways have every book and alert that is in force on their disks.
bool has_own_books(Cluster log) {
  std::erase_if(log.nodes, [&](const NodeSpec& node) {
    return node.role != RoleKind::kGateway || node.site != log.site;
  });
  const std::vector<NodeReport> reports = survey_cluster(log);
  const auto has_them = [](const NodeReport& report) {
    return report.status.active_format() != 0 && !report.status.needs_archive();
  };
  const auto leader =
      std::ranges::find_if(reports, [](const NodeReport& each) { return each.status.leader(); });
  return leader != reports.end() && has_them(*leader) &&
         std::ranges::count_if(reports, has_them) > leader->status.voters_size() / 2;
}

/// After a restore they are only in the archive, until the leader has logged them again.
void await_books(const Options& options, const Cluster& log, const wire::ArchivePlan& plan) {
  const auto deadline = std::chrono::steady_clock::now() + kBooksPatience;
  while (!has_own_books(log)) {
    if (std::chrono::steady_clock::now() > deadline) {
      if (options.accepts_loss) return;
      throw Error(
          "{}: some books or alerts are still only in {}. Give this again once that can be read, "
          "or add --accept-loss",
          name_log(log.site), name_places(plan));
    }
    std::this_thread::sleep_for(100ms);
  }
}

void switch_off(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  SystemEnv env(cluster.credentials);
  for (const Cluster& log : live_logs(env, cluster)) {
    ArchiveSession session(env, log);
    bool has_books = false;
    for (auto state = session.read(); state; state = session.read()) {
      if (state->released() != 0 && !options.forgets) {
        throw Error("{}: its older part is only in {}; --forget has the cluster do without that",
                    name_log(log.site), name_places(state->plan()));
      }
      if (state->released() != 0 && !std::exchange(has_books, true)) {
        await_books(options, log, state->plan());
      }
      session.write({});
    }
    fmt::print("{}: no archive\n", name_log(log.site));
  }
}

void show(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  SystemEnv env(cluster.credentials);
  for (const Cluster& log : live_logs(env, cluster)) {
    const auto state = ArchiveSession(env, log).read();
    state ? print(log.site, *state) : fmt::print("{}: no archive\n", name_log(log.site));
  }
}

void verify(const Options& options) {
  const auto place = options.place.open();
  const auto source =
      options.mend_from.empty() ? nullptr : Place{options.mend_from, options.place.region}.open();
  std::vector<std::string> sites{""};
  std::size_t damaged = 0;
  std::optional<archive::Restorable> main;
  std::string shortfall;
  for (std::size_t i = 0; i < sites.size(); ++i) {
    const std::string folder = archive::folder_of(sites[i]);
    const auto [newest, tally] = archive::verify(place, folder, source);
    fmt::print("{}; {} objects, {} bytes\n", describe(sites[i], newest), tally.objects,
               tally.bytes);
    if (tally.cold > 0) fmt::print("in cold storage, and not read: {} objects\n", tally.cold);
    for (const std::string& name : tally.mended) fmt::print("mended: {}\n", name);
    for (const auto& damage : tally.damaged)
      fmt::print("missing or damaged: {}\n", damage.object());
    damaged += tally.damaged.size();
    for (auto kept = archive::count_displaced(*place, folder); kept > 0; --kept) {
      fmt::print("a take-over has hidden a state, which `restore --displaced {}` takes\n", kept);
    }
    if (!main) {
      const wire::Summary summary = summarize(main.emplace(newest).checkpoint);
      sites.insert(sites.end(), summary.sites().begin(), summary.sites().end());
    } else if (const std::string why = find_site_shortfall(*main, sites[i], newest,
                                                           archive::read_owner(*place, folder));
               !why.empty()) {
      shortfall += fmt::format("{}: {}; ", name_log(sites[i]), why);
    }
  }
  if (damaged > 0) {
    throw Error("objects missing or damaged: {}; give --mend-from a place that has them", damaged);
  }
  if (!shortfall.empty()) throw Error("{}see `comove archive show`", shortfall);
}

}  // namespace

void add_archive(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("archive", "Keep the log in object storage or a folder");
  command.require_subcommand(1);

  CLI::App& setter = *command.add_subcommand("set", "Start the archive, or change what is given");
  setter.add_option("--cluster", options->cluster, "The cluster file")->required();
  setter
      .add_option("--to", options->places, "https://HOST/BUCKET/PREFIX or a folder; once or twice")
      ->expected(1, 2)
      ->multi_option_policy(CLI::MultiOptionPolicy::Throw);
  setter.add_option("--region", options->place.region, "The bucket's region")
      ->capture_default_str();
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
    set(*options);
  });

  CLI::App& ender = *command.add_subcommand("off", "Stop using the archive, and leave it as it is");
  ender.add_option("--cluster", options->cluster, "The cluster file")->required();
  ender.add_flag("--forget", options->forgets, "Even if it has what the gateways no longer do");
  ender.add_flag("--accept-loss", options->accepts_loss,
                 "Even if books or alerts that are in force cannot be read from it");
  ender.callback([options] { switch_off(*options); });

  CLI::App& shower = *command.add_subcommand("show", "Say where the archive is, and how far it is");
  shower.add_option("--cluster", options->cluster, "The cluster file")->required();
  shower.callback([options] { show(*options); });

  CLI::App& verifier = *command.add_subcommand("verify", "Read all of an archive or a backup");
  options->place.add_to(verifier, "--from");
  verifier.add_option("--mend-from", options->mend_from, "A place with sound copies");
  verifier.callback([options] { verify(*options); });
}

}  // namespace comove::cli
