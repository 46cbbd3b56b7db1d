// What is kept from one window for the next, when the slots are numbered anew in between.
#include "groups/naming.hpp"
#include "round/early_round.hpp"
#include "unit/arena/market.hpp"

namespace comove::test {
namespace {

using testing::ElementsAre;

/// 400 instruments, of which the last 20 move as one. Then all but those and 30 others leave.
class Renumbering : public testing::Test {
 protected:
  void run(int count, bool is_linked = true) {
    while (count-- > 0) {
      const auto noise = [&] { return static_cast<int>(random.below(2001)) - 1000; };
      Returns returns(slots);
      for (std::int32_t& x : returns) x = noise();
      const int factor = is_linked ? 3 * noise() : 0;
      for (std::int32_t& x : std::span(returns).last(20)) x += factor;
      wire::Step step = steps.next(returns);
      for (Vertex v = 0; v < slots && slots < tape_slots; ++v) {
        wire::Step::Reassignment& moved = *step.add_reassigned();
        moved.set_slot(v);
        moved.set_symbol("S" + std::to_string(tape_slots - slots + v));
      }
      tape_slots = slots;
      tape.push(step);
      wire::Result next = round.decide(window(), result, leads, 100'000);
      name_groups(next, *result);
      result = std::make_shared<wire::Result>(std::move(next));
      round.prepare(window(), result, leads, 100'000);
    }
  }

  const WindowPtr& window() const { return tape.windows().front(); }

  Random random{1};
  Vertex slots = 400;
  Vertex tape_slots = 0;
  Steps steps{settings_for({}, 60, 6500)};
  Tape tape;
  Drafter drafter;
  EarlyRound round{1, drafter, Crew::alone()};
  ResultPtr result = std::make_shared<wire::Result>();
  Leads leads;
};

TEST_F(Renumbering, LeadsOfALateGraphFollowTheirInstruments) {
  run(70);
  leads = {{range(380, 20), range(0, 5), {10, 360}}, window()};
  slots = 50;
  run(2);
  EXPECT_THAT(leads.slots_in(*window()), ElementsAre(range(30, 20), Clique{10}));
  EXPECT_THAT(groups_of(*result, window()->symbols()), ElementsAre(range(30, 20)));
}

TEST_F(Renumbering, AGroupThatOnlyChangesSlotsHasNotRisen) {
  run(200);
  slots = 50;
  for (int i = 0; i < 100; ++i) {
    run(1);
    ASSERT_EQ(result->groups_size(), 1);
    ASSERT_FALSE(events::has_risen(result->groups(0).trend(), 0, 60)) << i;
  }
}

TEST_F(Renumbering, AWatchedGroupIsSeenToFall) {
  run(200);
  run(10, false);
  slots = 50;
  run(70, false);
  ASSERT_EQ(result->groups_size(), 0);
  ASSERT_EQ(result->watched_size(), 1);
  EXPECT_TRUE(events::has_fallen(result->watched(0), 60));
}

}  // namespace
}  // namespace comove::test
