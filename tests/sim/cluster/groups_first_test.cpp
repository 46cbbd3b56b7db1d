// The judge's side of groups first: early groups, their check in the whole graph, and its loss.
#include <map>
#include <set>

#include "sim/cluster/harness.hpp"
#include "wire/result.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

/// Makes a judge compute all pairs, as in a view whose groups are chance.
constexpr ArenaLimits kAllPairs{.steady_members = 1000};

void inject_on_all(Scenario& scenario, RoleKind role, Fault fault, Duration duration) {
  for (const NodeSpec* spec : scenario.deployment.cluster().with_role(role)) {
    scenario.faults.inject(fault, spec->name, duration);
  }
}

void restart_judges_with(Scenario& scenario, std::vector<ArenaLimits> limits) {
  scenario.deployment.judge_limits = std::move(limits);
  inject_on_all(scenario, RoleKind::kJudge, Fault::kKill, 100ms);
  scenario.world.run_for(15s);
  ASSERT_TRUE(scenario.settle(30s)) << scenario.describe();
}

/// The first view's results after `after` and up to `until`, in their final forms.
std::vector<wire::Result> results_of(const Scenario& scenario, Version after, Version until) {
  std::vector<wire::Result> results = scenario.history.logs.back().results;
  std::erase_if(results, [&](const wire::Result& result) {
    return result.view() != "default" || result.version() <= count(after) ||
           result.version() > count(until);
  });
  return results;
}

/// Of the step in the message, committed or not, or else 0.
std::int64_t version_of_step(const wire::Message& message) {
  return std::max(message.archive().step().version(), message.archive().ahead().version());
}

/// The order in which the first view's graphs and the steps reach the judges.
class Arrivals {
 public:
  void note(const std::string& to, const wire::Message& message) {
    if (!to.starts_with("judge")) return;
    if (const wire::StripeUpdate& update = message.farm().stripe_update();
        update.view() == "default") {
      stripes_ = update.stripes();
      received_[{to, update.version()}].insert(update.stripe());
    }
    const std::int64_t version = version_of_step(message);
    if (steps_.emplace(to, version).second && has_graph(to, version)) graph_first_.insert(version);
  }

  bool has_graph(const std::string& judge, std::int64_t version) const {
    const auto found = received_.find({judge, version});
    return found != received_.end() && found->second.size() == stripes_;
  }

  /// Whether some judge had every stripe of the version before its step.
  bool had_graph_first(std::int64_t version) const { return graph_first_.contains(version); }

 private:
  using Key = std::pair<std::string, std::int64_t>;

  std::size_t stripes_ = 0;
  std::map<Key, std::set<std::uint32_t>> received_;
  std::set<Key> steps_;
  std::set<std::int64_t> graph_first_;
};

class GroupsFirst : public Seeded {};

/// Eight results, all whole and undisputed, with the correlators that much further away.
std::vector<wire::Result> results_with(std::uint64_t seed, Duration distance) {
  Scenario scenario(seed);
  for (const NodeSpec* spec : scenario.deployment.cluster().with_role(RoleKind::kCorrelator)) {
    scenario.world.network().conditions.extra_delay[spec->name] = distance;
  }
  restart_judges_with(scenario, {kTinyArenas});
  const Version from = scenario.now();
  scenario.world.run_for(10s);
  expect_promises(scenario);
  std::vector<wire::Result> results = results_of(scenario, from, from + 8s);
  EXPECT_EQ(results.size(), 8);
  for (const wire::Result& result : results) {
    EXPECT_TRUE(wire::is_whole(result));
    EXPECT_EQ(result.disputed_size(), 0);
  }
  return results;
}

TEST_P(GroupsFirst, AreCommittedBeforeTheirGraphsWhichDisputeNone) {
  for (const wire::Result& result : results_with(GetParam(), 5ms)) {
    EXPECT_GT(result.whole_at_ns(), result.decided_at_ns());
  }
}

