// Results of list views as edits, and the leader's word on those that it has logged.
#include "catalog/list_edit.hpp"
#include "roles/gateway/lists/list_relay.hpp"
#include "sim/cluster/list_firm.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::chrono::seconds kRun{lists::kRunSeconds};

/// `visit` may change the message.
void inspect(World& world, auto visit) {
  world.network().inspector = [visit](auto& from, auto& to, wire::Message& message) {
    if (!message.has_lists()) return true;
    wire::ListMessage inner = lists::list_message(message);
    visit(from, to, inner);
    message.set_lists(inner.SerializeAsString());
    return true;
  };
}

/// Of the results that the follower is sent in the next run.
double share_of_edits(ListFirm& firm) {
  double edits = 0;
  double all = 0;
  inspect(firm.world, [&](auto&, const std::string& to, const wire::ListMessage& message) {
    for (const wire::ListResult& result : message.committed().results()) {
      all += to == "desk" ? 1 : 0;
      edits += to == "desk" && !result.edit().empty() ? 1 : 0;
    }
  });
  firm.world.run_for(kRun);
  firm.world.network().inspector = nullptr;
  return edits / all;
}

class EditedLists : public Seeded {};

TEST_P(EditedLists, AreMostResultsAndEachCanBeLookedUpByItself) {
  ListFirm firm(GetParam(), 3);
  firm.world.run_for(kRun);
  EXPECT_GT(share_of_edits(firm), 0.8);
  for (const auto& [view, results] : ListResults(firm.desks.seen.delivered)) {
    for (const wire::Result& result : results) {
      const Version at = to_version(result.version());
      for (const bool is_range : {false, true}) {
        const auto found = firm.desks.query<wire::Result>([&](Archive& log, auto each, auto done) {
          return is_range ? log.results(result.view(), at, at, each, done)
                          : log.newest_result(result.view(), at, each, done);
        });
        ASSERT_EQ(found.size(), 1);
        EXPECT_EQ(found[0].SerializeAsString(), result.SerializeAsString());
      }
    }
  }
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST_P(EditedLists, ReachALateFollowerWholeWithNoQuery) {
  ListFirm firm(GetParam(), 1);
  ASSERT_TRUE(firm.desks.define("later"));
  firm.world.run_for(kRun + firm.world.between(0s, kRun));
  int queries = 0;
  firm.world.network().inspector = [&](const std::string& from, auto&, wire::Message& message) {
    const wire::Query& query = message.archive().query();
    queries += from == "desk" && query.view() == "later" && query.from() >= query.to() ? 1 : 0;
    return true;
  };
  firm.desks.follow("later");
  const Version from = firm.scenario.now();
  firm.world.run_for(3s);
  firm.world.network().inspector = nullptr;
  EXPECT_EQ(queries, 0);
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST_P(EditedLists, GoOnAfterAllGatewaysHaveRestarted) {
  ListFirm firm(GetParam(), 3);
  firm.world.run_for(kRun + firm.world.between(0s, kRun));
  for (const NodeSpec* gateway : firm.scenario.deployment.cluster().with_role(RoleKind::kGateway)) {
    firm.scenario.faults.inject(Fault::kKill, gateway->name, 100ms);
  }
  ASSERT_TRUE(firm.scenario.settle(20s));
  firm.world.run_for(kRun + 1s);
  EXPECT_GT(share_of_edits(firm), 0.8);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST_P(EditedLists, ThatAreDamagedOnTheirWayAreReadFromTheLog) {
  ListFirm firm(GetParam(), 3);
  firm.world.run_for(kRun);
  const Version from = firm.scenario.now();
  inspect(firm.world, [](auto&, const std::string& to, wire::ListMessage& message) {
    if (to != "desk" || !message.has_committed()) return;
    for (wire::ListResult& result : *message.mutable_committed()->mutable_results()) {
      if (!result.edit().empty()) (*result.mutable_edit())[result.edit().size() / 2] ^= 1;
    }
  });
  firm.world.run_for(kRun);
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST_P(EditedLists, OfAnotherBaseAreOfferedAgainWhole) {
  ListFirm firm(GetParam(), 3);
  firm.world.run_for(kRun);
  const Version from = firm.scenario.now();
  inspect(firm.world, [](auto&, auto&, wire::ListMessage& message) {
    if (!message.has_proposed()) return;
    for (wire::ListResult& result : *message.mutable_proposed()->mutable_results()) {
      result.set_base_check(result.base_check() + 1);
    }
  });
  firm.world.run_for(3s);
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, EditedLists, seeds(2));

TEST(EditSabotage, AnEditInTheLogThatGivesOtherBytesIsCaught) {
  ListFirm firm(1, 1);
  firm.world.run_for(2 * kRun);
  ASSERT_THAT(firm.audit(), IsEmpty());
  LogCopy log = firm.scenario.history.logs.back();
  for (wire::Record& record : log.records) {
    wire::ListBatch batch;
    if (!record.has_lists() || !batch.ParseFromString(record.lists())) continue;
    for (wire::ListResult& result : *batch.mutable_results()) result.set_check(result.check() + 1);
    record.set_lists(batch.SerializeAsString());
  }
  EXPECT_THAT(audit_lists(log, {}), Contains(HasSubstr("an edit of what its run lacks")));
}

/// How many results of the next close two judges work out, if they hear of no commit for 200 ms.
std::ptrdiff_t count_covered(ListFirm& firm, bool tells) {
  firm.world.run_for(firm.scenario.now() + 1900ms - firm.world.true_time());
  std::map<std::string, std::set<std::string>> proposers;
  firm.world.network().inspector = [&](auto& from, const std::string& to, wire::Message& message) {
    if (!message.has_lists()) return true;
    const wire::ListMessage inner = lists::list_message(message);
    for (const auto& result : inner.proposed().results()) proposers[result.view()].insert(from);
    if (!to.starts_with("judge")) return true;
    return inner.has_logged() ? tells : !inner.has_committed();
  };
  firm.world.run_for(300ms);
  firm.world.network().inspector = nullptr;
  return std::ranges::count_if(proposers, [](const auto& it) { return it.second.size() > 1; });
}

TEST(LoggedLists, AreNotCoveredWhileTheirCommitIsUnheard) {
  for (const bool tells : {true, false}) {
    ListFirm firm(1, 12);
    EXPECT_EQ(count_covered(firm, tells), tells ? 0 : 12);
  }
}

/// Runs from just before a close until well after it. Returns how many offers `passes` lets
/// through.
int count_offers(ListFirm& firm, const auto& passes) {
  int offers = 0;
  firm.world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    if (!message.has_lists()) return true;
    const wire::ListMessage inner = lists::list_message(message);
    if (!passes(to, inner)) return false;
    offers += inner.proposed().results_size();
    return true;
  };
  firm.world.run_for(850ms);
  firm.world.network().inspector = nullptr;
  return offers;
}

TEST(LoggedLists, AreNotOfferedAgainWhileTheirCommitIsUnheard) {
  ListFirm firm(1, 12);
  firm.world.run_for(firm.scenario.now() + 1900ms - firm.world.true_time());
  const auto passes = [](const std::string& to, const wire::ListMessage& message) {
    return !to.starts_with("judge") || !message.has_committed();
  };
  EXPECT_EQ(count_offers(firm, passes), 12);
  EXPECT_TRUE(firm.catch_up(3s));
}

/// Both judges of each view have a draft by the time that the leader goes.
TEST(LoggedLists, AreOfferedToANewLeaderByTheirFirstJudgesAlone) {
  ListFirm firm(1, 12);
  firm.world.run_for(firm.scenario.now() + 1900ms - firm.world.true_time());
  const Version from = firm.scenario.now();
  const std::string leader = firm.scenario.deployment.leader();
  firm.world.after(250ms, [&] { firm.world.machine(leader).lose_power(); });
  const auto passes = [&](const std::string& to, const wire::ListMessage& message) {
    return !message.has_proposed() || (to != leader && !message.forward());
  };
  EXPECT_EQ(count_offers(firm, passes), 12);
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
}

/// When the next close's first results leave for the desk and for a judge, if one view's are held
/// up.
std::pair<Duration, Duration> first_heard(ListFirm& firm, Duration held_up) {
  const Version close = firm.scenario.now() + 2s;
  firm.world.run_for(close - 100ms - firm.world.true_time());
  std::map<std::string, Duration> heard;
  inspect(firm.world, [&](auto& from, const std::string& to, wire::ListMessage& message) {
    const Duration age = firm.world.true_time() - close;
    EXPECT_FALSE(message.has_follow()) << from << " takes its sources to be behind";
    if (!message.committed().results().empty()) heard.try_emplace(to.substr(0, 4), age);
    if (!message.has_proposed() || age >= held_up) return;
    auto& results = *message.mutable_proposed()->mutable_results();
    const auto is_held = [](const wire::ListResult& it) { return it.view() == view_name(0); };
    results.erase(std::remove_if(results.begin(), results.end(), is_held), results.end());
  });
  firm.world.run_for(900ms);
  firm.world.network().inspector = nullptr;
  return {heard.at("desk"), heard.at("judg")};
}

TEST(LoggedLists, ReachJudgesOnceAllHaveLeftForTheScreensOrTheRushIsOver) {
  ListFirm firm(1, 12);
  firm.world.run_for(ListSources::kMemory);
  const auto [desk, judge] = first_heard(firm, 0s);
  EXPECT_GT(judge, desk);
  EXPECT_LT(judge, desk + 30ms);
  const auto [prompt_desk, late_judge] = first_heard(firm, 500ms);
  EXPECT_LT(prompt_desk, desk + 30ms);
  EXPECT_GT(late_judge, ListRelay::kRush);
  EXPECT_LT(late_judge, ListRelay::kRush + 30ms);
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_THAT(firm.audit(), IsEmpty());
}

/// The leader takes a judge's results and tells the other, and then both are lost with them.
TEST(LoggedLists, AreCoveredAfterAllIfTheLeaderLosesThem) {
  ListFirm firm(1, 12);
  firm.world.run_for(firm.scenario.now() + 1900ms - firm.world.true_time());
  const Version from = firm.scenario.now();
  const std::string leader = firm.scenario.deployment.leader();
  bool has_taken = false;
  bool has_told = false;
  firm.world.network().inspector = [&](const std::string& sender, auto&, wire::Message& message) {
    const wire::ListMessage inner =
        message.has_lists() ? lists::list_message(message) : wire::ListMessage();
    has_taken |= sender == "judge-3" && inner.has_proposed();
    has_told |= has_taken && inner.has_logged();
    if (sender != leader || !message.log().has_append()) return true;
    // Its entries end before the first results.
    auto& entries = *message.mutable_log()->mutable_append()->mutable_entries();
    const auto has_results = [](const auto& it) { return it.stream().starts_with("lists/"); };
    entries.erase(std::ranges::find_if(entries, has_results), entries.end());
    return true;
  };
  ASSERT_TRUE(firm.world.run_until([&] { return has_told; }, 1s));
  firm.world.run_for(100ms);
  firm.world.machine(leader).lose_power();
  firm.world.machine("judge-3").lose_power();
  firm.world.run_for(3s);
  firm.world.network().inspector = nullptr;
  EXPECT_TRUE(firm.catch_up(1s));
  EXPECT_EQ(firm.skipped(from), 0);
}

}  // namespace
}  // namespace comove::sim
