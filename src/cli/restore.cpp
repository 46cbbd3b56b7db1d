#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/archive_access.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "log/archive/ownership.hpp"
#include "log/archive/verification.hpp"
#include "log/restore/stopped_folder.hpp"
#include "machines/assignment.hpp"
#include "objects/stores.hpp"
#include "roles/gateway/restore.hpp"
#include "system/folder_disk.hpp"

namespace comove::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string cluster;
  std::vector<std::string> from;
  std::string region = Place{}.region;
  std::string data;
  std::string host;
  std::string site;
  bool only_main = false;
  bool takes_over = false;
  bool is_drill = false;
  bool accepts_loss = false;

  RestoreUse use() const {
    using enum RestoreUse;
    return takes_over ? kTakeOver : is_drill ? kDrill : kReadOnly;
  }
};

/// A gateway's folder, which is locked for as long as this lasts.
struct Source {
  std::string name;
  std::unique_ptr<Disk> disk;
  std::string log_id;
};

struct Job {
  Cluster cluster;
  std::unique_ptr<FolderDraft> draft;
  Restored restored;
  /// Up to when it has the data.
  std::string reach;
  /// If it comes from an archive.
  std::optional<archive::Restorable> point;
  /// The place of an archive that it takes over, if that has later entries, which it would hide.
  std::string further_place;
  /// A place of such an archive that could not be read, and so may have them, and why not.
  std::string unread_place;
  std::string why_unread;
  /// As archive::find_lost_state() gives it.
  std::vector<std::string> lost_state;

  bool is_whole() const {
    return restored.joined.is_whole() && further_place.empty() && unread_place.empty() &&
           lost_state.empty() && (!point || point->passed_over.empty());
  }
};

/// Empty if `--from` is one archive.
std::vector<Source> open_sources(const Options& options, const Cluster& cluster) {
  std::vector<Source> sources;
  for (const std::string& given : options.from) {
    const auto is_given = [&](const Source& other) {
      std::error_code missing;
      return fs::equivalent(other.name, given, missing);
    };
    if (std::ranges::any_of(sources, is_given)) throw Error("{} is given twice", given);
    std::unique_ptr<Disk> disk = fs::is_directory(given) ? open_folder_to_read(given) : nullptr;
    const std::optional<std::string> id = disk ? log::find_cluster_id(*disk) : std::nullopt;
    if (!id && options.from.size() == 1) return {};
    if (!id) throw Error("{} is not a gateway's folder, and an archive is given alone", given);
    if (std::ranges::count(logs_of(cluster), *id, &Cluster::log_id) == 0) {
      throw Error("{} belongs to cluster {}, but {} has the id {}; give that file the old id",
                  given, *id, options.cluster, cluster.id);
    }
    sources.push_back({given, std::move(disk), *id});
  }
  return sources;
}

std::vector<Cluster> choose_logs(const Options& options, const Cluster& cluster,
                                 const std::vector<Source>& sources) {
  std::vector<Cluster> logs = logs_of(cluster);
  if (options.only_main || !options.site.empty()) logs = {cluster.at_site(options.site)};
  for (const Source& source : sources) {
    if (std::ranges::count(logs, source.log_id, &Cluster::log_id) != 0) continue;
    throw Error("{} is not a folder of {}", source.name, name_log(options.site));
  }
  std::erase_if(logs, [&](const Cluster& of_log) {
    return !sources.empty() && std::ranges::count(sources, of_log.log_id(), &Source::log_id) == 0;
  });
  return logs;
}

/// Whether this machine has the log's first gateway. Throws Error if any has a folder here.
bool is_due_here(const Options& options, const Cluster& of_log) {
  const auto gateways = of_log.with_role(RoleKind::kGateway);
  for (const NodeSpec* gateway : gateways) {
    const fs::path folder = fs::path(options.data) / gateway->name;
    if (has_files(folder)) {
      throw Error("{} is not empty; stop its gateway, and move it away", folder.string());
    }
  }
  const std::string& host = gateways.front()->address.host;
  if (options.host.empty() ? is_loopback(host) : host == options.host) return true;
  fmt::print("{0}: run this on {1}, with --host {1}\n", name_log(of_log.site), host);
  return false;
}

