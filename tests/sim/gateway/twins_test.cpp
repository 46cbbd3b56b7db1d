// Two or three producers on one line, which join, fall behind, die and come back.

#include "base/random.hpp"
#include "sim/gateway/twin_rig.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

TEST_F(Twinned, WindowsFollowTheFasterTwinAndThenTheOneThatIsLeft) {
  start("fast", 0);
  Twin& slow = start("slow", 0, 40ms);
  const Watcher& watcher = rig.watch("watcher");
  run_for(8500ms);
  EXPECT_LT(
      to_time(watcher.steps.back().sealed_at_ns()) - to_version(watcher.steps.back().version()),
      20ms);
  rig.world.machine("fast").kill();
  run_for(4s);
  expect_on_time(finish(slow), 70ms);
}

TEST_F(Twinned, OneThatJoinsAheadWaitsForTheQuotesBeforeItsOwn) {
  start("slow", 0, 800ms);
  run_for(5s);
  Twin& fast = start("fast", present());
  run_for(2s);
  rig.world.machine("slow").kill();
  run_for(2s);
  EXPECT_EQ(finish(fast).late, 0);
  EXPECT_EQ(fast.client.refused(), 0U);
}

TEST_F(Twinned, OneThatJoinsBehindIsToldWhereTheLineStandsAndCatchesUp) {
  start("first", 0);
  run_for(5s);
  Twin& second = start("second", 100);
  run_for(1s);
  EXPECT_GT(second.client.stored_number(), Exchange::number(2400));
  rig.world.machine("first").kill();
  run_for(3s);
  expect_on_time(finish(second), 30ms);
  EXPECT_EQ(second.client.acked(), second.client.sent());
}

TEST_F(Twinned, OfTwoThatStartTogetherTheOneWithEarlierQuotesGoesFirst) {
  run_for(1s);
  Twin& ahead = start("ahead", 400);
  run_for(100ms);
  start("behind", 0).until = 450;
  run_for(3s);
  finish(ahead);
}

TEST_F(Twinned, QuotesThatOneHasMissedComeFromTheOther) {
  Twin& fast = start("fast", 0);
  start("slow", 0, 100ms).until = 2000;
  fast.tamper = [&](auto&, auto&) {
    if (fast.next == 1000) fast.client.note_gap();
    return fast.next < 1000 || fast.next >= 1010;
  };
  run_for(5s);
  finish(fast);
}

TEST_F(Twinned, BothAreToldOfQuotesThatWereRefused) {
  Twin& a = start("a", 0);
  Twin& b = start("b", 0, 30ms);
  for (Twin* twin : {&a, &b}) {
    twin->tamper = [twin](Quote& quote, auto&) {
      if (twin->next >= 500 && twin->next < 507) quote.time += 1h;
      return true;
    };
  }
  run_for(3s);
  finish(a, {500, 507});
  EXPECT_EQ(a.client.refused(), 7U);
  EXPECT_EQ(b.client.refused(), 7U);
}

TEST_F(Twinned, TheLineEndsWithItsLastTwinAndComesBackWithTheNext) {
  Twin& a = start("a", 0);
  Twin& b = start("b", 0, 10ms);
  const Watcher& watcher = rig.watch("watcher");
  run_for(3s);
  a.leave();
  run_for(3s);
  EXPECT_EQ(a.outcome, "ended");
  EXPECT_EQ(watcher.steps.back().lines_size(), 1);
  finish(b);
  run_for(2s);
  EXPECT_EQ(watcher.steps.back().lines_size(), 0);
  Twin& back = start("c", 0);
  run_for(2s);
  EXPECT_EQ(watcher.steps.back().lines_size(), 1);
  finish(back);
}

TEST_F(Twinned, OneThatComesBackToAnEndedLineRevivesItBeforeItHasQuoted) {
  Twin& first = start("a", 0, 300ms);
  rig.produce("other", {.line = "other", .clock_stamped = true});
  run_for(5s);
  first.leave();
  run_for(1s);
  start("b", 0).until = 0;
  const Watcher& watcher = rig.watch("watcher");
  run_for(6s);
  EXPECT_EQ(watcher.steps.back().lines_size(), 2);
}

TEST_F(Twinned, ANewNameFencesTheTwinsOfTheOld) {
  const Twin& old = start("a", 0);
  run_for(2s);
  start("b", present(), 0ms, "tomorrow");
  run_for(2s);
  EXPECT_THAT(old.outcome, HasSubstr("fences"));
  const Twin& again = start("c", 0);
  run_for(1s);
  EXPECT_THAT(again.outcome, HasSubstr("new name"));
}

TEST_F(Twinned, ASourceThatCountsFromTheStartAgainIsNotTakenForCopies) {
  start("a", 0).until = 1000;
  run_for(3s);
  // A new leader has no quotes to compare with.
  rig.world.machine("a").kill();
  rig.world.machine(rig.leader()).kill();
  run_for(1s);
  Twin& b = start("b", present());
  b.tamper = [&, from = b.next](auto&, std::uint64_t& number) {
    number = Exchange::number(b.next - from);
    return true;
  };
  run_for(1s);
  EXPECT_THAT(b.outcome, HasSubstr("started its numbers again"));
}

using Differing = Twinned;

