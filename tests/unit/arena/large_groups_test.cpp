// Sweeps, and the groups that come of them, against the correlators' graph.
#include "arena/large_groups.hpp"

#include <map>
#include <ranges>
#include <set>
#include <thread>

#include "arena/joiners.hpp"
#include "groups/crossover.hpp"
#include "unit/arena/market.hpp"

namespace comove::test {
namespace {

using testing::ElementsAre;

constexpr Vertex kSlots = 600;
constexpr Work kWork = 1'000'000;
constexpr GroupRules kRules{.groups = 10, .min_size = 3};

/// A crash in which the slots fall by different amounts, so that many pairs are near the threshold.
Market crashed_market(const wire::Settings& settings) {
  Market market(1, kSlots + 900, settings);
  market.run(300);
  Returns returns = market.draw();
  for (Vertex v = 0; v < kSlots; ++v) returns[v] -= 13'000 + 30 * static_cast<int>(v);
  // The others rise, or a market-neutral view would see nothing.
  for (Vertex v = kSlots; settings.views(0).market_neutral() && v < returns.size(); ++v)
    returns[v] += 14'650;
  market.step(returns);
  return market;
}

/// Returns how many pairs are missing.
std::size_t expect_exact(const NearClique& near, const Graph& graph) {
  std::multiset<std::pair<Vertex, Vertex>> given;
  for (const auto [a, b] : near.missing) given.emplace(std::max(a, b), std::min(a, b));
  const std::set<Vertex> strays(near.strays.begin(), near.strays.end());
  for (Vertex a = 0; a < near.slots.size(); ++a) {
    for (Vertex b = 0; b < a && !strays.contains(a); ++b) {
      if (strays.contains(b)) continue;
      const bool is_missing = !graph.adjacent(near.slots[a], near.slots[b]);
      if (given.count({a, b}) != (is_missing ? 1 : 0)) ADD_FAILURE() << a << ", " << b;
    }
  }
  return given.size();
}

class Sweeping : public testing::Test {
 protected:
  const SlotSeries& follow(const Market& market) {
    series.move_to(market.window(), 1, crew);
    return series;
  }

  Swept sweep(const Market& market, float margin) {
    rounded.round(follow(market), range(0, kSlots), RoundedSeries::Grain::kCoarse, crew);
    return sweep_down(rounded, rank_by_share(rounded, range(0, kSlots)), margin, crew);
  }