/// Finds out whether the archive that folders take over goes further than they do.
void look_at_archive(Job& job) {
  if (!job.restored.archive) return;
  const wire::ArchivePlan& plan = job.restored.archive->plan();
  const auto stores = archive::open_stores(plan, objects::open_store_for_command);
  for (std::size_t place = 0; place < stores.size(); ++place) {
    const auto points = archive::list_points(*stores[place], plan.folder());
    if (points.empty() && job.restored.archive->point() != 0) {
      job.unread_place = archive::url_of(plan, place);
      job.why_unread = "it has no restore point, as when it is not mounted";
    } else if (!points.empty() &&
               log::Position{points.front().term(), points.front().state().last()} >
                   job.restored.joined.last) {
      job.further_place = archive::url_of(plan, place);
    }
  }
}

/// If the place is one of an archive's two, finds out whether the other can stay in use, or has
/// got uploads that this one has missed.
void look_at_other_place(const wire::RestorePoint& point, RestoreUse use,
                         archive::Inheritance& places, Job& job) {
  const wire::ArchivePlan& plan = point.state().plan();
  if (plan.second_url().empty() || (places.url != plan.url() && places.url != plan.second_url())) {
    return;
  }
  const std::string& other = archive::url_of(plan, places.url == plan.url() ? 1 : 0);
  const bool takes_over = use == RestoreUse::kTakeOver;
  try {
    const auto store = objects::open_store(other, places.region);
    const wire::RestorePoint theirs = archive::load_newest(*store, plan.folder()).point;
    if (!archive::is_or_succeeds(point.lineage(), theirs.lineage()) &&
        !archive::is_or_succeeds(theirs.lineage(), point.lineage())) {
      throw Error("it has another log");
    }
    if (!archive::is_newer(theirs, point)) {
      places.keeps_both = takes_over;
    } else if (takes_over) {
      job.further_place = other;
    } else {
      fmt::print("{}: {} goes further.\n", name_log(job.cluster.site), other);
    }
  } catch (const Error& failure) {
    if (takes_over) {
      job.unread_place = other;
      job.why_unread = failure.what();
    } else {
      fmt::print("{}: the archive's other place, {}, is left out, and may go further: {}.\n",
                 name_log(job.cluster.site), other, failure.what());
    }
  }
}

Job prepare(const Options& options, const Cluster& of_log, const std::vector<Source>& sources) {
  SystemEnv env(of_log.credentials);
  const auto begin = [&] {
    const NodeSpec& first = *of_log.with_role(RoleKind::kGateway).front();
    return Job{of_log, std::make_unique<FolderDraft>(fs::absolute(options.data) / first.name)};
  };
  if (sources.empty()) {
    const Place place{options.from.front(), options.region};
    archive::Restorable newest =
        archive::load_newest(*place.open(), archive::folder_of(of_log.site));
    for (const std::string& site : newest.point.state().plan().sites()) {
      require_site(of_log.sites, site);
    }
    Job job = begin();
    job.reach = describe(of_log.site, newest);
    job.lost_state = archive::find_lost_state(place.open(), newest);
    archive::Inheritance places{place.url(), place.region};
    look_at_other_place(newest.point, options.use(), places, job);
    job.restored = restore_from_archive(job.draft->disk(), of_log, newest, places, options.use(),
                                        env.entropy());
    job.point = std::move(newest);
    return job;
  }
  std::vector<log::NamedDisk> own;
  for (const Source& source : sources) {
    if (source.log_id == of_log.log_id()) own.push_back({source.name, source.disk.get()});
  }
  Job job = begin();
  job.restored = restore_from_folders(job.draft->disk(), of_log, own, options.use(), env.entropy(),
                                      env.wall_clock());
  job.reach = fmt::format("{}: up to version {}, as it was in {}", name_log(of_log.site),
                          count(job.restored.sealed), job.restored.joined.source);
  look_at_archive(job);
  return job;
}

