// Pairs that are mostly computed before the close are those of the definition.
#include "measure/known_series.hpp"

#include <hwy/targets.h>

#include "unit/arena/market.hpp"
#include "unit/measure/brute_force.hpp"

namespace comove::test {
namespace {

/// Stores all products before each close, and uses them wherever the series says that they hold.
struct Foresight {
  KnownSeries series{Crew::alone()};
  WindowPtr last;
  std::vector<std::vector<KnownSeries::Products<kTile>>> stored;

  void move_to(const WindowPtr& window) {
    stored.clear();
    if (last) series.prepare(last);
    const std::span<const Vertex> all = series.first(series.slots());
    for (std::size_t b = 0; b * kTile < all.size(); ++b) {
      series.multiply(piece(all, b, kTile), all, stored.emplace_back(all.size()).data());
    }
    last = window;
    if (!series.close(window)) stored.clear();
  }

  Pairs pairs() const {
    const std::span<const Vertex> all = series.first(series.slots());
    Pairs linked;
    for (std::size_t b = 0; b * kTile < all.size(); ++b) {
      const auto columns = piece(all, b, kTile);
      const std::vector<KnownSeries::Misses> fresh = series.find_misses(columns, all);
      std::vector<KnownSeries::Misses> old(all.size());
      if (b < stored.size()) {
        series.find_misses<kTile>(
            columns, {stored[b].data(), all.data(), all.first(stored[b].size())}, old.data());
      }
      for (const Vertex row : all) {
        for (std::size_t c = 0; c < columns.size() && columns[c] < row; ++c) {
          const bool holds =
              !stored.empty() && !series.is_unforeseen(row) && !series.is_unforeseen(columns[c]);
          if (series.settle(columns, row, holds ? old[row] : fresh[row], std::uint64_t{1} << c) ==
              0) {
            linked.emplace(row, columns[c]);
          }
        }
      }
    }
    return linked;
  }
};

/// Compares every window of the steps that `draw` gives. Returns the number of edges in all.
std::size_t expect_definition(const wire::Settings& settings, int count, auto draw) {
  Steps steps{settings};
  Tape tape;
  Foresight foresight;
  std::size_t edges = 0;
  for (int i = 0; i < count; ++i) {
    tape.push(steps.next(draw(i)));
    foresight.move_to(tape.windows().front());
    const Pairs expected = brute_force(steps.made);
    EXPECT_EQ(foresight.pairs(), expected) << "at step " << i;
    edges += expected.size();
  }
  return edges;
}

TEST(KnownPairs, AreThoseOfTheDefinitionInEveryKindOfViewAndOnEveryProcessor) {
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

TEST(KnownPairs, AreThoseOfTheDefinitionInLongWindows) {
  for (const int window : {64, 65, 300, 3000}) {
    for (const Kind kind : kKinds) {
      Random random(6);
      Steps steps{settings_for(kind, window, kind.market_neutral ? 3000 : 5300)};
      Tape tape;
      Foresight foresight;
      for (int i = 1; i <= window + 5; ++i) {
        tape.push(steps.next(random_returns(random, 24, i % 50 == 0 ? 3000 : 1000)));
        foresight.move_to(tape.windows().front());
        if (i != window / 2 && i != window && i != window + 5) continue;
        const Pairs expected = brute_force(steps.made);
        ASSERT_EQ(foresight.pairs(), expected) << "at step " << i << " of " << window;
        EXPECT_FALSE(expected.empty());
      }
    }
  }
}

TEST(KnownPairs, FollowAnInstrumentToAReusedSlotAndForgetItsLastHolder) {
  constexpr Vertex kInstruments = 70;
  constexpr Vertex kSlots = 66;
  for (const Kind kind : kKinds) {
    Random random(7);
    Steps steps{settings_for(kind, 70, 3000)};
    std::vector<Vertex> holders = range(0, kInstruments);
    Tape tape;
    Foresight foresight;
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
      foresight.move_to(tape.windows().front());
      if (i % 4 != 0 && i < 80) continue;
      const Pairs edges = brute_force(steps.made);
      Pairs expected;
      for (Vertex a = 0; a < kSlots; ++a) {
        for (Vertex b = 0; b < a; ++b) {
          const auto [low, high] = std::minmax(holders[a], holders[b]);
          if (edges.contains({high, low})) expected.emplace(a, b);
        }
      }
      ASSERT_EQ(foresight.pairs(), expected) << "at step " << i;
      EXPECT_TRUE(i < 10 || expected.size() > 100);
    }
  }
}

TEST(KnownPairs, IncludeAPairThatIsExactlyAtTheThreshold) {
  // Returns of -1, 0 and 1 in a window of four give many correlations of exactly a half and one.
  for (const std::uint32_t threshold : {5000, 9999}) {
    Random random(2);
    const auto draw = [&](int) { return random_returns(random, 40, 1); };
    EXPECT_GT(expect_definition(settings_for({}, 6, threshold), 20, draw), 50);
  }
}

TEST(KnownPairs, HoldForSeriesThatAreNearlyAllTrendOrAllMarket) {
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

TEST(KnownPairs, AreTheCorrelatorsInARobustViewWhoseCapsChange) {
  wire::Settings settings = settings_for({}, 60, 4000);
  settings.mutable_views(0)->set_robust(true);
  Market market(4, 700, settings);
  market.groups = {range(0, 100), range(300, 90)};
  market.run(80);
  Foresight foresight;
  std::size_t unforeseen = 0;
  for (int i = 0; i < 75; ++i) {
    i % 10 == 0 ? market.jump(range(500, 50), 40) : market.run(1 + i % 3 / 2);
    foresight.move_to(market.window());
    ASSERT_EQ(foresight.pairs(), to_pairs(encode_edges(market.graph(), {}))) << i;
    unforeseen += foresight.series.unforeseen().size();
    if (i % 4 == 0) foresight.series.whole();
    ASSERT_EQ(foresight.pairs(), to_pairs(encode_edges(market.graph(), {}))) << i;
  }
  EXPECT_GT(unforeseen, 20);
}

TEST(KnownPairs, HoldInTheShortestWindows) {
  for (const int window : {2, 3, 4}) {
    for (const Kind kind : kKinds) {
      Random random(8);
      expect_definition(settings_for(kind, window, 3000), 12,
                        [&](int) { return random_returns(random, 20, 5); });
    }
  }
}

}  // namespace
}  // namespace comove::test
