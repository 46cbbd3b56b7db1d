#include "farm/assembly.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "round/graph_copy.hpp"
#include "unit/farm/history.hpp"
#include "view/digest.hpp"

namespace comove::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

GraphName named(std::int64_t version) { return {to_version(version)}; }

Symbols symbols_for(const Graph& graph) {
  Symbols symbols;
  for (Vertex v = 0; v < graph.size(); ++v) {
    symbols.keys.push_back(symbol_key(symbols.names.emplace_back(std::to_string(v))));
  }
  return symbols;
}

TEST(Assembly, CompletesOnlyVersionsAtWhichAllStripesAgree) {
  const History history(1, 2, 5);
  Assembly assembly(2);
  assembly.add(history.update(0, 0, 1));
  assembly.add(history.update(0, 1, 3));
  assembly.add(history.update(1, 0, 2));
  EXPECT_THAT(assembly.complete(), IsEmpty());
  assembly.add(history.update(1, 2, 3));
  EXPECT_THAT(assembly.complete(), ElementsAre(named(3)));
}

TEST(Assembly, JoinsTheUpdatesOfDifferentCopiesInAnyOrder) {
  const History history(1, 1, 5);
  Assembly assembly(1);
  assembly.add(history.update(0, 2, 4));
  EXPECT_FALSE(assembly.reaches(0, named(4)));
  assembly.add(history.update(0, 0, 1));
  assembly.add(history.update(0, 1, 2));
  EXPECT_THAT(assembly.complete(), ElementsAre(named(1), named(2), named(4)));
}

TEST(Assembly, DropsTheOldestUpdatesOfAStripeThatIsFarAhead) {
  const History history(1, 2, Assembly::kMaxUpdates + 1);
  Assembly assembly(2);
  for (std::size_t v = 1; v <= Assembly::kMaxUpdates; ++v)
    assembly.add(history.update(0, v - 1, v));
  EXPECT_TRUE(assembly.reaches(0, named(Assembly::kMaxUpdates)));
  assembly.add(history.update(0, Assembly::kMaxUpdates, Assembly::kMaxUpdates + 1));
  EXPECT_FALSE(assembly.reaches(0, named(Assembly::kMaxUpdates)));
}

TEST(Assembly, RefusesAStripeOfAnotherCut) {
  EXPECT_THROW(Assembly(1).add(History(1, 2, 1).update(0, 0, 1)), Error);
  EXPECT_THROW(Assembly(2, Assembly::Check::kWhenApplied).add(History(1, 1, 1).update(0, 0, 1)),
               Error);
}

TEST(Assembly, RefusesMalformedUpdatesAndKeepsNothingOfThem) {
  const History history(1, 2, 1);
  const std::vector<void (*)(wire::StripeUpdate&)> damages{
      [](auto& u) { u.set_stripe(2); },
      [](auto& u) { u.set_stripe(1); },
      [](auto& u) { u.set_base(1); },
      [](auto& u) { u.set_instruments(3); },
      [](auto& u) { u.set_instruments(kMaxInstruments + 1); },
      [](auto& u) { u.set_groups(0); },
      [](auto& u) { u.set_view("a b"); },
      [](auto& u) { u.set_flips("\xff"); },
  };
  Assembly assembly(2);
  for (const auto damage : damages) {
    wire::StripeUpdate update = history.update(0, 0, 1);
    damage(update);
    EXPECT_THROW(assembly.add(update), Error);
  }
  EXPECT_FALSE(assembly.reaches(0, named(1)));
  EXPECT_FALSE(assembly.reaches(1, named(1)));
}

TEST(Assembly, GivesTheTrueGraphWhileCopiesLagJumpAndLoseUpdates) {
  constexpr int kVersions = 60;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::uint32_t stripes = 1 + random.below(4);
    const History history(seed, stripes, kVersions);
    Assembly assembly(stripes);
    GraphCopy copy(stripes);
    std::vector<std::int64_t> positions(2 * stripes);
    while (copy.version() < to_version(kVersions)) {
      const std::size_t c = random.below(positions.size());
      const std::uint32_t stripe = c % stripes;
      const std::int64_t base = positions[c];
      const auto version = std::min<std::int64_t>(base + 1 + random.below(3) / 2, kVersions);
      positions[c] = version;
      if (random.chance(0.2)) continue;
      if (version > base) assembly.add(history.update(stripe, base, version));
      if (!assembly.reaches(stripe, named(version))) {
        assembly.add(history.update(stripe, 0, version));
      }

      const std::vector<GraphName> complete = assembly.complete();
      if (complete.empty() || random.chance(0.3)) continue;
      const GraphName taken = complete[random.below(complete.size())];
      const Graph& truth = history.at(count(taken.version));
      const Symbols symbols = symbols_for(truth);
      copy.apply(assembly.take(taken), &symbols);
      ASSERT_EQ(encode_edges(copy.graph()), encode_edges(truth));
      ASSERT_EQ(copy.hash(), hash_graph(truth, symbols));
    }
  }
}

TEST(GraphCopy, IsTheSameWhenThreadsApplyItsStripesSparseOrDense) {
  constexpr std::uint32_t kStripes = 5;
  Random random(3);
  Graph truth(1500);
  const Symbols symbols = symbols_for(truth);
  Crew crew(4);
  GraphCopy copy(kStripes, crew);
  for (const int flips : {3000, 400'000, 5000}) {
    Graph change(truth.size());
    flip_some(random, change, flips);
    apply_edge_set(encode_edges(change), truth);
    wire::GraphUpdate update;
    update.set_base(count(copy.version()));
    update.set_version(update.base() + 1);
    update.set_instruments(truth.size());
    for (std::uint32_t stripe = 0; stripe < kStripes; ++stripe) {
      update.add_parts()->set_stripe(stripe);
      update.mutable_parts(stripe)->set_flips(encode_edges(change, {stripe, kStripes}));
    }
    copy.apply(update, &symbols);
    EXPECT_EQ(copy.hash(), hash_graph(truth, symbols));
    EXPECT_EQ(copy.graph().edges(), truth.edges());
    for (Vertex v = 0; v < truth.size(); ++v) {
      ASSERT_TRUE(std::ranges::equal(copy.graph().row(v), truth.row(v)));
      ASSERT_EQ(copy.graph().degree(v), truth.degree(v));
    }
  }
}

TEST(GraphCopy, RefusesAPartWithAnotherStripesRows) {
  const History history(1, 2, 1);
  wire::GraphUpdate update;
  add_part(update, history.update(1, 0, 1));
  update.mutable_parts(0)->set_stripe(0);
  EXPECT_THROW(GraphCopy(2).apply(update), Error);
}

TEST(GraphCopy, IsDroppedByAMalformedUpdateAndRestoredByASnapshot) {
  const History history(1, 1, 2);
  Assembly assembly(1);
  assembly.add(history.update(0, 0, 1));
  assembly.add(history.update(0, 1, 2));
  GraphCopy copy(1);
  copy.apply(assembly.take(named(1)));
  const wire::GraphUpdate snapshot = copy.snapshot();

  wire::GraphUpdate damaged = assembly.take(named(2));
  damaged.mutable_parts(0)->mutable_flips()->push_back('\xff');
  EXPECT_THROW(copy.apply(damaged), Error);
  EXPECT_EQ(copy.version(), Version{});
  copy.apply(snapshot);
  EXPECT_EQ(encode_edges(copy.graph()), encode_edges(history.at(1)));
}

}  // namespace
}  // namespace comove::testing
