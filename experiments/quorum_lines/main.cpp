// Quotes without consensus: `replica` is one of the servers, and `load` feeds them, times them and
// checks their answers. journal/leader-or-quorum.md has the design and the figures.
#include <fmt/ranges.h>
#include <spdlog/cfg/env.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/error.hpp"
#include "cluster/cluster_file.hpp"
#include "cutter.hpp"
#include "reader.hpp"

namespace comove::quorum {
namespace {

/// After the last quote, so that a line that was held back still gets into a cut.
constexpr std::chrono::seconds kExtraVersions = 2s;

void print_quantiles(std::string_view what, const Histogram& waits) {
  const auto at = [&](double share) { return waits.quantile(share, waits.samples()); };
  fmt::print("{}: p50 {:.1f}, p90 {:.1f}, p99 {:.1f}, p99.9 {:.1f}, worst {:.1f} ms\n", what,
             at(0.5), at(0.9), at(0.99), at(0.999), at(1));
}

void report(const Plan& plan, const Load& load, std::span<const Producer::Record> records,
            const std::deque<Reader>& readers) {
  Histogram acknowledgements;
  std::vector<double> worst_ms(load.length.count());
  std::uint64_t quotes = 0;
  for (const Producer::Record& record : records) {
    acknowledgements.merge(record.waits);
    quotes += record.acknowledged_quotes;
    std::ranges::transform(worst_ms, record.worst_ms, worst_ms.begin(), std::ranges::max);
  }
  fmt::print("{} quotes a second\n", quotes / load.length.count());
  print_quantiles("acknowledged", acknowledgements);
  fmt::print("worst acknowledgement of each second: {:.1f}\n", fmt::join(worst_ms, " "));

  Histogram steps;
  std::vector<double> step_ms;
  for (Version version = plan.first_version(); version <= plan.start + load.length; version += 1s) {
    Duration wait{};
    for (const Reader& reader : readers) wait = std::max(wait, reader.wait_for(version));
    steps.add(step_ms.emplace_back(to_millis(wait)));
  }
  print_quantiles("close to step", steps);
  fmt::print("each step: {:.1f}\n", fmt::join(step_ms, " "));
}

void run_load(const Credentials& credentials, const Plan& plan, const Load& load) {
  SystemEnv env(credentials);
  std::deque<Reader> readers;
  std::deque<Producer> producers;
  for (std::uint32_t group = 0; group < plan.groups(); ++group) {
    readers.emplace_back(env, plan, group);
    for (std::uint32_t line = 0; line < plan.lines; ++line) {
      producers.emplace_back(credentials, plan, load, group, line);
    }
  }
  const Version last = plan.start + load.length + kExtraVersions;
  const Handle end = env.after(last + 900ms - env.wall_clock(), [&] { env.stop(); });
  env.run();

  std::vector<Producer::Record> records;
  for (Producer& producer : producers) records.push_back(producer.finish());
  report(plan, load, records, readers);
  for (std::uint32_t group = 0; group < plan.groups(); ++group) {
    readers[group].check(std::span(records).subspan(group * plan.lines, plan.lines), last);
    fmt::print("checked: every step is right, and {} further copies equal the first\n",
               readers[group].equal_copies());
  }
}

int run(int argc, char** argv) {
  CLI::App app("Quotes without consensus");
  Plan plan;
  std::filesystem::path cluster_file;
  std::int64_t start_s = 0;
  app.add_option("--cluster", cluster_file, "Only its credentials are used")->required();
  app.add_option("--hosts", plan.hosts, "Three for each group")->delimiter(',')->required();
  app.add_option("--port", plan.port, "The lowest");
  app.add_option("--lines", plan.lines, "In each group");
  app.add_option("--start", start_s, "The Unix second of the first quotes")->required();
  app.require_subcommand(1);

  CLI::App& replica = *app.add_subcommand("replica");
  std::uint32_t place = 0;
  std::filesystem::path data;
  replica.add_option("--place", place, "Among the hosts, from 0")->required();
  replica.add_option("--data", data)->required();

  CLI::App& feed = *app.add_subcommand("load");
  Load load;
  std::string profile = "busy";
  std::uint32_t rate = 0;
  std::uint32_t seconds = 60;
  feed.add_option("--profile", profile);
  feed.add_option("--rate", rate, "Quotes a second, in place of the profile's");
  feed.add_option("--seconds", seconds);
  feed.add_option("--seed", load.seed);
  feed.add_flag("--stalls", load.stalls, "The first line misses every other close");
  CLI11_PARSE(app, argc, argv);

  spdlog::cfg::load_env_levels();
  plan.start = to_version(start_s);
  const Credentials credentials = load_cluster(cluster_file).credentials;
  if (replica.parsed()) {
    SystemEnv env(credentials, data / "cuts");
    const Cutter cutter(env, credentials, data, plan, {place / kReplicas, place % kReplicas});
    env.run();
  } else {
    load.profile = generator::find_profile(profile);
    if (rate > 0) load.profile.rate = rate;
    load.length = std::chrono::seconds(seconds);
    run_load(credentials, plan, load);
  }
  return 0;
}

}  // namespace
}  // namespace comove::quorum

int main(int argc, char** argv) try {
  return comove::quorum::run(argc, argv);
} catch (const comove::Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
