#include <spdlog/spdlog.h>

#include <cstdio>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/output.hpp"
#include "cli/version_flag.hpp"
#include "cluster/cluster_file.hpp"
#include "screen/client.hpp"
#include "screen/json.hpp"
#include "screen/text.hpp"
#include "system/open_files.hpp"

namespace comove::cli {
namespace {

struct WatchFlags {
  std::string cluster;
  std::vector<std::string> views{""};
  std::optional<std::int64_t> after;
  std::uint64_t count = 0;
  bool json = false;
  bool groups_first = false;
};

/// With several views, each message says which it is for.
std::string text_of(const screen::Message& message, const std::string& view,
                    const WatchFlags& flags) {
  const bool is_tagged = flags.views.size() > 1;
  if (!flags.json) return (is_tagged ? view + ": " : "") + screen::to_text(message);
  std::string text = screen::encode(message) + "\n";
  return is_tagged ? text.insert(1, fmt::format(R"("for":{},)", screen::compact(view.c_str())))
                   : text;
}

void watch(const WatchFlags& flags) {
  const Cluster cluster = load_cluster(flags.cluster);
  if (const std::size_t sockets = 2 * flags.views.size(); reserve_sockets(sockets) < sockets) {
    throw Error("these views take {} connections; raise `ulimit -n`, or give fewer", sockets);
  }
  SystemEnv env{cluster.credentials};
  screen::Client::Options options{.publishers = screen::publisher_addresses(cluster),
                                  .first = env.entropy() % cluster.nodes.size()};
  options.groups_first = flags.groups_first || !flags.json;
  if (flags.after) {
    options.after = to_version(*flags.after);
  }
  std::map<std::string, std::uint64_t> results;
  std::size_t finished = 0;
  const auto show = [&](const std::string& view, const screen::Message& message) {
    if (flags.count > 0 && results[view] == flags.count) return;
    fmt::print("{}", text_of(message, view, flags));
    flush_output();
    if (message.type == screen::Message::Type::kResult && ++results[view] == flags.count &&
        ++finished == results.size()) {
      env.stop();
    }
  };
  std::set<std::string> warned;
  std::set<std::string> served;
  std::set<std::string> lost;
  const auto linked = [&](const std::string& view, std::size_t, bool is_up) {
    served.insert(view);
    if (is_up) lost.erase(view);
  };
  const auto closed = [&](const std::string& view, const Address& publisher,
                          std::string_view reason, bool refused) {
    if (refused) {
      const bool is_new = lost.insert(view).second;
      if (!served.contains(view) || lost.size() + finished >= results.size()) {
        throw Error("{} refused: {}", to_string(publisher), reason);
      }
      if (is_new) spdlog::warn("view {} is refused, and the others go on: {}", view, reason);
      return;
    }
    // Until there is a result, the cause is more likely a mistake than a failover.
    const bool is_news = results[view] == 0 && warned.insert(to_string(publisher)).second;
    spdlog::log(is_news ? spdlog::level::warn : spdlog::level::debug, "left {}: {}",
                to_string(publisher), reason);
  };
  std::list<screen::Client> clients;
  for (const std::string& view : flags.views) {
    if (!results.try_emplace(view).second) continue;
    options.view = view;
    options.expander = std::make_shared<screen::Expander>();
    clients.emplace_back(env, cluster, options,
                         screen::Client::Handlers{.on_message = std::bind_front(show, view),
                                                  .on_close = std::bind_front(closed, view),
                                                  .on_link = std::bind_front(linked, view)});
  }
  const Handle interrupt = env.on_interrupt([&] { env.stop(); });
  env.run();
}

}  // namespace

void add_watch(CLI::App& app) {
  const auto flags = std::make_shared<WatchFlags>();
  CLI::App* command = app.add_subcommand("watch", "Show the live groups in the terminal");
  command->add_option("--cluster", flags->cluster, "The cluster file")->required();
  command->add_option("--view", flags->views, "The views to show (default: the first)")
      ->delimiter(',');
  command->add_option("--after", flags->after, "Resume after this version")
      ->transform(second_or_time())
      ->check(CLI::NonNegativeNumber);
  command->add_option("--count", flags->count, "Stop after this many results of each view")
      ->check(CLI::PositiveNumber);
  command->add_flag("--json", flags->json, "Print each message as a line of JSON");
  command->add_flag("--groups-first", flags->groups_first,
                    "With --json, print groups at once and their graph later, as the table does");
  command->callback([flags] { watch(*flags); });
}

}  // namespace comove::cli
