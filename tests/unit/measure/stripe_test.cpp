#include "measure/stripe.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "unit/measure/brute_force.hpp"
#include "unit/view/steps.hpp"
#include "view/digest.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"

namespace comove::test {
namespace {

/// Stripes fed from one tape, and the graph that their flips add up to.
class Engine {
 public:
  explicit Engine(const wire::Settings& settings, std::uint32_t stripes = 1) : steps{settings} {
    for (std::uint32_t i = 0; i < stripes; ++i) stripes_.emplace_back(StripeId{i, stripes});
  }

  void feed(const Returns& returns, int empty = 0) { tape_.push(steps.next(returns, empty)); }

  Pairs edges() {
    const WindowPtr window = tape_.windows().front();
    graph_.grow(window->instruments());
    for (std::uint32_t i = 0; i < stripes_.size(); ++i) {
      const std::string flips = stripes_[i].advance(window).flips();
      apply_edge_set(flips, graph_);
      hash_ ^= hash_edge_set(flips, window->symbols());
      EXPECT_EQ(stripes_[i].snapshot().flips(), encode_edges(graph_, StripeId(i, stripes_.size())));
    }
    EXPECT_EQ(hash_, hash_graph(graph_, window->symbols()));
    return to_pairs(encode_edges(graph_));
  }

  /// Feeds one series an instrument, computing the graph at every step.
  Pairs edges_after(const std::vector<Returns>& series) {
    for (std::size_t t = 0; t < series.front().size(); ++t) {
      Returns returns;
      for (const Returns& x : series) returns.push_back(x[t]);
      feed(returns);
      edges();
    }
    return edges();
  }

  std::uint64_t last_digest() const { return digest(*tape_.windows().front(), hash_); }

  Steps steps;

