#include <spdlog/spdlog.h>

#include <cstdio>
#include <memory>
#include <optional>
#include <set>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/output.hpp"
#include "cli/version_flag.hpp"
#include "cluster/cluster_file.hpp"
#include "screen/client.hpp"
#include "screen/text.hpp"

namespace comove::cli {
namespace {

struct WatchFlags {
  std::string cluster;
  std::string view;
  std::optional<std::int64_t> after;
  std::uint64_t count = 0;
  bool json = false;
  bool groups_first = false;
};

void watch(const WatchFlags& flags) {
  const Cluster cluster = load_cluster(flags.cluster);
  SystemEnv env{cluster.credentials};
  screen::Client::Options options{.view = flags.view,
                                  .publishers = screen::publisher_addresses(cluster),
                                  .first = env.entropy() % cluster.nodes.size()};
  options.groups_first = flags.groups_first || !flags.json;
  if (flags.after) {
    options.after = to_version(*flags.after);
  }
  std::uint64_t results = 0;
  const auto show = [&](const screen::Message& message) {
    fmt::print("{}", flags.json ? screen::encode(message) + "\n" : screen::to_text(message));
    flush_output();
    if (message.type == screen::Message::Type::kResult && ++results == flags.count) {
      env.stop();
    }
  };
  std::set<std::string> warned;
  const auto closed = [&](const Address& publisher, std::string_view reason, bool refused) {
    if (refused) {
      throw Error("{} refused: {}", to_string(publisher), reason);
    }
    // Until there is a result, the cause is more likely a mistake than a failover.
    const bool is_news = results == 0 && warned.insert(to_string(publisher)).second;
    spdlog::log(is_news ? spdlog::level::warn : spdlog::level::debug, "left {}: {}",
                to_string(publisher), reason);
  };
  const screen::Client client{env, cluster, options, {.on_message = show, .on_close = closed}};
  const Handle interrupt = env.on_interrupt([&] { env.stop(); });
  env.run();
}

}  // namespace

void add_watch(CLI::App& app) {
  const auto flags = std::make_shared<WatchFlags>();
  CLI::App* command = app.add_subcommand("watch", "Show the live groups in the terminal");
  command->add_option("--cluster", flags->cluster, "The cluster file")->required();
  command->add_option("--view", flags->view, "The view to show (default: the first)");
  command->add_option("--after", flags->after, "Resume after this version")
      ->transform(second_or_time())
      ->check(CLI::NonNegativeNumber);
  command->add_option("--count", flags->count, "Stop after this many results")
      ->check(CLI::PositiveNumber);
  command->add_flag("--json", flags->json, "Print each message as a line of JSON");
  command->add_flag("--groups-first", flags->groups_first,
                    "With --json, print groups at once and their graph later, as the table does");
  command->callback([flags] { watch(*flags); });
}

}  // namespace comove::cli
