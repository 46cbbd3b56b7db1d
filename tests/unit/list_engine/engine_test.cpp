#include <gmock/gmock.h>

#include "base/error.hpp"
#include "events/recent.hpp"
#include "lists/cost.hpp"
#include "unit/list_engine/lists.hpp"
#include "wire/view.hpp"

namespace comove::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Noise, in which the first `together` instruments share a strong factor.
Returns planted(Random& random, std::size_t together) {
  const auto draw = [&] { return static_cast<int>(random.below(2001)) - 1000; };
  const int factor = 3 * draw();
  Returns returns(60);
  for (std::size_t v = 0; v < returns.size(); ++v) {
    returns[v] = v < together ? draw() + factor : 3 * draw();
  }
  return returns;
}

/// A group of 12 that forms at step 150, doubles at 350 and ends at 550.
std::vector<wire::Step> life_of_a_group(const wire::Settings& settings) {
  Random random(1);
  Steps steps{settings};
  for (int t = 0; t < 750; ++t) {
    steps.next(planted(random, t < 150 || t >= 550 ? 0 : t < 350 ? 12 : 24));
  }
  return steps.made;
}

using Story = std::vector<std::pair<std::int64_t, int>>;

/// The versions and kinds of the view's events. It moves to a new judge at each multiple of
/// `moves`.
Story tell(const std::vector<wire::Step>& steps, const lists::Definition& list, int moves,
           std::vector<ResultPtr>* results = nullptr) {
  auto engine = std::make_unique<lists::Engine>();
  engine->set_view(list);
  Story story;
  for (int t = 0; t < std::ssize(steps); ++t) {
    if (t > 0 && t % moves == 0) {
      const wire::ListResult stored = lists::pack(*engine->last_result("v"), *list);
      engine = std::make_unique<lists::Engine>();
      for (int before = 0; before < t; ++before) engine->take(steps[before]);
      engine->set_view(list, std::make_shared<wire::Result>(lists::unpack(stored, *list, 0)));
    }
    engine->take(steps[t]);
    const ResultPtr result = answers(*engine).at("v");
    for (const auto& event : result->events()) story.emplace_back(result->version(), event.kind());
    if (results != nullptr) results->push_back(result);
    engine->prepare();
  }
  return story;
}

wire::Settings far_reaching(std::uint32_t window) {
  wire::Settings settings = settings_for({}, window, 6000);
  settings.set_list_reach(window + 150);
  return settings;
}

TEST(ListEngine, RaisesTheEventsThatTheWholeMarketsRulesFind) {
  const wire::Settings settings = far_reaching(60);
  std::vector<ResultPtr> results;
  const Story story = tell(life_of_a_group(settings), define("v", names_of(0, 50)), 999, &results);
  Story found;
  events::Recent recent(1);
  for (const ResultPtr& result : results) {
    wire::Result bare = *result;
    bare.clear_states_events();
    bare.clear_events();
    for (const events::Event& event : recent.add(bare, settings).events.value()) {
      found.emplace_back(result->version(), static_cast<int>(event.kind));
    }
  }
  ASSERT_EQ(story.size(), found.size());
  ASSERT_GE(story.size(), 2);
  EXPECT_EQ(story.front(), found.front());
  EXPECT_EQ(story.back().second, wire::StoredEvent::BROKE_UP);
  for (std::size_t i = 0; i < story.size(); ++i) {
    EXPECT_EQ(story[i].second, found[i].second);
    EXPECT_NEAR(story[i].first, found[i].first, 15);
  }
}

