#include "groups/ranked_search.hpp"

#include <gmock/gmock.h>

#include "unit/groups/graphs.hpp"

namespace comove::testing {
namespace {

using ::testing::ElementsAre;

enum class Standard { kMaximal, kLargest };

/// Checks every rule for a version's groups by brute force.
void check_groups(const Graph& graph, GroupRules rules, const Groups& groups, Standard standard) {
  ASSERT_LE(groups.size(), rules.groups);
  ASSERT_TRUE(std::ranges::is_sorted(groups, std::greater{}, &Clique::size));
  Clique left = range(0, graph.size());
  for (const Clique& group : groups) {
    ASSERT_GE(group.size(), rules.min_size);
    ASSERT_TRUE(graph.is_clique(group));
    ASSERT_TRUE(std::ranges::includes(left, group));
    if (standard == Standard::kLargest) {
      ASSERT_EQ(group.size(), largest_clique(graph, left));
    }
    std::erase_if(left, [&](Vertex v) { return std::ranges::binary_search(group, v); });
    for (const Vertex v : left) {
      ASSERT_FALSE(std::ranges::all_of(group, [&](Vertex u) { return graph.adjacent(u, v); }));
    }
  }
  if (groups.size() < rules.groups) {
    ASSERT_LT(largest_clique(graph, left), rules.min_size);
  }
}

GroupRules random_rules(Random& random) {
  return {static_cast<std::uint32_t>(1 + random.below(10)),
          static_cast<std::uint32_t>(2 + random.below(4))};
}

TEST(RankedSearch, MatchesBruteForceAsTheGraphAndTheRulesChange) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    Graph graph = random_graph(random, 2 + random.below(40), 0.7 * random.unit());
    RankedSearch search(seed);
    for (int version = 0; version < 5; ++version) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << " version " << version);
      graph.grow(graph.size() + random.below(3));
      flip_some(random, graph, 30);
      const GroupRules rules = random_rules(random);
      search.begin(graph, rules, search.groups());
      search.run(5'000'000);
      ASSERT_TRUE(search.finish());
      ASSERT_NO_FATAL_FAILURE(check_groups(graph, rules, search.groups(), Standard::kLargest));
    }
  }
}

TEST(RankedSearch, KeepsTheRulesWithNoBudgetAndNonsenseForPreviousGroups) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Graph graph = random_graph(random, random.below(50), 0.6 * random.unit());
    Groups nonsense(random.below(12));
    for (Clique& list : nonsense) {
      list.resize(random.below(15));
      std::ranges::generate(list, [&] { return random.below(70); });
    }
    const GroupRules rules = random_rules(random);
    RankedSearch search(seed);
    search.begin(graph, rules, nonsense);
    ASSERT_TRUE(search.finish());
    ASSERT_NO_FATAL_FAILURE(check_groups(graph, rules, search.groups(), Standard::kMaximal));
  }
}

TEST(RankedSearch, KeepsThePreviousGroupsWhileOthersAreOnlyAsLarge) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    const Graph graph = random_graph(random, 40, 0.5);
    const GroupRules rules{.groups = 6, .min_size = 3};
    const auto search_from = [&](const Groups& previous, const Groups& offered) {
      RankedSearch search(random());
      search.begin(graph, rules, previous);
      search.offer(offered);
      search.run(5'000'000);
      return search.groups();
    };
    const Groups previous = search_from({}, {});
    ASSERT_EQ(search_from(previous, search_from({}, {})), previous) << seed;
  }
}

TEST(RankedSearch, TakesANewMemberWithoutGivingUpAnOldOne) {
  Graph graph(13);
  plant(graph, range(0, 12));
  graph.flip(0, 11);  // So 11 can stand in for 0, and 10 can join either way.
  RankedSearch search(1);
  search.begin(graph, {.groups = 1, .min_size = 3}, Groups{range(0, 10)});
  search.offer(Groups{range(1, 12)});
  EXPECT_THAT(search.groups(), ElementsAre(range(0, 11)));
}

TEST(RankedSearch, FindsAGroupThatFormsAmongVerticesOfLowDegree) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    Graph graph = random_graph(random, 900, 0.4);
    graph.grow(1000);
    const GroupRules rules{.groups = 3, .min_size = 3};
    RankedSearch search(seed);
    search.begin(graph, rules, {});
    search.run(2'000'000);
    plant(graph, range(950, 970));
    search.begin(graph, rules, search.groups());
    search.run(500'000);
    EXPECT_EQ(search.groups().front(), range(950, 970)) << seed;
  }
}

TEST(RankedSearch, RestsWhenSearchHasStoppedPayingUnlessTireless) {
  Random random(1);
  const Graph graph = random_graph(random, 400, 0.8);
  for (const bool tireless : {false, true}) {
    RankedSearch search(1, tireless ? Manner::kTireless : Manner::kUsual);
    search.begin(graph, {.groups = 1, .min_size = 3}, {});
    search.run(100'000'000);
    EXPECT_EQ(search.promising(), tireless);
  }
}

}  // namespace
}  // namespace comove::testing
