// Twins that lack some quotes: whatever one of them has is stored once, whenever it comes.

#include "sim/gateway/twin_rig.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Holes : public Twinned {
 protected:
  /// Whether a twin calls note_gap() for what it has lost.
  static bool notices() { return GetParam() == 1; }

  void restart_gateways() {
    for (const NodeSpec& spec : rig.cluster.nodes) rig.world.machine(spec.name).lose_power();
    for (const NodeSpec& spec : rig.cluster.nodes) rig.world.machine(spec.name).reboot();
  }

  /// Opens the line as `retire` does, or another, and ends it.
  void open_and_end(const std::string& line) {
    Producer& producer = rig.produce("operator", {.line = line, .history = true});
    producer.end();
    ASSERT_TRUE(rig.world.run_until([&] { return producer.outcome == "ended"; }, 10s));
  }

  /// Of the lines that have ended, the one that has reached least loses its place first.
  void take_its_place() {
    for (int i = 0; i < wire::kMaxLines; ++i) {
      Producer& other = rig.produce("other", {.line = std::to_string(i)});
      other.client.heartbeat(rig.world.true_time());
      other.end();
      ASSERT_TRUE(rig.world.run_until([&] { return other.outcome == "ended"; }, 10s));
    }
    const Producer& probe = rig.produce("operator", {.line = "nyse", .existing = true});
    run_for(1s);
    ASSERT_THAT(probe.outcome, HasSubstr("there is no line"));
  }

  static void expect_all_acknowledged(const Twin& twin) {
    EXPECT_EQ(twin.client.acked(), twin.client.sent());
    EXPECT_EQ(twin.client.refused(), 0U);
  }
};

TEST_P(Holes, TwoThatLoseDifferentQuotesGiveTheWholeFeedOnTime) {
  Twin& fast = start("fast", 0);
  Twin& slow = start("slow", 0, 30ms);
  fast.lose([](std::int64_t place) { return place % 70 == 50 && place > 500; }, notices());
  slow.lose([](std::int64_t place) { return place % 70 == 20 && place > 500 && place < 4000; },
            notices());
  run_for(10s);
  fast.leave();
  run_for(1s);
  EXPECT_EQ(fast.outcome, "ended");
  expect_on_time(finish(slow), 150ms);
  expect_all_acknowledged(fast);
  expect_all_acknowledged(slow);
}

TEST_P(Holes, AreFilledUnderALaterLeaderByATwinThatIsMinutesBehind) {
  Twin& fast = start("fast", 0);
  Twin& slow = start("slow", 0, 2min);
  fast.until = 2000;
  fast.lose([](std::int64_t place) { return place == 50; }, notices());
  run_for(1min);
  restart_gateways();
  slow.until = 2000;
  run_for(70s);
  EXPECT_EQ(fast.outcome, "");
  EXPECT_EQ(finish(slow).late, 1);
  expect_all_acknowledged(slow);
}

TEST_P(Holes, DoNotHoldUpATwinWhoseSiblingIsFarBehind) {
  Twin& lossy = start("lossy", 0);
  start("behind", 0, 10s);
  lossy.lose([](std::int64_t place) { return place % 100 == 50; }, notices());
  const Watcher& watcher = rig.watch("watcher");
  run_for(20s);
  EXPECT_LT(lossy.client.sent() - lossy.client.acked(), 50U);
  EXPECT_LT(rig.world.true_time() - to_version(watcher.steps.back().version()), 1200ms);
}

TEST_P(Holes, OutlastRetirementAndTheLossOfAPlace) {
  Twin& first = start("first", 0);
  first.until = 1000;
  first.lose([](std::int64_t place) { return place == 50; }, notices());
  run_for(8s);
  rig.world.machine("first").kill();
  open_and_end("nyse");
  restart_gateways();
  Twin& second = start("second", 0);
  second.lose([](std::int64_t place) { return place == 1200; }, notices());
  second.until = 1500;
  run_for(8s);
  EXPECT_EQ(second.client.stored_number(), Exchange::number(999));
  second.leave();
  run_for(1s);
  EXPECT_EQ(second.outcome, "ended");

  take_its_place();
  Twin& third = start("third", 0);
  run_for(2s);
  finish(third);
  expect_all_acknowledged(third);
}

INSTANTIATE_TEST_SUITE_P(Noticed, Holes, testing::Values(0, 1));

