#include "groups/team.hpp"

#include <gtest/gtest.h>

#include <ctime>

#include "unit/groups/graphs.hpp"

namespace comove::testing {
namespace {

constexpr GroupRules kRules{5, 3};

TEST(Team, FindsTheSameGroupsWithACrewOfAnySize) {
  Random random(1);
  Graph graph = random_graph(random, 400, 0.6);
  Crew crew(3);
  Team alone(7, Crew::alone());
  Team together(7, crew);
  for (int version = 0; version < 10; ++version) {
    flip_some(random, graph, 2000);
    const Groups previous = alone.groups();
    alone.search(graph, kRules, previous, 200'000);
    together.search(graph, kRules, previous, 200'000);
    ASSERT_EQ(alone.groups().size(), kRules.groups);
    ASSERT_EQ(alone.groups(), together.groups());
  }
}

TEST(Team, EndsInTimeWhenOneUnwieldyGroupIsTheWholeMarket) {
  Graph graph(6000);
  const Groups previous{range(0, 6000)};
  plant(graph, previous.front());
  Team team(1, Crew::alone());
  const auto time_of = [&](Work work) {
    const std::clock_t start = std::clock();
    team.search(graph, kRules, previous, work);
    return std::clock() - start;
  };
  const std::clock_t setting_up = time_of(0);
  // Turns that cost no work made this over a hundred times as long.
  EXPECT_LT(time_of(4'000'000), 20 * setting_up);
  EXPECT_EQ(team.groups(), previous);
}

TEST(Team, RepairsWhatWasOfferedForTheGraphBefore) {
  Random random(2);
  Graph graph = random_graph(random, 3000, 0.5);
  const Clique buried = range(100, 120);
  plant(graph, buried);
  Team team(1, Crew::alone());
  team.search(graph, kRules, {}, 0);
  const Groups published = team.groups();
  ASSERT_LT(published.front().size(), 19);

  team.offer({&buried, 1});
  graph.flip(100, 101);
  team.search(graph, kRules, published, 0);
  EXPECT_EQ(team.groups().front().size(), 19);
  EXPECT_TRUE(graph.is_clique(team.groups().front()));
}

}  // namespace
}  // namespace comove::testing
