#include "sim/gateway/rig.hpp"
#include "wire/folded.hpp"
#include "wire/result.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A judge that proposes by hand, a reader of release 0.3.0, and a cluster with 60 sealed versions.
/// Versions are counted from the first of them, and a result reads "3", "3 pending" or "3 missing".
class GroupsFirst : public testing::Test {
 protected:
  GroupsFirst() {
    rig.produce("a", {});
    rig.world.run_for(62s);
    judge = follow("judge", seen);
    rig.world.machine("old").boot([this](Env& env) { return follow_whole(env); });
    rig.world.run_for(500ms);
  }
  ~GroupsFirst() override {
    for (const char* host : {"judge", "old", "late"}) rig.world.machine(host).kill();
  }

  LogFollower* follow(const std::string& host, std::vector<std::string>& into) {
    LogFollower* follower = nullptr;
    rig.world.machine(host).boot([&](Env& env) {
      const auto on_graph = [this, &into](const wire::GraphReport& report) {
        into.push_back(fmt::format("{} has {}", report.version() - origin,
                                   report.missing() ? "none" : std::to_string(report.edges())));
      };
      const auto on_result = [this, &into](const wire::Result& result) {
        into.push_back(describe(result));
      };
      auto made = std::make_shared<LogFollower>(
          env, rig.cluster, host,
          LogFollower::Handlers{.on_result = on_result, .on_graph = on_graph});
      follower = made.get();
      return made;
    });
    return follower;
  }

  std::shared_ptr<Dialer> follow_whole(Env& env) {
    const auto on_open = [this] {
      wire::Message message;
      message.mutable_archive()->mutable_follow()->set_results(1);
      old_reader->send(message);
    };
    const auto on_message = [this](wire::Message& message) {
      if (message.archive().has_result()) whole.push_back(describe(message.archive().result()));
    };
    auto made = std::make_shared<Dialer>(env, std::vector<Address>{{"g1", 1}},
                                         rig.cluster.hello("old", wire::Hello::READ),
                                         Dialer::Handlers{on_open, on_message});
    old_reader = made.get();
    return made;
  }

  std::string describe(wire::Result result) const {
    EXPECT_TRUE(wire::unfold(result));
    EXPECT_EQ(result.groups(0).members(0), std::to_string(result.version()));
    EXPECT_EQ(result.edges() != 0, wire::is_whole(result));
    return fmt::format("{}{}{}", result.version() - origin,
                       result.graph_pending() ? " pending" : "",
                       result.graph_missing() ? " missing" : "");
  }

  void choose(int version, bool pending = true) {
    wire::Result result;
    result.set_view("default");
    result.set_version(origin + version);
    result.set_follows(version == 1 ? 0 : origin + version - 1);
    result.set_graph_pending(pending);
    result.set_edges(pending ? 0 : 1);
    result.add_groups()->add_members(std::to_string(result.version()));
    judge->propose(result);
    rig.world.run_for(100ms);
  }

  void report(int version, std::uint64_t edges) {
    wire::GraphReport report;
    report.set_view("default");
    report.set_version(origin + version);
    report.set_edges(edges);
    judge->propose(report);
    rig.world.run_for(100ms);
  }

  void restart_gateways() {
    rig.world.run_for(3s);
    for (const NodeSpec& spec : rig.cluster.nodes) {
      rig.world.machine(spec.name).kill();
      rig.world.machine(spec.name).reboot();
    }
    rig.world.run_for(5s);
  }

  /// All results, or with `newest_at`, the newest up to that version.
  std::vector<std::string> ask(Archive::Results kind, std::optional<int> newest_at = {}) {
    Archive archive(rig.world.machine("reader"), rig.cluster, "asker", Archive::kPatience, kind);
    const auto found = rig.query<wire::Result>([&](Archive&, auto each, auto done) {
      return newest_at
                 ? archive.newest_result("default", to_version(origin + *newest_at), each, done)
                 : archive.results("default", {}, Version::max(), each, done);
    });
    std::vector<std::string> texts;
    for (const wire::Result& result : found.value()) texts.push_back(describe(result));
    return texts;
  }

