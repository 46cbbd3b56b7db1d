#include <gmock/gmock.h>

#include "cluster/layout.hpp"
#include "monitoring/outlook.hpp"
#include "monitoring/prometheus_metrics.hpp"
#include "monitoring/status_text.hpp"
#include "node/reception.hpp"
#include "sim/world/ailments.hpp"
#include "sim/world/world.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

wire::LineReport slow_line() {
  wire::LineReport line;
  line.set_name("nyse");
  line.set_lag_ms(12'500);
  line.set_late_quotes(390);
  line.set_silent(true);
  return line;
}

/// Ready at version 100, except that judges are at 97. The first gateway leads.
class FakeNode : public Role {
 public:
  FakeNode(Env& env, const Cluster& cluster, const NodeSpec& spec)
      : spec_(spec), reception_(env, cluster, spec, *this) {}

  void accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) override {}

  void describe(wire::NodeStatus& status) const override {
    status.set_state("ready");
    status.set_ready(true);
    status.set_leader(spec_.name == "gateway-1");
    status.set_version(spec_.role == RoleKind::kJudge ? 97 : 100);
    if (status.leader()) *status.add_lines() = slow_line();
    status.set_detail("a\x1b[2J\nb");
  }

 private:
  const NodeSpec& spec_;
  Reception reception_;
};

class Status : public testing::Test {
 protected:
  void SetUp() override {
    const Machine machine{"unused", 2};
    lay_out(cluster, {&machine, 1}, {.searchers = 600});
    for (NodeSpec& node : cluster.nodes) {
      node.address.host = node.name;
      world.machine(node.name).boot(
          [&](Env& env) { return std::make_shared<FakeNode>(env, cluster, node); });
    }
  }

  std::vector<NodeReport> survey(const Cluster& as) {
    world.machine("operator").boot([&](Env& env) {
      return std::make_shared<Survey>(env, as, 1s, [&](auto all) { reports = std::move(all); });
    });
    EXPECT_TRUE(world.run_until([&] { return !reports.empty(); }, 2s));
    return reports;
  }

  Cluster cluster{.id = "test", .settings = wire::default_settings()};
  std::vector<NodeReport> reports;
  sim::World world{1};
};

TEST_F(Status, OneSilentSearcherStandsOutAmongSixHundred) {
  world.network().cut("searcher-77", "operator");
  const std::string table = status_table(survey(cluster), false);
  EXPECT_THAT(table, ContainsRegex("searcher-77 [^\n]* silent"));
  EXPECT_THAT(table, ContainsRegex("599 searchers +ready"));
  EXPECT_THAT(table, ContainsRegex("judge-1 [^\n]* 97 +3 s"));
  EXPECT_THAT(table, HasSubstr("can take quotes"));
  EXPECT_THAT(table, Not(HasSubstr("\x1b")));
  EXPECT_LT(std::ranges::count(table, '\n'), 20);
  EXPECT_EQ(std::ranges::count(status_json(reports), '\n'), cluster.nodes.size());
}

TEST_F(Status, EachLineHasItsLagAndLateQuotes) {
  EXPECT_THAT(status_table(survey(cluster), false), ContainsRegex("nyse +12.500 s +390 +silent"));
  EXPECT_THAT(
      status_json(reports),
      HasSubstr(
          R"("lines":[{"name":"nyse","lag_ms":12500,"late_quotes":390,"clock_error_ms":0,"silent":true}])"));
}

TEST_F(Status, AMachineThatStallsIsNamedWhileItDoes) {
  sim::afflict(world, sim::Ailment::kStalls, {"judge-1"}, 10s);
  world.run_for(10s);
  EXPECT_THAT(outlook_text(cluster, survey(cluster), "F"),
              ContainsRegex("^SLOW: judge-1 on judge-1 stands still 2.% of the time.\nIt would"));
  EXPECT_THAT(status_json(reports), ContainsRegex(R"("judge-1"[^}]*"slow":\["stalls"\])"));
  world.run_for(10s);
  reports.clear();
  EXPECT_THAT(outlook_text(cluster, survey(cluster), "F"), Not(HasSubstr("SLOW")));
}

TEST_F(Status, EachCauseHasItsFigureAndALongListIsCutShort) {
  survey(cluster);
  reports[0].status.mutable_vitals()->set_sync_s(0.3F);
  reports[0].status.mutable_vitals()->set_loss(0.05F);
  reports[1].status.set_clock_offset_s(-2);
  EXPECT_THAT(outlook_text(cluster, reports, "F"),
              testing::StartsWith(
                  "SLOW: gateway-1 on gateway-1 takes 300 ms to sync its disk, and "
                  "loses a packet on 5% of round trips.\nCLOCK: gateway-2 on gateway-2 is 2.0 s "
                  "behind the other gateways.\n"));
  for (std::size_t i = 0; i < 10; ++i) reports[i].status.mutable_vitals()->set_absences(3);
  EXPECT_THAT(outlook_text(cluster, reports, "F"),
              HasSubstr("was cut off 3 times in a minute.\n`--json` shows 3 more.\n"));
}

