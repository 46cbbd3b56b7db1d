// Groups that are chosen without the whole graph, against that graph.
#include "arena/chooser.hpp"

#include <set>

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

/// Whether later groups are mended side by side, as in a crash, or in turn, as on a usual day.
class EitherMending : public testing::TestWithParam<bool> {
 protected:
  static std::size_t many_members(std::size_t lowered) {
    return GetParam() ? lowered : ArenaLimits{}.many_members;
  }

  const ArenaLimits small{.most_products = 0, .many_members = many_members(0), .large = 300};
};

/// A market of 1,500 with three groups, whose chooser is told only its own last groups.
class Choosing : public EitherMending {
 protected:
  void SetUp() override { begin({range(0, 60), range(700, 45), range(1400, 30)}); }

  void begin(Groups groups) {
    market.groups = std::move(groups);
    market.run(100);
    hints.previous = market.groups;
    choose();
  }

  const Groups& choose() {
    const Chooser::Choice choice = chooser.choose(market.window(), hints, kWork);
    market.expect_sound(choice.groups);
    searched = choice.searched;
    hints.previous = choice.groups;
    chooser.prepare(market.window(), hints, kWork);
    return hints.previous;
  }

  /// The list is always full, so nothing calls for all pairs.
  static wire::Settings settings() {
    wire::Settings settings = settings_for({}, 100, 5500);
    settings.set_groups(3);
    return settings;
  }

  Market market{1, 1500, settings()};
  Crew crew{3};
  Chooser chooser{1, crew, small};
  Chooser::Hints hints;
  std::size_t searched = 0;
};

TEST_P(Choosing, FollowsItsGroupsInASmallPartOfTheMarket) {
  for (int i = 0; i < 20; ++i) {
    market.run(1);
    EXPECT_EQ(choose(), market.groups);
    EXPECT_LT(searched, 300);
  }
}

TEST_P(Choosing, ShowsAGroupInTheVersionOfTheStepThatMakesIt) {
  // One that fits among the loudest, one that is larger, and one that is swept.
  for (const auto& [slots, size] :
       {std::pair{range(100, 40), 30}, {range(150, 140), -30}, {range(800, 500), 30}}) {
    market.jump(slots, size);
    EXPECT_THAT(choose(), Contains(slots));
  }
}

/// The last of its groups is so small that a dozen members can take its place.
class ChoosingSmallGroups : public Choosing {
 protected:
  void SetUp() override { begin({range(0, 60), range(700, 45), range(1400, 8)}); }
};

TEST_P(ChoosingSmallGroups, ShowsAGroupInTheVersionOfTheStepThatMakesIt) {
  for (const auto& [slots, size] :
       {std::pair{range(100, 12), 30}, {range(150, 200), -30}, {range(800, 500), 30}}) {
    market.jump(slots, size);
    EXPECT_THAT(choose(), Contains(slots));
  }
}

TEST_P(ChoosingSmallGroups, ShowsAGroupInTheVersionAtWhichTheStepThatHidItLeaves) {
  const Clique hidden = range(200, 20);
  Returns returns = market.draw();
  for (const Vertex v : hidden) returns[v] = v % 2 == 0 ? 60'000 : -60'000;
  market.step(returns);
  market.groups.push_back(hidden);
  market.run(99);
  EXPECT_THAT(choose(), testing::Not(Contains(hidden)));
  market.run(1);
  EXPECT_THAT(choose(), Contains(hidden));
}

TEST_P(Choosing, FindsItsGroupsAgainInTheVersionAtWhichACrashLeaves) {
  market.jump(range(0, 1500), -30);
  EXPECT_GT(choose().front().size(), 1400);
  for (const int steps : {1, 1, 1, 96}) {
    market.run(steps);
    EXPECT_GT(choose().front().size(), 1400);
  }
  market.run(1);
  EXPECT_EQ(choose(), market.groups);
}

