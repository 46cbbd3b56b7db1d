#include "figures/hindsight.hpp"

#include <gmock/gmock.h>

#include <array>

#include "figures/cohesion.hpp"
#include "unit/view/steps.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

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
    Hindsight hindsight;
    hindsight.move_to(windows.front());
    hindsight.gather(members);
    EXPECT_FALSE(hindsight.mean_correlation(members, {0, 40})) << "they have hardly traded";
    Hindsight fresh;
    fresh.move_to(windows.back());
    fresh.gather(members);
    EXPECT_TRUE(fresh.mean_correlation(members, {kAges[1], 40}));
    EXPECT_FALSE(fresh.mean_correlation(members, {kAges[2], 40}));
    // A judge may jump over versions, and a member may be new to a group.
    for (std::size_t at = 3; at < windows.size(); at += 3) {
      hindsight.move_to(windows[at]);
      hindsight.gather(std::span(members).first(at < 240 ? 3 : 5));
      if (at % 2 == 0) hindsight.prepare(std::span(members).first(2));
    }
    EXPECT_FALSE(hindsight.is_clique(members));
    for (const std::size_t age : kAges) {
      const MemberSeries then(*windows[windows.size() - 1 - age], {&members, 1});
      EXPECT_NEAR(hindsight.mean_correlation(members, {age, 40}).value_or(2),
                  cohesion_of(members, then).mean_correlation, 1e-9);
    }
  }
}

}  // namespace
}  // namespace comove::test