TEST(ListEngine, IdsAndEventsSurviveMovesToJudgesWithOnlyTheLastResult) {
  wire::View emerging;
  wire::make_emerging(emerging);
  emerging.set_market_neutral(false);  // The group is most of this market.
  for (const wire::View& view : {wire::View{}, emerging}) {
    const auto steps = life_of_a_group(far_reaching(60));
    const auto list = define("v", names_of(0, 50), view);
    std::vector<ResultPtr> stayed;
    std::vector<ResultPtr> moved;
    const Story story = tell(steps, list, 999, &stayed);
    ASSERT_FALSE(story.empty());
    EXPECT_EQ(story.front().second, wire::StoredEvent::FORMED);
    EXPECT_EQ(tell(steps, list, 7, &moved), story);
    for (std::size_t t = 0; t < steps.size(); ++t) {
      ASSERT_EQ(moved[t]->next_group_id(), stayed[t]->next_group_id()) << t;
      ASSERT_EQ(moved[t]->groups_size(), stayed[t]->groups_size()) << t;
      for (int g = 0; g < moved[t]->groups_size(); ++g) {
        ASSERT_EQ(moved[t]->groups(g).id(), stayed[t]->groups(g).id()) << t;
      }
    }
  }
}

TEST(ListEngine, AStandbyCoversWithTheResultThatTheFirstJudgeWouldGive) {
  lists::Engine first;
  lists::Engine second;
  const lists::Definition list = define("v", names_of(0, 50));
  first.set_view(list);
  second.set_view(list);
  second.set_standby("v", true);
  for (int t = 0; const wire::Step& step : life_of_a_group(far_reaching(60))) {
    first.take(step);
    second.take(step);
    const ResultPtr result = answers(first).at("v");
    ASSERT_EQ(answers(second).size(), t == 0 ? 1 : 0);
    ++t;
    if (t % 97 == 0 || t % 100 == 0) {
      std::string covered;
      second.cover([&](const auto& answer) { covered = answer.result->SerializeAsString(); });
      ASSERT_EQ(covered, result->SerializeAsString()) << t;
    }
    const auto bare = std::make_shared<wire::Result>();
    bare->set_version(result->version());
    second.follow("v", bare);
    second.read_later("v", [result] { return *result; });
    first.prepare();
    second.prepare();
  }
}

TEST(ListEngine, AViewThatMovesFillsItsWindowBeforeTheNextClose) {
  lists::Engine first;
  lists::Engine second;
  const lists::Definition list = define("v", names_of(0, 50));
  first.set_view(list);
  for (int t = 0; const wire::Step& step : life_of_a_group(far_reaching(60))) {
    first.take(step);
    second.take(step);
    const ResultPtr result = answers(first).at("v");
    if (second.definition("v")) {
      ASSERT_EQ(answers(second).size(), 0) << "only one that is unfilled leaves its standby";
      second.set_standby("v", false);
      ASSERT_EQ(answers(second).at("v")->SerializeAsString(), result->SerializeAsString()) << t;
      second.drop_view("v");
    }
    if (++t % 23 != 0) continue;
    second.set_view(list, result);
    second.set_standby("v", t % 2 == 0);
    second.prepare();
    second.set_standby("v", true);
  }
}

TEST(ListEngine, ARestartedOneHasTheEvidenceOfTheStepsBeforeItsWindow) {
  const auto steps = life_of_a_group(settings_for({}, 60, 6000));
  const auto list = define("v", names_of(0, 50));
  std::vector<ResultPtr> results;
  const Story story = tell(steps, list, 999, &results);
  ASSERT_FALSE(story.empty());
  const std::size_t formed = story.front().first - steps.front().version();
  lists::Engine engine;
  engine.set_view(list, results[formed - 1]);
  engine.restart();
  for (std::size_t t = 0; t <= formed; ++t) engine.take(steps[t]);
  EXPECT_EQ(answers(engine).at("v")->SerializeAsString(), results[formed]->SerializeAsString());
}

class ListViews : public testing::Test {
 protected:
  ListViews() {
    for (int t = 0; t < 60; ++t) step();
  }

  void step() { engine_.take(steps_.next(planted(random_, 12))); }

  Random random_{2};
  Steps steps_{settings_for({}, 60, 6000)};
  lists::Engine engine_;
};

