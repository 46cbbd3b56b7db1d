// A Chooser keeps rings, runners-up and watched pairs by slot.
#include <fmt/format.h>

#include "arena/chooser.hpp"
#include "round/graph_copy.hpp"
#include "unit/arena/market.hpp"
#include "unit/view/shuffler.hpp"

namespace comove::test {
namespace {

TEST(Chooser, GivesSoundGroupsWhileSlotsChangeHandsAndShrink) {
  constexpr ArenaLimits kLimits[] = {
      {.steady_members = 0, .most_products = 0, .many_members = 12, .large = 6},
      {.steady_members = 0, .most_products = 0},
      {}};
  std::size_t groups = 0;
  for (std::uint64_t seed = 0; seed < 96; ++seed) {
    Random random(seed);
    wire::Settings settings = settings_for(kKinds[seed % 4], 10 + random.below(30), 3500);
    settings.mutable_views(0)->set_robust(seed / 4 % 2 == 1);
    settings.set_trading_time(seed / 8 % 2 == 1);
    settings.set_groups(2);
    Shuffler shuffler{Random(seed)};
    Tape tape;
    Chooser chooser(seed, Crew::alone(), kLimits[seed % 3]);
    Chooser::Hints hints;
    for (int turn = 0; turn < 150; ++turn) {
      Moves moves;
      const Returns returns = random_returns(random, random.chance(0.05) ? 0 : 90, 3000);
      for (std::size_t i = 0; i < returns.size(); ++i) {
        if (returns[i] != 0) moves[fmt::format("{}S{}", (turn + 3 * i) / 100, i)] = returns[i];
      }
      tape.push(shuffler.step(settings, moves, random.chance(0.05) ? 2 : 0));
      const WindowPtr window = tape.windows().front();
      hints.leads = std::exchange(hints.previous, chooser.choose(window, hints, 20'000).groups);

      wire::GraphUpdate update;
      add_part(update, Stripe().advance(window));
      GraphCopy copy(1);
      copy.apply(update);
      VertexSet left = VertexSet::all(copy.graph());
      for (const Clique& group : hints.previous) {
        ASSERT_TRUE(copy.graph().is_clique(group)) << seed << " " << turn;
        ASSERT_EQ(extend_clique(copy.graph(), left, group), group) << seed << " " << turn;
        left.erase(group);
        ++groups;
      }
      if (random.chance(0.8)) chooser.prepare(window, hints, 20'000);
    }
  }
  EXPECT_GT(groups, 10'000U);
}

/// The series of a vacant slot is kept, so it equals that of a holder who has not moved meanwhile.
TEST(Chooser, KnowsThePastOfAnInstrumentThatGetsItsSlotBack) {
  Random random(1);
  Steps steps{settings_for({}, 100, 5000)};
  steps.settings.set_groups(1);
  Tape tape;
  Chooser chooser(1, Crew::alone(), {.steady_members = 0, .most_products = 0});
  Chooser::Hints hints{{range(0, 20)}};
  for (int turn = 0; turn <= 110; ++turn) {
    Returns returns(200);
    for (std::int32_t& x : returns) x = static_cast<int>(random.below(2001)) - 1000;
    const int factor = static_cast<int>(random.below(6001)) - 3000;
    for (const Vertex v : range(0, 20)) returns[v] += factor;
    if (turn >= 105 && turn < 110) returns[7] = 0;
    wire::Step step = steps.next(returns);
    if (turn == 105 || turn == 110) {
      step.add_reassigned()->set_slot(7);
      step.mutable_reassigned(0)->set_symbol(turn == 110 ? "S7" : "");
    }
    tape.push(step);
    if (turn < 100) continue;
    hints.previous = chooser.choose(tape.windows().front(), hints, 100'000).groups;
    chooser.prepare(tape.windows().front(), hints, 100'000);
  }
  EXPECT_THAT(hints.previous, testing::ElementsAre(range(0, 20)));
}

}  // namespace
}  // namespace comove::test
