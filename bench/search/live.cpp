// Measures the search as a cluster uses it: a short budget for each rank of each version, carried
// on from the last version or started afresh.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <vector>

#include "search/search.hpp"
#include "support.hpp"

namespace comove::bench {
namespace {

constexpr std::size_t kRanks = 10;

/// The search for one group: the vertices that larger groups left, and the best size known.
struct Task {
  VertexSet allowed;
  std::size_t size;
};

struct Version {
  Graph graph;
  std::vector<Task> tasks;
};

/// Peels ten groups off each graph with long searches.
std::vector<Version> load_versions(const std::vector<std::string>& paths, Work work) {
  std::vector<Search> searches;
  while (searches.size() < kRanks) searches.emplace_back(~searches.size());
  std::vector<Version> versions;
  for (const std::string& path : paths) {
    Version& version = versions.emplace_back(Version{load_graph(path)});
    VertexSet left = VertexSet::all(version.graph);
    for (Search& search : searches) {
      search.rebase(version.graph, left);
      search.run(work);
      version.tasks.push_back({left, search.best().size()});
      left.erase(search.best());
    }
  }
  return versions;
}

struct Tally {
  double searches = 0;
  double first_matches = 0;
  double matches = 0;
  double proofs = 0;
  double found = 0;
  double known = 0;
  double rebase_s = 0;
  double run_s = 0;

  void search(Search& search, const Version& version, std::size_t rank, Work work) {
    const Task& task = version.tasks[rank];
    const double start = cpu_seconds();
    search.rebase(version.graph, task.allowed);
    const double rebased = cpu_seconds();
    search.run(work);
    run_s += cpu_seconds() - rebased;
    rebase_s += rebased - start;
    const bool matched = search.best().size() >= task.size;
    searches += 1;
    matches += matched;
    first_matches += matched && rank == 0;
    proofs += search.proven();
    found += search.best().size();
    known += task.size;
  }
};

void measure(const std::vector<Version>& versions, Work work, bool carry_on, std::uint64_t seed,
             std::uint64_t runs) {
  Tally tally;
  for (std::uint64_t run = 0; run < runs; ++run) {
    std::vector<Search> searches;
    for (const Version& version : versions) {
      if (!carry_on) searches.clear();
      while (searches.size() < kRanks) searches.emplace_back(seed++);
      Tally unused;
      Tally& counted = &version == &versions.front() ? unused : tally;
      for (std::size_t r = 0; r < kRanks; ++r) counted.search(searches[r], version, r, work);
    }
  }
  const double n = tally.searches;
  fmt::print("| {} | {} | {:.0f} | {:.0f} | {:.0f}% | {:.0f}% | {:.2f}% | {:.0f}% |\n", work,
             carry_on ? "carried on" : "afresh", 1e6 * tally.rebase_s / n, 1e6 * tally.run_s / n,
             100 * kRanks * tally.first_matches / n, 100 * tally.matches / n,
             100 * tally.found / tally.known, 100 * tally.proofs / n);
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  std::vector<std::string> paths;
  std::vector<comove::Work> budgets{200'000, 1'000'000, 5'000'000};
  comove::Work reference = 500'000'000;
  std::uint64_t seed = 1;
  std::uint64_t runs = 4;
  CLI::App app{"Measures short searches for ten groups over successive versions."};
  app.add_option("graphs", paths, "DIMACS files, oldest first")->required()->expected(2, -1);
  app.add_option("--work", budgets, "Budgets for one rank of one version")->delimiter(',');
  app.add_option("--reference", reference, "The budget of the searches that set the sizes");
  app.add_option("--seed", seed);
  app.add_option("--runs", runs);
  CLI11_PARSE(app, argc, argv);

  const auto versions = comove::bench::load_versions(paths, reference);
  fmt::print(
      "| work | start | rebase, µs | run, µs | rank 1 matched | any rank matched | total size | "
      "proven |\n|--:|---|--:|--:|--:|--:|--:|--:|\n");
  for (const comove::Work work : budgets) {
    for (const bool carry_on : {true, false}) {
      comove::bench::measure(versions, work, carry_on, seed, runs);
    }
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
