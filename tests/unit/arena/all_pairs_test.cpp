// Groups that are chosen from all pairs, against the correlators' graph.
#include "arena/all_pairs.hpp"

#include "arena/peel.hpp"
#include "arena/prospect.hpp"
#include "measure/known_series.hpp"
#include "unit/arena/market.hpp"

namespace comove::test {
namespace {

constexpr Work kWork = 300'000;

wire::Settings three_groups() {
  wire::Settings settings = settings_for({}, 100, 5500);
  settings.set_groups(3);
  return settings;
}

AllPairs::Choice choose(AllPairs& all, const Market& market, const Groups& previous) {
  SlotSeries series;
  series.move_to(market.window(), 0, Crew::alone());
  return all.choose(*market.window(), scan_pairs(series, nullptr, Crew::alone()), previous, {},
                    kWork);
}

TEST(Peel, KeepsEveryCliqueOverTheBarAndFewOtherSlots) {
  constexpr Vertex kSlots = 3000;
  Random random(1);
  for (const Vertex size : {3, 4, 7, 12, 60, 300}) {
    Bundles edges(count_tiles(kSlots));
    const auto link = [&](Vertex a, Vertex b) {
      if (a > b) edges[b / kTile].push_back({a, std::uint64_t{1} << b % kTile});
    };
    for (int i = 0; i < 20'000; ++i) link(random.below(kSlots), random.below(kSlots));
    Clique clique;
    for (Vertex i = 0; i < size; ++i) clique.push_back(i * 10 + random.below(10));
    for (const Vertex a : clique) {
      for (const Vertex b : clique) link(a, b);
    }
    // Some members are hubs.
    for (int i = 0; i < 400; ++i) link(random.below(kSlots), clique[i % 2]);
    const std::vector<Vertex> kept = peel(edges, kSlots, size - 1);
    EXPECT_TRUE(std::ranges::includes(kept, clique)) << size;
    EXPECT_LE(kept.size(), size < 7 ? kSlots : size + 10) << size;
  }
}

TEST(AllPairs, SearchesOnlyTheSlotsThatHaveEnoughNeighbours) {
  Market market(1, 1500, three_groups());
  const Groups largest = {range(0, 60), range(700, 45), range(1400, 30)};
  market.groups = largest;
  market.groups.push_back(range(300, 10));
  market.run(100);
  AllPairs all(1, Crew::alone());
  const AllPairs::Choice first = choose(all, market, {});
  EXPECT_EQ(first.groups, largest);
  EXPECT_EQ(first.searched, 145);
  market.run(1);
  const AllPairs::Choice next = choose(all, market, largest);
  EXPECT_EQ(next.groups, largest);
  EXPECT_EQ(next.searched, 135);
}

TEST(AllPairs, FindsGroupsFarSmallerThanTheLast) {
  Market market(2, 1500, three_groups());
  market.groups = {range(0, 60), range(700, 7), range(1400, 4)};
  market.run(100);
  const Groups previous = {range(0, 60), range(100, 60), range(200, 60)};
  AllPairs all(1, Crew::alone());
  const AllPairs::Choice choice = choose(all, market, previous);
  EXPECT_EQ(choice.groups, market.groups);
  EXPECT_TRUE(choice.complete);
}

TEST(AllPairs, FindsNewGroupsAmongChanceEdgesInAFewProspectsWithAnyCrew) {
  wire::Settings settings = settings_for({}, 20, 4500);
  settings.set_groups(3);
  settings.set_min_moves(5);
  Market market(4, 3000, settings);
  market.groups = {range(0, 90), range(700, 40), range(1400, 25)};
  market.run(20);
  ASSERT_GT(market.graph().edges(), 20 * 3000);
  const ArenaLimits limits{.least_to_prospect = 0, .prospects = 600};
  AllPairs alone(1, Crew::alone(), limits);
  const AllPairs::Choice choice = choose(alone, market, {});
  market.expect_sound(choice.groups);
  ASSERT_EQ(choice.groups.size(), 3);
  for (std::size_t g = 0; g < 3; ++g) EXPECT_GE(choice.groups[g].size(), market.groups[g].size());
  EXPECT_LT(choice.searched, 1000);
  Crew crew(3);
  AllPairs shared(1, crew, limits);
  EXPECT_EQ(choose(shared, market, {}).groups, choice.groups);
}

TEST(AllPairs, FindsTheGroupsOfADenseGraphWithAnyCrewAndAgainInTheSameMatrix) {
  // Few of the first's members dive, and the second has too many edges for lists of neighbours.
  for (const Vertex largest : {600, 1200}) {
    Market market(5, 2000, three_groups());
    market.groups = {range(100, largest), range(1400, 300), range(1800, 40)};
    market.run(100);
    Crew crew(3);
    const ArenaLimits limits{.least_to_prospect = 0, .prospects = 600};
    AllPairs alone(1, Crew::alone(), limits);
    AllPairs shared(1, crew, limits);
    EXPECT_EQ(choose(alone, market, {}).groups, market.groups);
    EXPECT_EQ(choose(shared, market, {}).groups, market.groups);
    market.groups = {range(700, largest), range(0, 300), range(400, 40)};
    market.run(100);
    EXPECT_EQ(choose(shared, market, {}).groups, market.groups);
  }
}

TEST(Graph, ThatIsVeryLargeStartsEmptyInMemoryThatAnotherHasUsed) {
  constexpr Vertex kSlots = 17'000;
  for (int i = 0; i < 3; ++i) {
    Graph graph;
    graph.grow(kSlots);
    graph.rewrite([](std::uint64_t* /*rows*/) {}, Crew::alone());
    EXPECT_EQ(graph.edges(), 0);
    for (Vertex v = 1; v < kSlots; ++v) graph.flip(v, v / 2);
  }
}

TEST(Prospect, ListsAsJoinersOnlyThoseThatNoEarlierGroupHas) {
  Bundles edges(1);
  // Slots 0 to 5 are all linked, and 6 is with the last two.
  for (Vertex v = 1; v < 6; ++v) edges[0].push_back({v, low_bits(v)});
  edges[0].push_back({6, 0b110000});
  SparseGraph graph;
  graph.assign(edges, 8, Crew::alone());
  EXPECT_EQ(graph.edges(), 17);
  EXPECT_THAT(list_joiners(graph, {{0, 1, 2, 3}, {4, 5}}), testing::ElementsAre(4, 5, 6));
  EXPECT_THAT(list_joiners(graph, {{4, 5, 6}, {0, 1, 2, 3}}), testing::IsEmpty());
}

TEST(AllPairs, KnowsWhenThereIsNoGroup) {
  Market market(3, 200, three_groups());
  market.run(100);
  AllPairs all(1, Crew::alone());
  const AllPairs::Choice choice = choose(all, market, {});
  EXPECT_THAT(choice.groups, testing::IsEmpty());
  EXPECT_TRUE(choice.complete);
}

}  // namespace
}  // namespace comove::test