 private:
  Tape tape_;
  std::vector<Stripe> stripes_;
  Graph graph_;
  std::uint64_t hash_ = 0;
};

class StripeTest : public testing::TestWithParam<std::int64_t> {
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

INSTANTIATE_TEST_SUITE_P(InstructionSets, StripeTest,
                         testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

TEST_P(StripeTest, MatchesBruteForceThroughJoinsGapsJumpsAndNewThresholds) {
  std::size_t edges = 0;
  for (std::uint64_t seed = 0; seed < 36; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    // The smallest returns make exact ties common, and the largest reach the clamp.
    const int scale = std::array{1, 3000, kReturnLimit}[seed % 3];
    const std::uint32_t window = 3 + random.below(12);
    Engine engine(settings_for(kKinds[seed % 4], window, 5000), 1 + random.below(3));
    std::size_t instruments = random.below(seed < 8 ? 120 : 20);
    for (int step = 0; step < 40; ++step) {
      if (random.chance(0.15)) instruments += random.below(10);
      if (random.chance(0.05)) {
        engine.steps.settings.mutable_views(0)->set_threshold_e4(1 + random.below(9999));
      }
      engine.feed(random_returns(random, instruments, scale),
                  random.chance(0.1) ? random.below(2 * window) : 0);
      if (random.chance(0.4)) continue;
      const Pairs found = engine.edges();
      ASSERT_EQ(found, brute_force(engine.steps.made));
      edges += found.size();
    }
  }
  EXPECT_GT(edges, 10'000);
}

TEST_P(StripeTest, LongestWindowOfLargestReturnsStaysExact) {
  for (const Kind kind : kKinds) {
    Random random(1);
    Engine engine(settings_for(kind, wire::kMaxWindow, 1000));
    for (std::uint32_t step = 0; step < wire::kMaxWindow + 100; ++step) {
      // Nearly all of each sum is the mean, which leaves the fewest digits for the answer.
      Returns returns = random_returns(random, 12, 1);
      for (std::int32_t& x : returns) x = kind.horizon == 1 ? kReturnLimit - 1 + x : 333'332 + x;
      engine.feed(returns);
      if (step % 97 == 0) engine.edges();
    }
    const Pairs found = engine.edges();
    EXPECT_EQ(found, brute_force(engine.steps.made));
    EXPECT_FALSE(found.empty());
  }
}

TEST_P(StripeTest, CorrelationExactlyAtTheThresholdIsAnEdge) {
  // The two series have a correlation of exactly 1/2, at any scale and offset.
  for (const int scale : {1, 7, 1013, 333'331}) {
    for (const std::uint32_t threshold : {5000, 5001}) {
      Engine engine(settings_for({}, 3, threshold));
      const Pairs edges = engine.edges_after({{3 * scale, scale, 2 * scale}, {12, 11, 10}});
      EXPECT_EQ(edges.size(), threshold == 5000 ? 1 : 0) << scale;
    }
  }
}

TEST_P(StripeTest, NeutralCorrelationExactlyAtTheThresholdIsAnEdge) {
  // The market is m alone, and what it leaves of the first two has a correlation of exactly 1/2.
  const Returns m = {70'001, 70'001, 70'001, -9, -9, -9};
  std::vector<Returns> series = {{1, -1, 0, 0, 0, 0}, {1, 0, -1, 0, 0, 0}, {-2, 1, 1, 0, 0, 0}};
  for (Returns& x : series) std::ranges::transform(x, m, x.begin(), std::plus{});
  EXPECT_EQ(Engine(settings_for({true}, 6, 5000)).edges_after(series), (Pairs{{1, 0}}));
  EXPECT_EQ(Engine(settings_for({true}, 6, 5001)).edges_after(series), Pairs{});
}

TEST_P(StripeTest, InstrumentsThatAreTheMarketHaveNoNeutralEdge) {
  const std::vector<Returns> series = {{5, -3, 8, 1}, {10, -6, 16, 2}, {15, -9, 24, 3}};
  EXPECT_EQ(Engine(settings_for({false}, 4, 9999)).edges_after(series).size(), 3);
  EXPECT_EQ(Engine(settings_for({true}, 4, 1)).edges_after(series), Pairs{});
}

TEST_P(StripeTest, ConstantPriceOrConstantReturnHasNoEdges) {
  for (const Kind kind : kKinds) {
    wire::Settings settings = settings_for(kind, 10, 1);
    settings.set_min_moves(0);
    Engine engine(settings);
    Random random(2);
    for (int step = 0; step < 30; ++step) {
      Returns returns = random_returns(random, 12, 5000);
      returns[0] = returns[1] = 0;
      returns[2] = returns[3] = 777;
      engine.feed(returns);
      engine.edges();
    }
    const Pairs edges = engine.edges();
    EXPECT_FALSE(edges.empty());
    for (const auto& [row, column] : edges) EXPECT_GE(column, 4);
  }
}

TEST_P(StripeTest, TooFewMovesMakeNoEdgeWhateverTheHorizon) {
  for (const std::uint32_t horizon : {1, 3}) {
    wire::Settings settings = settings_for({false, horizon}, 8, 5000);
    settings.set_min_moves(3);
    const Returns two = {0, 9, 0, 0, 4, 0, 0, 0};
    const Returns three = {0, 9, 0, 0, 4, 1, 0, 0};
    EXPECT_EQ(Engine(settings).edges_after({two, three, three}), (Pairs{{2, 1}}));
  }
}

TEST_P(StripeTest, OutlierLeavesNoTraceOnceItHasLeftTheWindow) {
  for (const Kind kind : kKinds) {
    Engine shocked(settings_for(kind, 20, 3000));
    Engine calm(settings_for(kind, 20, 3000));
    Random random(3);
    for (std::uint32_t step = 0; step < 60; ++step) {
      const Returns returns = random_returns(random, 30, 2);
      shocked.feed(step == 10 ? Returns(30, -kReturnLimit) : returns);
      calm.feed(returns);
      const bool same_edges = shocked.edges() == calm.edges();
      const bool in_window = step >= 10 && step < 10 + reach(calm.steps.settings);
      EXPECT_EQ(same_edges && shocked.last_digest() == calm.last_digest(), !in_window) << step;
    }
  }
}

TEST_P(StripeTest, OutageLongerThanTheWindowLeavesNoEdge) {
  for (const Kind kind : kKinds) {
    Engine engine(settings_for(kind, 20, 3000));
    Random random(4);
    for (int step = 0; step < 20; ++step) engine.feed(random_returns(random, 30, 500));
    EXPECT_FALSE(engine.edges().empty());
    engine.feed(Returns(30), 60'000);
    EXPECT_EQ(engine.edges(), Pairs{});
  }
}

}  // namespace
}  // namespace comove::test
