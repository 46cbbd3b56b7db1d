// List views, from the catalog through their judges and the log to those who follow and read them.
#include "sim/cluster/list_firm.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class ListsAmidFaults : public Seeded {};
class ListsAndOneFault : public Seeded {};
class ListsOfHistory : public Seeded {};
class ChangedLists : public Seeded {};

void expect_promises_amid_faults(ListFirm& firm) {
  Random& random = firm.world.random();
  while (firm.world.elapsed() < 35s) {
    firm.world.run_for(firm.world.between(0s, 2s));
    firm.scenario.faults.inject_any();
    const std::string view = view_name(random.below(6));
    if (random.chance(0.5)) {
      random.chance(0.7) ? firm.desks.define(view, random.chance(0.3)) : firm.desks.drop(view);
    }
    Machine& judge = firm.world.machine(random.chance(0.5) ? "judge-3" : "judge-4");
    if (random.chance(0.3)) judge.is_up() ? judge.lose_power() : judge.reboot();
  }
  firm.world.run_for(5s);
  // Every screen must come to show results again.
  for (const auto& [host, screen] : firm.scenario.history.shown) {
    if (!is_list_view(screen.view) || lists::find_view(firm.desks.catalog(), screen.view)) continue;
    ASSERT_TRUE(firm.desks.define(screen.view));
  }
  ASSERT_TRUE(firm.scenario.settle(30s)) << firm.scenario.describe();
  EXPECT_TRUE(firm.catch_up(5s)) << firm.scenario.describe();
  EXPECT_THAT(firm.audit(), IsEmpty()) << firm.scenario.faults.diary();
  EXPECT_THAT(find_breaches(firm.scenario.history), IsEmpty());
}

TEST_P(ListsAmidFaults, BreakNoPromise) {
  ListFirm firm(GetParam());
  expect_promises_amid_faults(firm);
}

TEST_P(ListsAmidFaults, BreakNoneToTheirScreens) {
  ListFirm firm(GetParam());
  firm.add_screens();
  expect_promises_amid_faults(firm);
}