TEST_F(Holes, ATwinThatWasCutOffWhileItsLineLostItsPlaceGoesOn) {
  Twin& cut_off = start("cut-off", 0);
  Twin& other = start("other-twin", 0);
  run_for(2s);
  rig.world.network().isolate("cut-off");
  restart_gateways();
  run_for(2s);
  other.leave();
  run_for(1s);
  take_its_place();
  rig.world.network().heal();
  run_for(20s);
  finish(cut_off);
  expect_all_acknowledged(cut_off);
}

TEST_F(Holes, ALineThatLosesItsPlaceAndReturnsUnderPushBackGoesOn) {
  Twin& first = start("first", 0);
  run_for(2s);
  finish(first);
  Producer& busy = rig.produce("busy", {.line = "busy"});
  for (int i = 0; i < wire::kMaxLines - 2; ++i) {
    Producer& other = rig.produce("other", {.line = std::to_string(i)});
    other.client.heartbeat(rig.world.true_time());
    other.end();
    ASSERT_TRUE(rig.world.run_until([&] { return other.outcome == "ended"; }, 10s));
  }
  const auto delay_lanes = [&](Duration delay) {
    for (const auto& [name, node] : rig.gateways) {
      rig.world.machine(name).conditions.lane_delay = delay;
    }
  };
  delay_lanes(2s);
  for (int i = 0; i < 150'000; ++i) busy.send(rig.world.true_time(), fmt::format("{:064}", i));
  run_for(50ms);
  rig.produce("other", {.line = "new"}).quoting = false;
  run_for(20ms);
  Twin& second = start("second", 0);
  run_for(20ms);
  delay_lanes(0s);
  run_for(10s);
  EXPECT_EQ(second.outcome, "");
  EXPECT_GT(second.client.acked(), 2000U);
}

TEST_F(Holes, ATwinOutlivesTheAnswerToAnOpenLineThatReceiptsHaveOvertaken) {
  Twin& twin = start("twin", 0);
  run_for(2s);
  // As when a follower has announced the leader twice, and the second OpenLine was held up.
  std::optional<std::uint64_t> earlier;
  int seen = 0;
  rig.world.network().inspector = [&](const std::string& from, auto&, wire::Message& message) {
    if (from != rig.leader() || !message.feed().has_receipt()) return true;
    wire::Receipt& receipt = *message.mutable_feed()->mutable_receipt();
    if (!earlier) earlier = receipt.through();
    if (++seen == 20) receipt.set_through(*earlier);
    return true;
  };
  run_for(1s);
  rig.world.network().inspector = {};
  EXPECT_GT(seen, 20);
  finish(twin);
}

TEST_P(Holes, AnotherSourceUnderTheSameNumbersIsNotTakenForCopiesByALaterLeader) {
  Twin& first = start("first", 0);
  run_for(3s);
  finish(first);
  restart_gateways();
  run_for(3s);
  Twin& other = start("other", 0);
  other.tamper = [](Quote& quote, auto&) {
    if (GetParam() == 0) quote.time -= 24h;
    if (GetParam() == 1) quote.ask.nanos += 1;
    return true;
  };
  run_for(3s);
  EXPECT_THAT(other.outcome, HasSubstr("differ at number"));
  EXPECT_EQ(other.client.acked(), 0U);
}

TEST_F(Holes, ALoneTwinThatLosesManyPacketsKeepsUp) {
  Twin& twin = start("twin", 0);
  twin.lose([](std::int64_t place) { return place % 100 == 99; }, true);
  run_for(10s);
  EXPECT_GT(twin.client.acked() + 100, twin.client.sent());
}

TEST_F(Holes, WindowsDoNotLearnToWaitForATwinThatLagsASecond) {
  Twin& lossy = start("lossy", 0);
  run_for(2s);
  start("lagging", 0, 1s);
  lossy.lose([](std::int64_t place) { return place % 100 == 50; }, false);
  const Watcher& watcher = rig.watch("watcher");
  run_for(10s);
  const wire::Step& step = watcher.steps.back();
  EXPECT_LT(to_time(step.sealed_at_ns()) - to_version(step.version()), 50ms);
  EXPECT_GT(step.lines(0).late_quotes(), 0U);
}

TEST_F(Holes, WhatAPausedTwinKeptIsStoredLateAndNamedThroughout) {
  Twin& paused = start("paused", 0);
  const Watcher& watcher = rig.watch("watcher");
  run_for(5s);
  rig.world.machine("paused").pause(9s);
  run_for(1s);
  Twin& other = start("other", present());
  run_for(7s);
  EXPECT_LT(rig.world.true_time() - to_version(watcher.steps.back().version()), 1200ms);
  EXPECT_THAT(watcher.steps.back().missing_lines(), ElementsAre("nyse"));
  run_for(4s);
  EXPECT_THAT(watcher.steps.back().missing_lines(), IsEmpty());
  paused.until = other.next;  // It must not run on past the last quote that is expected.
  const Rig::Stored stored = finish(other);
  EXPECT_GE(stored.late, 490);
  EXPECT_EQ(paused.client.refused(), 0U);

  const auto has_late = [](const wire::Step& step) {
    return step.lines_size() == 1 && step.lines(0).late_quotes() > 0;
  };
  const auto filled = std::ranges::find_if(stored.steps, has_late);
  ASSERT_NE(filled, stored.steps.end());
  for (const wire::Step& step : std::span{stored.steps.begin(), filled}) {
    if (to_version(step.version()) < exchange.opens + 6s) continue;
    EXPECT_THAT(step.missing_lines(), ElementsAre("nyse")) << step.version();
  }
}

TEST_F(Holes, WhatWasKeptWhileCutOffIsStoredAfterATwinHasJoinedAtTheLivePosition) {
  Twin& kept = start("kept", 0);
  run_for(3s);
  for (const NodeSpec& spec : rig.cluster.nodes) rig.world.network().cut("kept", spec.name);
  run_for(5s);
  Twin& live = start("live", present());
  run_for(3s);
  rig.world.network().heal();
  run_for(10s);
  kept.until = live.next;
  finish(live);
  EXPECT_EQ(kept.client.refused(), 0U);
}

TEST_F(Holes, OneThatStaysOpenIsNamedAsLongAsAWindowReachesIt) {
  Twin& twin = start("twin", 0);
  twin.lose([](std::int64_t place) { return place == 2500; }, true);
  const Watcher& watcher = rig.watch("watcher");
  run_for(10s);
  restart_gateways();
  run_for(25s);
  EXPECT_THAT(watcher.steps.back().missing_lines(), ElementsAre("nyse"));
  EXPECT_THAT(watcher.steps.back().missed(), IsEmpty());
  run_for(2min);
  EXPECT_THAT(watcher.steps.back().missing_lines(), IsEmpty());
  finish(twin, {2500, 2501});
}

TEST_F(Holes, AreNamedFromTheStartIfALoneTwinSendsOnlyHeartbeatsAfterItsGap) {
  Twin& twin = start("twin", 0);
  twin.until = 2500;
  run_for(5100ms);
  const UnixNanos first_lost = exchange.time(twin.until);
  twin.client.note_gap();
  while (present() < 4500) {
    run_for(100ms);
    twin.client.heartbeat(exchange.time(std::min<std::int64_t>(present(), 4500)));
  }
  twin.next = 4500;
  twin.until = 6000;
  run_for(4s);
  const Rig::Stored stored = finish(twin, {2500, 4500});
  ASSERT_GT(to_version(stored.steps.back().version()), first_lost + 4s);
  for (const wire::Step& step : stored.steps) {
    if (to_version(step.version()) <= first_lost) continue;
    EXPECT_THAT(step.missing_lines(), ElementsAre("nyse")) << step.version();
  }
}

TEST_F(Holes, OneThatHeldNoQuoteIsClosedByCopies) {
  Twin& wary = start("wary", 0);
  wary.tamper = [&](auto&, auto&) {
    if (wary.next == 1000) wary.client.note_gap();
    return true;
  };
  const Watcher& watcher = rig.watch("watcher");
  run_for(8s);
  EXPECT_THAT(watcher.steps.back().missing_lines(), ElementsAre("nyse"));
  start("other", 900).until = 1100;
  run_for(2s);
  EXPECT_THAT(watcher.steps.back().missing_lines(), IsEmpty());
  EXPECT_EQ(finish(wary).late, 0);
}

TEST_F(Holes, AFillIsAcknowledgedOnlyOnceItIsCommitted) {
  Twin& lossy = start("lossy", 0);
  lossy.lose([](std::int64_t place) { return place == 50; }, false);
  Twin& whole = start("whole", 0, 1s);
  whole.until = 50;
  run_for(3s);
  const std::string leader = rig.leader();
  for (const NodeSpec& spec : rig.cluster.nodes) {
    if (spec.name != leader) rig.world.network().isolate(spec.name);
  }
  whole.until = 51;
  run_for(30ms);
  EXPECT_EQ(whole.client.acked(), 50U);
  rig.world.machine(leader).kill();
  rig.world.network().heal();
  run_for(3s);
  expect_all_acknowledged(whole);
  finish(lossy);
}

}  // namespace
}  // namespace comove
