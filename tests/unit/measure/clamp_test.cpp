// Returns beyond 10%: clamped and counted at short steps, and whole at long ones.

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "base/error.hpp"
#include "measure/stripe.hpp"
#include "round/graph_copy.hpp"
#include "unit/view/steps.hpp"
#include "view/statistics.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

using Series = std::vector<double>;

double pearson(Series x, Series y) {
  for (Series* series : {&x, &y}) {
    const double mean = std::reduce(series->begin(), series->end()) / std::ssize(*series);
    for (double& value : *series) value -= mean;
  }
  const auto dot = [](const Series& a, const Series& b) {
    return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
  };
  return dot(x, y) / std::sqrt(dot(x, x) * dot(y, y));
}

/// The window of four steps, in the second of which one instrument falls by 35% and one by 54%.
WindowPtr crash(std::uint32_t step_s, std::uint32_t horizon = 1) {
  Steps steps{settings_for({.horizon = horizon}, 4, 5000)};
  steps.settings.set_step_s(step_s);
  Tape tape;
  for (const Returns& returns : {Returns{900'000, 400'000}, Returns{-3'500'000, -5'400'000},
                                 Returns{900'000, 800'000}, Returns{800'000, 300'000}}) {
    tape.push(steps.next(returns));
  }
  return tape.windows().front();
}

/// A return of r stands for a ratio of (2 + r) / (2 - r).
constexpr double kFirstMoveBp = 1e4 * (2.09 / 1.91 * 1.65 / 2.35 * 2.09 / 1.91 * 2.08 / 1.92 - 1);

TEST(Clamp, IsCountedUpToAnHourAndLeavesTheReportedMoveWhole) {
  for (const std::uint32_t step_s : {1, 3600}) {
    const WindowPtr window = crash(step_s);
    EXPECT_EQ(window->clamped(), 2);
    EXPECT_NEAR(*correlation(*window, 0, 1), pearson({9, -10, 9, 8}, {4, -10, 8, 3}), 1e-9);
    EXPECT_NEAR(return_bp(*window, Clique{0}), kFirstMoveBp, 0.01);
  }
  // The fall, and the sum of the first instrument's last two rises, and of the second's.
  EXPECT_EQ(crash(60, 2)->clamped(), 4);
}

TEST(Clamp, IsAbsentFromLongerSteps) {
  const WindowPtr window = crash(86'400);
  EXPECT_EQ(window->clamped(), 0);
  EXPECT_NEAR(*correlation(*window, 0, 1), pearson({9, -35, 9, 8}, {4, -54, 8, 3}), 1e-9);
  EXPECT_NEAR(return_bp(*window, Clique{0}), kFirstMoveBp, 0.01);
}

TEST(Clamp, SumsStayExactAsSeriesChangeTheirUnit) {
  for (int kind = 0; kind < 8; ++kind) {
    Random random(kind);
    Steps steps{settings_for(kKinds[kind % 4], 8, 5000)};
    steps.settings.set_step_s(86'400);
    steps.settings.mutable_views(0)->set_robust(kind >= 4);
    Tape tape;
    Stripe stripe({0, 1});
    GraphCopy copy(1);
    int coarse = 0;
    for (int t = 0; t < 80; ++t) {
      Returns returns = random_returns(random, 70, 900'000);
      if (random.chance(0.5))
        returns[random.below(70)] = random.chance(0.5) ? 1'000'010 : -kWholeReturnLimit;
      tape.push(steps.next(returns));
      const WindowPtr window = tape.windows().front();
      wire::GraphUpdate update;
      add_part(update, stripe.advance(window));
      copy.apply(update, &window->symbols());
      for (Vertex a = 0; a < 70; ++a) {
        coarse += window->cap(a) > kReturnLimit ? 1 : 0;
        for (const Place& place : window->places())
          ASSERT_LE(std::abs(window->at(place, a)), kReturnLimit);
        for (Vertex b = 0; b < a; ++b) {
          const bool linked = window->moves_enough(a) && window->moves_enough(b) &&
                              reaches_threshold(*window, a, b, sum_of_products(*window, a, b));
          ASSERT_EQ(copy.graph().adjacent(a, b), linked) << kind << " at " << t;
        }
      }
    }
    EXPECT_GT(coarse, 0);
  }
}

TEST(Clamp, AStepOfAnEarlierReleaseHoldsNoLargerReturn) {
  Steps steps{settings_for({}, 4, 5000)};
  steps.settings.set_whole_returns(false);
  EXPECT_THROW(Tape{}.push(steps.next({kReturnLimit + 1})), Error);
}

}  // namespace
}  // namespace comove::test
