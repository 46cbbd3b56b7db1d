#include "cli/export_events.hpp"

#include <spdlog/spdlog.h>

#include <memory>
#include <optional>

#include "cli/version_flag.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "documents/documents.hpp"
#include "events/detector.hpp"
#include "events/recent.hpp"
#include "screen/json.hpp"
#include "screen/text.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string cluster;
  std::string view;
  std::int64_t from = 0;
  std::int64_t to = count(Version::max());
  bool json = false;
  /// Whole results are printed, each with its events.
  bool results = false;
};

/// The oldest version that the events from `options.from` on depend on.
Version find_start(SystemEnv& env, Archive& archive, const Options& options,
                   const wire::Settings& settings) {
  std::optional<wire::Result> first;
  await_query(env, [&](Archive::Done done) {
    return archive.first_result(
        options.view, to_version(options.from), [&](wire::Result& result) { first = result; },
        std::move(done));
  });
  if (first && first->version() > options.to && first->follows() >= options.from &&
      first->follows() != 0) {
    throw Error("the results of view {} in that range are deleted; the next is of version {}",
                options.view, first->version());
  }
  if (!first || first->version() > options.to) {
    throw Error(
        "the log has no result of view {} in that range; `comove settings` lists the "
        "views, and a list view needs its id and the node token",
        options.view);
  }
  if (events::outline_of(*first, settings)->trading_time) return {};
  return to_version(first->version()) - events::kEventLookbackSteps * wire::step_of(settings);
}

void export_events(Options options) {
  if (options.from > options.to) {
    throw Error("--from {} is after --to {}", options.from, options.to);
  }
  const Cluster cluster = load_cluster(options.cluster);
  SystemEnv env(cluster.credentials);
  Archive archive(env, cluster, "export", Archive::kPatience, Archive::Results::kGroupsFirst);
  const wire::Summary summary = read_summary(env, archive);
  archive.keep_to(summary);
  const wire::Settings& settings = summary.head().settings();
  if (options.view.empty()) options.view = settings.views(0).name();
  const Version start = find_start(env, archive, options, settings);
  const Version end = to_version(std::min(options.to, summary.head().version()));

  events::Recent recent{1};
  std::optional<std::int64_t> last_unknown;
  std::optional<std::int64_t> last_deleted;
  std::int64_t newest = 0;
  const auto print = [&](const wire::Result& result) {
    const documents::KnownEvents& events = recent.add(result, settings).events;
    if (result.follows() > newest && result.follows() >= options.from) {
      last_deleted = result.follows();
    }
    newest = result.version();
    if (result.version() < options.from) return;
    if (!events) last_unknown = result.version();
    if (options.results) {
      boost::json::object fields = documents::past_result(result);
      if (events) fields["events"] = screen::array_of(*events, documents::event);
      return fmt::print("{}\n", screen::compact(fields));
    }
    if (!events) return;
    for (const events::Event& event : *events) {
      fmt::print("{}", event_line(event, options.view, options.json));
    }
  };
  await_query(env, [&](Archive::Done done) {
    return archive.results(options.view, start, end, print, std::move(done));
  });
  if (last_unknown) {
    spdlog::warn("events up to version {} may be lacking: results that they depend on are deleted",
                 std::max(*last_unknown, last_deleted.value_or(0)));
  } else if (last_deleted) {
    spdlog::warn("events up to version {} may be lacking: their results are deleted",
                 *last_deleted);
  }
}

}  // namespace

std::string event_line(const events::Event& event, const std::string& view, bool json) {
  boost::json::object fields{{"type", "event"}, {"view", view}};
  for (const auto& field : documents::event(event)) fields[field.key()] = field.value();
  return json ? screen::compact(fields) + "\n" : screen::event_text(fields);
}

void add_event_export(CLI::App& parent) {
  for (const bool results : {false, true}) {
    const auto options = std::make_shared<Options>(Options{.results = results});
    CLI::App& command =
        results ? *parent.add_subcommand("results", "A cluster's stored results, as JSON lines")
                : *parent.add_subcommand("events", "The events that a cluster has recorded");
    command.add_option("--cluster", options->cluster, "The cluster file")->required();
    command.add_option("--view", options->view, "One of its views [the first]")->type_name("NAME");
    command.add_option("--from", options->from, "The first version")->transform(second_or_time());
    command.add_option("--to", options->to, "The last version")->transform(second_or_time());
    if (!results) command.add_flag("--json", options->json, "One JSON object an event");
    command.callback([options] { export_events(*options); });
  }
}

}  // namespace comove::cli
