#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <boost/json.hpp>
#include <chrono>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/random.hpp"
#include "cli/commands.hpp"
#include "files/bytes/input.hpp"
#include "graph/dimacs.hpp"
#include "search/search.hpp"

namespace comove::cli {
namespace {

using Clock = std::chrono::steady_clock;

/// Between two looks at the clock.
constexpr Work kSlice = 100'000;

struct Options {
  std::string path;
  std::uint64_t seed = 1;
  double limit_s = 10;
  std::uint32_t target = Search::kNoTarget;
  unsigned threads = 1;
  std::optional<std::uint32_t> start_at;
  bool json = false;
};

struct Answer {
  Clique clique;
  double found_after_s = 0;
  std::uint64_t selections = 0;
  bool proven = false;
};

/// Runs one search until time is up or `finished`, which the first to succeed sets.
Answer search_alone(const Graph& graph, const Options& options, std::uint64_t seed,
                    Clock::time_point start, std::atomic<bool>& finished) {
  const auto elapsed_s = [&] {
    return std::chrono::duration<double>(Clock::now() - start).count();
  };
  Search search(seed);
  search.rebase(graph, VertexSet::all(graph));
  double found_after_s = elapsed_s();
  while (!finished && elapsed_s() < options.limit_s) {
    if (search.run(kSlice, options.target)) found_after_s = elapsed_s();
    if (search.best().size() >= options.target || search.proven()) finished = true;
  }
  return {search.best(), found_after_s, search.selections(), search.proven()};
}

/// The earliest of the largest cliques that independent searches find.
Answer solve(const Graph& graph, const Options& options, Clock::time_point start) {
  std::atomic<bool> finished = false;
  std::vector<std::future<Answer>> others;
  for (unsigned thread = 1; thread < options.threads; ++thread) {
    others.push_back(std::async(std::launch::async, [&, thread] {
      return search_alone(graph, options, mix(options.seed) + thread, start, finished);
    }));
  }
  std::vector<Answer> answers{search_alone(graph, options, options.seed, start, finished)};
  for (auto& other : others) answers.push_back(other.get());

  Answer best = std::ranges::max(
      answers, {}, [](const Answer& a) { return std::pair(a.clique.size(), -a.found_after_s); });
  best.proven = std::ranges::any_of(answers, &Answer::proven);
  best.selections = 0;
  for (const Answer& answer : answers) best.selections += answer.selections;
  return best;
}

/// A process that is ready late, or wakes late, has that time counted against it.
Clock::time_point await_start(const Options& options) {
  if (!options.start_at) return Clock::now();
  const std::chrono::sys_seconds moment{std::chrono::seconds(*options.start_at)};
  const Clock::time_point start = Clock::now() + (moment - std::chrono::system_clock::now());
  std::this_thread::sleep_until(start);
  return start;
}

void run(const Options& options) {
  LineReader lines(options.path);
  const Graph graph = read_dimacs(lines.name(), [&] { return lines.next(); });
  Answer answer = solve(graph, options, await_start(options));
  for (Vertex& member : answer.clique) ++member;

  if (options.json) {
    const boost::json::object object{{"size", answer.clique.size()},
                                     {"members", boost::json::value_from(answer.clique)},
                                     {"seconds", answer.found_after_s},
                                     {"selections", answer.selections},
                                     {"proven", answer.proven}};
    fmt::print("{}\n", boost::json::serialize(object));
    return;
  }
  fmt::print("size        {} ({})\nmembers     {}\nseconds     {:.6f}\nselections  {}\n",
             answer.clique.size(), answer.proven ? "proven largest" : "the largest found",
             fmt::join(answer.clique, " "), answer.found_after_s, answer.selections);
}

}  // namespace

void add_solve(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("solve", "Search a DIMACS graph for its largest clique");
  command->add_option("graph", options->path, "A DIMACS file, compressed or not, or -")->required();
  command->add_option("--seed", options->seed, "The same seed takes the same path")
      ->capture_default_str();
  command->add_option("--seconds", options->limit_s, "Stop after this long")
      ->check(CLI::Range(0.0, 1e9))
      ->capture_default_str();
  command->add_option("--target", options->target, "Stop at a clique of this size");
  command->add_option("--threads", options->threads, "Independent searches to run at once")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command->add_option("--start-at", options->start_at,
                      "Wait for this Unix second and count from it, to race other machines");
  command->add_flag("--json", options->json, "Print one JSON object");
  command->callback([options] { run(*options); });
}

}  // namespace comove::cli