TEST_P(Choosing, KeepsWhatItPreparedForACrashsLeavingThoughLaterPreparingIsStopped) {
  market.jump(range(0, 1500), -30);
  choose();
  market.run(99);
  const Groups crashed = choose();
  std::stop_source stop;
  stop.request_stop();
  hints.leads = crashed;
  chooser.prepare(market.window(), hints, kWork, stop.get_token());

  // The leads of the crash's last graph come after it has gone, and get no ring either.
  for (int i = 0; i < 2; ++i) {
    market.run(1);
    EXPECT_EQ(choose(), market.groups);
    EXPECT_LT(searched, 300);
  }
}

TEST_P(Choosing, KeepsTheGroupOfASecondCrashWhenTheFirstLeaves) {
  market.jump(range(0, 1500), -30);
  market.run(50);
  market.jump(range(0, 1200), -30);
  market.run(48);
  choose();
  EXPECT_GT(choose().front().size(), 1200);
  market.run(1);
  EXPECT_EQ(choose().front(), range(0, 1200));
}

TEST_P(ChoosingSmallGroups, TakesUpALeadFromTheFarm) {
  market.groups.insert(market.groups.begin(), range(900, 70));
  market.run(100);
  hints.leads = {range(900, 20)};
  market.groups.pop_back();
  EXPECT_EQ(choose(), market.groups);
}

TEST_P(Choosing, StartsFromNothing) {
  hints = {};
  EXPECT_EQ(choose(), market.groups);
}

TEST_P(EitherMending, GivesSoundGroupsWhateverItIsToldAndTheSameWithAnyCrew) {
  Random random(7);
  // A low threshold in a short window makes a dense graph of overlapping groups.
  Market market(2, 500, settings_for({}, 30, 2500));
  market.groups = {range(0, 400), range(100, 150), range(350, 150)};
  market.run(30);
  Crew crew(4);
  Chooser alone(1, Crew::alone(), small);
  Chooser helped(1, crew, small);
  for (int i = 0; i < 30; ++i) {
    Chooser::Hints hints;
    for (Groups* sets : {&hints.previous, &hints.leads}) {
      sets->resize(random.below(6));
      for (Clique& set : *sets) set = range(random.below(520), random.below(350));
    }
    const WindowPtr last = market.window();
    market.run(1);
    for (Chooser* chooser : {&alone, &helped}) {
      if (i % 2 == 1) chooser->prepare(last, hints, kWork / 10);
    }
    const Groups groups = alone.choose(market.window(), hints, kWork / 10).groups;
    market.expect_sound(groups);
    EXPECT_EQ(helped.choose(market.window(), hints, kWork / 10).groups, groups);
  }
}

TEST_P(EitherMending, GivesSoundGroupsInEveryKindOfViewThroughLoudSteps) {
  for (const Kind kind : kKinds) {
    Random random(9);
    wire::Settings settings = settings_for(kind, 40, 4000);
    settings.set_groups(4);
    Market market(3, 700, settings);
    market.groups = {range(0, 200), range(150, 150), range(280, 90), range(500, 40), range(600, 9)};
    market.run(50);
    Chooser chooser(1, Crew::alone(), {.most_products = 0, .many_members = many_members(500)});
    Chooser::Hints hints;
    for (int i = 0; i < 40; ++i) {
      market.jump(range(random.below(400), random.below(300)),
                  static_cast<int>(random.below(21)) - 10);
      hints.previous = chooser.choose(market.window(), hints, kWork / 10).groups;
      market.expect_sound(hints.previous);
      chooser.prepare(market.window(), hints, kWork / 10);
    }
  }
}

TEST(Chooser, GivesSoundGroupsAsItsListGrowsShortAndFullAgain) {
  wire::Settings settings = settings_for({}, 40, 7000);
  settings.set_groups(3);
  Market market(5, 600, settings);
  Chooser chooser(1, Crew::alone());
  Chooser::Hints hints;
  std::set<std::size_t> counts;
  for (int i = 0; i < 200; ++i) {
    market.groups = {range(0, 80), range(200, 60)};
    if (i / 40 % 2 == 1) market.groups.push_back(range(400, 50));
    market.run(1);
    if (i < 40) continue;
    hints.previous = chooser.choose(market.window(), hints, kWork / 10).groups;
    market.expect_sound(hints.previous);
    counts.insert(hints.previous.size());
    if (i % 7 != 0) chooser.prepare(market.window(), hints, kWork / 10);
  }
  EXPECT_THAT(counts, ElementsAre(2, 3));
}

