// What a window knows beyond its correlations: its prices' changes, and its own past.
#include <gmock/gmock.h>

#include <array>
#include <map>

#include "unit/view/steps.hpp"
#include "view/statistics.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

TEST(PriceChange, IsThatOfEveryStepSinceTheFirstPlaceHoweverTheTapeWasFed) {
  constexpr std::size_t kSlots = 6;
  for (const bool trading_time : {false, true}) {
    Random random(3);
    Steps steps{settings_for({}, 8, 5000)};
    steps.settings.set_trading_time(trading_time);
    std::map<Version, Returns> changes;
    Tape tape;
    for (int turn = 0; turn < 200; ++turn) {
      Returns moves = random.chance(0.2) ? Returns(kSlots) : random_returns(random, kSlots, 500);
      wire::Step step = steps.next(moves, random.chance(0.1) ? 3 : 0);
      step.set_after_hours(random.chance(0.3));
      for (std::size_t v = 0; v < kSlots; ++v) {
        if (moves[v] != 0 || random.chance(0.5)) continue;
        step.add_gap_symbols("S" + std::to_string(v));
        step.add_gap_returns(moves[v] = static_cast<int>(random.below(9000)) - 4500);
      }
      changes[to_version(step.version())] = moves;
      // The view is sometimes made afresh from what the tape remembers.
      if (random.chance(0.2)) tape.close_views();
      tape.push(step);
      const Window& window = *tape.windows().front();
      const Version first = window.places().front().version;
      for (Vertex v = 0; v < kSlots && first > Version{}; ++v) {
        std::int64_t sum = 0;
        for (auto at = changes.lower_bound(first); at != changes.end(); ++at) sum += at->second[v];
        ASSERT_EQ(window.price_change(v), sum) << turn;
      }
    }
  }
}

TEST(PriceChange, KeepsAGapFromBeforeTheInstrumentHadItsSlot) {
  Steps steps{settings_for({}, 8, 5000)};
  Tape tape;
  wire::Step step = steps.next({1});
  step.add_gap_symbols("S1");
  step.add_gap_returns(700);
  tape.push(step);
  tape.push(steps.next({1, 20}));
  EXPECT_EQ(tape.windows().front()->price_change(1), 720);
}

TEST(Hindsight, GivesTheCorrelationsThatEarlierWindowsHad) {
  const Clique members = {0, 3, 4, 9, 12};
  constexpr std::array<std::size_t, 4> kAges{0, 15, 70, Hindsight::kMostPlaces};
  for (const Kind kind : kKinds) {
    Random random(6);
    Steps steps{settings_for(kind, 40, 5000)};
    Tape tape;
    std::vector<WindowPtr> windows;
    for (int turn = 0; turn < 250; ++turn) {
      tape.push(steps.next(random_returns(random, 20, 4000)));
      windows.push_back(tape.windows().front());
    }
    GroupStatistics statistics(*windows.front());
    Hindsight& hindsight = statistics.hindsight();
    hindsight.gather(*windows.front(), members);
    EXPECT_FALSE(hindsight.mean_correlation(members, {0, 40})) << "they have hardly traded";
    Hindsight fresh;
    fresh.gather(*windows.back(), members);
    EXPECT_TRUE(fresh.mean_correlation(members, {kAges[1], 40}));
    EXPECT_FALSE(fresh.mean_correlation(members, {kAges[2], 40}));
    // A judge may jump over versions, and a member may be new to a group.
    for (std::size_t at = 3; at < windows.size(); at += 3) {
      statistics.move_to(*windows[at]);
      hindsight.gather(*windows[at], std::span(members).first(at < 240 ? 3 : 5));
    }
    EXPECT_FALSE(hindsight.is_clique(*windows.back(), members));
    for (const std::size_t age : kAges) {
      GroupStatistics then(*windows[windows.size() - 1 - age]);
      EXPECT_NEAR(hindsight.mean_correlation(members, {age, 40}).value_or(2),
                  then.cohesion(members).mean_correlation, 1e-9);
    }
  }
}

}  // namespace
}  // namespace comove::test