TEST_F(ListViews, ANewViewIsFullAtOnceAndNamesWhatIsUnknown) {
  engine_.set_view(define("v", {"NOPE", "S1", "S2", "S3", "S40"}, {}, 7));
  const ResultPtr result = answers(engine_).at("v");
  EXPECT_FALSE(result->warming_up());
  EXPECT_TRUE(result->proven());
  EXPECT_EQ(result->definition(), 7);
  EXPECT_EQ(result->instruments(), 4);
  EXPECT_THAT(result->unknown_symbols(), ElementsAre("NOPE"));
  ASSERT_EQ(result->groups_size(), 1);
  EXPECT_THAT(result->groups(0).members(), ElementsAre("S1", "S2", "S3"));
  EXPECT_TRUE(answers(engine_).empty());
}

TEST_F(ListViews, AChangedListKeepsItsIdsAndNamesNoFormerSymbol) {
  engine_.set_view(define("v", names_of(0, 12)));
  const ResultPtr first = answers(engine_).at("v");
  step();
  engine_.set_view(define("v", names_of(3, 30), {}, 2));
  const ResultPtr second = answers(engine_).at("v");
  EXPECT_EQ(second->follows(), first->version());
  EXPECT_EQ(second->groups(0).id(), first->groups(0).id());
  step();
  const auto list = define("v", names_of(11, 30), {}, 3);
  engine_.set_view(list);
  const ResultPtr third = answers(engine_).at("v");
  ASSERT_EQ(third->lapsed_size(), 1);
  EXPECT_THAT(third->lapsed(0).members(), ElementsAre("S11"));
}

TEST_F(ListViews, AChangedListLeavesEarlierVersionsToItsFormerDefinition) {
  for (const bool in_turn : {false, true}) {
    wire::Step next = steps_.next(planted(random_, 12));
    next.set_in_turn(in_turn);
    engine_.take(next);
    const auto list = std::make_shared<wire::ListView>(*define("v", names_of(0, 12), {}, 2));
    list->set_defined_after(next.version());
    engine_.set_view(list);
    EXPECT_TRUE(answers(engine_).empty());
    engine_.set_view(list, {}, {{next.version(), define("v", names_of(0, 5), {}, 1)}});
    ASSERT_EQ(answers(engine_).size(), 1);
    EXPECT_EQ(engine_.last_result("v")->definition(), 1);
    step();
    ASSERT_EQ(answers(engine_).size(), 1);
    EXPECT_EQ(engine_.last_result("v")->definition(), 2);
  }
}

TEST_F(ListViews, AStandbyCoversAVersionByTheDefinitionThatItHad) {
  const auto former = define("v", names_of(0, 5), {}, 1);
  engine_.set_view(former);
  const ResultPtr first = answers(engine_).at("v");
  engine_.set_standby("v", true);
  step();
  const std::int64_t sealed = count(engine_.tape().version());
  const auto list = std::make_shared<wire::ListView>(*define("v", names_of(2, 12), {}, 2));
  list->set_answers_from(sealed + 1);
  engine_.set_view(list, {}, {{sealed, former}});
  engine_.prepare();
  const auto cover = [&] {
    engine_.cover([](const auto&) {});
    return engine_.last_result("v");
  };
  EXPECT_TRUE(answers(engine_).empty());
  EXPECT_EQ(cover()->definition(), 1);
  EXPECT_EQ(cover()->groups(0).members_size(), 5);

  engine_.prepare();
  step();
  EXPECT_TRUE(answers(engine_).empty()) << "it has filled the new definition's window ahead";
  EXPECT_EQ(cover()->definition(), 2);
  EXPECT_EQ(cover()->groups(0).members_size(), 10);
  EXPECT_EQ(cover()->groups(0).id(), first->groups(0).id());
}

