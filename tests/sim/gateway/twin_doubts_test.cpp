// Twins that lose quotes unawares: a window waits for the other twin, or names the line.

#include <ranges>

#include "base/random.hpp"
#include "sim/gateway/twin_rig.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Numbering = std::uint64_t (*)(std::int64_t);
using Places = std::function<bool(std::int64_t)>;

std::uint64_t dense(std::int64_t place) { return 1 + place; }
/// Messages of two quotes.
std::uint64_t indexed(std::int64_t place) { return (1 + place / 2) * 1000 + place % 2; }
/// No loss makes a gap of a width that the source does not leave too.
std::uint64_t irregular(std::int64_t place) { return 100 + 8 * place + mix(place) % 8; }

class Doubts : public Twinned {
 protected:
  Twin& start_as(const std::string& host, Numbering number_of, Duration lag,
                 const Places& is_lost = {}, std::int64_t from = 0) {
    Twin& twin = start(host, from, lag);
    twin.tamper = [&twin, number_of, is_lost](Quote&, std::uint64_t& number) {
      number = number_of(twin.next);
      return !is_lost || !is_lost(twin.next);
    };
    return twin;
  }

  Version close_after(Duration seconds) const {
    return std::chrono::floor<std::chrono::seconds>(exchange.opens + seconds);
  }

  /// Two quotes that lie `skipped` before the end of that version's window.
  Places before_close(Duration seconds, std::int64_t skipped = 4) const {
    const std::int64_t end = (exchange.place_at(close_after(seconds)) - skipped) / 2 * 2;
    return [end](std::int64_t place) { return end - 2 <= place && place < end; };
  }

  /// Every step that was sealed without a quote of its window names the line. Returns how many.
  int expect_named_while_lacking(const Rig::Stored& stored, const Places& is_lost,
                                 Duration lag) const {
    int lacking = 0;
    for (const wire::Step& step : stored.steps) {
      const std::int64_t end = exchange.place_at(to_version(step.version()) - 1ns) + 1;
      const std::int64_t unfilled = exchange.place_at(to_time(step.sealed_at_ns()) - lag) + 1;
      if (unfilled >= end || std::ranges::none_of(std::views::iota(unfilled, end), is_lost))
        continue;
      ++lacking;
      EXPECT_THAT(step.missing_lines(), ElementsAre("nyse")) << step.version();
    }
    return lacking;
  }

  static Duration delay_of(const wire::Step& step) {
    return to_time(step.sealed_at_ns()) - to_version(step.version());
  }

  static Numbering numbering() { return std::array{dense, indexed, irregular}.at(GetParam()); }
};

TEST_P(Doubts, TheFirstLossWaitsForATwinThatIs20MsBehind) {
  start_as("lossy", numbering(), 0ms, before_close(8s)).until = 5000;
  Twin& whole = start_as("whole", numbering(), 20ms);
  run_for(11s);
  expect_on_time(finish(whole), 40ms);
}

TEST_P(Doubts, ALineWithoutLossIsNeitherNamedNorHeldByATwinThatLagsOrDies) {
  Twin& fast = start_as("fast", numbering(), 0ms);
  start_as("slow", numbering(), 1200ms);
  run_for(8s);
  rig.world.machine("slow").pause(3s);
  run_for(6s);
  rig.world.machine("slow").kill();
  run_for(5s);
  expect_on_time(finish(fast), 20ms);
}

TEST_P(Doubts, ALoneTwinIsTakenAtItsWord) {
  Twin& twin = start_as("twin", numbering(), 0ms, before_close(6s));
  const Watcher& watcher = rig.watch("watcher");
  run_for(10s);
  EXPECT_EQ(twin.outcome, "");
  for (const wire::Step& step : watcher.steps) EXPECT_THAT(step.missing_lines(), IsEmpty());
}

TEST_P(Doubts, EveryVersionThatLacksOneOfManyLossesNamesTheLine) {
  const Places is_lost = [](std::int64_t place) { return mix(place / 2) % 20 == 0; };
  start_as("lossy", numbering(), 0ms, is_lost).until = 5000;
  Twin& whole = start_as("whole", numbering(), 1200ms);
  run_for(12s);
  const auto was_lost = [&](std::int64_t place) { return place < 4990 && is_lost(place); };
  EXPECT_GE(expect_named_while_lacking(finish(whole), was_lost, 1200ms), 8);
}

INSTANTIATE_TEST_SUITE_P(Numbered, Doubts, testing::Range(0, 3));

/// Numbers in which a loss leaves a gap of a new width.
using PlainDoubts = Doubts;

TEST_P(PlainDoubts, TheFirstLossWaitsForATwinThatIs200MsBehindAndNoOtherVersionDoes) {
  start_as("lossy", numbering(), 0ms, before_close(8s));
  start_as("whole", numbering(), 200ms);
  const Watcher& watcher = rig.watch("watcher");
  run_for(11s);
  for (const wire::Step& step : std::span{watcher.steps}.subspan(5)) {
    EXPECT_LT(delay_of(step), to_version(step.version()) == close_after(8s) ? 220ms : 20ms);
    EXPECT_THAT(step.missing_lines(), IsEmpty());
    EXPECT_EQ(step.lines(0).late_quotes(), 0U);
  }
}