  using enum Archive::Results;
  Rig rig{11};
  const std::int64_t origin =
      count(std::chrono::floor<std::chrono::seconds>(rig.world.true_time()));
  LogFollower* judge = nullptr;
  Dialer* old_reader = nullptr;
  std::vector<std::string> seen;
  std::vector<std::string> whole;
};

TEST_F(GroupsFirst, TheFirstReportMakesAResultWhole) {
  choose(1);
  choose(2);
  EXPECT_THAT(whole, IsEmpty());
  EXPECT_THAT(ask(kWhole), IsEmpty());
  report(1, 10);
  report(1, 11);
  EXPECT_THAT(seen, ElementsAre("1 pending", "2 pending", "1 has 10"));
  EXPECT_THAT(whole, ElementsAre("1"));
  EXPECT_THAT(ask(kWhole), ElementsAre("1"));
  EXPECT_THAT(ask(kWhole, 2), ElementsAre("1"));
  EXPECT_THAT(ask(kGroupsFirst), ElementsAre("1", "2 pending"));
  EXPECT_THAT(ask(kGroupsFirst, 9), ElementsAre("2 pending"));
}

TEST_F(GroupsFirst, AFollowerThatAsksForNoGraphsGetsWholeResults) {
  std::vector<std::string> plain;
  rig.world.machine("late").boot([&](Env& env) {
    const auto take = [&](const wire::Result& result) { plain.push_back(describe(result)); };
    return std::make_shared<LogFollower>(env, rig.cluster, "late",
                                         LogFollower::Handlers{.on_result = take}, 8);
  });
  for (const int version : {1, 2, 3, 4}) choose(version);
  for (const int version : {1, 3}) report(version, 10);
  EXPECT_THAT(plain, ElementsAre("1", "3"));
}

TEST_F(GroupsFirst, AReportWaitsForItsResult) {
  report(1, 10);
  EXPECT_THAT(seen, IsEmpty());
  choose(1);
  EXPECT_THAT(seen, ElementsAre("1 pending", "1 has 10"));
}

TEST_F(GroupsFirst, ALaterWholeVersionEndsTheWaitForEarlierGraphs) {
  choose(1, false);
  for (const int version : {2, 3, 4, 5}) choose(version);
  report(4, 40);
  report(3, 30);
  choose(6, false);
  EXPECT_THAT(std::span(seen).subspan(5),
              ElementsAre("2 has none", "3 has none", "4 has 40", "5 has none", "6"));
  EXPECT_THAT(whole, ElementsAre("1", "4", "6"));
  EXPECT_THAT(ask(kWhole), ElementsAre("1", "4", "6"));
  EXPECT_THAT(ask(kWhole, 3), ElementsAre("1"));
  EXPECT_THAT(ask(kGroupsFirst, 3), ElementsAre("3 missing"));
  EXPECT_THAT(ask(kGroupsFirst), ElementsAre("1", "2 missing", "3 missing", "4", "5 missing", "6"));
}

TEST_F(GroupsFirst, AGatewayThatIsBehindDoesNotCallAWholeResultPending) {
  choose(1);
  const std::string behind = rig.leader() == "g2" ? "g3" : "g2";
  for (const auto& [name, node] : rig.gateways) {
    if (name == behind) continue;
    rig.world.network().cut(name, behind);
    rig.world.network().cut(name, "reader");
  }
  report(1, 10);
  ASSERT_THAT(seen, ElementsAre("1 pending", "1 has 10"));
  rig.world.after(1s, [this] { rig.world.network().heal(); });
  EXPECT_THAT(ask(kGroupsFirst, 1), ElementsAre("1"));
}

