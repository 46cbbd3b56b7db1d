// Pairs that are computed on demand are those of the definition.
#include "arena/graph_ahead.hpp"

#include <hwy/targets.h>

#include <bit>

#include "unit/arena/market.hpp"
#include "unit/measure/brute_force.hpp"
#include "wire/view.hpp"

namespace comove::test {
namespace {

/// Takes each window both ways: by a scan, and as a judge that has prepared for it.
class BothWays {
 public:
  explicit BothWays(Crew& crew = Crew::alone()) : series_(crew), graph_(series_) {}

  /// How many graphs needed no scan.
  int foreseen = 0;

  Pairs edges_of(const WindowPtr& window, bool prepares_next = true) {
    graph_.close(window);
    const Pairs edges = pairs_of(graph_.edges());
    foreseen += graph_.was_foreseen() ? 1 : 0;
    SlotSeries earlier;
    if (window->earlier()) earlier.move_to(window->earlier(), 0, series_.crew());
    EXPECT_TRUE(edges ==
                pairs_of(scan_pairs(series_.whole(), window->earlier() ? &earlier : nullptr,
                                    series_.crew())));
    if (prepares_next) prepare(window, {});
    return edges;
  }

  void prepare(const WindowPtr& last, const std::stop_token& stop) {
    if (series_.prepare(last)) graph_.forget_products();
    graph_.prepare(stop);
  }

 private:
  static Pairs pairs_of(const Bundles& bundles) {
    Pairs edges;
    for (Vertex tile = 0; tile < bundles.size(); ++tile) {
      for (const auto [slot, rows] : bundles[tile]) {
        for (std::uint64_t rest = rows; rest != 0; rest &= rest - 1)
          EXPECT_TRUE(edges.emplace(slot, tile * kTile + std::countr_zero(rest)).second);
      }
    }
    return edges;
  }