/// A judge that gets a graph before it can start on the view's groups makes the whole result at
/// once, as when it is busy with another view.
TEST_P(GroupsFirst, AreCommittedWithTheirGraphsOnlyIfThoseComeAtOnce) {
  for (const wire::Result& result : results_with(GetParam(), 0ms)) {
    if (result.whole_at_ns() != 0) {
      EXPECT_GT(result.whole_at_ns(), result.decided_at_ns());
    } else {
      EXPECT_LT(to_time(result.decided_at_ns()) - to_time(result.sealed_at_ns()), 10ms);
    }
  }
}

TEST_P(GroupsFirst, AreWholeAndOnTimeIfTheirGraphsComeBeforeTheirSteps) {
  Scenario scenario(GetParam());
  restart_judges_with(scenario, {kTinyArenas});
  const Version from = scenario.now() + 1s;
  Arrivals arrivals;
  scenario.world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    const std::int64_t version = version_of_step(message);
    if (to.starts_with("judge") && version > count(from) && !arrivals.has_graph(to, version)) {
      return false;
    }
    arrivals.note(to, message);
    return true;
  };
  scenario.world.run_for(11s);
  scenario.world.network().inspector = nullptr;
  expect_promises(scenario);
  const std::vector<wire::Result> results = results_of(scenario, from, from + 8s);
  EXPECT_EQ(results.size(), 8);
  for (const wire::Result& result : results) {
    EXPECT_TRUE(arrivals.had_graph_first(result.version()));
    EXPECT_TRUE(wire::is_whole(result));
    EXPECT_LT(to_time(result.decided_at_ns()) - to_time(result.sealed_at_ns()), 300ms);
    EXPECT_EQ(result.disputed_size(), 0);
  }
}

TEST_P(GroupsFirst, GoOnWithoutAnyCorrelatorAndSayThatTheFarmDidNotHelp) {
  Scenario scenario(GetParam());
  restart_judges_with(scenario, {GetParam() % 2 == 0 ? kTinyArenas : kAllPairs});
  // Halfway through a second, when the last graph has come.
  scenario.world.run_for(scenario.now() + 1500ms - scenario.world.true_time());
  const Version from = scenario.now() + 1s;
  inject_on_all(scenario, RoleKind::kCorrelator, Fault::kKill, 12s);
  scenario.world.run_for(13s);
  expect_recovery_and_promises(scenario);
  const std::vector<wire::Result> results = results_of(scenario, from - 1s, from + 9s);
  EXPECT_EQ(results.size(), 10);
  for (const wire::Result& result : results) {
    const Version version = to_version(result.version());
    const bool is_long_lost = version >= from + 3s;
    EXPECT_TRUE(result.graph_missing());
    EXPECT_EQ(result.unaided(), to_time(result.decided_at_ns()) - from >= 2500ms);
    EXPECT_LT(to_time(result.decided_at_ns()) - version, is_long_lost ? 300ms : 1s);
  }
  EXPECT_FALSE(scenario.history.logs.back().results.back().unaided());
}

TEST_P(GroupsFirst, BreakNoPromiseUnderFaultsWhileJudgesChooseInDifferentWays) {
  Scenario scenario(GetParam());
  restart_judges_with(scenario, {kAllPairs, kTinyArenas});
  for (int i = 0; i < 15; ++i) {
    scenario.world.run_for(scenario.world.between(0s, 3s));
    scenario.faults.inject_any();
  }
  scenario.world.run_for(5s);
  expect_recovery_and_promises(scenario);
}

INSTANTIATE_TEST_SUITE_P(Seed, GroupsFirst, seeds(10), testing::PrintToStringParamName());

