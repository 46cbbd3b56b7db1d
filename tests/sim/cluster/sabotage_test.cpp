#include <gmock/gmock.h>

#include "market/quote_codec.hpp"
#include "sim/cluster/harness.hpp"
#include "sim/cluster/promises.hpp"
#include "sim/cluster/scenario.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

void replace_in(auto& streams, const std::string& text, const std::string& replacement) {
  for (auto& [name, stream] : streams) {
    for (Sighting& sighting : stream.messages) {
      const std::size_t at = sighting.text.find(text);
      if (at != std::string::npos) sighting.text.replace(at, text.size(), replacement);
    }
  }
}

/// Breaks each promise on purpose, to show that its checker can fail.
class Sabotage : public testing::Test {
 protected:
  explicit Sabotage(Plan plan = {}) : scenario(3, std::move(plan)) {}

  using Edit = std::function<bool(const std::string& to, wire::Message&)>;

  /// `edit` sees every message from now on.
  void intercept(const Edit& edit) {
    scenario.world.network().inspector = [edit](auto&, const std::string& to, auto& message) {
      return edit(to, message);
    };
  }

  /// `edit` sees every result on its way to a host whose name starts with `prefix`.
  void edit_results(const std::string& prefix, const std::function<void(wire::Result&)>& edit) {
    intercept([=](const std::string& to, wire::Message& message) {
      if (!to.starts_with(prefix) || !message.has_archive()) return true;
      wire::ArchiveMessage& archive = *message.mutable_archive();
      if (archive.has_result()) edit(*archive.mutable_result());
      if (archive.has_page())
        std::ranges::for_each(*archive.mutable_page()->mutable_results(), edit);
      return true;
    });
  }

  /// Hosts whose names start with one of `prefixes` get steps with a wrong return.
  void change_returns_for(const std::vector<std::string>& prefixes) {
    intercept([=](const std::string& to, wire::Message& message) {
      const auto matches = [&](const std::string& prefix) { return to.starts_with(prefix); };
      if (!std::ranges::any_of(prefixes, matches) || !message.has_archive()) return true;
      wire::ArchiveMessage& archive = *message.mutable_archive();
      if (archive.has_step()) archive.mutable_step()->set_returns(0, 0);
      if (archive.has_ahead()) archive.mutable_ahead()->set_returns(0, 0);
      return true;
    });
  }

  void on_all(RoleKind role, Fault fault, Duration duration) {
    for (const NodeSpec* spec : scenario.deployment.cluster().with_role(role)) {
      scenario.faults.inject(fault, spec->name, duration);
    }
  }

  void expect_breach(const std::string& promise) {
    scenario.world.run_for(8s);
    ASSERT_TRUE(scenario.read_back());
    EXPECT_THAT(find_breaches(scenario.history), Contains(StartsWith(promise)));
  }

  void SetUp() override { scenario.world.run_for(15s); }

  Scenario scenario;
};

TEST_F(Sabotage, DisksThatSkipTheSync) {
  for (const NodeSpec* spec : scenario.deployment.cluster().with_role(RoleKind::kGateway)) {
    scenario.world.machine(spec->name).sim_disk().faults.syncs_lie = true;
  }
  scenario.world.run_for(2s);
  on_all(RoleKind::kGateway, Fault::kPowerLoss, 100ms);
  scenario.world.run_for(50ms);
  // A checkpoint that outlasts its entries would show the loss, and stop the log.
  for (const NodeSpec* spec : scenario.deployment.cluster().with_role(RoleKind::kGateway)) {
    Disk& disk = scenario.world.machine(spec->name).sim_disk();
    if (std::ranges::count(disk.list(), "checkpoint") > 0) disk.remove("checkpoint");
  }
  for (const auto& [id, run] : scenario.history.runs) {
    scenario.faults.inject(Fault::kKill, fmt::format("producer-{}", id), 100ms);
  }
  expect_breach("durable");
}

TEST_F(Sabotage, AFarmWithOtherReturns) {
  change_returns_for({"correlator", "judge"});
  expect_breach("replayable");
}

// The next two are not enough to break a promise: a judge joins only stripes of its own window.

TEST_F(Sabotage, OneCorrelatorWithOtherReturnsCostsNothing) {
  change_returns_for({"correlator-1"});
  const Version from = scenario.now();
  scenario.world.run_for(8s);
  EXPECT_LT(worst_latency(scenario.history.shown["screen-default"], from, scenario.now() - 1s), 1s);
  expect_promises(scenario);
}

TEST_F(Sabotage, AllCorrelatorsWithOtherReturnsCostOnlyTime) {
  change_returns_for({"correlator"});
  scenario.world.run_for(8s);
  expect_promises(scenario);
}

