// A stripe decides most pairs from an estimate. These markets are made to fool it, and every pair
// is checked against the definition in integers, which stripe_test.cpp checks by brute force.

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cmath>
#include <functional>
#include <random>

#include "graph/edge_set.hpp"
#include "measure/cell.hpp"
#include "measure/stripe.hpp"
#include "unit/view/steps.hpp"
#include "view/exact.hpp"
#include "view/tape.hpp"
#include "wire/view.hpp"

namespace comove::test {
namespace {

Graph links_by_definition(const Window& window) {
  Graph graph(window.instruments());
  std::vector<Vertex> eligible;
  for (Vertex a = 0; a < window.instruments(); ++a) {
    if (!window.moves_enough(a) || loading(window, a).spread == 0) continue;
    for (const Vertex b : eligible) {
      if (reaches_threshold(window, a, b, sum_of_products(window, a, b))) graph.flip(a, b);
    }
    eligible.push_back(a);
  }
  return graph;
}

Graph graph_by_definition(const Window& window) {
  Graph graph = links_by_definition(window);
  if (!window.earlier()) return graph;
  const Window& earlier = *window.earlier();
  const Graph old = links_by_definition(earlier);
  for (Vertex a = 0; a < graph.size(); ++a) {
    for (Vertex b = 0; b < a; ++b) {
      const bool is_new = !old.adjacent(a, b) && earlier.moves_enough(a) && earlier.moves_enough(b);
      if (graph.adjacent(a, b) && !is_new) graph.flip(a, b);
    }
  }
  return graph;
}

/// Follows one tape on every instruction set, each with its own stripes and habits.
class Trial {
 public:
  explicit Trial(const wire::Settings& settings) : steps{settings} {
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      Follower& follower = followers_.emplace_back();
      follower.target = target;
      const std::uint32_t count = followers_.size() % 3 + 1;
      for (std::uint32_t i = 0; i < count; ++i) {
        follower.stripes.emplace_back(StripeId{i, count}, count == 2 ? Crew::alone() : crew_);
      }
    }
  }
  ~Trial() { hwy::SetSupportedTargetsForTest(0); }

  void push(const wire::Step& step) { tape_.push(step); }

  /// Brings the stripes to the last step, which they prepared for fully, partly or not at all.
  void check() {
    const WindowPtr window = tape_.windows().front();
    const Graph expected = graph_by_definition(*window);
    edges += expected.edges();
    non_edges += std::uint64_t{expected.size()} * (expected.size() - 1) / 2 - expected.edges();
    for (Follower& follower : followers_) {
      hwy::SetSupportedTargetsForTest(follower.target);
      follower.graph.grow(window->instruments());
      for (Stripe& stripe : follower.stripes) {
        for (int i = random_.below(4); i > 0; --i) stripe.prepare();
        apply_edge_set(stripe.advance(window).flips(), follower.graph);
      }
      ASSERT_TRUE(encode_edges(follower.graph) == encode_edges(expected))
          << hwy::TargetName(follower.target) << " at version " << count(window->version());
    }
  }

  Steps steps;
  std::uint64_t edges = 0;
  std::uint64_t non_edges = 0;

 private:
  struct Follower {
    std::int64_t target = 0;
    std::vector<Stripe> stripes;
    Graph graph{0};
  };

