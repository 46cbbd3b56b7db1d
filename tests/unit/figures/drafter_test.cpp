#include "round/drafter.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "unit/groups/members.hpp"
#include "unit/view/shuffler.hpp"
#include "unit/view/steps.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

/// Names come and go, and now and then one has a return far beyond its usual size.
Moves moves_at(int turn, Random& random) {
  Moves moves;
  const Returns returns = random_returns(random, random.chance(0.05) ? 0 : 48, 3000);
  for (std::size_t i = 0; i < returns.size(); ++i) {
    if (returns[i] == 0) continue;
    moves[fmt::format("{}S{}", (turn + 3 * i) / 50, i)] =
        returns[i] * (random.chance(0.01) ? 300 : 1);
  }
  return moves;
}

/// Most holders of each of the three sectors, of which one is sometimes left out.
Groups some_groups(const Symbols& symbols, Random& random) {
  Groups groups(3);
  for (Vertex v = 0; v < symbols.names.size(); ++v) {
    const std::string& name = symbols.names[v];
    if (name.empty() || random.chance(0.2)) continue;
    groups[std::stoi(name.substr(name.find('S') + 1)) % 3].push_back(v);
  }
  std::erase_if(groups,
                [&](const Clique& group) { return group.size() < 2 || random.chance(0.2); });
  return groups;
}

void expect_members_and_ids(const wire::Result& result, const wire::Result& previous,
                            const Groups& groups, const Symbols& symbols) {
  wire::Result by_name = result;
  for (int g = 0; const Clique& group : groups) {
    std::vector<std::string> names;
    for (const Vertex v : group) names.push_back(symbols.names[v]);
    std::ranges::sort(names);
    wire::set_members(*by_name.mutable_groups(g++), names);
  }
  name_groups(by_name, previous);
  events::link_to_past(by_name, previous);
  EXPECT_EQ(result.SerializeAsString(), by_name.SerializeAsString());
  EXPECT_EQ(groups_of(result, symbols), groups);
}

TEST(Drafter, SaysThatMovesLackGapsWhateverElseItHasToSay) {
  Steps steps{settings_for({}, 5, 5000)};
  wire::Step step = steps.next({0, 5});
  step.set_gaps_left_out(7);
  Tape tape;
  tape.push(step);
  for (const bool complete : {true, false}) {
    const wire::Result result = Drafter().draft(
        tape.windows().front(), std::make_shared<wire::Result>(), {.complete = complete});
    EXPECT_THAT(result.notice(), testing::HasSubstr("moves may be wrong: 7 "));
  }
}

TEST(Drafter, GivesTheSameResultsWhateverWasPreparedWhileSlotsChangeHands) {
  int lapsed = 0;
  int trends = 0;
  std::uint32_t unmoved = 0;
  for (std::uint64_t seed = 0; seed < 32; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    wire::Settings settings = settings_for(kKinds[seed % 4], 8 + random.below(30), 5000);
    settings.mutable_views(0)->set_robust(seed / 4 % 2 == 1);
    settings.mutable_views(0)->set_emerging(seed / 8 % 2 == 1);
    settings.mutable_views(0)->set_window(seed / 8 % 2 == 1 ? 12 : 0);
    settings.set_trading_time(seed / 16 == 1);
    Shuffler shuffler{Random(seed)};
    Tape tape;
    Drafter unprepared;
    Drafter prepared;
    SlotSeries held;
    ResultPtr previous = std::make_shared<wire::Result>();
    for (int turn = 0; turn < 120; ++turn) {
      tape.push(shuffler.step(settings, moves_at(turn, random), random.chance(0.05) ? 2 : 0));
      if (turn > 0 && random.chance(0.2)) continue;
      const WindowPtr window = tape.windows().front();
      const Groups groups = some_groups(window->symbols(), random);
      const wire::Result result = unprepared.draft(window, previous, {groups});
      ASSERT_EQ(prepared.draft(window, previous, {groups, true, turn > 0 ? &held : nullptr})
                    .SerializeAsString(),
                result.SerializeAsString())
          << turn;
      expect_members_and_ids(result, *previous, groups, window->symbols());
      EXPECT_EQ(result.unmoved_steps(), window->unmoved_places());
      unmoved += result.unmoved_steps();
      lapsed += result.lapsed_size();
      trends += result.watched_size();

      // What is prepared may be stale, or for a result that another judge's then displaces.
      const ResultPtr displaced = std::exchange(previous, std::make_shared<wire::Result>(result));
      if (random.chance(0.8)) {
        prepared.prepare(window, random.chance(0.8) ? previous : displaced, Groups{{1, 5, 9999}});
      }
      if (turn > 0 && random.chance(0.2)) continue;
      if (turn > 0 && window->instruments() < held.window().instruments()) held = {};
      held.move_to(window, 4, Crew::alone());
    }
  }
  EXPECT_GT(lapsed, 100);
  EXPECT_GT(trends, 100);
  EXPECT_GT(unmoved, 10U);
}

}  // namespace
}  // namespace comove::test