TEST_F(Sabotage, AnUncheckedClique) {
  edit_results("gateway", [](wire::Result& result) {
    if (result.groups_size() > 1)
      result.mutable_groups(0)->add_members(result.groups(1).members(0));
  });
  expect_breach("true");
}

TEST_F(Sabotage, ADroppedSkipNotice) {
  on_all(RoleKind::kJudge, Fault::kKill, 4s);
  scenario.world.run_for(6s);
  for (auto& [name, screen] : scenario.history.shown) {
    std::erase_if(screen.messages, [](const Sighting& sighting) {
      return sighting.text.find("skipped") != std::string::npos;
    });
  }
  expect_breach("ordered");
}

TEST_F(Sabotage, AGraphThatAScreenIsNeverToldOrIsToldWrongly) {
  scenario.world.run_for(4s);
  ASSERT_TRUE(scenario.read_back());
  const auto falsify = [&](const auto& change) {
    History history = scenario.history;
    std::vector<Sighting>& messages = history.shown["screen-groups-first"].messages;
    const auto graph = std::ranges::find_if(messages, [](const Sighting& sighting) {
      return sighting.text.starts_with(R"({"type":"graph")");
    });
    change(messages, graph);
    return find_breaches(history);
  };
  EXPECT_THAT(falsify([](auto& messages, auto graph) { messages.erase(graph); }),
              Contains(StartsWith("ordered: a screen was never told")));
  EXPECT_THAT(falsify([](auto& messages, auto graph) { messages.insert(graph, Sighting{*graph}); }),
              Contains(StartsWith("ordered: the graph of")));
  EXPECT_THAT(
      falsify([](auto&, auto graph) { graph->text.insert(graph->text.find("edges") + 7, "1"); }),
      Contains(StartsWith("one-answer: looking up the graph")));
}

TEST_F(Sabotage, AGraphThatIsGivenUpThoughItIsKept) {
  scenario.world.run_for(4s);
  ASSERT_TRUE(scenario.read_back());
  const auto give_up_first_graph = [](auto& streams) {
    for (auto& [name, stream] : streams) {
      for (Sighting& sighting : stream.messages) {
        if (!sighting.text.starts_with(R"({"type":"graph")")) continue;
        sighting.text.replace(sighting.text.find(R"("edges")"), std::string::npos,
                              R"("not_kept":true})");
        return;
      }
    }
  };
  const auto is_breach = ElementsAre(EndsWith("was called not kept, which is not so"));
  History history = scenario.history;
  give_up_first_graph(history.written);
  EXPECT_THAT(find_breaches(history), is_breach);
  history = scenario.history;
  give_up_first_graph(history.shown);
  EXPECT_THAT(find_breaches(history), is_breach);
}

TEST_F(Sabotage, AJudgeThatCallsFlowingLinesOverdue) {
  edit_results("gateway", [](wire::Result& result) {
    for (wire::LineReport& line : *result.mutable_lines()) line.set_overdue(true);
  });
  expect_breach("faithful");
}

TEST_F(Sabotage, ARecentResultThatPublishersNeverGet) {
  const std::int64_t lost =
      count(std::chrono::ceil<std::chrono::seconds>(scenario.world.true_time())) + 1;
  intercept([&](const std::string& to, wire::Message& message) {
    if (!to.starts_with("publisher") || !message.has_archive()) return true;
    if (message.archive().has_page()) message.mutable_archive()->mutable_page()->clear_results();
    if (message.archive().result().version() == lost) message.mutable_archive()->clear_result();
    return true;
  });
  scenario.world.run_for(4s);
  expect_breach("ordered");
}