TEST_F(GroupsFirst, OnlySoManyResultsWait) {
  for (int version = 1; std::cmp_less_equal(version, wire::kMaxPendingGraphs + 2); ++version) {
    choose(version);
  }
  const std::vector<std::string> all = ask(kGroupsFirst);
  ASSERT_EQ(all.size(), wire::kMaxPendingGraphs + 2);
  EXPECT_THAT(std::span(all).first(3), ElementsAre("1 missing", "2 missing", "3 pending"));
  EXPECT_THAT(ask(kWhole, 50), IsEmpty());
}

TEST_F(GroupsFirst, TheLargestResultIsTakenAndOutlivesARestart) {
  wire::Result result;
  result.set_view("default");
  result.set_version(origin + 1);
  result.set_edges(1);
  result.add_groups()->add_members(std::to_string(result.version()));
  result.set_notice(std::string(wire::kMaxResultBytes - 1000, 'x'));
  judge->propose(result);
  restart_gateways();
  EXPECT_THAT(ask(kWhole), ElementsAre("1"));
}

TEST_F(GroupsFirst, EarlyResultsOutliveARestartOfAllGateways) {
  choose(1);
  choose(2);
  restart_gateways();
  std::vector<std::string> late;
  follow("late", late);
  report(1, 10);
  EXPECT_THAT(late, ElementsAre("1 pending", "2 pending", "1 has 10"));
  EXPECT_THAT(ask(kWhole), ElementsAre("1"));
}

TEST_F(GroupsFirst, AFollowerThatWasCutOffFetchesTheGraphsThatItMissed) {
  std::vector<std::string> late;
  follow("late", late);
  for (const int version : {1, 2, 3}) choose(version);
  rig.world.network().isolate("late");
  for (const int version : {1, 2, 3}) report(version, version);
  restart_gateways();
  rig.world.network().heal();
  rig.world.run_for(5s);
  EXPECT_THAT(late,
              ElementsAre("1 pending", "2 pending", "3 pending", "1 has 1", "2 has 2", "3 has 3"));
}

TEST_F(GroupsFirst, AWholeResultDoesNotOvertakeAGraphThatMustBeFetched) {
  std::vector<std::string> late;
  follow("late", late);
  choose(1);
  rig.world.network().isolate("late");
  report(1, 10);
  choose(2, false);
  restart_gateways();
  rig.world.network().heal();
  rig.world.run_for(5s);
  EXPECT_THAT(late, ElementsAre("1 pending", "1 has 10", "2"));
}

TEST_F(GroupsFirst, RemovingAViewEndsItsWaitsAndClosesItsVersionsForGood) {
  choose(1);
  Dialer operator_link(rig.world.machine("judge"), {{rig.leader(), 1}},
                       rig.cluster.hello("test", wire::Hello::PROPOSE), {});
  const auto rename_view = [&](const std::string& name) {
    wire::Message proposal;
    *proposal.mutable_archive()->mutable_settings() = rig.cluster.settings;
    proposal.mutable_archive()->mutable_settings()->mutable_views(0)->set_name(name);
    rig.world.run_for(50ms);
    operator_link.send(proposal);
    rig.world.run_for(50ms);
  };
  rename_view("other");
  const Version sealed = std::chrono::floor<std::chrono::seconds>(rig.world.true_time());
  ASSERT_EQ(judge->endings().size(), 1);
  EXPECT_EQ(judge->endings()[0].follows(), origin + 1);
  EXPECT_EQ(judge->endings()[0].version(), count(sealed) + 1);
  rename_view("default");
  EXPECT_THAT(judge->endings(), IsEmpty());
  EXPECT_EQ(judge->closed_until("default"), sealed);
  choose(2);
  EXPECT_THAT(seen, ElementsAre("1 pending", "1 has none"));
}

TEST_F(GroupsFirst, AReportReachesALeaderThatItsJudgeCannot) {
  choose(1);
  rig.world.network().cut("judge", rig.leader());
  report(1, 10);
  rig.world.run_for(500ms);
  EXPECT_THAT(seen, ElementsAre("1 pending", "1 has 10"));
}

}  // namespace
}  // namespace comove
