// Groups that are chosen without the whole graph, against that graph.
#include "arena/chooser.hpp"

#include "arena/closing.hpp"
#include "arena/way.hpp"
#include "groups/naming.hpp"
#include "round/early_round.hpp"
#include "round/round.hpp"
#include "unit/arena/market.hpp"
#include "wire/view.hpp"

namespace comove::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Work kWork = 1'000'000;
constexpr ArenaLimits kSmall{.cheap_products = 0, .margin = 8, .loud = 32, .vast = 300};

/// A market of 1,500 with three groups, whose chooser is told only its own last groups.
class Choosing : public testing::Test {
 protected:
  void SetUp() override {
    market.groups = {range(0, 60), range(700, 45), range(1400, 30)};
    market.run(100);
    hints.previous = market.groups;
    choose();
  }

  const Groups& choose() {
    chooser.move_to(market.window());
    const Chooser::Choice choice = chooser.in_arena(hints, kWork);
    market.expect_sound(choice.groups);
    searched = choice.searched;
    hints.previous = choice.groups;
    chooser.prepare(hints);
    return hints.previous;
  }

  Market market{1, 1500, settings_for({}, 100, 5500)};
  Crew crew{3};
  Chooser chooser{1, crew, kSmall};
  Chooser::Hints hints;
  std::size_t searched = 0;
};

TEST_F(Choosing, FollowsItsGroupsInASmallPartOfTheMarket) {
  for (int i = 0; i < 20; ++i) {
    market.run(1);
    EXPECT_EQ(choose(), market.groups);
    EXPECT_LT(searched, 300);
  }
}

TEST_F(Choosing, ShowsAGroupInTheVersionOfTheStepThatMakesIt) {
  // One that fits among the loudest, one that is larger, and one that is vast.
  for (const auto& [slots, size] :
       {std::pair{range(100, 12), 30}, {range(150, 200), -30}, {range(800, 500), 30}}) {
    market.jump(slots, size);
    EXPECT_THAT(choose(), Contains(slots));
  }
}

TEST_F(Choosing, ShowsAGroupInTheVersionAtWhichTheStepThatHidItLeaves) {
  const Clique hidden = range(200, 20);
  Returns returns = market.draw();
  for (const Vertex v : hidden) returns[v] = v % 2 == 0 ? 60'000 : -60'000;
  market.step(returns);
  market.groups.push_back(hidden);
  market.run(99);
  hints.previous = {range(0, 60)};
  EXPECT_THAT(choose(), testing::Not(Contains(hidden)));
  hints.previous = {range(0, 60)};
  market.run(1);
  EXPECT_THAT(choose(), Contains(hidden));
}

TEST_F(Choosing, FindsItsGroupsAgainInTheVersionAtWhichACrashLeaves) {
  market.jump(range(0, 1500), -30);
  EXPECT_GT(choose().front().size(), 1400);
  for (const int steps : {1, 1, 1, 96}) {
    market.run(steps);
    EXPECT_GT(choose().front().size(), 1400);
  }
  market.run(1);
  EXPECT_EQ(choose(), market.groups);
}

TEST_F(Choosing, TakesUpALeadFromTheFarm) {
  market.groups.insert(market.groups.begin(), range(900, 70));
  market.run(100);
  hints.leads = {range(900, 20)};
  EXPECT_EQ(choose(), market.groups);
}

TEST_F(Choosing, StartsFromNothing) {
  hints = {};
  EXPECT_EQ(choose(), market.groups);
}

TEST(Chooser, GivesSoundGroupsWhateverItIsToldAndTheSameWithAnyCrew) {
  Random random(7);
  // A low threshold in a short window makes a dense graph of overlapping groups.
  Market market(2, 500, settings_for({}, 30, 2500));
  market.groups = {range(0, 400), range(100, 150), range(350, 150)};
  market.run(30);
  Crew crew(4);
  Chooser alone(1, Crew::alone(), kSmall);
  Chooser helped(1, crew, kSmall);
  for (int i = 0; i < 30; ++i) {
    market.run(1);
    Chooser::Hints hints;
    for (Groups* sets : {&hints.previous, &hints.leads}) {
      sets->resize(random.below(6));
      for (Clique& set : *sets) set = range(random.below(520), random.below(350));
    }
    for (Chooser* chooser : {&alone, &helped}) {
      if (i % 2 == 1) chooser->prepare(hints);
      chooser->move_to(market.window());
    }
    const auto way = i % 4 == 0 ? &Chooser::among_all : &Chooser::in_arena;
    const Groups groups = (alone.*way)(hints, kWork / 10).groups;
    market.expect_sound(groups);
    EXPECT_EQ((helped.*way)(hints, kWork / 10).groups, groups);
  }
}

