#include <algorithm>
#include <memory>

#include "base/cores.hpp"
#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cluster/cluster_file.hpp"
#include "crowd/crowd.hpp"

namespace comove::cli {
namespace {

/// One thread reads this many results in about half a millisecond.
/// Each connection takes milliseconds to inflate a crash's result, and its thread's others wait.
constexpr std::size_t kLinksPerThread = 12;

struct ScreensFlags {
  std::string cluster;
  crowd::Options options{.threads = 0};
  std::int64_t seconds = options.duration.count();
  std::int64_t warm_up = options.warm_up.count();
  bool json = false;
};

void screens(const ScreensFlags& flags) {
  crowd::Options options = flags.options;
  options.duration = std::chrono::seconds{flags.seconds};
  options.warm_up = std::chrono::seconds{flags.warm_up};
  if (options.threads == 0) {
    options.threads = std::clamp<std::size_t>(options.screens * options.links / kLinksPerThread, 1,
                                              count_cores());
  }
  const auto [tally, clock_error] = crowd::run(load_cluster(flags.cluster), options);
  fmt::print("{}", flags.json ? tally.to_json(options.screens, clock_error) + "\n"
                              : tally.to_text(options.screens, clock_error));
}

}  // namespace

void add_screens(CLI::App& app) {
  const auto flags = std::make_shared<ScreensFlags>();
  crowd::Options& options = flags->options;
  CLI::App* command =
      app.add_subcommand("screens", "Play many screens and measure how soon results reach them");
  const auto add_number = [&](const char* name, auto& value, const char* help, int low, int high) {
    command->add_option(name, value, help)->check(CLI::Range(low, high))->capture_default_str();
  };
  command->add_option("--cluster", flags->cluster, "The cluster file")->required();
  add_number("--screens", options.screens, "How many screens to play", 1, 100'000);
  add_number("--seconds", flags->seconds, "How long to measure", 1, 86'400);
  add_number("--warm-up", flags->warm_up, "Seconds to connect before measuring", 0, 3600);
  add_number("--links", options.links, "Publishers that each screen listens to at once", 1, 2);
  add_number("--threads", options.threads, "Threads; 0 takes one for 12 connections", 0, 256);
  command
      ->add_option("--view", options.views,
                   "The view to watch (default: the first). The screens take several in turn")
      ->delimiter(',');
  command->add_option("--publisher", options.publisher, "Use only the publisher of this name");
  command->add_option("--record", options.record, "Write a line of JSON for each message here");
  command->add_flag("--local-clock", options.local_clock,
                    "Time arrivals on this machine's clock instead of the gateways'");
  command->add_flag("--whole", options.whole,
                    "Ask for full lists of members instead of the lean stream");
  command->add_flag("--wait-for-graph", options.waits_for_graph,
                    "Take whole results, as programs do, instead of groups first");
  command->add_flag("--json", flags->json, "Print the report as one line of JSON");
  command->callback([flags] { screens(*flags); });
}

}  // namespace comove::cli
