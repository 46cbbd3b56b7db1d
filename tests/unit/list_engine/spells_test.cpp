#include "events/spells.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "base/random.hpp"
#include "groups/naming.hpp"

namespace comove::events {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

/// Results that list one rising group, or none.
struct Chain {
  /// Returns the number of the result and the kind of each event, counted from this call.
  std::vector<std::pair<int, int>> play(int results, Vertex size, std::uint64_t id = 1) {
    std::vector<std::pair<int, int>> events;
    for (int number = 1; number <= results; ++number) {
      wire::Result result = shape;
      result.set_version(last.version() + 1);
      result.set_window(300);
      result.set_states_trends(true);
      std::vector<Clique> groups(size > 0 ? 1 : 0, Clique(size));
      if (next_to_it > 0) groups.emplace_back(next_to_it);
      for (Clique& members : groups) {
        const bool is_other = next_to_it > 0 && &members == &groups.back();
        std::iota(members.begin(), members.end(), is_other ? 6 : 0);
        wire::Group& group = *result.add_groups();
        group.set_id(is_other ? 99 : id);
        for (const Vertex v : members) group.add_members(std::to_string(1000 + v));
        group.mutable_trend()->set_now(0.8F);
        group.mutable_trend()->add_earlier(0.2F);
      }
      state_events(result, last, groups, count_overlaps(result, last).shared);
      for (const auto& event : result.events()) events.emplace_back(number, event.kind());
      last = result;
    }
    return events;
  }

  /// The size of a second group, of the names from the seventh on.
  Vertex next_to_it = 0;
  wire::Result shape;
  wire::Result last;
};

TEST(Spells, AGroupFormsAndGrowsOnceEachWhateverItsId) {
  Chain chain;
  chain.play(15, 0);
  EXPECT_THAT(chain.play(10, 12), IsEmpty());
  EXPECT_THAT(chain.play(80, 12, 2), ElementsAre(Pair(5, wire::StoredEvent::FORMED)));
  EXPECT_THAT(chain.play(90, 14, 2), IsEmpty());
  EXPECT_THAT(chain.play(90, 20, 2), ElementsAre(Pair(15, wire::StoredEvent::GREW)));
}

TEST(Spells, AGroupThatWasThereFromTheStartHasNotFormed) {
  EXPECT_THAT(Chain().play(100, 12), IsEmpty());
}

TEST(Spells, NewNamesThatJoinAnOldGroupHaveNotFormedThoughItTakesTheirId) {
  Chain chain;
  chain.next_to_it = 5;
  chain.play(40, 0);
  chain.play(3, 6);
  chain.next_to_it = 0;
  EXPECT_THAT(chain.play(20, 11), IsEmpty());
}

TEST(Spells, TwoNewPiecesThatJoinHaveFormedOnce) {
  Chain chain;
  chain.play(40, 0);
  chain.next_to_it = 5;
  chain.play(3, 6);
  chain.next_to_it = 0;
  EXPECT_THAT(chain.play(20, 11), ElementsAre(Pair(12, wire::StoredEvent::FORMED)));
}

TEST(Spells, GoOnFromThoseOfRelease060) {
  Chain chain;
  chain.play(1, 12);
  chain.last.clear_spells();
  for (const int number : {16, 1, 0, 10, 10, 0, 10, 0, 0, 12, 0, 0, 0, 0,  //
                           7,  8, 0, 0,  0,  9, 0,  0, 0, 0,  0, 0, 0}) {
    chain.last.add_spells(number);
  }
  EXPECT_THAT(chain.play(20, 12), ElementsAre(Pair(5, wire::StoredEvent::FORMED)));
}

TEST(Spells, ANightIsNoPartOfASpell) {
  Chain chain;
  chain.play(15, 0);
  chain.play(10, 12);
  chain.shape.set_closed(true);
  EXPECT_THAT(chain.play(200, 12), IsEmpty());
  chain.shape.set_closed(false);
  EXPECT_THAT(chain.play(20, 12), ElementsAre(Pair(5, wire::StoredEvent::FORMED)));
}

TEST(Spells, ACrowdIsNewsWhenItComesAndEachTimeItDoubles) {
  Chain chain;
  chain.shape.set_emerging(true);
  chain.play(1, 0);
  EXPECT_THAT(chain.play(5, 10), ElementsAre(Pair(1, wire::StoredEvent::FORMED)));
  chain.play(20, 0);
  EXPECT_THAT(chain.play(5, 19, 2), IsEmpty());
  EXPECT_THAT(chain.play(5, 50, 3), ElementsAre(Pair(1, wire::StoredEvent::GREW)));
  chain.play(30, 0);
  EXPECT_THAT(chain.play(5, 10, 4), ElementsAre(Pair(1, wire::StoredEvent::FORMED)));
}

TEST(Spells, StayBoundedAfterAnyNumbers) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    Chain chain;
    chain.shape.set_emerging(round % 2 == 0);
    for (int i = 0; i < 3 * round; ++i) chain.last.add_spells(random() >> random.below(64));
    chain.play(2, 12);
    EXPECT_LT(chain.last.spells_size(), 700);
  }
}

}  // namespace
}  // namespace comove::events