TEST_P(Differing, TheLaterGetsAnErrorAndTheLineGoesOn) {
  Twin& right = start("right", 0);
  Twin& wrong = start("wrong", 0, 50ms);
  wrong.tamper = [&](Quote& quote, auto&) {
    if (wrong.next != 700) return true;
    if (GetParam() == 0) quote.ask.nanos += 1;
    if (GetParam() == 1) quote.time += 1ns;
    if (GetParam() == 2) quote.symbol = wrong.client.symbol("other");
    return true;
  };
  run_for(3s);
  EXPECT_THAT(wrong.outcome, HasSubstr(fmt::format("differ at number {}", Exchange::number(700))));
  EXPECT_LE(wrong.client.acked(), 700U);
  finish(right);
}

INSTANTIATE_TEST_SUITE_P(Ways, Differing, testing::Range(0, 3));

TEST_F(Twinned, OneThatLeavesOutAQuoteGoesOnAndTheLogHasEachOnce) {
  Twin& right = start("right", 0);
  Twin& lossy = start("lossy", 0, 50ms);
  lossy.lose([](std::int64_t place) { return place == 700; }, false);
  run_for(3s);
  lossy.leave();
  run_for(5s);
  EXPECT_EQ(lossy.outcome, "ended");
  EXPECT_EQ(lossy.client.acked(), lossy.client.sent());
  expect_on_time(finish(right), 150ms);
}

/// These are the very batches of two sound twins whose source repeats a quote under the next
/// number, if each has lost one of the two. So both are stored, and they give one price.
TEST_F(Twinned, AQuoteUnderANumberThatTheOtherLeftOutIsAFill) {
  Twin& right = start("right", 0);
  Twin& wrong = start("wrong", 0, 50ms);
  wrong.until = right.until = 1500;
  wrong.tamper = [&](auto&, std::uint64_t& number) {
    if (wrong.next == 700) --number;
    return true;
  };
  run_for(5s);
  EXPECT_EQ(wrong.outcome + right.outcome, "");
  std::map<std::int64_t, int> expected;
  for (int place = 0; place < 1500; ++place) expected[Exchange::bid(place)] = place == 700 ? 2 : 1;
  EXPECT_TRUE(rig.read_log().bids == expected);
}

TEST_F(Twinned, OneThatCountsOnFromAWrongNumberIsStoppedAtTheFirstThatTheOtherHas) {
  Twin& right = start("right", 0);
  Twin& wrong = start("wrong", 0, 50ms);
  wrong.tamper = [&](auto&, std::uint64_t& number) {
    if (wrong.next >= 700) number = Exchange::number(wrong.next + 1);
    return true;
  };
  run_for(3s);
  EXPECT_THAT(wrong.outcome, HasSubstr(fmt::format("differ at number {}", Exchange::number(701))));
  EXPECT_LE(wrong.client.acked(), 700U);
  finish(right);
}

class TwinsUnderFaults : public Twinned {
 protected:
  TwinsUnderFaults() : Twinned(GetParam()) {}

  /// Kills or pauses one twin at a time. A killed one joins again a little ahead of the
  /// other or behind it. Returns a twin that is left, once the other has gone.
  Twin& take_turns(const std::function<void()>& meanwhile) {
    std::array<Twin*, 2> twins{&start("t0", 0), &start("t1", 0, 10ms)};
    run_for(5s);
    for (int turn = 0; turn < 12; ++turn) {
      const auto which = random.below(2);
      const std::string host = fmt::format("t{}", which);
      const auto kind = random.below(3);
      sim::Machine& machine = rig.world.machine(host);
      const Duration away = rig.world.between(10ms, 2500ms);
      if (kind == 0) machine.pause(away);
      if (kind == 1) machine.kill();
      if (kind == 2) machine.lose_power();
      meanwhile();
      run_for(away);
      if (kind != 0) {
        const auto from = present() + 20 - static_cast<std::int64_t>(random.below(200));
        twins[which] = &start(host, from, rig.world.between(0ms, 20ms));
      }
      const auto is_level = [&] {
        return twins[which]->client.acked() > 0 &&
               twins[which]->client.sent() - twins[which]->client.acked() < 20 &&
               twins[which]->next > present() - 20;
      };
      run_for(200ms);
      EXPECT_TRUE(rig.world.run_until(is_level, 20s)) << twins[which]->outcome;
    }
    twins[0]->leave();
    run_for(1s);
    EXPECT_EQ(twins[0]->client.refused() + twins[1]->client.refused(), 0U);
    return *twins[1];
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(TwinsUnderFaults, LosingEitherCostsNoQuoteAndNoTime) {
  expect_on_time(finish(take_turns([] {})), 50ms);
}

TEST_P(TwinsUnderFaults, LosingTheLeaderTooCostsNoQuote) {
  const Rig::Stored stored = finish(take_turns([&] {
    run_for(rig.world.between(0ms, 30ms));
    const std::string leader = rig.leader();
    if (leader.empty() || random.chance(0.4)) return;
    rig.world.machine(leader).lose_power();
    run_for(rig.world.between(10ms, 500ms));
    rig.world.machine(leader).reboot();
  }));
  EXPECT_EQ(stored.late, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwinsUnderFaults, testing::Range(0, 12));

}  // namespace
}  // namespace comove
