#include "search/cliques.hpp"

#include "unit/search/graphs.hpp"

namespace comove {
namespace {

TEST(Cliques, RepairDropsTheMemberWithMostConflicts) {
  Graph graph(6);
  plant(graph, {1, 2, 3, 4});
  graph.flip(0, 1);
  const std::vector<Vertex> list{4, 0, 1, 2, 3, 3, 4'000'000'000};
  EXPECT_EQ(repair_clique(graph, VertexSet::all(graph), list), (Clique{1, 2, 3, 4}));
}

TEST(Cliques, RepairKeepsTheCoreOfAHugeCliqueThatHasFallenApart) {
  Random random(1);
  Graph graph = random_graph(random, 5000, 0.05);
  const Clique core = random_set(random, graph, 600).members();
  plant(graph, core);
  const VertexSet all = VertexSet::all(graph);
  EXPECT_EQ(repair_clique(graph, all, all.members()), core);
}

TEST(Cliques, RepairDropsOnlyOneEndOfEachOfManyMissingEdges) {
  Random random(1);
  Graph graph = random_graph(random, 3000, 1);
  for (Vertex v = 0; v < graph.size(); v += 2) graph.flip(v, v + 1);
  const VertexSet all = VertexSet::all(graph);
  const Clique repaired = repair_clique(graph, all, all.members());
  EXPECT_EQ(repaired.size(), 1500);
  EXPECT_TRUE(graph.is_clique(repaired));
}

TEST(Cliques, RepairThenExtendGivesAMaximalClique) {
  on_every_instruction_set([] {
    for (std::uint64_t seed = 0; seed < 50; ++seed) {
      SCOPED_TRACE(seed);
      Random random(seed);
      const Vertex size = random.below(600);
      const Graph graph = random_graph(random, size, random.unit());
      const VertexSet allowed = random_set(random, graph, 300);
      const std::vector<Vertex> list = random_set(random, graph, 40).members();
      const Clique repaired = repair_clique(graph, allowed, list);
      EXPECT_TRUE(std::ranges::includes(list, repaired));
      const Clique extended = extend_clique(graph, allowed, repaired);
      EXPECT_TRUE(std::ranges::includes(extended, repaired));
      EXPECT_TRUE(is_maximal(graph, allowed, extended));
    }
  });
}

TEST(Cliques, FindAgreesWithBruteForce) {
  on_every_instruction_set([] {
    for (std::uint64_t seed = 0; seed < 60; ++seed) {
      SCOPED_TRACE(seed);
      Random random(seed);
      const Vertex size = random.below(seed % 4 == 0 ? 700 : 50);
      const Graph graph = random_graph(random, size, 0.85 * random.unit());
      const VertexSet allowed = random_set(random, graph, 35);
      const std::size_t largest = brute_force(graph, allowed.members());
      for (std::uint32_t wanted = 0; wanted <= largest + 2; ++wanted) {
        const ExactAnswer answer = find_clique(graph, allowed, wanted);
        EXPECT_TRUE(answer.complete);
        ASSERT_EQ(answer.clique.has_value(), wanted <= largest);
        if (!answer.clique) continue;
        EXPECT_EQ(answer.clique->size(), wanted);
        EXPECT_EQ(repair_clique(graph, allowed, *answer.clique), *answer.clique);
      }
    }
  });
}

TEST(Cliques, FindNeverCallsAnUnfinishedSearchComplete) {
  Random random(1);
  const Graph graph = random_graph(random, 50, 0.6);
  const VertexSet all = VertexSet::all(graph);
  const std::size_t largest = brute_force(graph, all.members());
  EXPECT_FALSE(find_clique(graph, all, largest + 1, 10).complete);
  for (std::uint64_t steps = 0; steps < 1000; ++steps) {
    const ExactAnswer answer = find_clique(graph, all, largest, steps);
    EXPECT_EQ(answer.complete, answer.clique.has_value()) << steps;
  }
}

}  // namespace
}  // namespace comove
