// Pairs that are computed on demand are those of the definition.
#include "arena/links.hpp"

#include <hwy/targets.h>

#include "unit/arena/market.hpp"
#include "unit/measure/brute_force.hpp"
#include "wire/view.hpp"

namespace comove::test {
namespace {

Pairs all_links(const Links& links, Crew& crew = Crew::alone()) {
  Graph graph;
  links.fill(graph, range(0, links.slots()), {}, crew);
  return to_pairs(encode_edges(graph, {}));
}

/// Compares every window of the steps that `draw` gives. Returns the number of edges in all.
std::size_t expect_definition(const wire::Settings& settings, int count, auto draw) {
  Steps steps{settings};
  Tape tape;
  Links links;
  std::size_t edges = 0;
  for (int i = 0; i < count; ++i) {
    tape.push(steps.next(draw(i)));
    links.move_to(tape.windows().front(), Crew::alone());
    const Pairs expected = brute_force(steps.made);
    EXPECT_EQ(all_links(links), expected) << "at step " << i;
    edges += expected.size();
  }
  return edges;
}

TEST(Links, AreThoseOfTheDefinitionInEveryKindOfViewAndOnEveryProcessor) {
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

TEST(Links, IncludeAPairThatIsExactlyAtTheThreshold) {
  // Returns of -1, 0 and 1 in a window of four give many correlations of exactly a half and one.
  for (const std::uint32_t threshold : {5000, 9999}) {
    Random random(2);
    const auto draw = [&](int) { return random_returns(random, 40, 1); };
    EXPECT_GT(expect_definition(settings_for({}, 6, threshold), 20, draw), 50);
  }
}

TEST(Links, HoldForSeriesThatAreNearlyAllTrendOrAllMarket) {
  for (const bool market_neutral : {false, true}) {
    Random random(3);
    const auto draw = [&](int) {
      Returns returns = random_returns(random, 30, 3);
      const int common = market_neutral ? static_cast<int>(random.below(900'000)) : 900'000;
      for (std::size_t v = 0; v < 20; ++v) returns[v] += common;
      return returns;
    };
    EXPECT_GT(expect_definition(settings_for({market_neutral}, 10, 3000), 20, draw), 100);
  }
}

TEST(Links, AreTheCorrelatorsInRobustAndEmergingViews) {
  for (const bool emerging : {false, true}) {
    wire::Settings settings = settings_for({}, 60, 4000);
    settings.mutable_views(0)->set_robust(true);
    if (emerging) wire::make_emerging(*settings.mutable_views(0));
    Market market(4, 700, settings);
    market.groups = {range(0, 100)};
    market.run(80);
    market.groups.push_back(range(300, 90));
    Crew crew(3);
    Links links;
    for (int i = 0; i < 25; ++i) {
      i % 10 == 0 ? market.jump(range(500, 50), 40) : market.run(1 + i % 3 / 2);
      links.move_to(market.window(), crew);
      ASSERT_EQ(all_links(links, crew), to_pairs(encode_edges(market.graph(), {}))) << i;
    }
    EXPECT_GT(market.graph().edges(), 500);
  }
}

TEST(Links, FillEveryPairOfARingAndNoFalseOneIntoAGraphThatWasUsedBefore) {
  Market market(5, 400, settings_for({}, 50, 4000));
  market.groups = {range(0, 400)};
  market.run(50);
  Links links;
  links.move_to(market.window(), Crew::alone());
  Graph graph;
  links.fill(graph, range(0, 400), {}, Crew::alone());

  std::vector<Vertex> slots = range(100, 256);
  std::ranges::reverse(slots);
  std::vector<std::uint64_t> rings(128, 1);
  rings.resize(256, 2);
  links.fill(graph, slots, rings, Crew::alone());
  for (Vertex a = 0; a < graph.size(); ++a) {
    for (Vertex b = 0; b < a; ++b) {
      const bool is_wanted = a < slots.size() && rings[a] == rings[b];
      ASSERT_EQ(graph.adjacent(a, b), is_wanted && market.graph().adjacent(slots[a], slots[b]));
    }
  }
}

}  // namespace
}  // namespace comove::test