  Random random_{7};
  Crew crew_{3};
  Tape tape_;
  std::vector<Follower> followers_;
};

std::int32_t to_return(double x) {
  return static_cast<std::int32_t>(std::clamp<double>(x, -kReturnLimit, kReturnLimit));
}

/// Fat-tailed returns of very different sizes, whose correlations crowd around 0.4.
Returns crowded_returns(Random& random, std::size_t instruments) {
  std::student_t_distribution<double> shock(4);
  const double market = shock(random);
  const double sectors[] = {shock(random), shock(random)};
  Returns returns(instruments);
  for (std::size_t v = 0; v < instruments; ++v) {
    const double move = 0.5 * market + 0.55 * sectors[v % 2] + 0.7 * shock(random);
    returns[v] = to_return(move * std::pow(10, v % 5));
  }
  return returns;
}

struct ViewKind {
  const char* name;
  std::function<void(wire::View&)> define;
};

class Troubles : public testing::TestWithParam<ViewKind> {};

INSTANTIATE_TEST_SUITE_P(
    Views, Troubles,
    testing::Values(ViewKind{"plain", [](wire::View&) {}},
                    ViewKind{"neutral", [](wire::View& view) { view.set_market_neutral(true); }},
                    ViewKind{"robust", [](wire::View& view) { view.set_robust(true); }},
                    ViewKind{"horizon", [](wire::View& view) { view.set_horizon(4); }},
                    ViewKind{"emerging", wire::make_emerging},
                    ViewKind{"emerging_plain",
                             [](wire::View& view) {
                               view.set_emerging(true);
                               view.set_window(20);
                               view.set_threshold_e4(7500);
                             }}),
    [](const auto& kind) { return kind.param.name; });

TEST_P(Troubles, OutliersCrashesJumpsAndNewHoldersChangeNoEdge) {
  constexpr int kWindow = 48;
  wire::Settings settings = settings_for({}, kWindow, 4000);
  GetParam().define(*settings.mutable_views(0));
  Trial trial(settings);
  Random random(1);
  std::size_t instruments = 120;
  for (int t = 0; t < 4 * kWindow; ++t) {
    if (random.chance(0.1)) instruments += random.below(4);
    Returns returns = crowded_returns(random, instruments);
    if (random.chance(0.2)) returns[random.below(instruments)] = kReturnLimit;
    if (t == kWindow + 20) std::ranges::for_each(returns, [](auto& x) { x = to_return(x - 9e5); });
    // Some have no variance for a while, and then move again.
    if (t % 100 < 70) std::fill_n(returns.begin() + 60, 3, t < 100 ? 0 : 500);
    wire::Step step = trial.steps.next(returns, random.chance(0.03) ? random.below(6) : 0);
    if (t > 0 && random.chance(0.3)) {
      auto& change = *step.add_reassigned();
      change.set_slot(random.below(100));
      change.set_symbol(random.chance(0.3) ? "" : "N" + std::to_string(t));
    }
    if (t == 150) trial.steps.settings.mutable_views(0)->set_threshold_e4(3000);
    trial.push(step);
    if (t >= kWindow && random.chance(0.7)) {
      ASSERT_NO_FATAL_FAILURE(trial.check());
    }
  }
  EXPECT_GT(trial.edges, 1000);
  EXPECT_GT(trial.non_edges, 1000);
}

/// Every correlation is 1/2, -1/2, 1 or -1, but for a unit here and there, which decides the edge.
/// `offset` is a drift that dwarfs the variance, and an outlier of `spike` enters and leaves.
void check_near_ties(std::uint32_t window, double offset, double spike) {
  constexpr std::size_t kInstruments = 40;
  Trial trial(settings_for({}, window, 5000));
  Random random(window);
  std::vector<double> scales(kInstruments);
  for (double& scale : scales) scale = 1 + random.below(offset + spike > 0 ? 3000 : 900'000);
  for (std::uint32_t t = 0; t < window + 30; ++t) {
    Returns returns(kInstruments);
    for (std::size_t v = 0; v < kInstruments; ++v) {
      const double pattern = static_cast<double>((t + v) % 3) - 1;
      const double unit = v % 4 == 0 && random.chance(0.1) ? 1 : 0;
      returns[v] = to_return((v % 2 == 0 ? 1 : -1) * pattern * scales[v] + unit + offset +
                             (t == 10 && v % 13 == 0 ? spike : 0));
    }
    trial.push(trial.steps.next(returns));
    if (t + 1 >= window) {
      ASSERT_NO_FATAL_FAILURE(trial.check());
    }
  }
  EXPECT_GT(trial.edges, 1000);
}

TEST(NearTies, AreSettledInShortAndLongWindows) {
  for (const std::uint32_t window : {12, 300, 3000}) check_near_ties(window, 0, 0);
}

TEST(NearTies, AreSettledBesideADriftThatDwarfsThem) {
  for (const std::uint32_t window : {12, 300, 3000}) check_near_ties(window, 987'654, 0);
}

TEST(NearTies, AreSettledWhenAnOutlierLeaves) { check_near_ties(300, 0, 987'654); }

TEST(NearTies, AreSettledWhenEveryProductRoundsTheSameWay) {
  // The first three steps give a correlation of 1/2, and the rest lift it by 0.00003. In floats,
  // each of those is just too small to change the sum, which then falls short by 0.00005.
  Trial trial(settings_for({}, 3000, 5000));
  for (const Returns& returns : {Returns{5800, 2950}, {-5800, 0}, {0, -2950}}) {
    trial.push(trial.steps.next(returns));
  }
  for (int t = 3; t < 3000; ++t) trial.push(trial.steps.next(Returns(2, t % 2 == 0 ? 1 : -1)));
  trial.check();
  EXPECT_EQ(trial.edges, 1);
}

TEST(Cell, IsWithinItsStatedError) {
  // NOLINTNEXTLINE(bugprone-float-loop-counter): any such sweep will do.
  for (float size = 1e-9F; size < cell::kLimit; size *= 1.0001F) {
    for (const float number : {size, -size}) {
      const auto bits = static_cast<std::uint32_t>(cell::from(number) * (1 << cell::kShift));
      const auto read = std::bit_cast<float>((bits & cell::kOwnBits) | cell::kSharedBits);
      ASSERT_LE(std::abs(read - std::copysign(cell::kOffset, read) - number),
                cell::kRelativeError * std::exp2(std::logb(read)) + cell::kAbsoluteError);
    }
  }
}

TEST(Prepare, RunsOutOfWorkUntilLaterStepsBringMore) {
  Steps steps{settings_for({}, 20, 4000)};
  Random random(1);
  Tape tape;
  Stripe stripe;
  EXPECT_FALSE(stripe.prepare());
  for (int t = 0; t < 40; ++t) {
    tape.push(steps.next(crowded_returns(random, 8 * kTile)));
    stripe.advance(tape.windows().front());
    int pieces = 0;
    while (stripe.prepare()) ASSERT_LE(++pieces, 8);
    EXPECT_GE(pieces, 2);
  }
}

}  // namespace
}  // namespace comove::test
