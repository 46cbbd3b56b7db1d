// Groups that are chosen from all pairs, against the correlators' graph.
#include "arena/all_pairs.hpp"

#include "arena/peel.hpp"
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