TEST_F(Status, WithoutALeaderNoQuotesCanBeTaken) {
  world.machine("gateway-1").lose_power();
  EXPECT_FALSE(can_take_quotes(survey(cluster)));
  EXPECT_THAT(status_json(reports), HasSubstr(R"("pid":null)"));
}

TEST_F(Status, WithoutAJudgeThereAreNoResults) {
  world.machine("judge-1").lose_power();
  world.machine("judge-2").lose_power();
  EXPECT_THAT(lacking_roles(cluster, survey(cluster)), testing::ElementsAre("a judge"));
  EXPECT_THAT(outlook_text(cluster, reports, "F"), HasSubstr("NO RESULTS: it lacks a judge"));
}

TEST_F(Status, EachWaitOfTheLogHasItsRemedy) {
  world.machine("gateway-3").lose_power();
  EXPECT_THAT(outlook_text(cluster, survey(cluster), "F"),
              HasSubstr("Without gateway-3, a restart of any of gateway-1, gateway-2 would stop"));
  reports[0].status.set_ready(false);
  reports[0].status.set_state("no quorum");
  EXPECT_THAT(outlook_text(cluster, reports, "F"),
              HasSubstr("comove gateways replace gateway-3 NEW_HOST --gone --cluster F"));
  reports[1].answered = false;
  EXPECT_THAT(outlook_text(cluster, reports, "F"),
              testing::AllOf(HasSubstr("start gateway-2, gateway-3"), Not(HasSubstr("--gone")),
                             HasSubstr("comove gateways found --cluster F")));
}

TEST_F(Status, AFullDiskAmongTheLastMajorityIsPartOfTheRemedy) {
  world.machine("gateway-3").lose_power();
  survey(cluster);
  for (const int rank : {0, 1}) reports[rank].status.set_ready(false);
  reports[0].status.set_state("no quorum");
  EXPECT_THAT(outlook_text(cluster, reports, "F"), Not(HasSubstr("disk")));
  reports[1].status.set_state("disk error");
  EXPECT_THAT(outlook_text(cluster, reports, "F"), HasSubstr("disk error that gateway-2 shows"));
}

TEST_F(Status, AGatewayWhoseCertificateFailsIsNotTakenForStopped) {
  world.machine("gateway-1").lose_power();
  survey(cluster);
  reports[0].status.set_detail("certificate verify failed (SSL routines)");
  for (const int rank : {1, 2}) reports[rank].status.set_ready(false);
  reports[1].status.set_state("no quorum");
  EXPECT_THAT(outlook_text(cluster, reports, "F"),
              testing::AllOf(HasSubstr("certificate of gateway-1"), Not(HasSubstr("--gone")),
                             Not(HasSubstr("you start"))));
  EXPECT_THAT(status_table(reports, false), HasSubstr("CANNOT be seen to take quotes"));
}

TEST_F(Status, NewGatewaysWithoutSeatsAreNotTakenForThoseThatTheLogWaitsFor) {
  survey(cluster);
  reports[0].status.set_ready(false);
  reports[0].status.set_state("no quorum");
  reports[2].status.set_state("no seat");
  EXPECT_THAT(outlook_text(cluster, reports, "F"), HasSubstr("no seat for gateway-3. `comove"));
  reports[1].status.set_state("no seat");
  EXPECT_THAT(outlook_text(cluster, reports, "F"), HasSubstr("comove gateways found --cluster F"));
}

TEST_F(Status, TwoGatewaysThatDoNotHearEachOtherDoNotSurviveTheThird) {
  ASSERT_THAT(outlook_text(cluster, survey(cluster), "F"), HasSubstr("It would survive"));
  reports[1].status.add_unheard("gateway-3");
  EXPECT_THAT(outlook_text(cluster, reports, "F"),
              testing::AllOf(HasSubstr("It would NOT survive the loss of gateway-1,"),
                             Not(HasSubstr("It would survive"))));
}

TEST_F(Status, AGatewayThatIsNotHeardMakesARestartUnsafeThoughItAnswers) {
  survey(cluster);
  reports[2].status.set_ready(false);
  EXPECT_THAT(outlook_text(cluster, reports, "F"), Not(HasSubstr("restart")));
  for (const int rank : {0, 1}) reports[rank].status.add_unheard("gateway-3");
  EXPECT_THAT(outlook_text(cluster, reports, "F"),
              HasSubstr("Without gateway-3, a restart of any of gateway-1, gateway-2 would stop"));
}

/// Two more gateways, in a zone of their own, are listed and do not answer.
class StatusOfFive : public Status {
 protected:
  void SetUp() override {
    Status::SetUp();
    five = cluster;
    for (const char* name : {"gateway-5", "gateway-4"}) {
      five.nodes.insert(five.nodes.begin() + 3,
                        {.name = name, .address = {name, 1}, .zone = "west"});
    }
    survey(five);
  }

  std::string outlook() const { return outlook_text(five, reports, "F"); }

  Cluster five;
};

