#include "search/search.hpp"

#include <optional>

#include "search/cliques.hpp"
#include "unit/search/graphs.hpp"

namespace comove {
namespace {

void flip_some(Random& random, Graph& graph, int count) {
  for (int i = 0; i < count; ++i) {
    const Vertex a = random.below(graph.size());
    const Vertex b = random.below(graph.size());
    if (a != b) graph.flip(a, b);
  }
}

TEST(Search, HandlesGraphsWithNothingToFind) {
  for (const Vertex size : {0, 1, 5}) {
    const Graph graph(size);
    Search search(1);
    search.rebase(graph, VertexSet::all(graph));
    EXPECT_FALSE(search.run(100'000));
    EXPECT_EQ(search.best().size(), std::min<Vertex>(size, 1));
    EXPECT_TRUE(search.proven());
    search.rebase(graph, VertexSet::none(graph));
    EXPECT_FALSE(search.run(100'000));
    EXPECT_TRUE(search.best().empty());
  }
}

TEST(Search, MatchesBruteForceWhileTheGraphAndMaskChange) {
  on_every_instruction_set([] {
    for (std::uint64_t seed = 0; seed < 30; ++seed) {
      SCOPED_TRACE(seed);
      Random random(seed);
      const Vertex size = seed % 5 == 0 ? 500 : 1 + random.below(50);
      Graph graph = random_graph(random, size, 0.85 * random.unit());
      Search search(seed);
      for (int version = 0; version < 6; ++version) {
        graph.grow(graph.size() + random.below(10));
        flip_some(random, graph, 60);
        const VertexSet allowed = random_set(random, graph, 40);
        search.rebase(graph, allowed);
        ASSERT_TRUE(is_maximal(graph, allowed, search.best()));
        search.run(100'000'000);
        ASSERT_TRUE(is_maximal(graph, allowed, search.best()));
        EXPECT_EQ(search.best().size(), brute_force(graph, allowed.members()));
        EXPECT_TRUE(search.proven());
      }
    }
  });
}

/// Rebases at arbitrary moments, so also in the middle of counting and packing.
std::vector<std::uint64_t> trace(Graph graph) {
  Random random(7);
  Search search(7);
  std::vector<std::uint64_t> seen;
  for (int version = 0; version < 8; ++version) {
    flip_some(random, graph, 500);
    const VertexSet allowed = random_set(random, graph, graph.size() * (1 - 0.1 * (version % 4)));
    search.rebase(graph, allowed);
    for (int slice = 0; slice < 1 << version; ++slice) search.run(50'000);
    EXPECT_TRUE(is_maximal(graph, allowed, search.best()));
    seen.insert(seen.end(), search.best().begin(), search.best().end());
    seen.insert(seen.end(), {search.work(), search.selections()});
  }
  return seen;
}

TEST(Search, TakesTheSamePathOnEveryInstructionSet) {
  for (const Vertex size : {300, 900, 1400, 2500, 4300}) {
    SCOPED_TRACE(size);
    std::optional<std::vector<std::uint64_t>> first;
    on_every_instruction_set([&] {
      Random random(size);
      const auto seen =
          trace(size == 2500 ? factor_graph(random, size) : random_graph(random, size, 0.7));
      if (!first) first = seen;
      EXPECT_EQ(seen, *first);
    });
  }
}

TEST(Search, FindsACliqueBuriedAmongLowDegreeVertices) {
  Random random(3);
  Graph graph = random_graph(random, 600, 0.3);
  graph.grow(5000);
  flip_some(random, graph, 100'000);
  Clique buried;
  for (Vertex v = 1000; buried.size() < 14; v += 271) buried.push_back(v);
  plant(graph, buried);
  Search search(3);
  search.rebase(graph, VertexSet::all(graph));
  search.run(20'000'000, buried.size());
  EXPECT_EQ(search.best(), buried);
}

TEST(Search, FindsALargeGroupApartFromTheDensePartOnASmallBudget) {
  Random random(6);
  Graph graph = factor_graph(random, 1200);
  graph.grow(6000);
  flip_some(random, graph, 1'500'000);
  Clique group;
  for (Vertex v = 1200; group.size() < 260; v += 17) group.push_back(v);
  plant(graph, group);
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Search search(seed);
    search.rebase(graph, VertexSet::all(graph));
    search.run(2'000'000, group.size());
    EXPECT_EQ(search.best(), group) << seed;
  }
}

TEST(Search, KeepsItsBestCliqueWhenNothingLargerAppears) {
  Random random(4);
  Graph graph = random_graph(random, 200, 0.3);
  const Clique first = random_set(random, graph, 25).members();
  plant(graph, first);
  Search search(4);
  search.rebase(graph, VertexSet::all(graph));
  search.offer(first);
  ASSERT_EQ(search.best(), first);

  graph.flip(first[0], first[1]);
  search.rebase(graph, VertexSet::all(graph));
  const Clique repaired = search.best();
  EXPECT_EQ(repaired.size(), first.size() - 1);
  EXPECT_FALSE(search.run(5'000'000));
  VertexSet outsiders = VertexSet::all(graph);
  outsiders.erase(first);
  search.offer(extend_clique(graph, outsiders, {}));
  EXPECT_EQ(search.best(), repaired);
}

TEST(Search, StopsCloseToTheWorkAskedFor) {
  Random random(5);
  const Graph graph = factor_graph(random, 4000);
  Search search(5);
  search.rebase(graph, VertexSet::all(graph));
  ASSERT_GT(search.best().size(), 400);
  for (int slice = 0; slice < 200; ++slice) {
    const Work before = search.work();
    search.run(50'000);
    EXPECT_LT(search.work() - before, 200'000);
  }
}

}  // namespace
}  // namespace comove