TEST_F(Sabotage, PublishersWhoseTimeStandsBack) {
  intercept([](const std::string& to, wire::Message& message) {
    if (to.starts_with("publisher") && message.has_clock_probe()) {
      message.mutable_clock_probe()->set_wall_ns(message.clock_probe().wall_ns() - 5'000'000'000);
    }
    return true;
  });
  expect_breach("timely");
}

TEST_F(Sabotage, OldResultsPassedOffAsNew) {
  on_all(RoleKind::kJudge, Fault::kKill, 5s);
  scenario.world.run_for(3s);
  edit_results("publisher", [now = scenario.world.true_time()](wire::Result& result) {
    result.set_decided_at_ns(count(now));
  });
  on_all(RoleKind::kPublisher, Fault::kKill, 1ms);
  expect_breach("stale");
}

TEST_F(Sabotage, OnePublisherWithItsOwnGroups) {
  edit_results("publisher-1", [](wire::Result& result) { result.clear_groups(); });
  expect_breach("one-answer");
}

TEST_F(Sabotage, AJudgeThatHidesLateQuotes) {
  edit_results("gateway", [](wire::Result& result) { result.clear_lines(); });
  expect_breach("faithful");
}

TEST_F(Sabotage, AJudgeThatInventsLateQuotes) {
  edit_results("gateway", [](wire::Result& result) {
    for (wire::LineReport& line : *result.mutable_lines()) line.set_late_quotes(1000);
  });
  expect_breach("faithful");
}

TEST_F(Sabotage, PublishersThatHideLateQuotes) {
  edit_results("publisher", [](wire::Result& result) { result.clear_lines(); });
  expect_breach("faithful");
}

/// The judges are away for a while, and the skip is then given each reason that is not its own.
TEST_F(Sabotage, SkipsWithTheWrongReason) {
  on_all(RoleKind::kJudge, Fault::kKill, 4s);
  scenario.world.run_for(8s);
  ASSERT_TRUE(scenario.read_back());
  ASSERT_THAT(find_breaches(scenario.history), testing::IsEmpty());
  for (const std::string reason :
       {"no quotes", "view not in force", "slow reader", "not kept", "changed publisher"}) {
    History history = scenario.history;
    replace_in(history.shown, "pipeline behind", reason);
    EXPECT_THAT(find_breaches(history), Contains(StartsWith("ordered: a screen made up")))
        << reason;
    replace_in(history.written, "pipeline behind", reason);
    EXPECT_THAT(find_breaches(history), Contains(EndsWith("which is not so"))) << reason;
  }
}

TEST_F(Sabotage, AnOutageBlamedOnThePipeline) {
  for (const auto& [id, run] : scenario.history.runs) {
    scenario.faults.inject(Fault::kPause, fmt::format("producer-{}", id), 20s);
  }
  scenario.world.run_for(25s);
  replace_in(scenario.history.written, "no quotes", "pipeline behind");
  replace_in(scenario.history.shown, "no quotes", "pipeline behind");
  expect_breach("ordered");
}

/// A line that resumes from its cursor, and whose source falls silent after 16 s.
class RoughSabotage : public Sabotage {
 protected:
  RoughSabotage()
      : Sabotage({.lines = {{.opens = World::kStart,
                             .silences = {{World::kStart + 16s, World::kStart + 40s}},
                             .churns = true}}}) {}
};

TEST_F(RoughSabotage, GroupsThatOutliveTheirQuotes) {
  edit_results("gateway", [](wire::Result& result) { result.clear_no_quotes(); });
  expect_breach("stale");
}

void hide_overdue_lines(wire::Result& result) {
  for (wire::LineReport& line : *result.mutable_lines()) line.clear_overdue();
}

TEST_F(RoughSabotage, NoneBreaksNothing) {
  scenario.world.run_for(8s);
  expect_promises(scenario);
}

TEST_F(RoughSabotage, AJudgeThatHidesAPause) {
  edit_results("gateway", hide_overdue_lines);
  expect_breach("faithful");
}

TEST_F(RoughSabotage, PublishersThatHideAPause) {
  edit_results("publisher", hide_overdue_lines);
  expect_breach("faithful");
}

TEST_F(RoughSabotage, AForgottenCursor) {
  intercept([](const std::string& /*to*/, wire::Message& message) {
    if (message.feed().has_receipt()) message.mutable_feed()->mutable_receipt()->clear_cursor();
    return true;
  });
  scenario.faults.inject(Fault::kKill, "producer-0", 10ms);
  expect_breach("durable");
}

/// In trading time, the market is closed for 78 s but for one thin line, which has late quotes.
class NightSabotage : public Sabotage {
 protected:
  NightSabotage() : Sabotage(plan()) {}

  static Plan plan() {
    const RoughLine day{.opens = World::kStart,
                        .silences = {{World::kStart + 12s, World::kStart + 90s}}};
    const RoughLine thin{.opens = World::kStart, .disorder = 10s, .activity = 0.005};
    Plan plan{.lines = {day, day, thin}};
    plan.settings.set_trading_time(true);
    plan.settings.set_window(3);
    plan.settings.set_min_moves(2);
    return plan;
  }
};

TEST_F(NightSabotage, LateQuotesThatLingerBreakNothing) {
  scenario.world.run_for(90s);
  expect_promises(scenario);
  EXPECT_TRUE(std::ranges::any_of(scenario.history.logs.back().records, [](const auto& record) {
    return !record.seal().lingering().empty();
  }));
}

TEST_F(NightSabotage, LateQuotesThatLingerForGood) {
  std::uint64_t most = 0;
  edit_results("gateway", [&](wire::Result& result) {
    for (wire::LineReport& line : *result.mutable_lines()) {
      if (line.name() == "line-2") line.set_late_quotes(most = std::max(most, line.late_quotes()));
    }
  });
  scenario.world.run_for(90s);
  expect_breach("faithful");
}

/// Lossy twins, of which the slow one is ten seconds behind. The fast one has been away for a
/// while.
class TwinSabotage : public Sabotage {
 protected:
  TwinSabotage()
      : Sabotage({.lines = {{.opens = World::kStart,
                             .lossy_twins = {{.lag = 10s, .catches_up = World::kStart + 1h}}}}}) {
    scenario.history.sources.at("line-0").stride = 0;
  }

  void SetUp() override {
    Sabotage::SetUp();
    scenario.faults.inject(Fault::kKill, "producer-0", 2s);
    scenario.world.run_for(3s);
  }

  std::vector<std::string> breaches() {
    scenario.world.run_for(12s);
    EXPECT_TRUE(scenario.read_back());
    return find_breaches(scenario.history);
  }
};

TEST_F(TwinSabotage, NoneBreaksNothing) { EXPECT_THAT(breaches(), testing::IsEmpty()); }

TEST_F(TwinSabotage, AReceiptThatCoversAQuoteWhichWasPassedOver) {
  const auto drop_first = [](wire::QuoteColumns& columns) {
    if (columns.number_step_size() < 2) return;
    std::vector<Quote> quotes;
    from_columns(columns, kMaxSymbols, quotes);
    wire::QuoteColumns rest = to_columns(std::span{quotes}.subspan(1));
    rest.mutable_number_step()->Add(columns.number_step().begin() + 1, columns.number_step().end());
    rest.set_number_step(0, columns.number_step(0) + columns.number_step(1));
    columns = rest;
  };
  scenario.world.network().inspector = [=](const std::string& from, auto&, wire::Message& message) {
    if (from == "producer-0-twin" && message.feed().batch().has_quotes()) {
      drop_first(*message.mutable_feed()->mutable_batch()->mutable_quotes());
    }
    return true;
  };
  EXPECT_THAT(breaches(), Contains(HasSubstr("acknowledged but lost")));
}

TEST_F(TwinSabotage, ARefusalThatIsNotTold) {
  scenario.world.network().inspector = [](const std::string& from, auto&, wire::Message& message) {
    if (from == "producer-0" && message.feed().batch().has_quotes()) {
      wire::QuoteColumns& quotes = *message.mutable_feed()->mutable_batch()->mutable_quotes();
      quotes.set_time_delta(0, quotes.time_delta(0) + Duration{1h}.count());
    }
    if (message.feed().has_receipt()) message.mutable_feed()->mutable_receipt()->clear_refusals();
    return true;
  };
  EXPECT_THAT(breaches(), Contains(HasSubstr("acknowledged but lost")));
}

TEST_F(TwinSabotage, NumbersThatAreForgottenAtRetirement) {
  scenario.retire("line-0");
  intercept([](const std::string& /*to*/, wire::Message& message) {
    if (!message.feed().open().twin().empty()) {
      message.mutable_feed()->mutable_open()->set_twin("forgotten");
    }
    return true;
  });
  EXPECT_THAT(breaches(), Contains(HasSubstr("stored twice")));
}

class UnawareTwinSabotage : public Sabotage {
 protected:
  /// The numbers have no gaps, and the fast twin loses one quote in fifty unawares.
  UnawareTwinSabotage()
      : Sabotage(
            {.lines = {{.opens = World::kStart,
                        .lossy_twins = {{.lag = 1200ms, .catches_up = World::kStart + 1h}}}}}) {
    Source& source = scenario.history.sources.at("line-0");
    source.stride = 1;
    for (std::size_t place = 0; place < source.arrivals.size(); ++place) {
      source.arrivals[place].losses = {place % 50 == 49 ? Loss::kUnnoticed : Loss::kNone};
    }
  }
};

TEST_F(UnawareTwinSabotage, NoneBreaksNothing) {
  scenario.world.run_for(8s);
  ASSERT_TRUE(scenario.read_back());
  EXPECT_THAT(find_breaches(scenario.history), testing::IsEmpty());
}

TEST_F(UnawareTwinSabotage, AJudgeThatHidesADoubt) {
  edit_results("gateway", [](wire::Result& result) { result.clear_missing_lines(); });
  scenario.world.run_for(8s);
  ASSERT_TRUE(scenario.read_back());
  EXPECT_THAT(find_breaches(scenario.history), Contains(HasSubstr("lacks quote")));
}

TEST_F(TwinSabotage, AJudgeThatHidesAHole) {
  edit_results("gateway", [](wire::Result& result) { result.clear_missing_lines(); });
  EXPECT_THAT(breaches(), Contains(HasSubstr("lacks quote")));
}

}  // namespace
}  // namespace comove::sim
