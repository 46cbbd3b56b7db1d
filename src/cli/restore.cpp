#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "cli/archive_access.hpp"
#include "cli/commands.hpp"
#include "cli/restored_folder.hpp"
#include "cluster/cluster_file.hpp"
#include "log/archive/ownership.hpp"
#include "log/archive/verification.hpp"
#include "log/restore/stopped_folder.hpp"
#include "machines/assignment.hpp"
#include "objects/stores.hpp"
#include "roles/gateway/restore.hpp"
#include "runtime/dialer.hpp"
#include "system/folder_disk.hpp"

namespace comove::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kGatewayPatience = 1min;

struct Options {
  std::string cluster;
  std::vector<std::string> from;
  std::string region = Place{}.region;
  std::string data;
  std::string host;
  std::string site;
  std::size_t displaced = 0;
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

/// A place of the archive that a log takes over.
struct Claim {
  std::string url;
  archive::Finding found;
  /// Otherwise the new log does without it, and it stays as it is.
  bool is_taken = true;
};

struct Job {
  Cluster cluster;
  std::unique_ptr<FolderDraft> draft;
  Restored restored;
  /// Up to when it has the data.
  std::string reach;
  /// If it comes from an archive.
  std::optional<archive::Restorable> point;
  std::vector<Claim> claims;
  /// As archive::find_lost_state() gives it.
  std::vector<std::string> lost_state;
  /// A line that it has, and the other log that has it too.
  std::string shared_line;
  std::string sharing_log;
  /// As find_site_shortfall() gives it.
  std::string site_shortfall;

