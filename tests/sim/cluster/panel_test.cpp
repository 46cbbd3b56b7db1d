// More than two judges: who holds the graph, who chooses, and who covers for whom.
#include "sim/cluster/harness.hpp"
#include "wire/result.hpp"

namespace comove::sim {
namespace {

using testing::ElementsAre;

constexpr int kJudges = 4;

std::string judge(int number) { return fmt::format("judge-{}", number); }

/// The numbers of the judges that are up and hold the whole graph.
std::vector<int> rears(const Scenario& scenario) {
  std::vector<int> numbers;
  for (int number = 1; number <= kJudges; ++number) {
    const wire::NodeStatus status = scenario.deployment.status(judge(number));
    if (status.ready() && status.detail().find("other judges") == std::string::npos) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

/// The leader sends its steps ahead to the judge that has been linked for longest.
void make_first(Scenario& scenario, int first) {
  scenario.world.run_for(15s);
  for (int number = 1; number <= kJudges; ++number) {
    if (number != first) scenario.faults.inject(Fault::kKill, judge(number), 100ms);
  }
  scenario.world.run_for(5s);
  ASSERT_TRUE(scenario.settle(30s)) << scenario.describe();
}

/// Those of the first view, for `length` after `after`. There must be one for each second.
std::vector<wire::Result> results_of(const Scenario& scenario, Version after,
                                     std::chrono::seconds length) {
  std::vector<wire::Result> results = scenario.history.logs.back().results;
  std::erase_if(results, [&](const wire::Result& result) {
    return result.view() != "default" || result.version() <= count(after) ||
           result.version() > count(after + length);
  });
  EXPECT_EQ(results.size(), length / 1s);
  return results;
}

Duration time_to_choose(const wire::Result& result) {
  return to_time(result.chosen_at_ns()) - to_time(result.sealed_at_ns());
}

class ManyJudges : public Seeded {};

TEST_P(ManyJudges, AFirstJudgeWithoutTheGraphHasTheFarmsHelpAndNoStandbyProposes) {
  Scenario scenario(GetParam(), {.judges = kJudges});
  make_first(scenario, 4);
  EXPECT_THAT(rears(scenario), ElementsAre(1, 2));
  std::set<std::string> proposers;
  scenario.world.network().inspector = [&](const std::string& from, auto&, wire::Message& message) {
    if (from.starts_with("judge") && message.archive().has_result()) proposers.insert(from);
    return true;
  };
  const Version from = scenario.now();
  scenario.world.run_for(10s);
  scenario.world.network().inspector = nullptr;
  expect_promises(scenario);
  proposers.erase(judge(1));
  EXPECT_THAT(proposers, ElementsAre(judge(4)));
  for (const wire::Result& result : results_of(scenario, from, 8s)) {
    EXPECT_TRUE(wire::is_whole(result));
    EXPECT_FALSE(result.unaided());
    EXPECT_EQ(result.searchers(), 4);
  }
}

TEST_P(ManyJudges, TheFirstJudgeChoosesThoughTheCommitOvertakesAStepSentAhead) {
  Scenario scenario(GetParam(), {.judges = kJudges});
  make_first(scenario, 4);
  std::set<std::int64_t> overtaken;
  std::set<std::int64_t> proposed;
  // Each copy is passed off as the other, so the committed one comes first on any route.
  scenario.world.network().inspector = [&](const std::string& from, const std::string& to,
                                           wire::Message& message) {
    if (!message.has_archive()) return true;
    wire::ArchiveMessage& archive = *message.mutable_archive();
    if (from == judge(4) && archive.has_result()) proposed.insert(archive.result().version());
    if (to != judge(4)) return true;
    if (archive.has_step_ahead() && overtaken.insert(archive.step_ahead().version()).second) {
      archive.set_allocated_step(archive.release_step_ahead());
    } else if (archive.has_step() && overtaken.contains(archive.step().version())) {
      archive.set_allocated_step_ahead(archive.release_step());
    }
    return true;
  };
  scenario.world.run_for(scenario.now() + 5500ms - scenario.world.true_time());
  scenario.world.network().inspector = nullptr;
  ASSERT_GE(overtaken.size(), 5U);
  EXPECT_THAT(proposed, testing::IsSupersetOf(overtaken));
  expect_promises(scenario);
}

TEST_P(ManyJudges, ASpareCoversForAPausedFirstJudgeAtOnce) {
  Scenario scenario(GetParam(), {.judges = kJudges});
  const int first = 1 + static_cast<int>(GetParam() % kJudges);
  make_first(scenario, first);
  const Version from = scenario.now();
  scenario.faults.inject(Fault::kPause, judge(first), 6s);
  scenario.world.run_for(8s);
  expect_recovery_and_promises(scenario);
  for (const wire::Result& result : results_of(scenario, from, 7s)) {
    EXPECT_TRUE(wire::is_whole(result));
    EXPECT_LT(time_to_choose(result), 100ms);
  }
}

TEST_P(ManyJudges, OthersHoldTheGraphWhileThoseWhoDidAreAway) {
  Scenario scenario(GetParam(), {.judges = kJudges});
  make_first(scenario, 1 + static_cast<int>(GetParam() % kJudges));
  const Version from = scenario.now();
  for (const int number : {1, 2}) scenario.faults.inject(Fault::kKill, judge(number), 10s);
  scenario.world.run_for(9s);
  EXPECT_THAT(rears(scenario), ElementsAre(3, 4));
  scenario.world.run_for(6s);
  EXPECT_THAT(rears(scenario), ElementsAre(1, 2));
  expect_recovery_and_promises(scenario);
  for (const wire::Result& result : results_of(scenario, from, 14s)) {
    EXPECT_LT(time_to_choose(result), 500ms);
    if (to_version(result.version()) > from + 2s) {
      EXPECT_TRUE(wire::is_whole(result));
    }
  }
}

TEST_P(ManyJudges, NoCloseWaitsLongForAPreparationThatGetsNoCore) {
  Scenario scenario(GetParam(), {.judges = kJudges});
  make_first(scenario, 1);
  // From just after a close, so that the next job to begin is the preparation.
  scenario.world.run_for(scenario.now() + 1s - scenario.world.true_time());
  const Version from = scenario.now();
  for (const bool starves : {true, false}) {
    for (int number = 1; number <= kJudges; ++number) {
      scenario.world.machine(judge(number)).conditions.background_starves = starves;
    }
    scenario.world.run_for(1800ms);
  }
  expect_recovery_and_promises(scenario);
  for (const wire::Result& result : results_of(scenario, from, 3s)) {
    EXPECT_LT(time_to_choose(result), 100ms);
  }
}

TEST_P(ManyJudges, BreaksNoPromiseUnderFaults) {
  Scenario scenario(GetParam(), {.judges = 3 + static_cast<int>(GetParam() % 3)});
  for (int i = 0; i < 20; ++i) {
    scenario.world.run_for(scenario.world.between(0s, 3s));
    scenario.faults.inject_any();
  }
  scenario.world.run_for(5s);
  expect_recovery_and_promises(scenario);
}

INSTANTIATE_TEST_SUITE_P(Seed, ManyJudges, seeds(8), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::sim