TEST(Chooser, CallsAShortListCompleteInAWideMarketOnlyOnceItHasForeseenAllPairs) {
  Market market(5, 600, settings_for({}, 100, 5500));
  market.groups = {range(0, 80), range(200, 60)};
  market.run(100);
  Chooser chooser(1, Crew::alone(), {.most_products_for_proof = 0});
  const Chooser::Hints hints{market.groups};
  const Chooser::Choice hasty = chooser.choose(market.window(), hints, kWork);
  EXPECT_EQ(hasty.groups, market.groups);
  EXPECT_FALSE(hasty.complete);
  chooser.prepare(market.window(), hints, kWork);
  market.run(1);
  const Chooser::Choice prepared = chooser.choose(market.window(), hints, kWork);
  EXPECT_EQ(prepared.groups, market.groups);
  EXPECT_TRUE(prepared.complete);
}

TEST_P(EitherMending, FindsAGroupThatNoLeadTellsOfThoughItNeverPrepares) {
  wire::Settings settings = settings_for({}, 100, 5500);
  settings.set_groups(3);
  Market market(5, 900, settings);
  market.groups = {range(0, 200), range(300, 150), range(600, 70), range(800, 40)};
  market.run(100);
  Chooser chooser(1, Crew::alone(), small);
  // Each later one has lost some members, and has some strangers.
  Chooser::Hints hints{{range(0, 200), range(610, 70), range(795, 40)}};
  for (int i = 0; i < 15; ++i) {
    market.run(1);
    hints.previous = chooser.choose(market.window(), hints, kWork).groups;
    market.expect_sound(hints.previous);
  }
  EXPECT_THAT(hints.previous, ElementsAre(range(0, 200), range(300, 150), range(600, 70)));
}

TEST(Chooser, KeepsItsQualityWithoutPreparingOnACrewOfAnySize) {
  // So near their correlation, each group is a tangle that must be searched anew in every version.
  wire::Settings settings = settings_for({}, 100, 7700);
  settings.set_groups(4);
  Market market(5, 1000, settings);
  market.groups = {range(0, 250), range(250, 250), range(500, 250), range(750, 250)};
  market.run(100);
  Crew crew{3};
  struct Judge {
    Chooser chooser;
    Chooser::Hints hints;
    std::size_t members = 0;
  };
  const ArenaLimits rings{.steady_members = 0, .most_products = 0};
  Judge prompt{{1, crew, rings}};
  Judge late{{1, crew, rings}};
  Judge lone{{1, Crew::alone(), rings}};
  for (int i = 0; i < 20; ++i) {
    market.run(1);
    for (Judge* judge : {&prompt, &late, &lone}) {
      judge->hints.previous = judge->chooser.choose(market.window(), judge->hints, kWork).groups;
      for (const Clique& group : judge->hints.previous) judge->members += group.size();
    }
    prompt.chooser.prepare(market.window(), prompt.hints, kWork);
    market.expect_sound(late.hints.previous);
    EXPECT_EQ(lone.hints, late.hints);
  }
  EXPECT_GE(100 * late.members, 99 * prompt.members);
}