/// Changes the first group of each early result on its way to the log. Both the simulator's checker
/// and the judges' own check must notice.
void expect_caught(const std::function<void(wire::Result&)>& spoil, const std::string& breach) {
  Scenario scenario(3);
  scenario.world.run_for(15s);
  const Version from = scenario.now();
  scenario.world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    const wire::Result& result = message.archive().result();
    if (to.starts_with("gateway") && result.graph_pending() && result.groups_size() > 1) {
      spoil(*message.mutable_archive()->mutable_result());
    }
    return true;
  };
  scenario.world.run_for(8s);
  scenario.world.network().inspector = nullptr;
  ASSERT_TRUE(scenario.read_back());
  EXPECT_THAT(find_breaches(scenario.history), Contains(HasSubstr(breach)));
  const auto disputes_first = [](const wire::Result& result) {
    return result.groups_size() > 1 && std::ranges::count(result.disputed(), result.groups(0).id());
  };
  EXPECT_TRUE(std::ranges::any_of(results_of(scenario, from, from + 6s), disputes_first));
}

TEST(EarlySabotage, AFalsePair) {
  expect_caught(
      [](wire::Result& result) {
        result.mutable_groups(0)->add_members(result.groups(1).members(0));
      },
      "is no member of its clique");
}

TEST(EarlySabotage, AGroupThatCouldTakeOneMore) {
  expect_caught(
      [](wire::Result& result) { result.mutable_groups(0)->mutable_members()->RemoveLast(); },
      "extends a group");
}

/// A lone gateway's log goes back to between a version's groups and its graph. Screens then get the
/// same groups and graph twice, with two different times for the graph.
TEST(AnEarlyResult, IsMadeWholeAgainByALogThatHasLostItsGraph) {
  Scenario scenario(1, {.gateways = 1, .lines = {{.opens = World::kStart, .lag = 20ms}}});
  World& world = scenario.world;
  for (const NodeSpec* spec : scenario.deployment.cluster().with_role(RoleKind::kCorrelator)) {
    world.network().conditions.extra_delay[spec->name] = 30ms;
  }
  restart_judges_with(scenario, {kTinyArenas});
  const Version version = scenario.now() + 1s;
  DiskImage with_groups;
  world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    const wire::Result& result = message.archive().result();
    if (with_groups.empty() && to.starts_with("publisher") && result.view() == "default" &&
        result.version() == count(version) && result.graph_pending()) {
      with_groups = world.machine("gateway-1").sim_disk().durable_image();
    }
    return true;
  };
  world.run_for(version + 500ms - world.true_time());
  world.network().inspector = nullptr;
  ASSERT_FALSE(with_groups.empty());

  const auto go_back = [&](Machine& gateway) { gateway.sim_disk().restore(with_groups); };
  // While the line is away the version stays the newest, which publishers serve from either log.
  scenario.faults.inject(Fault::kKill, "producer-0", 2s);
  ASSERT_TRUE(scenario.lose_tail(go_back, 100ms));
  inject_on_all(scenario, RoleKind::kJudge, Fault::kKill, 10ms);
  inject_on_all(scenario, RoleKind::kPublisher, Fault::kKill, 10ms);
  expect_recovery_and_promises(scenario, 1s);

  const auto stored_in = [&](const LogCopy& log) {
    const auto found = std::ranges::find_if(log.results, [&](const wire::Result& result) {
      return result.view() == "default" && result.version() == count(version);
    });
    return found == log.results.end() ? wire::Result{} : *found;
  };
  const wire::Result before = stored_in(scenario.history.logs.front());
  const wire::Result after = stored_in(scenario.history.logs.back());
  EXPECT_EQ(after.decided_at_ns(), before.decided_at_ns());
  EXPECT_GT(after.whole_at_ns(), before.whole_at_ns());
  EXPECT_EQ(after.digest(), before.digest());

  // Screens may have only the times that one of the logs had.
  for (wire::Result& result : scenario.history.logs.back().results) {
    if (result.whole_at_ns() == after.whole_at_ns())
      result.set_whole_at_ns(after.whole_at_ns() + 1'000'000);
  }
  EXPECT_THAT(find_breaches(scenario.history),
              Contains(HasSubstr(fmt::format("one-answer: looking up {} in", count(version)))));
}

}  // namespace
}  // namespace comove::sim