TEST_P(PlainDoubts, TheFirstLossIsNamedUntilATwinThatLagsHasFilledIt) {
  const Places is_lost = before_close(8s);
  Twin& lossy = start_as("lossy", numbering(), 0ms, is_lost);
  start_as("whole", numbering(), 1200ms);
  run_for(14s);
  const Rig::Stored stored = finish(lossy);
  EXPECT_EQ(expect_named_while_lacking(stored, is_lost, 1200ms), 2);
  const auto is_named = [](const wire::Step& step) { return step.missing_lines_size() > 0; };
  EXPECT_EQ(std::ranges::count_if(std::span{stored.steps}.subspan(5), is_named), 2);
}

TEST_P(PlainDoubts, OutlastTheLeaderAndATwinThatIsCutOff) {
  const Places is_lost = before_close(8s);
  Twin& lossy = start_as("lossy", numbering(), 0ms, is_lost);
  start_as("whole", numbering(), 20ms);
  run_for(4s);
  rig.world.network().isolate("whole");
  run_for(5s);
  rig.world.machine(rig.leader()).kill();
  run_for(6s);
  const Duration away = rig.world.true_time() - exchange.opens - 8s;
  rig.world.network().heal();
  run_for(10s);
  const Rig::Stored stored = finish(lossy);
  EXPECT_GE(expect_named_while_lacking(stored, is_lost, away), 6);
  EXPECT_THAT(stored.steps.back().missing_lines(), IsEmpty());
}

TEST_P(PlainDoubts, AHeartbeatOfATwinThatHasLostQuotesBeforeIsDoubted) {
  const Places earlier = before_close(5s, 200);
  const Places last = [first = before_close(8s, 40), place = std::int64_t{-1}](auto at) mutable {
    if (first(at) && place < 0) place = at;
    return place >= 0 && at < place + 200;
  };
  Twin& lossy =
      start_as("lossy", numbering(), 0ms, [=](auto at) { return earlier(at) || last(at); });
  start_as("whole", numbering(), 1200ms);
  const Watcher& watcher = rig.watch("watcher");
  const Version close = close_after(8s);
  run_for(close - rig.world.true_time() + 1ms);
  lossy.client.heartbeat(close);
  run_for(100ms);
  ASSERT_EQ(to_version(watcher.steps.back().version()), close);
  EXPECT_THAT(watcher.steps.back().missing_lines(), ElementsAre("nyse"));
}

TEST_P(PlainDoubts, WhatOneHasMissedAndTheOtherPassedInSilenceIsNamedWhicheverIsFirst) {
  for (const Duration lag : {0ms, 100ms}) {
    const std::string name = std::to_string(lag.count());
    const std::int64_t from = present() / 2 * 2;
    const Places is_lost = [=](auto place) { return place / 2 == from / 2 + 1000; };
    Twin& silent = start("silent" + name, from, lag, name);
    Twin& aware = start("aware" + name, from, 50ms, name);
    for (Twin* twin : {&silent, &aware}) {
      twin->tamper = [=, notices = twin == &aware](Quote&, std::uint64_t& number) {
        number = numbering()(twin->next);
        if (notices && is_lost(twin->next)) twin->client.note_gap();
        return !is_lost(twin->next);
      };
    }
    const Watcher& watcher = rig.watch("watcher" + name);
    run_for(3500ms);
    EXPECT_THAT(watcher.steps.back().missing_lines(), IsEmpty());
    run_for(3s);
    EXPECT_THAT(watcher.steps.back().missing_lines(), ElementsAre("nyse"));
    silent.leave();
    aware.leave();
    run_for(2min);
  }
}

INSTANTIATE_TEST_SUITE_P(Numbered, PlainDoubts, testing::Range(0, 2));

TEST_F(Doubts, ATwinThatStartsAgainAloneVouchesForNothingUntilItsFirstQuote) {
  start("twin", 0).until = 2500;
  run_for(5100ms);
  rig.world.machine("twin").kill();
  Twin& again = start("twin", 4500);
  while (present() < 4400) {
    run_for(100ms);
    again.client.heartbeat(rig.world.true_time());
  }
  run_for(4s);
  const Rig::Stored stored = finish(again, {2500, 4500});
  ASSERT_GT(to_version(stored.steps.back().version()), exchange.time(4500));
  for (const wire::Step& step : stored.steps) {
    if (to_version(step.version()) <= exchange.time(2500)) continue;
    EXPECT_THAT(step.missing_lines(), ElementsAre("nyse")) << step.version();
  }
}

TEST_F(Doubts, ATwinWithoutAQuoteDoesNotVouchPastAnotherThatWaitsWithItsFirst) {
  Twin& mute = start("mute", 0);
  mute.until = 0;
  Twin& first = start("first", 0);
  while (present() < 3000) {
    run_for(100ms);
    mute.client.heartbeat(rig.world.true_time());
  }
  mute.leave();
  run_for(1s);
  EXPECT_EQ(finish(first).late, 0);
}

}  // namespace
}  // namespace comove
