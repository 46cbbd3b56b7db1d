#include <gmock/gmock.h>

#include "unit/view/shuffler.hpp"
#include "unit/view/steps.hpp"
#include "view/list_tape.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

constexpr std::uint32_t kWindow = 12;

/// Instruments come and go, so that columns change hands.
Moves moves_at(int step, Random& random) {
  Moves moves;
  for (int v = step / 5; v < step / 5 + 8; ++v) {
    moves["S" + std::to_string(v)] = 1 + static_cast<int>(random.below(500));
  }
  return moves;
}

/// The market's return is under the empty name.
Moves moves_in(const Place& place, const Symbols& symbols) {
  Moves moves{{"", place.market}};
  for (std::size_t v = 0; v < symbols.names.size(); ++v) {
    moves.emplace(symbols.names[v], (*place.returns)[symbols.columns[v]]);
  }
  return moves;
}

TEST(LeadIn, ThePlacesBeforeAWindowAreThoseOfALongerOne) {
  for (const Kind kind : kKinds) {
    Random random(1);
    Shuffler shuffler{Random(2)};
    const wire::Settings settings = settings_for(kind, kWindow, 4000);
    const wire::View& view = settings.views(0);
    Tape running = Tape::with_lead_in();
    Tape starting = Tape::with_lead_in();
    Tape longer;
    for (int number = 0; number < 400; ++number) {
      wire::Step step = shuffler.step(settings, moves_at(number, random), 0);
      step.set_rules(wire::kRules);
      running.push(step);
      starting.absorb(step);
      step.mutable_settings()->set_window(kWindow + Window::kMostBefore);
      longer.push(step);
      if (number < 140 || number % 10 != 0) continue;

      MarketReturns market(MarketReturns::kind_of(view, settings));
      const Window& truth = *longer.windows()[0];
      std::vector<std::string> names = truth.symbols().names;
      std::erase(names, "");
      for (const WindowPtr& window : {running.windows()[0], starting.open(view.name()),
                                      ListTape(names).follow(starting, view, &market)}) {
        ASSERT_EQ(window->before().size(), Window::kMostBefore);
        for (std::size_t t = 0; t < Window::kMostBefore; ++t) {
          ASSERT_EQ(moves_in(window->before()[t], window->symbols()),
                    moves_in(truth.places()[t], truth.symbols()))
              << "step " << number << ", place " << t << ", list " << window->is_of_list();
        }
      }
      starting.close_views();
    }
  }
}

TEST(LeadIn, HasNoPlaceThatALongerWindowTakesFor0) {
  Random random(1);
  Steps steps{settings_for({}, kWindow, 4000)};
  Tape tape = Tape::with_lead_in();
  const auto play = [&](int count) {
    for (int i = 0; i < count; ++i) tape.push(steps.next(random_returns(random, 5, 100)));
    return tape.windows()[0]->before().size();
  };
  EXPECT_EQ(play(50), 50 - kWindow);
  steps.settings.set_window(kWindow + 10);
  EXPECT_EQ(play(11), 0U);
  EXPECT_EQ(play(5), 5U);
}

TEST(LeadIn, ANameThatMovesOnlyWhileNoPlaceIsTakenNeedsOneColumn) {
  Columns columns(3);
  const Column by_day = columns.hold("STOCK");
  columns.tick();
  columns.release(by_day);
  for (int step = 0; step < 100; ++step) {
    const Column by_night = columns.hold("FUTURE");
    EXPECT_NE(by_night, by_day);
    columns.release(by_night);
  }
  EXPECT_EQ(columns.keys().size(), 3U);
}

}  // namespace
}  // namespace comove::test