TEST_F(ListViews, CheapViewsComeFirstAndNewOnesLast) {
  engine_.set_view(define("a large", names_of(0, 900)));
  engine_.set_view(define("b small", names_of(0, 20)));
  answers(engine_);
  step();
  engine_.set_view(define("a new", names_of(0, 5)));
  std::vector<std::string> order;
  engine_.answer([&](const lists::Answer& answer) { order.push_back(answer.result->view()); });
  EXPECT_THAT(order, ElementsAre("b small", "a large", "a new"));
}

TEST_F(ListViews, FillingCanBeLeftForLater) {
  engine_.set_view(define("old", names_of(0, 20)));
  answers(engine_);
  step();
  engine_.set_view(define("new", names_of(0, 20)));
  std::stop_source stop;
  stop.request_stop();
  std::vector<std::string> done;
  engine_.answer([&](const auto& answer) { done.push_back(answer.result->view()); },
                 stop.get_token());
  EXPECT_THAT(done, ElementsAre("old"));
  EXPECT_THAT(answers(engine_), ElementsAre(testing::Key("new")));
}

TEST_F(ListViews, AViewBeyondTheReachSaysSoAndHarmsNoOther) {
  wire::View view;
  view.set_window(61);
  engine_.set_view(define("long", names_of(0, 20), view));
  engine_.set_view(define("v", names_of(0, 20)));
  auto results = answers(engine_);
  EXPECT_THAT(results.at("long")->notice(), HasSubstr("list_reach"));
  EXPECT_EQ(results.at("v")->groups_size(), 1);
  steps_.settings.set_list_reach(100);
  step();
  EXPECT_EQ(answers(engine_).at("long")->groups_size(), 1);
  EXPECT_THROW(lists::check_view(*define("v", {"B", "A"}), steps_.settings), Error);
}

TEST_F(ListViews, OddViewsAreEstimatedDearer) {
  steps_.settings.set_window(300);
  const auto cost = [&](const auto& change, int symbols = 1000) {
    wire::View view;
    change(view);
    return lists::estimate_cost(*define("v", names_of(0, symbols), view), steps_.settings);
  };
  const lists::Cost plain = cost([](auto&) {});
  EXPECT_GT(cost([](auto&) {}, 10'000).time(), 20 * plain.time());
  EXPECT_GT(cost([](auto&) {}, 10'000).bytes, 4 * 10'000 * 10'000 / 2) << "four for each pair";
  EXPECT_GT(cost([](auto& view) { view.set_window(3000); }).time(), 3 * plain.time() / 2);
  EXPECT_GT(cost([](auto& view) { view.set_window(3000); }).bytes, 3 * plain.bytes);
  EXPECT_GT(cost([](auto& view) { view.set_robust(true); }).after, plain.after);
  EXPECT_GT(cost([](auto& view) { view.set_threshold_e4(1); }).after, plain.after);
  EXPECT_GT(cost([](auto& view) { view.set_emerging(true); }).bytes, 3 * plain.bytes / 2);
}

TEST(ListEngine, GivesTheSameResultsWithAnyCrewAndHoweverItPrepared) {
  Random random(3);
  Steps steps{settings_for({}, 30, 5000)};
  Crew crew(3);
  lists::Engine shared(crew);
  lists::Engine alone;
  for (int i = 0; i < 8; ++i) {
    wire::View view;
    view.set_market_neutral(i % 2 == 1);
    view.set_robust(i % 4 > 1);
    const auto list = define(std::to_string(i), names_of(i, i == 7 ? 2600 : 40 + 30 * i), view);
    shared.set_view(list);
    alone.set_view(list);
  }
  for (int t = 0; t < 36; ++t) {
    const wire::Step& step = steps.next(random_returns(random, 2600, 500));
    shared.take(step);
    alone.take(step);
    if (t < 30) continue;
    const auto results = answers(shared);
    for (const auto& [name, result] : answers(alone)) {
      ASSERT_EQ(result->SerializeAsString(), results.at(name)->SerializeAsString()) << name;
    }
    shared.prepare();
  }
}

}  // namespace
}  // namespace comove::test