  Crew crew{3};
  SlotSeries series;
  RoundedSeries rounded;
};

TEST_F(Sweeping, GivesTheMissingEdgesOfItsWindowAndOfLaterOnesWhileSomeSlotsJump) {
  for (const Kind kind : {Kind{}, Kind{.market_neutral = true}}) {
    Market market = crashed_market(settings_for(kind, 300, 4000));
    const Swept swept = sweep(market, WatchedPairs::kMargin);
    EXPECT_GT(expect_exact(swept.near_clique(), market.graph()), 100);
    WatchedPairs watched(series, swept);
    WatchedPairs unmeasured = watched;
    watched.measure(series, crew);
    std::size_t strays = 0;
    for (Vertex i = 0; i < 4; ++i) {
      market.jump(range(100 * i + 100, 4),
                  i == 2 && !kind.market_neutral ? 90 : 2 + 2 * static_cast<int>(i));
      const std::optional<NearClique> near = watched.near_clique(follow(market), crew);
      ASSERT_TRUE(near) << i;
      EXPECT_GT(expect_exact(*near, market.graph()), 100);
      EXPECT_GT(expect_exact(unmeasured.near_clique(series, crew).value(), market.graph()), 100);
      strays += near->strays.size();
    }
    EXPECT_GT(strays, 0);
    EXPECT_LE(strays, 4 + 8 + 12 + 16);
  }
}

TEST_F(Sweeping, FindsTheEdgesThatPairsWithAMarginLoseByMovingApart) {
  Market market = crashed_market(settings_for({}, 300, 4000));
  Swept swept = sweep(market, WatchedPairs::kMargin);
  swept.measure(series, WatchedPairs::kMargin, crew);
  WatchedPairs watched(series, swept);
  for (int i = 0; i < 2; ++i) {
    Returns returns = market.draw();
    for (Vertex v = 0; v < kSlots; v += 5) returns[v] = v % 2 == 0 ? 3'400 : -3'400;
    market.step(returns);
  }
  const std::optional<NearClique> near = watched.near_clique(follow(market), crew);
  ASSERT_TRUE(near);
  expect_exact(*near, market.graph());
  std::set<std::pair<Vertex, Vertex>> unforeseen;
  for (const auto [a, b] : near->missing) unforeseen.emplace(a, b);
  for (const std::vector<WeakPair>& pairs : swept.pairs) {
    for (const WeakPair& pair : pairs) unforeseen.erase({pair.places.a, pair.places.b});
  }
  EXPECT_GT(unforeseen.size(), 20);
}

TEST_F(Sweeping, LeavesMostWeakPairsToBeMeasuredLaterAndThenHasExactlyThoseWithinItsMargin) {
  constexpr float kMargin = WatchedPairs::kMargin;
  Swept swept = sweep(crashed_market(settings_for({}, 300, 4000)), kMargin);
  std::vector<WeakPair> before;
  std::ranges::copy(std::views::join(swept.pairs), std::back_inserter(before));
  const auto is_unmeasured = [](const WeakPair& pair) { return std::isnan(pair.excess); };
  EXPECT_GT(2 * std::ranges::count_if(before, is_unmeasured), std::ssize(before));

  std::stop_source stop;
  stop.request_stop();
  EXPECT_FALSE(swept.measure(series, kMargin, crew, stop.get_token()));
  ASSERT_TRUE(swept.measure(series, kMargin, crew));
  using Pairs = std::map<std::pair<Vertex, Vertex>, float>;
  Pairs found;
  for (const auto& [places, excess] : std::views::join(swept.pairs))
    found[{places.a, places.b}] = excess;
  Pairs expected;
  for (Vertex a = 0; a < swept.slots.size(); ++a) {
    for (Vertex b = 0; b < a; ++b) {
      const auto [u, v] = std::pair(swept.slots[a], swept.slots[b]);
      const float excess = series.excess(u, v, series.sum_of_products(u, v));
      if (excess <= kMargin) expected[{a, b}] = excess;
    }
  }
  EXPECT_EQ(found, expected);
}

TEST_F(Sweeping, IsGivenUpWhenTheWholeMarketHasMovedAgain) {
  Market market = crashed_market(settings_for({}, 300, 4000));
  WatchedPairs watched(series, sweep(market, WatchedPairs::kMargin));
  EXPECT_FALSE(watched.is_due(*market.window()));
  market.jump(range(0, kSlots), 20);
  EXPECT_FALSE(watched.near_clique(follow(market), crew));
  EXPECT_TRUE(watched.is_due(*market.window()));
}

TEST_F(Sweeping, GoesOnAfterStopsToWhatOneGoGives) {
  const Market market = crashed_market(settings_for({}, 300, 4000));
  const Swept whole = sweep(market, WatchedPairs::kMargin);
  Sweep stopped(rounded, rank_by_share(rounded, range(0, kSlots)), WatchedPairs::kMargin);
  // Each stop comes a little later, wherever that is in a batch.
  for (Duration delay = 1us;; delay += delay / 4) {
    std::stop_source stop;
    const std::jthread stopper([&] {
      std::this_thread::sleep_for(delay);
      stop.request_stop();
    });
    if (stopped.go_on(crew, stop.get_token())) break;
  }
  const NearClique near = std::move(stopped).take().near_clique();
  EXPECT_EQ(near.slots, whole.slots);
  EXPECT_EQ(expect_exact(near, market.graph()), whole.near_clique().missing.size());
}

TEST(LargeGroups, AreSoundWhileSweepsOutlastTheirWindows) {
  Market market = crashed_market(settings_for({}, 300, 4000));
  KnownSeries series(Crew::alone());
  LargeGroups large(100, 1, Crew::alone());
  Groups groups = {range(0, kSlots)};
  for (int i = 0; i < 30; ++i) {
    market.run(1);
    series.close(market.window());
    groups = large.choose(series, groups, {}, kRules, kWork).large;
    ASSERT_FALSE(groups.empty());
    market.expect_sound(groups);
    std::stop_source stop;
    const std::jthread stopper([&] {
      std::this_thread::sleep_for(i % 4 * 1ms);
      stop.request_stop();
    });
    large.prepare(series.whole(), groups, stop.get_token());
  }
}

TEST(LargeGroups, AreSoundThroughACrashInARobustViewWhoseCapsChange) {
  wire::Settings settings = settings_for({}, 100, 7000);
  settings.mutable_views(0)->set_robust(true);
  Market market(2, 900, settings);
  market.groups = {range(0, 700)};
  market.run(100);
  KnownSeries series(Crew::alone());
  LargeGroups large(100, 1, Crew::alone());
  Groups groups = market.groups;
  for (int i = 0; i < 30; ++i) {
    market.run(1 + i % 5 / 4);
    series.close(market.window());
    groups = large.choose(series, groups, {}, kRules, kWork).large;
    ASSERT_FALSE(groups.empty());
    market.expect_sound(groups);
    large.prepare(series.whole(), groups);
  }
}

TEST(LargeGroups, AreBothSidesOfAStepThatSplitsTheMarketTheLargerFirst) {
  Market market(3, 1000, settings_for({}, 100, 5500));
  market.run(100);
  const Groups sides = {range(0, 300), range(400, 500)};
  Returns returns = market.draw();
  for (const Vertex v : sides[0]) returns[v] += 40'000;
  for (const Vertex v : sides[1]) returns[v] -= 40'000;
  market.step(returns);
  KnownSeries series(Crew::alone());
  series.close(market.window());
  EXPECT_THAT(LargeGroups(200, 1, Crew::alone()).choose(series, {}, sides, kRules, kWork).large,
              ElementsAre(sides[1], sides[0]));
  const auto [large, leads] =
      LargeGroups(400, 1, Crew::alone()).choose(series, {}, sides, kRules, kWork);
  EXPECT_THAT(large, ElementsAre(sides[1]));
  EXPECT_THAT(leads, testing::Contains(sides[0]));
}

TEST(LargeGroups, TakeInASlotThatWasNotSwept) {
  Market market(4, 1000, settings_for({}, 100, 5500));
  market.run(100);
  market.jump(range(0, 500), -30);
  KnownSeries series(Crew::alone());
  series.close(market.window());
  Clique outsiders = range(0, 1000);
  outsiders.erase(outsiders.begin() + 300, outsiders.begin() + 500);
  EXPECT_EQ(find_joiners(series, range(300, 200), outsiders), range(0, 300));
}

TEST(NearClique, ExchangesFindWhatTakingTheLeastMissingDoesNot) {
  // A sparse graph of missing edges.
  Random random(1);
  std::set<std::pair<Vertex, Vertex>> pairs;
  while (pairs.size() < 3000) {
    const Vertex a = 1 + random.below(999);
    pairs.emplace(a, random.below(a));
  }
  NearClique near{.slots = range(0, 1000)};
  for (const auto& [a, b] : pairs) near.missing.push_back({a, b});
  const Candidate found = clique_within(near, {}, 10'000'000, 1);
  EXPECT_GT(found.members.size(), clique_within(near, {}, 0, 1).members.size());
  EXPECT_EQ(found.members.size() + found.ruled_out.size(), 1000);
  for (const auto& [a, b] : pairs) EXPECT_LT(overlap(found.members, Clique{b, a}), 2);
}

TEST(NearClique, TiesGoToTheFavouredSlots) {
  const NearClique near{.slots = range(10, 5), .missing = {{1, 0}, {3, 2}}};
  for (const Clique& favoured : {Clique{10, 13, 14}, Clique{11, 12, 14}})
    EXPECT_EQ(clique_within(near, favoured, kWork, 1).members, favoured);
}

}  // namespace
}  // namespace comove::test
