#include "search/walk.hpp"

#include "unit/search/graphs.hpp"

namespace comove::search {
namespace {

/// Starts from nothing, so the cliques pass every size at which the counts need another plane.
void expect_only_cliques(const Graph& graph) {
  const VertexSet live = VertexSet::all(graph);
  const std::vector<Vertex> globals = live.members();
  std::vector<std::uint32_t> degrees(graph.size());
  for (const Vertex v : globals) degrees[v] = graph.degree(v);

  Walk walk(1);
  walk.enter(Rows::of(graph), globals);
  std::uint32_t best = 0;
  for (int stretch = 1; walk.selections() < 6000; ++stretch) {
    walk.advance(live, degrees, 30'000, best);
    const Clique clique = walk.clique();
    ASSERT_EQ(clique.size(), walk.size());
    ASSERT_TRUE(graph.is_clique(clique));
    best = std::max(best, walk.size());
    if (stretch % 8 == 0) walk.jump(live, clique);
  }
}

TEST(Walk, StandsOnACliqueInEveryPhaseAndAtEveryWidth) {
  Random random(1);
  for (const Vertex size : {3, 500, 1000, 1500, 4200}) {
    for (const double density : {0.5, 0.995}) {
      SCOPED_TRACE(testing::Message() << size << " vertices at " << density);
      const Graph graph = random_graph(random, size, density);
      on_every_instruction_set([&] { expect_only_cliques(graph); });
    }
  }
}

}  // namespace
}  // namespace comove::search
