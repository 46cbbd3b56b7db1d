#include "figures/cohesion.hpp"

#include <gmock/gmock.h>

#include "unit/view/steps.hpp"
#include "view/fit.hpp"
#include "view/statistics.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

Cohesion cohesion(const Window& window, const Clique& members) {
  return cohesion_of(members, MemberSeries(window, {&members, 1}));
}

TEST(Cohesion, MeanCorrelationIsTheMeanOverPairs) {
  for (const Kind kind : kKinds) {
    Random random(6);
    Steps steps{settings_for(kind, 40, 5000)};
    Tape tape;
    for (int i = 0; i < 50; ++i) tape.push(steps.next(random_returns(random, 20, 4000)));
    const Window& window = *tape.windows().front();
    const Clique members = {0, 3, 4, 9, 12};
    double sum = 0;
    for (const Vertex a : members) {
      for (const Vertex b : members) sum += a < b ? correlation(window, a, b).value() : 0;
    }
    EXPECT_NEAR(cohesion(window, members).mean_correlation, sum / 10, 1e-12);
  }
}

TEST(Cohesion, NamesTheSingleStepThatAGroupRestsOn) {
  for (const Kind kind : kKinds) {
    Random random(7);
    Steps steps{settings_for(kind, 200, 3000)};
    Tape tape;
    for (int version = 1; version <= 220; ++version) {
      // The first three share one jump and nothing else. The next three are a sector, and share a
      // smaller one.
      Returns returns = random_returns(random, 300, 1000);
      for (const int v : {0, 1, 2})
        returns[v] = random.below(1000) - 500 + (version == 90 ? 20'000 : 0);
      for (const int v : {3, 6, 9}) returns[v] += version == 150 ? 3000 : 0;
      tape.push(steps.next(returns));
    }
    const Window& window = *tape.windows().front();
    EXPECT_GT(cohesion(window, {0, 1, 2}).mean_correlation, 0.8);
    EXPECT_EQ(cohesion(window, {0, 1, 2}).rests_on, to_version(90));
    EXPECT_GT(cohesion(window, {3, 6, 9}).mean_correlation, 0.3);
    EXPECT_EQ(cohesion(window, {3, 6, 9}).rests_on, std::nullopt);
  }
}

/// The version that twelve unrelated names rest on, if they all move by these from version 50 on.
std::int64_t rests_on(std::int32_t first, std::int32_t second) {
  Random random(1);
  Steps steps{settings_for({}, 100, 5000)};
  Tape tape;
  Clique members;
  for (int version = 1; version <= 100; ++version) {
    Returns returns(12, version == 50 ? first : version == 51 ? second : 0);
    for (std::int32_t& x : returns) x += static_cast<int>(random.below(2001)) - 1000;
    tape.push(steps.next(returns));
  }
  for (Vertex v = 0; v < 12; ++v) members.push_back(v);
  return count(cohesion(*tape.windows().front(), members).rests_on.value());
}

TEST(RestsOn, IsTheLoudestStepOrTheMisprintThatItUndoes) {
  EXPECT_EQ(rests_on(60'000, 100'000), 51);
  EXPECT_EQ(rests_on(90'000, 100'000), 51);
  EXPECT_EQ(rests_on(100'000, 60'000), 50);
  EXPECT_EQ(rests_on(-98'000, 100'000), 50);
}

TEST(Cohesion, OfThousandsIsTheSameWithAnyCrewAndWhateverIsHeld) {
  constexpr std::size_t kSlots = 9000;
  Random random(8);
  Steps steps{settings_for({.market_neutral = true}, 37, 5000)};
  Tape tape;
  SlotSeries held;
  for (int version = 1; version <= 50; ++version) {
    if (version > 40) held.move_to(tape.windows().front(), 1, Crew::alone());
    tape.push(steps.next(random_returns(random, 3 * kSlots, version == 45 ? 400'000 : 1000)));
  }
  const Window& window = *tape.windows().front();
  Clique sector;
  for (Vertex v = 0; v < window.instruments(); v += 3) sector.push_back(v);
  Crew crew(3);
  const Cohesion fresh = cohesion(window, sector);
  const Cohesion carried = cohesion_of(sector, MemberSeries(window, {&sector, 1}, &held), crew);
  EXPECT_EQ(carried.together, fresh.together);
  EXPECT_EQ(carried.rests_on, fresh.rests_on);

  Fit fit([&] {
    std::vector<double> market;
    for (const Place& place : window.places()) market.push_back(static_cast<double>(place.market));
    return market;
  }());
  window.for_each_series(&Place::returns, sector, [&](Vertex, auto series) { fit.add(series); });
  EXPECT_NEAR(carried.mean_correlation, fit.mean_correlation(), 1e-9);
}

}  // namespace
}  // namespace comove::test