TEST(Closing, GrowsEachGroupTakingFromLaterOnesAndRanksThemAgain) {
  Market market(3, 600, settings_for({}, 100, 5500));
  market.groups = {range(0, 200), range(300, 50)};
  market.run(100);
  Links links;
  links.move_to(market.window(), Crew::alone());
  const Groups closed = close_groups(links, {{range(300, 40)}, {range(0, 5)}, {range(10, 4)}},
                                     {.groups = 10, .min_size = 3}, Crew::alone());
  EXPECT_EQ(closed, market.groups);
}

TEST(Way, IsAnArenaOnlyForALargeMarketWithSteadyGroups) {
  const auto way = [](Vertex slots, std::uint32_t length, std::vector<std::size_t> sizes,
                      bool emerging = false) {
    wire::Settings settings = settings_for({}, length, 4000);
    settings.set_groups(2);
    if (emerging) wire::make_emerging(*settings.mutable_views(0));
    Tape tape;
    tape.push(Steps{settings}.next(Returns(slots, 1)));
    return choose_way(*tape.windows().front(), sizes, {});
  };
  EXPECT_EQ(way(1000, 300, {200, 100}), Way::kAllPairs);
  EXPECT_EQ(way(4000, 300, {200, 5}), Way::kArena);
  EXPECT_EQ(way(40'000, 300, {18'000, 800}), Way::kArena);
  EXPECT_EQ(way(4000, 300, {28, 25}), Way::kAllPairs);
  EXPECT_EQ(way(8000, 300, {200, 100}, true), Way::kAllPairs);
  EXPECT_EQ(way(12'000, 300, {1000, 100}), Way::kAwaitGraph);
  EXPECT_EQ(way(40'000, 300, {200, 100}, true), Way::kAwaitGraph);
  EXPECT_EQ(way(40'000, 30, {200, 100}), Way::kAwaitGraph);
  EXPECT_EQ(way(40'000, 300, {200}), Way::kAwaitGraph);
  EXPECT_EQ(way(40'000, 300, {}), Way::kAwaitGraph);
}

/// An early result, and the Round that checks it.
class Checking : public testing::Test {
 protected:
  void SetUp() override {
    market.groups = {range(0, 30), range(100, 20)};
    market.run(100);
    early = EarlyRound(1, statistics, Crew::alone())
                .decide(market.window(), std::make_shared<wire::Result>(), {}, kWork);
    name_groups(early, {});
    wire::GraphUpdate update;
    add_part(update, market.stripe().snapshot());
    round.move_to(market.window(), update, early);
  }

  Market market{1, 300, settings_for({}, 100, 5500)};
  MovingStatistics statistics;
  wire::Result early;
  Round round{1, 1, Crew::alone()};
};

TEST_F(Checking, GivesTheEdgesAndDigestOfAWholeResult) {
  const wire::GraphReport report = round.check(early);
  const wire::Result whole = round.decide(kWork, statistics);
  EXPECT_TRUE(early.graph_pending());
  EXPECT_THAT(report.disputed(), IsEmpty());
  EXPECT_EQ(report.edges(), 30 * 29 / 2 + 20 * 19 / 2);
  EXPECT_EQ(report.digest(), whole.digest());
}

TEST(Drafting, DoesNotCountThoseThatAreLeftOutAsHavingTooFewMoves) {
  Random random(1);
  Steps steps{settings_for({}, 8, 5000)};
  Tape tape;
  for (int i = 0; i < 10; ++i) {
    wire::Step step = steps.next(random_returns(random, 20, 500));
    step.set_instruments(27);
    step.set_left_out(5);
    tape.push(step);
  }
  GroupStatistics statistics(*tape.windows().front());
  EXPECT_EQ(draft_result(statistics, {}, true).too_few_moves(), 2);
}

TEST_F(Checking, DisputesAFalsePair) {
  early.mutable_groups(1)->add_members("S299");
  EXPECT_THAT(round.check(early).disputed(), ElementsAre(early.groups(1).id()));
}

TEST_F(Checking, DisputesAGroupThatCouldTakeOneMore) {
  early.mutable_groups(0)->mutable_members()->RemoveLast();
  EXPECT_THAT(round.check(early).disputed(), ElementsAre(early.groups(0).id()));
}

TEST_F(Checking, DisputesAMemberThatHoldsNoSlot) {
  early.mutable_groups(0)->add_members("unknown");
  EXPECT_THAT(round.check(early).disputed(), ElementsAre(early.groups(0).id()));
}

}  // namespace
}  // namespace comove::test