  KnownSeries series_;
  GraphAhead graph_;
};

/// Compares every window of the steps that `draw` gives. Returns the number of edges in all.
std::size_t expect_definition(const wire::Settings& settings, int count, auto draw) {
  Steps steps{settings};
  Tape tape;
  BothWays ways;
  std::size_t edges = 0;
  for (int i = 0; i < count; ++i) {
    tape.push(steps.next(draw(i)));
    const Pairs expected = brute_force(steps.made);
    EXPECT_EQ(ways.edges_of(tape.windows().front()), expected) << "at step " << i;
    edges += expected.size();
  }
  return edges;
}

TEST(GraphAhead, GivesTheEdgesOfTheDefinitionInEveryKindOfViewAndOnEveryProcessor) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (const Kind kind : kKinds) {
      Random random(1);
      const auto draw = [&](int i) { return random_returns(random, 60 + i, 1000); };
      EXPECT_GT(expect_definition(settings_for(kind, 11, 3000), 14, draw), 1000);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(GraphAhead, GivesTheEdgesOfTheDefinitionInLongWindows) {
  for (const int window : {64, 65, 300, 3000}) {
    for (const Kind kind : kKinds) {
      Random random(6);
      Steps steps{settings_for(kind, window, kind.market_neutral ? 3000 : 5300)};
      Tape tape;
      BothWays ways;
      for (int i = 1; i <= window + 5; ++i) {
        tape.push(steps.next(random_returns(random, 24, i % 50 == 0 ? 3000 : 1000)));
        if (i != window / 2 && i != window && i != window + 5) continue;
        const Pairs expected = brute_force(steps.made);
        ASSERT_EQ(ways.edges_of(tape.windows().front()), expected)
            << "at step " << i << " of " << window;
        EXPECT_FALSE(expected.empty());
      }
    }
  }
}

TEST(GraphAhead, FollowsAnInstrumentToAReusedSlotAndForgetsItsLastHolder) {
  constexpr Vertex kInstruments = 70;
  constexpr Vertex kSlots = 66;
  for (const Kind kind : kKinds) {
    Random random(7);
    Steps steps{settings_for(kind, 70, 3000)};
    std::vector<Vertex> holders = range(0, kInstruments);
    Tape tape;
    BothWays ways;
    for (int i = 0; i < 90; ++i) {
      // The definition has a vertex for every instrument. The last few holders have no slot.
      const wire::Step& whole = steps.next(random_returns(random, kInstruments, 1000));
      wire::Step step = whole;
      step.clear_returns();
      if (i == 0) step.mutable_new_symbols()->DeleteSubrange(kSlots, kInstruments - kSlots);
      const std::vector<Vertex> before = holders;
      if (i % 3 == 2) std::swap(holders[random.below(kSlots)], holders[kSlots + random.below(4)]);
      if (i % 7 == 6) std::swap(holders[random.below(kSlots)], holders[random.below(kSlots)]);
      for (Vertex slot = 0; slot < kInstruments; ++slot) {
        const std::string symbol = "S" + std::to_string(holders[slot]);
        const std::int32_t value = whole.returns(holders[slot]);
        if (slot < kSlots) step.add_returns(value);
        if (slot < kSlots && holders[slot] != before[slot]) {
          step.add_reassigned()->set_slot(slot);
          step.mutable_reassigned()->rbegin()->set_symbol(symbol);
        } else if (slot >= kSlots && value != 0) {
          step.add_unslotted_symbols(symbol);
          step.add_unslotted_returns(value);
        }
      }
      tape.push(step);
      // Some windows are passed over, as by a judge that is behind.
      if (i % 5 == 1) continue;
      if (i % 4 != 0 && i < 80) continue;
      const Pairs edges = brute_force(steps.made);
      Pairs expected;
      for (Vertex a = 0; a < kSlots; ++a) {
        for (Vertex b = 0; b < a; ++b) {
          const auto [low, high] = std::minmax(holders[a], holders[b]);
          if (edges.contains({high, low})) expected.emplace(a, b);
        }
      }
      ASSERT_EQ(ways.edges_of(tape.windows().front()), expected) << "at step " << i;
      EXPECT_TRUE(i < 10 || expected.size() > 100);
    }
  }
}

TEST(GraphAhead, IncludesAPairThatIsExactlyAtTheThreshold) {
  // Returns of -1, 0 and 1 in a window of four give many correlations of exactly a half and one.
  for (const std::uint32_t threshold : {5000, 9999}) {
    Random random(2);
    const auto draw = [&](int) { return random_returns(random, 40, 1); };
    EXPECT_GT(expect_definition(settings_for({}, 6, threshold), 20, draw), 50);
  }
}

TEST(GraphAhead, HoldsForSeriesThatAreNearlyAllTrendOrAllMarket) {
  for (const bool market_neutral : {false, true}) {
    Random random(3);
    const auto draw = [&](int) {
      Returns returns = random_returns(random, 140, 3);
      const int common = market_neutral ? static_cast<int>(random.below(900'000)) : 900'000;
      for (std::size_t v = 0; v < 20; ++v) returns[v] += common;
      return returns;
    };
    EXPECT_GT(expect_definition(settings_for({market_neutral}, 10, 3000), 20, draw), 100);
  }
}

TEST(GraphAhead, GivesTheCorrelatorsEdgesInRobustAndEmergingViews) {
  for (const bool emerging : {false, true}) {
    wire::Settings settings = settings_for({}, 60, 4000);
    settings.mutable_views(0)->set_robust(true);
    if (emerging) wire::make_emerging(*settings.mutable_views(0));
    Market market(4, 700, settings);
    market.groups = {range(0, 100)};
    market.run(80);
    market.groups.push_back(range(300, 90));
    Crew crew(3);
    BothWays ways(crew);
    for (int i = 0; i < 25; ++i) {
      i % 10 == 0 ? market.jump(range(500, 50), 40) : market.run(1 + i % 3 / 2);
      ASSERT_EQ(ways.edges_of(market.window()), to_pairs(encode_edges(market.graph(), {}))) << i;
    }
    EXPECT_GT(market.graph().edges(), 500);
  }
}

TEST(GraphAhead, GivesTheCorrelatorsEdgesThroughACrashOnEveryProcessor) {
  for (const int window : {20, 60, 200}) {
    Market market(8, 900, settings_for({}, window, 5000));
    market.groups = {range(0, 100), range(500, 200)};
    market.run(window);
    for (const int size : {0, 3, 12, 40}) {
      market.jump(range(50, 700), -size);
      const Pairs expected = to_pairs(encode_edges(market.graph(), {}));
      for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
        hwy::SetSupportedTargetsForTest(target);
        BothWays ways;
        EXPECT_TRUE(ways.edges_of(market.window()) == expected) << hwy::TargetName(target);
        hwy::SetSupportedTargetsForTest(0);
      }
    }
  }
}

/// Each slot's noise has fat tails, so that caps change and many slots are loud, and some slots
/// fall silent for a while. Pairs and crowds begin to move together and stop again.
Returns restless_returns(Random& random, Market& market, int step) {
  Returns returns = market.draw();
  const auto slots = static_cast<Vertex>(returns.size());
  for (Vertex v = 0; v < slots; ++v) {
    if (random.chance(0.01)) returns[v] *= 5;
    if (v % 50 == 0 && (step + v) / 150 % 2 == 1) returns[v] = 0;
    if (v % 16 == 1 && (step + v) / 12 % 8 == 0) returns[v - 1] = returns[v] *= 4;
  }
  if (step % 9 == 0) {
    const Vertex first = random.below(slots - 20);
    for (const Vertex v : range(first, 20)) returns[v] += 1000 * (step % 25);
  }
  return returns;
}

TEST(GraphAhead, ForeseesASparseGraphThroughLoudStepsNewCapsAndMissedPreparations) {
  struct Case {
    std::uint32_t window;
    Kind kind;
    bool robust = false;
    bool emerging = false;
  };
  for (const Case view :
       {Case{300, {true}}, Case{300, {}, true}, Case{400, {true, 3}, true}, Case{100, {true}},
        Case{60, {}, true, true}, Case{60, {true, 2}, true, true}}) {
    SCOPED_TRACE(testing::Message() << view.window << view.robust << view.kind.horizon);
    wire::Settings settings = settings_for(view.kind, view.window, 5000);
    settings.mutable_views(0)->set_robust(view.robust);
    if (view.emerging) wire::make_emerging(*settings.mutable_views(0));
    Market market(4, 900, settings);
    market.groups = {range(100, 30), range(300, 20)};
    Random random(5);
    BothWays ways;
    std::stop_source stop;
    stop.request_stop();
    constexpr int kVersions = 90;
    const int first = static_cast<int>(view.window) + 25;
    for (int i = 0; i < first + kVersions; ++i) {
      market.step(restless_returns(random, market, i));
      if (i < first || i % 29 == 0) continue;
      ASSERT_TRUE(ways.edges_of(market.window(), i % 11 > 1) ==
                  to_pairs(encode_edges(market.graph(), {})))
          << i;
      if (i % 11 == 1) ways.prepare(market.window(), stop.get_token());
    }
    EXPECT_GT(ways.foreseen, kVersions / 2);
  }
}

TEST(GraphAhead, ForeseesAGraphInWhichHundredsOfCapsChangeAtEachStep) {
  wire::Settings settings = settings_for({}, 30, 5000);
  wire::make_emerging(*settings.mutable_views(0));
  Market market(6, 3000, settings);
  market.groups = {range(100, 30), range(2000, 200)};
  market.run(50);
  BothWays ways;
  for (int i = 0; i < 8; ++i) {
    const WindowPtr before = market.window();
    market.jump(range(300 * i, 150), 6);
    const auto has_new_cap = [&](Vertex v) { return market.window()->cap(v) != before->cap(v); };
    ASSERT_GT(std::ranges::count_if(range(0, 3000), has_new_cap), 128);
    ASSERT_TRUE(ways.edges_of(market.window(), true) == to_pairs(encode_edges(market.graph(), {})))
        << i;
  }
  EXPECT_GE(ways.foreseen, 6);
}

}  // namespace
}  // namespace comove::test
