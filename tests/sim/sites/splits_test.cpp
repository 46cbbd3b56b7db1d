// A split that is confirmed counts, whichever gateway fails and whichever log is restored.
#include "client/split_sender.hpp"
#include "market/stepper.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

class SiteSplits : public testing::TestWithParam<int> {
 protected:
  void quote(UnixNanos time, std::int64_t price, const std::string& log = "east") {
    Machine& machine = sites.world.machine("producer");
    machine.boot([&](Env& env) {
      auto client = std::make_shared<FeedClient>(
          env, sites.cluster.at_site(log),
          FeedOptions{.line = log.empty() ? "home" : log, .history = true}, FeedClient::Handlers{});
      const Price both{price * Price::kOne};
      const Quote one{time, client->symbol("A"), both, both};
      client->send({&one, 1});
      client->end();
      return client;
    });
    sites.world.run_for(12s);
    machine.kill();
  }

  /// Kills the site's leader at a moment that the seed chooses, from before it hears to after.
  void announce() {
    Machine& machine = sites.world.machine("announcer");
    bool is_confirmed = false;
    machine.boot([&](Env& env) {
      const std::vector splits{to_wire(parse_split("A", start + 1s, "4:1"))};
      return std::make_shared<SplitSender>(env, sites.cluster.at_site("east"), splits,
                                           [&] { is_confirmed = true; });
    });
    sites.world.run_for(GetParam() * 500us);
    sites.world.machine(sites.leader("east")).kill();
    sites.world.run_for(5s);
    machine.kill();
    ASSERT_TRUE(is_confirmed);
  }

  /// As `comove split`. With `stated_ns`, as the requests of one that have been held up.
  void state(std::string_view ratio, std::int64_t stated_ns = 0) {
    wire::Split split = to_wire(parse_split("A", start + 1s, ratio));
    split.set_replaces(true);
    for (const char* log : logs) {
      if (stated_ns != 0) split.set_stated_ns(stated_ns);
      Machine& machine = sites.world.machine("operator");
      std::weak_ptr<SplitSender> sender;
      machine.boot([&](Env& env) {
        auto made = std::make_shared<SplitSender>(env, sites.cluster.at_site(log),
                                                  std::vector{split}, [] {});
        sender = made;
        return made;
      });
      sites.world.run_for(1s);
      if (*log == 0) split.set_stated_ns(sender.lock()->receipts().at(0).stated_ns());
      machine.kill();
    }
  }

  /// The check: all the moves that the main log has sealed, which its records must give again.
  std::vector<std::int32_t> moves() {
    std::vector<std::int32_t> found;
    LogStepper stepper;
    for (const wire::Record& record : sites.read_log("")) {
      const wire::Step step = stepper.apply(record).value_or(wire::Step{});
      for (const auto* column : {&step.returns(), &step.unslotted_returns()}) {
        std::ranges::copy_if(*column, std::back_inserter(found), std::identity{});
      }
    }
    return found;
  }

  SiteWorld sites{static_cast<std::uint64_t>(GetParam())};
  std::vector<const char*> logs{"", "east"};  ///< In the cluster file of `comove split`.
  Version start = sites.now() - 1h;
};

TEST_P(SiteSplits, OutlastALeaderAndARestoreOfTheMainLog) {
  quote(start, 400);
  const SiteWorld::Backup backup = sites.back_up("");
  announce();
  quote(start + 1s, 101);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(100, 101)));
  sites.restore("", backup);
  sites.world.run_for(15s);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(100, 101)));
}

class UnannouncedSplit : public SiteSplits {};

TEST_P(UnannouncedSplit, IsAMoveThatTheCheckSees) {
  quote(start, 400);
  quote(start + 1s, 101);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(400, 101)));
}

using SplitOfTwoLogs = SiteSplits;

TEST_P(SplitOfTwoLogs, ItsCorrectionOutlastsARestoreOfTheMainLog) {
  quote(start, 400);
  state("2:1");
  const SiteWorld::Backup backup = sites.back_up("");
  state("4:1");
  quote(start + 1s, 101);
  sites.restore("", backup);
  sites.world.run_for(15s);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(100, 101)));
}

TEST_P(SplitOfTwoLogs, ARequestThatWasHeldUpUndoesNoLaterOneInEitherLog) {
  quote(start, 400);
  const SiteWorld::Backup backup = sites.back_up("");
  state("4:1");
  state("1:4", kBeforeAnyStamp);
  quote(start + 1s, 101);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(100, 101)));
  sites.restore("", backup);
  sites.world.run_for(15s);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(100, 101)));
}

TEST_P(SplitOfTwoLogs, ACorrectionThatTheSiteMissedIsNotUndoneByIt) {
  quote(start, 400);
  state("2:1");
  sites.world.network().inspector = [](const auto& from, const auto& to, wire::Message& message) {
    // To hold up the main log's copy would hold up its receipts too.
    if (message.feed().has_split() && from != "operator") message.Clear();
    return !message.feed().has_split() || !to.starts_with("east");
  };
  state("4:1");
  quote(start + 1s, 101);
  for (const wire::Record& record : sites.read_log("east")) ASSERT_NE(record.split().shares(), 4);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(100, 101)));
}

TEST_P(SplitOfTwoLogs, OneFromBeforeTheSiteRanOutlastsARestoreOfTheMainLog) {
  const SiteWorld::Backup backup = sites.back_up("");
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  logs = {""};
  state("4:1");
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
  quote(start, 400);
  quote(start + 1s, 101);
  sites.restore("", backup);
  sites.world.run_for(15s);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(100, 101)));
}

TEST_P(SplitOfTwoLogs, SoDoesOneThatIsGivenWithAFileThatLacksTheSite) {
  quote(start, 400);
  state("1:1");
  const SiteWorld::Backup backup = sites.back_up("");
  logs = {""};
  state("4:1");
  quote(start + 1s, 101);
  sites.restore("", backup);
  sites.world.run_for(15s);
  EXPECT_THAT(moves(), testing::ElementsAre(step_return(100, 101)));
}

TEST_P(SplitOfTwoLogs, OneThatComesTooLateForTheMainLogNamesTheSitesLine) {
  quote(start, 400);
  quote(start + 1s, 101, "");
  announce();
  quote(start + 2s, 102);
  EXPECT_THAT(missing(sites.steps().at(start + 3s)), testing::Contains("east"));
}

TEST_P(SplitOfTwoLogs, OneThatBothHaveNamesNoLine) {
  quote(start, 400);
  state("4:1");
  quote(start + 1s, 101, "");
  quote(start + 2s, 102);
  EXPECT_THAT(missing(sites.steps().at(start + 3s)), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SplitOfTwoLogs, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, SiteSplits, testing::Range(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, UnannouncedSplit, testing::Values(1));

}  // namespace
}  // namespace comove::sim
