// List views whose judges are slow, or start late: history gets every result, and groups keep ids.
#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"

namespace comove::sim {
namespace {

using testing::IsEmpty;

const Version kStart = World::kStart;

/// The version of the message's first proposal, or 0.
Version proposed_in(const wire::Message& message) {
  if (!message.has_lists()) return {};
  const wire::ListMessage inner = lists::list_message(message);
  return to_version(inner.has_proposed() ? inner.proposed().results(0).version() : 0);
}

/// A cluster that is being fed 200 versions of history.
class FedLists : public Seeded {
 protected:
  bool run_to(const std::string& view, Version version) {
    desks_.follow(view);
    const auto has_reached = [&] {
      // A rewind clears the map.
      const std::vector<wire::Result>& had = desks_.seen.delivered[view];
      return !had.empty() && had.back().version() >= count(version);
    };
    return world_.run_until(has_reached, 60s);
  }

  void expect_every_version() {
    world_.network().inspector = nullptr;
    for (const auto& [view, results] : desks_.seen.read) ASSERT_TRUE(run_to(view, kStart - 5s));
    desks_.finish();
    for (const auto& [view, results] : desks_.seen.read) {
      for (const wire::Result& result : results) {
        if (result.follows() == 0 || result.follows() >= count(kStart - 5s)) continue;
        EXPECT_EQ(result.follows() + 1, result.version()) << view << scenario_.faults.diary();
      }
    }
    ASSERT_TRUE(scenario_.read_back());
    EXPECT_THAT(audit_lists(scenario_.history.logs.back(), desks_.seen), IsEmpty());
  }

  Scenario scenario_{
      GetParam(),
      {.lines = {RoughLine{.opens = kStart - 200s, .history = true, .every_version = true}}}};
  World& world_ = scenario_.world;
  ListDesks desks_{scenario_};
};

TEST_P(FedLists, GetEveryVersionFromAJudgeThatHadPassedThem) {
  desks_.add_judge("judge-3");
  ASSERT_TRUE(desks_.define("moved"));
  ASSERT_TRUE(run_to("moved", kStart - 150s));
  const std::vector<std::string> stuck = desks_.judges_of("moved");
  world_.network().inspector = [=](const std::string& from, auto&, wire::Message& message) {
    return std::ranges::count(stuck, from) == 0 || proposed_in(message) == Version{};
  };
  EXPECT_TRUE(run_to("moved", kStart - 100s));
  expect_every_version();
}

TEST_P(FedLists, AreWaitedForWhileAChangedOneMovesSlowly) {
  ASSERT_TRUE(desks_.define("slow"));
  ASSERT_TRUE(run_to("slow", kStart - 150s));
  Version allowed = kStart - 150s;
  world_.network().inspector = [&](auto&, auto&, wire::Message& message) {
    return proposed_in(message) <= allowed;
  };
  world_.run_for(2s);
  EXPECT_TRUE(desks_.define("slow"));
  for (; allowed < kStart - 135s; allowed += 1s) world_.run_for(1s);
  expect_every_version();
}

TEST_P(FedLists, GetEveryVersionWhileTheyChangeAndTheirJudgesFail) {
  desks_.add_judge("judge-3");
  Random& random = world_.random();
  for (const char* view : {"0", "1", "2"}) ASSERT_TRUE(desks_.define(view));
  for (Version due = kStart - 190s; due < kStart - 60s; due += 20s) {
    ASSERT_TRUE(run_to("0", due));
    const Duration lasts = world_.between(100ms, 4s);
    for (int faults = 0; faults < 2; ++faults) {
      const auto kinds = std::array{Fault::kKill, Fault::kPause, Fault::kMute, Fault::kDeaf};
      const std::string host = random.chance(0.2) ? scenario_.deployment.leader()
                                                  : fmt::format("judge-{}", 1 + random.below(2));
      if (!host.empty()) scenario_.faults.inject(kinds.at(random.below(kinds.size())), host, lasts);
    }
    if (random.chance(0.5)) desks_.define(std::to_string(random.below(4)), random.chance(0.3));
    world_.run_for(lasts / 4);
  }
  expect_every_version();
}

INSTANTIATE_TEST_SUITE_P(Seed, FedLists, seeds(4), testing::PrintToStringParamName());

/// A view is changed while its judges restart, so they have to read its last result from the log.
class RestartedJudges : public Seeded {
 protected:
  /// `treat` is the inspector of the pages that have that result.
  void restart(const std::function<bool(wire::Page&)>& treat) {
    ASSERT_TRUE(scenario_.settle(10s));
    desks_.follow("own");
    while (results_.empty() || results_.back().groups().empty()) {
      ASSERT_TRUE(desks_.define("own"));
      world_.run_for(3s);
    }
    world_.network().inspector = [=](auto&, const std::string& to, wire::Message& message) {
      const auto& results = message.archive().page().results();
      return !to.starts_with("judge") || results.empty() || results[0].view() != "own" ||
             treat(*message.mutable_archive()->mutable_page());
    };
    for (const char* judge : {"judge-1", "judge-2"}) {
      scenario_.faults.inject(Fault::kKill, judge, 1s);
    }
    ASSERT_TRUE(desks_.define("own"));
  }

  bool catch_up(Duration limit) {
    return world_.run_until([&, due = scenario_.now() + 2s] { return desks_.have_reached(due); },
                            limit);
  }

  Scenario scenario_{GetParam()};
  World& world_ = scenario_.world;
  ListDesks desks_{scenario_};
  const std::vector<wire::Result>& results_ = desks_.seen.delivered["own"];
};

TEST_P(RestartedJudges, KeepTheIdsOfAListsGroupsHoweverLongItsLastResultTakesToRead) {
  std::optional<Duration> held_until;
  restart([&](wire::Page&) {
    if (!held_until) held_until = world_.elapsed() + world_.between(1s, 8s);
    return world_.elapsed() > *held_until;
  });
  EXPECT_TRUE(catch_up(20s));
  world_.network().inspector = nullptr;
  ASSERT_TRUE(held_until);
  desks_.finish();
  ASSERT_TRUE(scenario_.read_back());
  EXPECT_THAT(audit_lists(scenario_.history.logs.back(), desks_.seen), IsEmpty());
}

TEST_P(RestartedJudges, DoWithoutALastResultThatIsDeleted) {
  restart([](wire::Page& page) {
    page.clear_results();
    return true;
  });
  EXPECT_TRUE(catch_up(5s));
}

TEST_P(RestartedJudges, DoWithoutALastResultThatIsDamaged) {
  restart([](wire::Page& page) {
    page.clear_results();
    page.set_error("damaged");
    return true;
  });
  EXPECT_TRUE(catch_up(30s));
}

INSTANTIATE_TEST_SUITE_P(Seed, RestartedJudges, seeds(3), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove::sim