std::string list_entries(const log::EntrySet& entries) {
  constexpr std::size_t kMostListed = 5;
  std::vector<std::string> parts;
  for (const log::Stretch& each : entries) {
    if (parts.size() == kMostListed) {
      parts.emplace_back("more");
      break;
    }
    parts.push_back(length(each) == 1 ? fmt::format("{}", each.upper())
                                      : fmt::format("{} to {}", each.lower() + 1, each.upper()));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

void tell_of_losses(const Job& job) {
  const log::Joined& joined = job.restored.joined;
  const std::string log = name_log(job.cluster.site);
  if (!joined.lost.empty()) {
    fmt::print(
        "{}: entries are lost ({}). No folder has them sound, so the log forgets how far each line "
        "was fed.\n",
        log, list_entries(joined.lost));
  }
  if (!joined.lost_history.empty()) {
    fmt::print("{}: the old steps and results among these entries are lost ({}).\n", log,
               list_entries(joined.lost_history));
  }
  if (!joined.lost_attachments.empty()) {
    fmt::print(
        "{}: {} books or pages of alerts are damaged or missing in every folder, such as {}.\n",
        log, joined.lost_attachments.size(), joined.lost_attachments.front());
  }
  if (!joined.left_out.empty()) {
    fmt::print(
        "{}: {} went on beyond a damaged entry, or has an aside-* file that the log went on "
        "without. The later quotes are left out, as by an older backup.\n",
        log, joined.left_out);
  }
  if (!job.further_place.empty()) {
    fmt::print(
        "{}: its archive at {} goes further than {}, and taking it over loses the rest. "
        "Restore from there, or use --read-only.\n",
        log, job.further_place, job.point ? "this place" : "these folders");
  }
  if (!job.unread_place.empty()) {
    fmt::print(
        "{}: its archive at {} cannot be read ({}). It may go further than {}, and a take-over "
        "then loses the rest.\n",
        log, job.unread_place, job.why_unread, job.point ? "this place" : "these folders");
  }
  if (!job.lost_state.empty()) {
    fmt::print("{}: {} is missing or damaged, and may hold books, alerts or the newest window.\n",
               log, fmt::join(job.lost_state, ", "));
  }
  if (job.point && !job.point->passed_over.empty()) {
    fmt::print("{}: its newest state is lost, so an older one is taken: {}.\n", log,
               job.point->passed_over);
  }
}

/// Keeps the old cluster from writing to the archive, if the new one is going to.
void fence(const Job& job) {
  if (!job.restored.archive) return;
  const wire::ArchivePlan& plan = job.restored.archive->plan();
  for (const auto& store : archive::open_stores(plan, objects::open_store_for_command)) {
    job.point ? archive::take_over(*store, *job.point, job.restored.lineage)
              : archive::write_owner(*store, plan.folder(), job.restored.lineage);
  }
}

void run(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  const std::vector<Source> sources = open_sources(options, cluster);
  std::vector<Cluster> logs = choose_logs(options, cluster, sources);
  std::erase_if(logs, [&](const Cluster& of_log) { return !is_due_here(options, of_log); });
  if (logs.empty()) {
    // An archive is restored by the same command on every machine.
    if (sources.empty() && machines::has_node_on(cluster, options.host)) return;
    throw Error("give --host, with the machine that {} lists for the first gateway",
                options.cluster);
  }
  std::vector<Job> jobs;
  for (const Cluster& of_log : logs)
    tell_of_losses(jobs.emplace_back(prepare(options, of_log, sources)));
  if (!options.accepts_loss && !std::ranges::all_of(jobs, &Job::is_whole)) {
    throw Error("nothing was restored; give a copy that has what is lost, or add --accept-loss");
  }
  std::ranges::for_each(jobs, fence);
  for (const Job& job : jobs) job.draft->publish();
  for (const Job& job : jobs) {
    fmt::print("{}; restored into {}\n", job.reach, job.draft->folder().string());
  }
  fmt::print("Start every machine, with the other gateways empty. Then run `{}`.\n",
             founding_command(options.cluster, ""));
}

}  // namespace

void add_restore(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "restore", "Make a gateway's folder from an archive, a backup or stopped gateways' folders");
  command.add_option("--cluster", options->cluster, "The new cluster's file")->required();
  command
      .add_option("--from", options->from,
                  "One archive or backup (a folder, or https://HOST/BUCKET/PREFIX), or any number "
                  "of gateways' folders")
      ->required();
  command.add_option("--region", options->region, "The bucket's region")->capture_default_str();
  command.add_option("--data", options->data, "The folder that `up` will get")->required();
  command.add_option("--host", options->host, "This machine, as the cluster file names it");
  CLI::Option* site = command.add_option("--site", options->site, "Only this site's log");
  command.add_flag("--main", options->only_main, "Only the main log")->excludes(site);
  command.add_flag("--accept-loss", options->accepts_loss,
                   "Go on without what is damaged in every copy");
  CLI::Option_group& use = *command.add_option_group("use", "What the new cluster is for");
  use.add_flag("--take-over", options->takes_over,
               "It replaces the old one, which can then no longer write to the archive");
  use.add_flag("--read-only")
      ->description("The same, but the archive is only read, until `archive set` copies it");
  use.add_flag("--drill", options->is_drill,
               "It runs beside the old one: it only reads the archive, and sends no alert");
  use.require_option(1);
  command.callback([options] { run(*options); });
}

}  // namespace comove::cli
