#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <bit>
#include <functional>
#include <stop_token>

#include "lists/list_graph.hpp"
#include "unit/list_engine/lists.hpp"
#include "view/digest.hpp"
#include "view/direction.hpp"
#include "view/exact.hpp"
#include "view/list_tape.hpp"

namespace comove::test {
namespace {

/// Pair by pair, from the window's returns.
Graph exact_graph(const Window& window) {
  Graph graph(window.instruments());
  const auto can_link = [&](Vertex v) {
    return window.moves_enough(v) && loading(window, v).spread > 0;
  };
  for (Vertex a = 0; a < graph.size(); ++a) {
    for (Vertex b = 0; b < a && can_link(a); ++b) {
      if (can_link(b) && reaches_threshold(window, a, b, sum_of_products(window, a, b))) {
        graph.flip(a, b);
      }
    }
  }
  return graph;
}

/// Keeps one graph over the steps, and prepares, stops, skips and repeats at random. Returns how
/// many edges it has compared.
std::uint64_t expect_exact(const wire::Settings& settings, int symbols, int count,
                           const std::function<Returns(int)>& draw) {
  const wire::View& view = settings.views(0);
  MarketReturns market(MarketReturns::kind_of(view, settings));
  Random random(9);
  Steps steps{settings};
  Tape tape;
  ListTape list(names_of(0, symbols));
  Crew crew(symbols > 256 ? 3 : 1);
  lists::ListGraph kept(crew);
  std::stop_source stopped;
  stopped.request_stop();
  std::uint64_t edges = 0;
  for (int t = 0; t < count; ++t) {
    tape.absorb(steps.next(draw(t)));
    const WindowPtr window = list.follow(tape, view, view.market_neutral() ? &market : nullptr);
    const Graph exact = exact_graph(*window);
    for (auto turns = random.below(4); turns > 0; --turns) {
      const Graph& graph = kept.close(window);
      for (Vertex v = 0; v < graph.size(); ++v) {
        EXPECT_TRUE(std::ranges::equal(graph.row(v), exact.row(v))) << "step " << t << ", " << v;
        EXPECT_EQ(graph.degree(v), exact.degree(v));
      }
      EXPECT_EQ(graph.edges(), exact.edges());
      EXPECT_EQ(kept.hash(), hash_graph(exact, window->symbols()));
      if (testing::Test::HasFailure()) return 0;
      edges += graph.edges();
      if (random.chance(0.5)) kept.prepare(window, {});
    }
    if (random.chance(0.3)) kept.prepare(window, stopped.get_token());
  }
  return edges;
}

/// Calms and storms, and single instruments that jump, grow loud or stop.
Returns wild_returns(Random& random, int symbols, int t) {
  Returns returns = random_returns(random, symbols, t % 100 == 70 ? 400'000 : 900);
  for (int v = 0; v < symbols; v += 5) {
    if ((t + 7 * v) % 150 < 50) returns[v] = std::clamp(v % 2 * 40 * returns[v], -900'000, 900'000);
    if (random.chance(0.01)) returns[v + 1] = 1'000'000;
  }
  return returns;
}

TEST(PairSums, StayExactThroughStormsAndNewCapsOnEveryProcessor) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (const Kind kind : {Kind{false, 1}, Kind{true, 3}}) {
      for (const bool robust : {false, true}) {
        wire::Settings settings = settings_for(kind, robust ? 70 : 20, 3000);
        settings.mutable_views(0)->set_robust(robust);
        Random random(1);
        const auto draw = [&](int t) { return wild_returns(random, 37, t); };
        EXPECT_GT(expect_exact(settings, 37, 200, draw), 5000);
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(PairSums, StayExactInALongListWithManyNewCapsAtOnce) {
  wire::Settings settings = settings_for({}, 12, 5000);
  settings.mutable_views(0)->set_robust(true);
  Random random(2);
  const auto draw = [&](int t) { return wild_returns(random, 302, t + 50); };
  EXPECT_GT(expect_exact(settings, 302, 40, draw), 100'000);
}

TEST(PairSums, SettlePairsAtTheThresholdAndAHairBelowIt) {
  // Over any eight steps two of these have a correlation of exactly a half, but for the nudge.
  const auto wave = [](int t, int kind) {
    return std::popcount(static_cast<unsigned>(t & kind)) % 2 * 2 - 1;
  };
  const auto draw = [&](int t) {
    Returns returns;
    for (int v = 0; v < 36; ++v) {
      const int nudge = v / 6 % 2 == 1 && t % 8 == v % 8 ? 1 : 0;
      returns.push_back((300'000 + 997 * v) * (wave(t, 7) + wave(t, 1 + v % 6)) + nudge);
    }
    return returns;
  };
  EXPECT_GT(expect_exact(settings_for({}, 64, 5000), 36, 120, draw), 10'000);
}

TEST(ListWindow, IsScannedAlikeInNarrowAndWideSlices) {
  Steps steps{settings_for({}, 120, 5000)};
  Tape tape;
  Random random(3);
  for (int t = 0; t < 120; ++t) tape.absorb(steps.next(wild_returns(random, 202, t)));
  const WindowPtr window =
      ListTape(names_of(0, 202)).follow(tape, steps.settings.views(0), nullptr);
  const auto is_narrow = [](const Place& place) { return place.returns->is_narrow(); };
  ASSERT_TRUE(std::ranges::any_of(window->places(), is_narrow));
  ASSERT_FALSE(std::ranges::all_of(window->places(), is_narrow));
  const Direction own = direction_of(*window, Vertex{7});
  const std::vector<float> scanned = Scanner(*window).scan({&own, 1}).front();
  for (Vertex v = 0; v < window->instruments(); ++v) {
    EXPECT_NEAR(scanned[v], correlation(own, direction_of(*window, v)), 1e-4) << v;
  }
}

}  // namespace
}  // namespace comove::test