  bool is_whole() const {
    return restored.joined.is_whole() &&
           std::ranges::all_of(claims, &archive::Finding::is_clear, &Claim::found) &&
           lost_state.empty() && shared_line.empty() && site_shortfall.empty() &&
           (!point || (point->passed_over.empty() && point->later_format == 0));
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

/// Those that the main log had when it was archived, and any later one that the place has.
std::vector<Cluster> archived_logs(const Options& options, const Cluster& cluster) {
  const auto store = Place{options.from.front(), options.region}.open();
  const wire::Summary main =
      summarize(archive::load_newest(*store, archive::folder_of({})).checkpoint);
  for (const std::string& site : main.sites()) {
    if (std::ranges::count(cluster.sites, site, &Site::name) != 0) continue;
    throw Error(
        "{} lacks site {}, which the main log has there. List it, or restore the others one by one "
        "with --main and --site, and then run `comove retire {} --gone`",
        options.cluster, site, line_of_site(site));
  }
  std::vector<Cluster> logs = live_logs(cluster, main);
  std::erase_if(logs, [&](const Cluster& log) {
    return !log.site.empty() && std::ranges::count(main.sites(), log.site) == 0 &&
           archive::list_points(*store, archive::folder_of(log.site)).empty();
  });
  for (const Site& site : cluster.sites) {
    if (std::ranges::count(logs, site.name, &Cluster::site) != 0) continue;
    fmt::print("site {}: not restored, since the main log did not have it then.\n", site.name);
  }
  return logs;
}

std::vector<Cluster> choose_logs(const Options& options, const Cluster& cluster,
                                 const std::vector<Source>& sources) {
  std::vector<Cluster> logs = logs_of(cluster);
  if (options.only_main || !options.site.empty()) logs = {cluster.at_site(options.site)};
  if (options.displaced != 0 && (!sources.empty() || logs.size() > 1)) {
    throw Error("--displaced is for one log of an archive; with sites, give --main or --site");
  }
  if (sources.empty() && !options.only_main && options.site.empty() && options.displaced == 0) {
    return archived_logs(options, cluster);
  }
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

/// If the place is one of an archive's two, finds out whether the other can stay in use, or has
/// got uploads that this one has missed.
void look_at_other_place(const archive::Restorable& from, RestoreUse use,
                         archive::Inheritance& places, Job& job) {
  const wire::ArchivePlan& plan = from.point.state().plan();
  if (plan.second_url().empty() || !archive::is_at_home(from.point, places.url)) return;
  const std::string& other = archive::url_of(plan, places.url == plan.url() ? 1 : 0);
  const archive::Finding found = archive::look_at(*objects::open_store(other, places.region),
                                                  from.point.state(), archive::history_of(from));
  if (use == RestoreUse::kTakeOver) {
    places.keeps_both = found.is_clear();
    job.claims.push_back({other, found, places.keeps_both});
  } else if (found.further) {
    fmt::print("{}: {} goes further.\n", name_log(job.cluster.site), other);
  } else if (!found.is_clear()) {
    fmt::print("{}: the archive's other place, {}, is left out, and may go further: {}.\n",
               name_log(job.cluster.site), other, found.why_unread);
  }
}

void prepare_from_archive(const Options& options, std::uint64_t lot, Job& job) {
  const Place place{options.from.front(), options.region};
  const auto store = place.open();
  const std::string folder = archive::folder_of(job.cluster.site);
  const archive::Restorable& from = job.point.emplace(
      options.displaced == 0 ? archive::load_newest(*store, folder)
                             : archive::load_displaced(*store, folder, options.displaced));
  job.reach = describe(job.cluster.site, from);
  job.lost_state = archive::find_lost_state(store, from);
  if (!job.cluster.site.empty() && options.displaced == 0) {
    if (const auto main = archive::find_newest(*store, archive::folder_of({}))) {
      job.site_shortfall =
          find_site_shortfall(*main, job.cluster.site, from, archive::read_owner(*store, folder));
    }
  }
  archive::Inheritance places{place.url(), place.region};
  if (options.takes_over) {
    archive::Finding found =
        archive::look_at(*store, from.point.state(), archive::history_of(from));
    // The old cluster has just added that, which the fence deals with.
    if (options.displaced == 0 && from.passed_over.empty() && from.point.log_format() == 0) {
      found.further.reset();
    }
    job.claims.push_back({places.url, found});
  }
  look_at_other_place(from, options.use(), places, job);
  job.restored =
      restore_from_archive(job.draft->disk(), job.cluster, from, places, options.use(), lot);
}

void prepare_from_folders(const Options& options, const std::vector<Source>& sources, Env& env,
                          Job& job) {
  std::vector<log::NamedDisk> own;
  for (const Source& source : sources) {
    if (source.log_id == job.cluster.log_id()) own.push_back({source.name, source.disk.get()});
  }
  job.restored = restore_from_folders(job.draft->disk(), job.cluster, own, options.use(),
                                      env.entropy(), env.wall_clock());
  job.reach = fmt::format("{}: up to version {}, as it was in {}", name_log(job.cluster.site),
                          count(job.restored.sealed), job.restored.joined.source);
  if (!job.restored.archive) return;
  const wire::ArchiveState& state = *job.restored.archive;
  const auto stores = archive::open_stores(state.plan(), objects::open_store_for_command);
  for (std::size_t place = 0; place < stores.size(); ++place) {
    job.claims.push_back({archive::url_of(state.plan(), place),
                          archive::look_at(*stores[place], state, job.restored.history)});
  }
}

Job prepare(const Options& options, const Cluster& of_log, const std::vector<Source>& sources) {
  SystemEnv env(of_log.credentials);
  const NodeSpec& first = *of_log.with_role(RoleKind::kGateway).front();
  Job job{of_log, std::make_unique<FolderDraft>(fs::absolute(options.data) / first.name)};
  sources.empty() ? prepare_from_archive(options, env.entropy(), job)
                  : prepare_from_folders(options, sources, env, job);
  return job;
}

/// Finds any line that one of the `jobs` has, and so has another, or a log that goes on running.
void compare_lines(const Cluster& cluster, const std::vector<Cluster>& restored,
                   std::vector<Job>& jobs) {
  SystemEnv env(cluster.credentials);
  for (const Cluster& other : logs_of(cluster)) {
    std::vector<std::string> lines;
    const auto site_of_job = [](const Job& job) { return job.cluster.site; };
    if (const auto job = std::ranges::find(jobs, other.site, site_of_job); job != jobs.end()) {
      lines.assign(job->restored.lines.begin(), job->restored.lines.end());
    } else if (std::ranges::count(restored, other.site, &Cluster::site) == 0) {
      try {
        lines = read_lines(env, other, kLinkPatience);
      } catch (const Error&) {
        spdlog::warn("{} does not answer, so its lines are not compared", name_log(other.site));
      }
    }
    for (Job& job : jobs) {
      if (job.cluster.site == other.site || !job.shared_line.empty()) continue;
      job.shared_line = find_shared_line(job.restored, lines);
      job.sharing_log = name_log(other.site);
    }
  }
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
  const char* source = job.point ? "this state" : "these folders";
  for (const auto& [url, found, is_taken] : job.claims) {
    if (found.further) {
      fmt::print(
          "{}: its archive at {} goes further than {}, and taking it over loses the rest. "
          "Restore from there, or use --read-only.\n",
          log, url, source);
    } else if (!found.is_clear()) {
      fmt::print(
          "{}: its archive at {} cannot be read ({}). It may go further than {}, and a take-over "
          "then loses the rest.\n",
          log, url, found.why_unread, source);
    }
  }
  if (!job.site_shortfall.empty()) fmt::print("{}: {}.\n", log, job.site_shortfall);
  if (job.point && job.point->later_format != 0) {
    fmt::print(
        "{}: the backup goes on in format {}, which takes a newer release. This one leaves out all "
        "since that upgrade.\n",
        log, job.point->later_format);
  }
  if (!job.shared_line.empty()) {
    fmt::print(
        "{}: it has the line {}, and so has {} by now, so its quotes would be stored twice. "
        "Restore that log from the same time too.\n",
        log, job.shared_line, job.sharing_log);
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
  const std::string log = name_log(job.cluster.site);
  for (const auto& [url, found, is_taken] : job.claims) {
    if (!is_taken) continue;
    // An owner would make an empty place pass for a whole copy.
    if (!found.why_unread.empty() && !job.point) {
      fmt::print("{}: {} is taken over once it is back, unless it goes further.\n", log, url);
      continue;
    }
    const auto store = objects::open_store_for_command(url, plan.region());
    const auto kept =
        archive::take_over(*store, plan.folder(), job.restored.history, found.further);
    if (kept) fmt::print("{}: `--displaced {}` restores what {} had.\n", log, *kept, url);
  }
  if (job.point && !archive::is_at_home(job.point->point, plan.url())) {
    fmt::print(
        "{}: {} is now the archive's only place, and nothing in it expires. `comove archive set` "
        "changes that.\n",
        log, plan.url());
  }
}

/// Until the gateway that runs has taken the folder in, `gateways found` would start an empty log.
void await_gateway(std::vector<Job> jobs) {
  const fs::path folder = jobs.front().draft->folder();
  jobs.clear();
  for (Duration left = kGatewayPatience; fs::exists(folder); left -= 50ms) {
    if (left <= 0s) throw Error("the gateway has not taken in {}; restart it", folder.string());
    std::this_thread::sleep_for(50ms);
  }
}

void run(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  const std::vector<Source> sources = open_sources(options, cluster);
  const std::vector<Cluster> chosen = choose_logs(options, cluster, sources);
  std::vector<Cluster> logs = chosen;
  std::erase_if(logs, [&](const Cluster& of_log) { return !is_due_here(options, of_log); });
  if (logs.empty()) {
    // An archive is restored by the same command on every machine.
    if (sources.empty() && machines::has_node_on(cluster, options.host)) return;
    throw Error("give --host, with the machine that {} lists for the first gateway",
                options.cluster);
  }
  const bool is_awaited = require_no_log_in(options.data, logs.front());
  std::vector<Job> jobs;
  jobs.reserve(logs.size());
  for (const Cluster& of_log : logs) jobs.push_back(prepare(options, of_log, sources));
  compare_lines(cluster, chosen, jobs);
  std::ranges::for_each(jobs, tell_of_losses);
  if (!options.accepts_loss && !std::ranges::all_of(jobs, &Job::is_whole)) {
    throw Error("nothing was restored; give a copy that has what is lost, or add --accept-loss");
  }
  std::ranges::for_each(jobs, fence);
  for (const Job& job : jobs) job.draft->publish();
  for (const Job& job : jobs) {
    fmt::print("{}; restored into {}\n", job.reach, job.draft->folder().string());
  }
  if (is_awaited || is_folder_in_use(options.data)) await_gateway(std::move(jobs));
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
  command.add_option("--data", options->data, "The folder that `up` or the gateway will get")
      ->required();
  command.add_option("--host", options->host, "This machine, as the cluster file names it");
  CLI::Option* site = command.add_option("--site", options->site, "Only this site's log");
  command.add_flag("--main", options->only_main, "Only the main log")->excludes(site);
  command
      .add_option("--displaced", options->displaced,
                  "Take the archive's state of this number, which a take-over has hidden")
      ->check(CLI::PositiveNumber);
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