TEST_P(ListsAndOneFault, SkipNoVersion) {
  ListFirm firm(GetParam());
  World& world = firm.world;
  const auto fault = static_cast<Fault>(GetParam() % static_cast<int>(Fault::kCount));
  const std::string host = GetParam() / static_cast<int>(Fault::kCount) % 2 == 0
                               ? "judge-1"
                               : firm.scenario.deployment.leader();
  world.run_for(world.between(0s, 1s));
  const Version from = firm.scenario.now();
  firm.scenario.faults.inject(fault, host, world.between(100ms, 5s));
  world.run_for(9s);
  EXPECT_TRUE(firm.catch_up(1s)) << firm.scenario.describe();
  EXPECT_EQ(firm.skipped(from), 0) << firm.scenario.describe();
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST_P(ListsOfHistory, GetEveryVersionFromSlowJudges) {
  const Version start = World::kStart;
  const RoughLine line{.opens = start - 200s, .history = true, .every_version = true};
  Scenario scenario(GetParam(), {.lines = {line}});
  ListDesks desks(scenario);
  ASSERT_TRUE(desks.define("slow"));
  scenario.world.network().inspector = [&](auto&, auto&, wire::Message& message) {
    return !message.has_lists() || !lists::list_message(message).has_proposed() ||
           scenario.world.random().chance(0.4);
  };
  scenario.world.run_for(30s);
  scenario.world.network().inspector = nullptr;
  desks.finish();
  const std::vector<wire::Result>& results = desks.seen.read["slow"];
  ASSERT_GT(results.size(), 100);
  EXPECT_EQ(results.back().version() - results.front().version() + 1, results.size());
  ASSERT_TRUE(scenario.read_back());
  EXPECT_THAT(audit_lists(scenario.history.logs.back(), desks.seen), IsEmpty());
}

TEST_P(ListsOfHistory, GetEveryVersionThoughTheLogTakesNoneForAWhile) {
  const Version start = World::kStart;
  const RoughLine line{.opens = start - 200s, .history = true, .every_version = true};
  Scenario scenario(GetParam(), {.lines = {line}});
  ListDesks desks(scenario);
  std::optional<Duration> held_until;
  scenario.world.network().inspector = [&](auto&, auto&, wire::Message& message) {
    if (!message.has_lists()) return true;
    const wire::ListMessage inner = lists::list_message(message);
    if (!inner.has_proposed() || inner.proposed().results(0).version() < count(start - 100s)) {
      return true;
    }
    if (!held_until) held_until = scenario.world.elapsed() + 4s;
    return scenario.world.elapsed() > *held_until;
  };
  ASSERT_TRUE(desks.define("held"));
  scenario.world.run_for(30s);
  scenario.world.network().inspector = nullptr;
  desks.finish();
  const std::vector<wire::Result>& results = desks.seen.read["held"];
  ASSERT_GT(results.size(), 100);
  EXPECT_LT(results.front().version(), count(start - 100s));
  EXPECT_EQ(results.back().version() - results.front().version() + 1, results.size());
}

TEST_P(ChangedLists, SkipNoVersionThatAwaitedItsResult) {
  ListFirm firm(GetParam(), 2);
  World& world = firm.world;
  firm.add_screens();
  const Version from = firm.scenario.now();
  bool is_held = true;
  const auto hold = [&](bool holds) {
    is_held = holds && GetParam() % 2 == 0;
    for (int judge = 1; judge <= 4; ++judge) {
      world.machine(fmt::format("judge-{}", judge)).conditions.lanes_stalled = holds && !is_held;
    }
  };
  world.network().inspector = [&](auto&, auto&, wire::Message& message) {
    return !is_held || !message.has_lists() || !lists::list_message(message).has_proposed();
  };
  for (int round = 0; round < 3; ++round) {
    hold(true);
    for (int change = 0; change < 4; ++change) {
      world.run_for(world.between(300ms, 600ms));
      ASSERT_TRUE(firm.desks.define(view_name(0), world.random().chance(0.3)));
    }
    hold(false);
    world.run_for(3s);
  }
  world.network().inspector = nullptr;
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_TRUE(firm.desks.catalog().starting_with(lists::kFormerPrefix).empty());
  EXPECT_THAT(firm.audit(), IsEmpty());
  EXPECT_THAT(find_breaches(firm.scenario.history), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, ChangedLists, seeds(6), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, ListsOfHistory, seeds(3), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, ListsAmidFaults, seeds(16), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, ListsAndOneFault, seeds(36), testing::PrintToStringParamName());

TEST(ListViews, ANewOrChangedOneHasAResultOverAFullWindowInTwoSeconds) {
  ListFirm firm(1, 0);
  firm.world.run_for(10s);
  firm.desks.follow("energy");
  for (int change = 0; change < 3; ++change) {
    ASSERT_TRUE(firm.desks.define("energy"));
    ASSERT_TRUE(firm.catch_up(2s));
    const wire::Result& first = firm.desks.seen.delivered["energy"].back();
    EXPECT_FALSE(first.warming_up());
    EXPECT_THAT(first.unknown_symbols(), Contains("UNKNOWN"));
    firm.world.run_for(1500ms);
  }
  EXPECT_EQ(firm.skipped({}), 0);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST(ListViews, AChangeThatComesWithTheNextStepAfterAnOutageSkipsNoVersion) {
  ListFirm firm(1);
  const Version from = firm.scenario.now() + 1s;
  firm.world.run_for(from - firm.world.true_time());
  firm.world.network().inspector = [](auto&, auto&, wire::Message& message) {
    return !message.has_lists() || !lists::list_message(message).has_proposed();
  };
  firm.world.run_for(1100ms);
  ASSERT_TRUE(firm.desks.define(view_name(0)));
  firm.world.network().inspector = nullptr;
  firm.world.run_for(2s);
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST(ListViews, PassFromJudgeToJudgeWithNoVersionSkipped) {
  ListFirm firm(1, 12);
  const Version from = firm.scenario.now();
  firm.desks.add_judge("judge-5");
  firm.world.run_for(4s);
  EXPECT_GE(firm.shares()["judge-5"], 3);

  firm.scenario.faults.inject(Fault::kStop, "judge-1", 1min);
  firm.world.run_for(300ms);
  EXPECT_EQ(firm.shares()["judge-1"], 0) << "one that is stopped hands over at once";
  firm.world.machine("judge-3").lose_power();
  firm.world.run_for(2s);
  firm.world.machine("judge-4").conditions.lanes_stalled = true;
  firm.world.run_for(6s);
  EXPECT_THAT(firm.shares(),
              testing::ElementsAre(std::pair{"judge-2", 12}, std::pair{"judge-5", 12}));
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST(ListViews, LeaveAFarJudgeWhileTwoOtherZonesAreNear) {
  using testing::Pair;
  ListFirm firm(1, 12);
  const Version from = firm.scenario.now();
  auto& delays = firm.world.network().conditions.extra_delay;
  delays = {{"judge-3", 35ms}, {"judge-4", 35ms}};
  firm.world.run_for(5s);
  EXPECT_THAT(firm.shares(), testing::ElementsAre(Pair("judge-1", 12), Pair("judge-2", 12)));

  delays["judge-2"] = 35ms;
  firm.world.run_for(5s);
  EXPECT_EQ(firm.shares().size(), 4);
  delays = {{"judge-4", 35ms}};
  firm.world.run_for(4s);
  EXPECT_THAT(firm.shares(), testing::SizeIs(3));
  EXPECT_EQ(firm.shares()["judge-4"], 0);
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST(ListViews, OneJudgeAnswersAndTheOtherCoversWithinATenthOfASecond) {
  ListFirm firm(1, 12);
  std::map<std::pair<std::string, std::int64_t>, std::set<std::string>> proposers;
  firm.world.network().inspector = [&](const std::string& from, auto&, wire::Message& message) {
    if (!message.has_lists()) return true;
    const wire::ListMessage inner = lists::list_message(message);
    for (const wire::ListResult& result : inner.proposed().results()) {
      proposers[{result.view(), result.version()}].insert(from);
    }
    return true;
  };
  firm.world.run_for(3s);
  firm.world.network().inspector = nullptr;
  ASSERT_GE(proposers.size(), 24);
  // A job in twenty takes as long as the first judge's head start.
  const auto is_shared = [](const auto& result) { return result.second.size() > 1; };
  EXPECT_LE(10 * std::ranges::count_if(proposers, is_shared), std::ssize(proposers));

  const Version from = firm.scenario.now() + 1s;
  firm.world.run_for(from - firm.world.true_time());
  firm.world.machine(*proposers.begin()->second.begin()).lose_power();
  firm.world.run_for(3s);
  EXPECT_EQ(firm.skipped(from), 0);
  for (const auto& [view, results] : firm.desks.seen.delivered) {
    const auto result = std::ranges::find(results, count(from), &wire::Result::version);
    ASSERT_NE(result, results.end());
    EXPECT_LT(to_time(result->decided_at_ns()) - from, 100ms);
  }
}

TEST(ListViews, GoOnWhenNoJudgeCanReachTheLeader) {
  ListFirm firm(1);
  const Version from = firm.scenario.now();
  for (int judge = 1; judge <= 4; ++judge) {
    firm.world.network().cut(fmt::format("judge-{}", judge), firm.scenario.deployment.leader());
  }
  firm.world.run_for(6s);
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
}

TEST(ListViews, AFollowerIsSentOnlyWhatItAsksFor) {
  ListFirm firm(1, 1);
  std::set<std::string> sent;
  firm.world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    if (to != "desk" || !message.has_lists()) return true;
    const wire::ListMessage inner = lists::list_message(message);
    for (const wire::ListResult& result : inner.committed().results()) sent.insert(result.view());
    return true;
  };
  ASSERT_TRUE(firm.desks.define("private"));
  firm.world.run_for(3s);
  firm.world.network().inspector = nullptr;
  EXPECT_THAT(sent, testing::ElementsAre(view_name(0)));
  EXPECT_THAT(firm.audit(), IsEmpty());
  EXPECT_GE(firm.desks.seen.read["private"].size(), 3);
}

TEST(ListViews, TheHistoryOfADroppedOneStaysReadableAfterARestart) {
  ListFirm firm(1, 2);
  const std::string view = view_name(0);
  ASSERT_TRUE(firm.desks.define(view));
  firm.world.run_for(3s);
  ASSERT_TRUE(firm.desks.drop(view));
  firm.world.run_for(3s);
  const std::vector<wire::Result> had = firm.desks.seen.delivered[view];
  EXPECT_THAT(firm.desks.judges_of(view), IsEmpty());
  for (const NodeSpec* gateway : firm.scenario.deployment.cluster().with_role(RoleKind::kGateway)) {
    firm.scenario.faults.inject(Fault::kKill, gateway->name, 100ms);
  }
  ASSERT_TRUE(firm.scenario.settle(20s));

  for (const wire::Result& result : had) {
    const auto found = firm.desks.query<wire::Result>([&](Archive& archive, auto each, auto done) {
      return archive.newest_result(view, to_version(result.version()), each, done);
    });
    EXPECT_EQ(found.at(0).SerializeAsString(), result.SerializeAsString());
    const auto lists = firm.desks.query<std::string>([&](Archive& archive, auto each, auto done) {
      return archive.definition(view, result.definition(), each, done);
    });
    wire::ListView list;
    ASSERT_TRUE(list.ParseFromString(lists.at(0)));
    EXPECT_EQ(list.definition(), result.definition());
  }
  EXPECT_NE(had.front().definition(), had.back().definition());

  ASSERT_TRUE(firm.desks.define(view));
  ASSERT_TRUE(firm.catch_up(2s));
  const wire::Result& back = firm.desks.seen.delivered[view].at(had.size());
  ASSERT_EQ(back.gaps_size(), 1);
  EXPECT_EQ(back.gaps(0).absent_view(), view);
  EXPECT_EQ(back.gaps(0).after(), had.back().version());
  EXPECT_THAT(firm.audit(), IsEmpty());
  EXPECT_GT(firm.desks.seen.read[view].size(), had.size());
}

/// The breaches of a run in which `spoil` changes each result that passes to `whom`.
std::vector<std::string> sabotage(const std::string& whom,
                                  const std::function<void(wire::PackedResult&)>& spoil) {
  ListFirm firm(1);
  const bool is_for_screens = whom == "publisher";
  if (is_for_screens) firm.add_screens();
  firm.world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    if (!message.has_lists()) return true;
    wire::ListMessage inner = lists::list_message(message);
    inner.clear_takes_edits();  // Only a whole result can be spoilt unnoticed.
    message.set_lists(inner.SerializeAsString());
    if (!to.starts_with(whom) || (!inner.has_proposed() && !inner.has_committed())) return true;
    wire::ListBatch& batch =
        *(inner.has_proposed() ? inner.mutable_proposed() : inner.mutable_committed());
    for (wire::ListResult& result : *batch.mutable_results()) {
      wire::PackedResult packed;
      if (!packed.ParseFromString(result.packed()) || packed.rest().groups().empty()) continue;
      spoil(packed);
      result.set_packed(packed.SerializeAsString());
    }
    message.set_lists(inner.SerializeAsString());
    return true;
  };
  firm.world.run_for(10s);
  firm.world.network().inspector = nullptr;
  const std::vector<std::string> breaches = firm.audit();
  return is_for_screens ? find_breaches(firm.scenario.history) : breaches;
}

TEST(ListSabotage, AJudgeThatNamesTheWrongMembersIsCaught) {
  const auto shift = [](wire::PackedResult& packed) { packed.set_positions(1, 0); };
  EXPECT_THAT(sabotage("gateway", shift), Contains(HasSubstr("no clique")));
}

TEST(ListSabotage, AJudgeThatGoesOnFromItsOwnLostDraftIsCaught) {
  const auto age = [](wire::PackedResult& packed) {
    wire::Group& group = *packed.mutable_rest()->mutable_groups(0);
    group.set_since(group.since() - 1);
  };
  EXPECT_THAT(sabotage("gateway", age), Contains(HasSubstr("another history")));
}

TEST(ListSabotage, ALeaderThatCallsVersionsInForceAnAbsenceIsCaught) {
  ListFirm firm(1, 1);
  const std::string view = view_name(0);
  firm.world.network().inspector = [](auto&, auto&, wire::Message& message) {
    return !message.has_lists() || !lists::list_message(message).has_proposed();
  };
  firm.world.run_for(4s);
  ASSERT_TRUE(firm.desks.drop(view));
  firm.world.run_for(3s);
  ASSERT_TRUE(firm.desks.define(view));
  firm.world.network().inspector = nullptr;
  ASSERT_TRUE(firm.catch_up(5s));
  EXPECT_THAT(firm.audit(), IsEmpty());

  LogCopy log = firm.scenario.history.logs.back();
  for (wire::Record& record : log.records) {
    wire::ListBatch batch;
    if (!record.has_lists() || !batch.ParseFromString(record.lists())) continue;
    for (wire::ListResult& result : *batch.mutable_results()) {
      for (wire::Gap& gap : *result.mutable_gaps()) gap.set_after(result.follows());
    }
    record.set_lists(batch.SerializeAsString());
  }
  EXPECT_THAT(audit_lists(log, {}), Contains(HasSubstr("a false absence")));
}

TEST(ListSabotage, AResultByADefinitionFromAfterItsSealIsCaught) {
  ListFirm firm(1, 1);
  ASSERT_TRUE(firm.desks.define(view_name(0)));
  firm.world.run_for(3s);
  ASSERT_THAT(firm.audit(), IsEmpty());

  LogCopy log = firm.scenario.history.logs.back();
  const auto change = std::ranges::find_if(log.records, &wire::Record::has_past_definition) + 1;
  const auto seal = std::ranges::find_if(change, log.records.end(), &wire::Record::has_seal);
  std::rotate(change, change + 1, seal + 1);
  EXPECT_THAT(audit_lists(log, {}), Contains(HasSubstr("a definition not in force")));
}

TEST(ListSabotage, AResultAfterItsViewsDropIsCaught) {
  ListFirm firm(1, 1);
  ASSERT_TRUE(firm.desks.drop(view_name(0)));
  ASSERT_THAT(firm.audit(), IsEmpty());

  LogCopy log = firm.scenario.history.logs.back();
  const auto last =
      std::ranges::find_if(log.records.rbegin(), log.records.rend(), &wire::Record::has_lists);
  std::rotate(log.records.rbegin(), last, last + 1);
  EXPECT_THAT(audit_lists(log, {}), Contains(HasSubstr("a definition not in force")));
}

TEST(ListSabotage, AGatewayThatPassesOnAnotherResultIsCaught) {
  const auto inflate = [](wire::PackedResult& packed) { packed.mutable_rest()->set_edges(999); };
  EXPECT_THAT(sabotage("desk", inflate), Contains(HasSubstr("what the log does not")));
}

TEST(ListSabotage, AScreenThatIsShownOtherGroupsIsCaught) {
  const auto shift = [](wire::PackedResult& packed) { packed.set_positions(1, 0); };
  EXPECT_THAT(sabotage("publisher", shift), Contains(HasSubstr("in list-1 gives something else")));
}

TEST(ListSabotage, AScreenThatIsGivenAFalseReasonIsCaught) {
  ListFirm firm(1);
  firm.add_screens();
  const std::int64_t version = count(firm.scenario.now()) - 1;
  ASSERT_THAT(firm.audit(), IsEmpty());
  ASSERT_THAT(find_breaches(firm.scenario.history), IsEmpty());
  for (const char* reason : {"view not in force", "pipeline behind", "not kept", "no quotes"}) {
    History history = firm.scenario.history;
    const std::string skip =
        fmt::format(R"({{"type":"skipped","from":{0},"to":{0},"reason":"{1}"}})", version, reason);
    history.written[history.written.size()] = {view_name(0), {{to_version(version + 1), skip}}};
    EXPECT_THAT(find_breaches(history), Contains(HasSubstr(reason)));
  }
}

}  // namespace
}  // namespace comove::sim