TEST(Chooser, FindsTheSectorsThatACrashLeavesInTheVersionAtWhichItEnters) {
  constexpr Vertex kSlots = 4000;
  constexpr Vertex kSectors = 10;
  Market market(6, kSlots, settings_for({}, 300, 4000));
  // No sector is a group before the crash, so nothing tells of them.
  const auto draw = [&] {
    Returns returns = market.draw();
    const Returns sectors = market.draw();
    for (Vertex v = 0; v < kSlots; ++v) returns[v] += sectors[v % kSectors] / 2;
    return returns;
  };
  for (int i = 0; i < 300; ++i) market.step(draw());
  Returns crash = draw();
  for (Vertex v = 0; v < kSlots; ++v) crash[v] -= 12'000 + 9'000 * static_cast<int>(v) / 4000;
  market.step(crash);

  Crew crew{3};
  const ArenaLimits limits{.steady_members = 0, .most_products = 0, .large = 800};
  const Groups chosen = Chooser(1, crew, limits).choose(market.window(), {{{0, 1}}}, kWork).groups;
  market.expect_sound(chosen);
  EXPECT_EQ(Chooser(1, Crew::alone(), limits).choose(market.window(), {{{0, 1}}}, kWork).groups,
            chosen);
  Team team(2, crew);
  team.search(market.graph(), GroupRules::of(market.window()->settings()), chosen, 100 * kWork);
  const auto total = [](const Groups& groups) {
    std::size_t members = 0;
    for (const Clique& group : groups) members += group.size();
    return members;
  };
  EXPECT_GE(chosen.front().size(), limits.large);
  EXPECT_GE(100 * total(chosen), 98 * total(team.groups()));
}

TEST_P(Choosing, DoesAtTheCloseWhatItWasStoppedFromPreparing) {
  market.run(1);
  chooser.choose(market.window(), hints, kWork);
  std::stop_source stop;
  stop.request_stop();
  chooser.prepare(market.window(), hints, kWork, stop.get_token());
  market.run(1);
  EXPECT_EQ(choose(), market.groups);
}

INSTANTIATE_TEST_SUITE_P(SideBySide, EitherMending, testing::Bool());
INSTANTIATE_TEST_SUITE_P(SideBySide, Choosing, testing::Bool());
INSTANTIATE_TEST_SUITE_P(SideBySide, ChoosingSmallGroups, testing::Bool());

TEST(Way, IsAllPairsOnlyWhereAGroupMayTurnUpAnywhere) {
  const auto way = [](Vertex slots, const std::vector<Vertex>& sizes, bool was_short = false,
                      bool emerging = false) {
    wire::Settings settings = settings_for({}, 300, 4000);
    if (emerging) wire::make_emerging(*settings.mutable_views(0));
    Tape tape;
    tape.push(Steps{settings}.next(Returns(slots, 1)));
    Groups previous;
    for (const Vertex size : sizes) previous.push_back(range(0, size));
    return choose_way(*tape.windows().front(), previous, was_short, {});
  };
  EXPECT_EQ(way(1000, {200, 100}), Way::kRings);
  EXPECT_EQ(way(4000, {200, 5}), Way::kRings);
  EXPECT_EQ(way(12'000, {1000, 100}), Way::kRings);
  EXPECT_EQ(way(40'000, {}), Way::kRings);
  EXPECT_EQ(way(12'000, {}), Way::kRings);
  EXPECT_EQ(way(4000, {}), Way::kAllPairs);
  EXPECT_EQ(way(12'000, {28, 25}), Way::kAllPairs);
  EXPECT_EQ(way(20'000, {200}, true), Way::kAllPairs);
  EXPECT_EQ(way(40'000, {200}, true), Way::kRings);
  EXPECT_EQ(way(40'000, {200, 100}, false, true), Way::kAllPairs);
}

/// An early result, and the Round that checks it.
class Checking : public testing::Test {
 protected:
  void SetUp() override {
    market.groups = {range(0, 30), range(100, 20)};
    market.run(100);
    early = EarlyRound(1, drafter, Crew::alone())
                .decide(market.window(), std::make_shared<wire::Result>(), {}, kWork);
    name_groups(early, {});
    wire::GraphUpdate update;
    add_part(update, market.stripe().snapshot());
    round.move_to(market.window(), update, early);
  }

  Market market{1, 300, settings_for({}, 100, 5500)};
  Drafter drafter;
  wire::Result early;
  Round round{1, 1, Crew::alone()};
};

TEST_F(Checking, GivesTheEdgesAndDigestOfAWholeResult) {
  const wire::GraphReport report = round.check(early);
  const wire::Result whole = round.decide(kWork, std::make_shared<wire::Result>(), drafter);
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
  const ResultPtr none = std::make_shared<wire::Result>();
  EXPECT_EQ(Drafter().draft(tape.windows().front(), none, {}).too_few_moves(), 2);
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
