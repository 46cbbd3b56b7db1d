#include "groups/crossover.hpp"

#include <gtest/gtest.h>

#include "unit/groups/graphs.hpp"

namespace comove::testing {
namespace {

TEST(Crossover, GivesTheLargestCliqueOfTheUnionWithTheMostFavouredMembers) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    Graph graph = random_graph(random, 13, random.unit());
    const Clique favoured = range(0, 5 + random.below(3));
    const Clique other = range(4 + random.below(4), 13);
    plant(graph, favoured);
    plant(graph, other);
    Clique both;
    std::ranges::set_union(favoured, other, std::back_inserter(both));

    const auto merit = [&](const Clique& c) { return std::pair{c.size(), overlap(c, favoured)}; };
    auto best = merit({});
    for_each_clique(graph, both, [&](const Clique& c) { best = std::max(best, merit(c)); });

    const Clique child = cross(graph, favoured, other);
    ASSERT_TRUE(graph.is_clique(child)) << seed;
    ASSERT_TRUE(std::ranges::includes(both, child)) << seed;
    ASSERT_EQ(merit(child), best) << seed;
  }
}

TEST(Crossover, CountsSharedVertices) {
  EXPECT_EQ(overlap({1, 3, 5, 9}, {0, 3, 4, 9, 11}), 2);
  EXPECT_EQ(overlap({}, {1}), 0);
}

}  // namespace
}  // namespace comove::testing