TEST_F(StatusOfFive, ARestartIsSafeOnlyForThoseThatSaySo) {
  EXPECT_THAT(outlook(), HasSubstr("a restart of any of gateway-1, gateway-2, gateway-3 would"));
  const auto excuse = [this](int rank) {
    for (const char* name : {"gateway-4", "gateway-5"}) reports[rank].status.add_excused(name);
  };
  excuse(0);
  excuse(2);
  EXPECT_THAT(outlook(), HasSubstr("gateway-4 and gateway-5, a restart of any of gateway-2 would"));
  excuse(1);
  EXPECT_THAT(outlook(), Not(HasSubstr("restart")));
}

TEST_F(StatusOfFive, ThoseThatHaveYetToGetASeatAreNotMissed) {
  for (const char* name : {"gateway-1", "gateway-2", "gateway-3"}) {
    reports[0].status.add_voters(name);
  }
  EXPECT_THAT(outlook(), testing::AllOf(HasSubstr("It would survive the loss of any one"),
                                        Not(HasSubstr("restart"))));
}

TEST_F(Status, AnotherClustersFileIsRefused) {
  Cluster other = cluster;
  other.id = "other";
  EXPECT_EQ(survey(other).front().status.state(), "refused");
}

TEST(PrometheusMetrics, ALineHasSeriesForAsLongAsItIsReported) {
  PrometheusMetrics metrics({.name = "g", .role = RoleKind::kGateway});
  wire::NodeStatus status;
  *status.add_lines() = slow_line();
  metrics.scrape(status);
  const std::string text = metrics.scrape(status);
  EXPECT_THAT(text, ContainsRegex("comove_line_lag_seconds[^\n]*nyse[^\n]* 12.5\n"));
  EXPECT_THAT(text, ContainsRegex("comove_line_late_quotes_total[^\n]*nyse[^\n]* 390\n"));
  EXPECT_THAT(text, ContainsRegex("comove_line_silent[^\n]*nyse[^\n]* 1\n"));
  EXPECT_THAT(metrics.scrape({}), Not(HasSubstr("comove_line_")));
}

TEST(PrometheusMetrics, EachPeerAndEachCauseOfSlownessHasSeries) {
  PrometheusMetrics metrics({.name = "g", .role = RoleKind::kGateway});
  wire::NodeStatus status;
  status.mutable_vitals()->set_still(0.25);
  for (const char* name : {"h", "i"}) status.add_peers()->set_name(name);
  status.mutable_peers(1)->set_loss(0.5);
  const std::string text = metrics.scrape(status);
  EXPECT_THAT(text, ContainsRegex("comove_still_ratio[^\n]* 0.25\n"));
  EXPECT_THAT(text, ContainsRegex("comove_slow[^\n]*stalls[^\n]* 1\n"));
  EXPECT_THAT(text, ContainsRegex("comove_slow[^\n]*disk[^\n]* 0\n"));
  EXPECT_THAT(text, ContainsRegex("comove_peer_loss_ratio[^\n]*peer=\"h\"[^\n]* 0\n"));
  EXPECT_THAT(text, ContainsRegex("comove_peer_loss_ratio[^\n]*peer=\"i\"[^\n]* 0.5\n"));
}

TEST(PrometheusMetrics, ExportsCountersGaugesAndStages) {
  PrometheusMetrics metrics({.name = "judge-1", .role = RoleKind::kJudge});
  metrics.add("results", 2);
  metrics.add("results", 3);
  metrics.set("edges", 9);
  metrics.time("choose", 3ms);
  const std::string text = metrics.scrape({});
  EXPECT_THAT(text, HasSubstr("comove_results_total{node=\"judge-1\",role=\"judge\"} 5\n"));
  EXPECT_THAT(text, HasSubstr("comove_edges{node=\"judge-1\",role=\"judge\"} 9\n"));
  EXPECT_THAT(text, HasSubstr("comove_ready{node=\"judge-1\",role=\"judge\"} 0\n"));
  EXPECT_THAT(text, HasSubstr("stage=\"choose\",le=\"0.002\"} 0\n"));
  EXPECT_THAT(text, HasSubstr("stage=\"choose\",le=\"0.005\"} 1\n"));
}

TEST(Screens, GetWhatTheBestPublisherGives) {
  const NodeSpec gateway{.role = RoleKind::kGateway};
  const NodeSpec publisher{.role = RoleKind::kPublisher};
  std::vector<NodeReport> reports{{&gateway, true}, {&publisher, true}, {&publisher, true}};
  EXPECT_EQ(screens_in(reports), Screens::kIdle);
  reports[0].status.set_is_fed(true);
  EXPECT_EQ(screens_in(reports), Screens::kStale);
  reports[0].status.set_is_fed(false);
  reports[1].status.set_is_cut_off(true);
  EXPECT_EQ(screens_in(reports), Screens::kIdle);
  reports[2].answered = false;
  EXPECT_EQ(screens_in(reports), Screens::kCutOff);
  reports[2].answered = true;
  reports[2].status.set_ready(true);
  EXPECT_EQ(screens_in(reports), Screens::kResults);
}

}  // namespace
}  // namespace comove
