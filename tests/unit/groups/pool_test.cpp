#include "groups/pool.hpp"

#include <gmock/gmock.h>

#include "unit/groups/graphs.hpp"

namespace comove::testing {
namespace {

TEST(CliquePool, RefusesWhatIsNotASortedClique) {
  Graph graph(10);
  plant(graph, range(0, 4));
  CliquePool pool(graph, {.groups = 2, .min_size = 3});
  EXPECT_FALSE(pool.add({0, 1, 2, 4}));
  EXPECT_FALSE(pool.add({0, 1, 1, 2}));
  EXPECT_FALSE(pool.add({2, 1, 0}));
  EXPECT_FALSE(pool.add({0, 1, 4'000'000'000}));
  EXPECT_TRUE(pool.add({0, 1, 2}));
  EXPECT_TRUE(pool.add({0, 1, 2}));
  EXPECT_THAT(pool.best(), ::testing::ElementsAre(Clique{0, 1, 2}));
}

TEST(CliquePool, KeepsASmallGroupAmongAFloodOfVariantsOfALargeOne) {
  Graph graph(300);
  plant(graph, range(0, 200));
  plant(graph, range(250, 255));
  CliquePool pool(graph, {.groups = 2, .min_size = 3});
  pool.add(range(250, 255));
  for (Vertex missing = 0; missing < 200; ++missing) {
    Clique variant = range(0, 200);
    std::erase(variant, missing);
    pool.add(variant);
  }
  EXPECT_LE(pool.best().size(), 2 * CliquePool::kLayers);
  EXPECT_THAT(pool.best(), ::testing::Contains(range(250, 255)));
}

}  // namespace
}  // namespace comove::testing
