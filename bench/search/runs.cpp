// Times cold searches of one graph, one seed after another, and prints a line of JSON for each.

#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <cstdio>

#include "base/error.hpp"
#include "search/search.hpp"
#include "support.hpp"

namespace comove::bench {
namespace {

void run_once(const Graph& graph, std::uint64_t seed, std::uint32_t target, double limit_s) {
  const double start = cpu_seconds();
  Search search(seed);
  search.rebase(graph, VertexSet::all(graph));
  double spent_s = 0;
  do {
    search.run(2'000'000, target);
    spent_s = cpu_seconds() - start;
  } while (search.best().size() < target && !search.proven() && spent_s < limit_s);
  invariant(graph.is_clique(search.best()), "the answer is a clique");
  const boost::json::object line{{"size", search.best().size()},
                                 {"cpu_seconds", spent_s},
                                 {"selections", search.selections()},
                                 {"work", search.work()}};
  fmt::print("{}\n", boost::json::serialize(line));
  std::fflush(stdout);
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  std::string path;
  std::uint32_t target = 0;
  double limit_s = 0;
  std::uint64_t first_seed = 0;
  std::uint64_t runs = 0;
  bool avx2 = false;
  CLI::App app{"Times cold searches of one graph."};
  app.add_option("graph", path)->required();
  app.add_option("target", target)->required();
  app.add_option("seconds", limit_s)->required();
  app.add_option("first-seed", first_seed)->required();
  app.add_option("runs", runs)->required();
  app.add_flag("--avx2", avx2, "Do without AVX-512");
  CLI11_PARSE(app, argc, argv);

  if (avx2) hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  const comove::Graph graph = comove::bench::load_graph(path);
  for (std::uint64_t run = 0; run < runs; ++run) {
    comove::bench::run_once(graph, first_seed + run, target, limit_s);
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
