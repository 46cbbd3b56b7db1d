#include <gmock/gmock.h>

#include <map>

#include "unit/view/steps.hpp"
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

/// A feed that is later than `max_gap` gives every instrument a gap at every step, and no slot.
TEST(PriceChange, HasTheGapsOfALateFeedThatAreStillInTheWindowWhenItsInstrumentsGetSlots) {
  constexpr int kWindow = 8;
  constexpr int kLateSteps = 20;
  constexpr int kSlots = 50;
  // Some of the sums pass through 0.
  const auto gap = [](int turn, int v) { return (turn + v) % 5 == 0 ? -4 * v - 4 : v + 1; };
  for (const bool is_reopened : {false, true}) {
    Steps steps{settings_for({}, kWindow, 5000)};
    Tape tape;
    for (int turn = 0; turn < kLateSteps; ++turn) {
      wire::Step step = steps.next({1});
      for (int v = 1; v < kSlots; ++v) {
        step.add_gap_symbols("S" + std::to_string(v));
        step.add_gap_returns(gap(turn, v));
      }
      tape.push(step);
    }
    if (is_reopened) tape.close_views();
    for (int timely = 1; timely <= kWindow + 1; ++timely) {
      const int slots = std::min(kSlots, 7 * timely);
      tape.push(steps.next(Returns(slots)));
      for (int v = 1; v < slots; ++v) {
        int sum = 0;
        for (int turn = kLateSteps + timely - kWindow; turn < kLateSteps; ++turn)
          sum += gap(turn, v);
        ASSERT_EQ(tape.windows().front()->price_change(v), sum) << timely << " " << v;
      }
    }
  }
}

}  // namespace
}  // namespace comove::test
