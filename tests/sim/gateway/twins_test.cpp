// Two or three producers on one line, which join, fall behind, die and come back.

#include "base/random.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

/// An exchange that makes a quote every 2 ms. Its numbers start high and leave gaps.
struct Exchange {
  UnixNanos opens;

  static std::uint64_t number(std::int64_t place) { return 5000 + 3 * place + place % 2; }
  static std::int64_t bid(std::int64_t place) { return Price::kOne + place; }
  UnixNanos time(std::int64_t place) const { return opens + place * 2ms; }
  std::int64_t place_at(UnixNanos moment) const { return (moment - opens) / 2ms; }
};

/// Relays the exchange from a place on, `lag` after each quote's time.
struct Twin {
  Twin(sim::World& world_in, Env& env, const Cluster& cluster, const Exchange& exchange_in,
       const std::string& name)
      : world(world_in),
        exchange(exchange_in),
        client(env, cluster, {.line = "nyse", .twin = name},
               {.on_end = [this](const auto& error) { outcome = error.value_or("ended"); }}),
        ticker(env.every(1ms, [this] { tick(); })) {}

  void tick() {
    for (; outcome.empty() && next < until && exchange.time(next) + lag <= world.true_time();
         ++next) {
      Quote quote{exchange.time(next), client.symbol(std::to_string(next % 20))};
      quote.bid = quote.ask = Price{Exchange::bid(next)};
      std::uint64_t number = Exchange::number(next);
      if (tamper && !tamper(quote, number)) continue;
      client.send_numbered({&quote, 1}, {&number, 1});
    }
  }

  void leave() {
    until = 0;
    client.end();
  }

  sim::World& world;
  const Exchange& exchange;
  std::int64_t next = 0;
  std::int64_t until = std::numeric_limits<std::int64_t>::max();
  Duration lag{};
  /// May change the quote at `next`. Returns whether to send it.
  std::function<bool(Quote&, std::uint64_t&)> tamper;
  std::string outcome;
  FeedClient client;
  Handle ticker;
};

class Twinned : public testing::TestWithParam<int> {
 protected:
  explicit Twinned(int seed = 1) : rig(seed) {}
  ~Twinned() override {
    for (const std::string& host : hosts) rig.world.machine(host).kill();
  }

  Twin& start(const std::string& host, std::int64_t from, Duration lag = 0ms,
              const std::string& name = "today") {
    Twin* started = nullptr;
    rig.world.machine(host).boot([&](Env& env) {
      auto twin = std::make_shared<Twin>(rig.world, env, rig.cluster, exchange, name);
      started = twin.get();
      return twin;
    });
    started->next = from;
    started->lag = lag;
    hosts.push_back(host);
    return *started;
  }

  std::int64_t present() const { return exchange.place_at(rig.world.true_time()); }
  void run_for(Duration time) { rig.world.run_for(time); }

  /// Ends the last twin, and checks that the log has each quote up to its last once, but for those
  /// from `gap.first` until `gap.second`.
  Rig::Stored finish(Twin& twin, std::pair<std::int64_t, std::int64_t> gap = {}) {
    twin.leave();
    rig.world.run_until([&] { return !twin.outcome.empty(); }, 30s);
    EXPECT_EQ(twin.outcome, "ended");
    std::map<std::int64_t, int> expected;
    for (std::int64_t place = 0; place < twin.next; ++place) {
      if (place < gap.first || place >= gap.second) expected[Exchange::bid(place)] = 1;
    }
    Rig::Stored stored = rig.read_log();
    EXPECT_TRUE(stored.bids == expected) << stored.bids.size() << " of " << expected.size();
    return stored;
  }

  static void expect_on_time(const Rig::Stored& stored, Duration limit) {
    EXPECT_EQ(stored.late, 0);
    ASSERT_GT(stored.steps.size(), 6U);
    // The first few wait for a line that is not yet known.
    for (const wire::Step& step : std::span{stored.steps}.subspan(5)) {
      EXPECT_THAT(step.missing_lines(), testing::IsEmpty());
      EXPECT_LE(to_time(step.sealed_at_ns()) - to_version(step.version()), limit);
    }
  }

  Rig rig;
  Exchange exchange{rig.world.true_time()};
  std::vector<std::string> hosts;
};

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

TEST_F(Twinned, QuotesThatComeAfterTheLineHasGoneOnAreRefusedAndNotAcknowledged) {
  Twin& stalled = start("stalled", 0);
  stalled.until = 1000;
  run_for(3s);
  Twin& other = start("other", 1500);
  run_for(6s);
  stalled.until = 2000;
  run_for(1s);
  EXPECT_EQ(stalled.client.acked(), 2000U);
  EXPECT_EQ(stalled.client.refused(), 500U);
  EXPECT_EQ(other.client.refused(), 0U);
  finish(other, {1000, 1500});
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
  wrong.tamper = [&](Quote& quote, std::uint64_t& number) {
    if (wrong.next != 700) return true;
    if (GetParam() == 0) quote.ask.nanos += 1;
    if (GetParam() == 1) quote.time += 1ns;
    if (GetParam() == 2) quote.symbol = wrong.client.symbol("other");
    if (GetParam() == 3) --number;
    return GetParam() != 4;
  };
  run_for(3s);
  const std::uint64_t number = Exchange::number(700) - (GetParam() == 3 ? 1 : 0);
  EXPECT_THAT(wrong.outcome, HasSubstr(fmt::format("differ at number {}", number)));
  EXPECT_LE(wrong.client.acked(), 700U);
  finish(right);
}

INSTANTIATE_TEST_SUITE_P(Ways, Differing, testing::Range(0, 5));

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
