#include "market/step_returns.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/random.hpp"
#include "market/prices.hpp"

namespace comove {
namespace {

/// Prices of every size. A third of the pairs have a return of a whole and a half, or next to it.
void draw_pair(Random& random, std::int64_t& from, std::int64_t& to) {
  const auto draw = [&](int bits) {
    return 1 + static_cast<std::int64_t>(random() >> (64 - bits + random.below(bits)));
  };
  from = draw(60);
  to = random.chance(0.5) ? draw(60) : from + draw(30) - 1;
  if (random.chance(0.33)) {
    const std::int64_t scale = draw(34);
    const std::int64_t halves = 2 * draw(20) + 1;
    from = (40'000'000 - halves) * scale;
    to = (40'000'000 + halves) * scale + static_cast<std::int64_t>(random.below(3)) - 1;
  }
  if (random.chance(0.5)) std::swap(from, to);
}

TEST(StepReturns, AreExactOnEveryInstructionSet) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    Random random(1);
    StepReturns pairs;
    for (int round = 0; round < 5000; ++round) {
      const std::size_t count = random.below(round % 10 == 0 ? StepReturns::kMost + 1 : 4);
      for (std::size_t i = 0; i < count; ++i) draw_pair(random, pairs.from[i], pairs.to[i]);
      pairs.find(count);
      for (std::size_t i = 0; i < count; ++i) {
        EXPECT_EQ(pairs.returns[i], step_return(pairs.from[i], pairs.to[i]));
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace comove
