// The list of close calls gives the missing edges of later windows exactly.
#include "measure/close_calls.hpp"

#include <set>

#include "arena/near_clique.hpp"
#include "unit/arena/market.hpp"

namespace comove::test {
namespace {

constexpr Vertex kSlots = 600;

/// A crash in which the slots fall by different amounts, so that many pairs are near the threshold.
Market crashed_market(Kind kind) {
  Market market(1, kSlots + 900, settings_for(kind, 300, 4000));
  market.run(300);
  Returns returns = market.draw();
  for (Vertex v = 0; v < kSlots; ++v) returns[v] -= 13'000 + 30 * static_cast<int>(v);
  // The others rise, or a market-neutral view would see nothing.
  for (Vertex v = kSlots; kind.market_neutral && v < returns.size(); ++v) returns[v] += 14'650;
  market.step(returns);
  return market;
}

/// Returns how many pairs are missing.
std::size_t expect_exact(const CloseCalls& calls, const CloseCalls::Answer& answer,
                         const Graph& graph) {
  std::multiset<std::pair<Vertex, Vertex>> given;
  for (const auto [a, b] : answer.missing) given.emplace(std::max(a, b), std::min(a, b));
  const std::set<Vertex> strays(answer.strays.begin(), answer.strays.end());
  for (Vertex a = 0; a < calls.slots().size(); ++a) {
    for (Vertex b = 0; b < a && !strays.contains(a); ++b) {
      if (strays.contains(b)) continue;
      const bool is_missing = !graph.adjacent(calls.slots()[a], calls.slots()[b]);
      if (given.count({a, b}) != (is_missing ? 1 : 0)) ADD_FAILURE() << a << ", " << b;
    }
  }
  return given.size();
}

TEST(CloseCalls, GiveTheMissingEdgesOfLaterWindowsWhileSomeSlotsJump) {
  for (const Kind kind : {Kind{}, Kind{.market_neutral = true}}) {
    Market market = crashed_market(kind);
    Crew crew(3);
    UnitSeries series;
    series.move_to(market.window(), crew);
    const CloseCalls calls(series, range(0, kSlots), crew);
    std::size_t strays = 0;
    for (Vertex i = 0; i < 4; ++i) {
      market.jump(range(100 * i, 4),
                  i == 2 && !kind.market_neutral ? 90 : 2 + 2 * static_cast<int>(i));
      series.move_to(market.window(), crew);
      const auto answer = calls.missing_pairs(series, crew);
      ASSERT_TRUE(answer) << i;
      EXPECT_GT(expect_exact(calls, *answer, market.graph()), 100);
      strays += answer->strays.size();
    }
    EXPECT_EQ(strays > 0, !kind.market_neutral);
  }
}

TEST(CloseCalls, GiveUpWhenTheWholeMarketHasMovedAgain) {
  Market market = crashed_market({});
  UnitSeries series;
  series.move_to(market.window(), Crew::alone());
  const CloseCalls calls(series, range(0, kSlots), Crew::alone());
  market.jump(range(0, kSlots), 20);
  series.move_to(market.window(), Crew::alone());
  EXPECT_FALSE(calls.missing_pairs(series, Crew::alone()));
}

TEST(NearClique, SearchingFindsWhatTakingTheLeastMissingDoesNot) {
  // Places 3, 4, 5 and 8 miss each other. Places 1, 2 and 7 miss those, and place 0, which has the
  // fewest misses but for 6.
  NearClique near{.slots = range(10, 9),
                  .missing = {{4, 3}, {5, 3}, {5, 4}, {8, 3}, {8, 4}, {8, 5}}};
  for (const Vertex place : {1, 2, 7}) {
    for (const Vertex other : {0, 3, 4, 5, 8}) near.missing.push_back({place, other});
  }
  EXPECT_EQ(clique_within(near, 0, 1, Crew::alone()).members.size(), 3);
  const Candidate searched = clique_within(near, 100'000, 1, Crew::alone());
  EXPECT_EQ(searched.members, (Clique{11, 12, 16, 17}));
  EXPECT_EQ(searched.ruled_out, (Clique{10, 13, 14, 15, 18}));
}

}  // namespace
}  // namespace comove::test
