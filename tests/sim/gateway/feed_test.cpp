#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

enum class Loss { kKill, kPowerLoss, kPause, kCutOff, kMute, kStalledDisk, kLeave };

void lose_leader(Rig& rig, Loss loss) {
  const std::string leader = rig.leader();
  sim::Machine& machine = rig.world.machine(leader);
  switch (loss) {
    case Loss::kKill:
      return machine.kill();
    case Loss::kPowerLoss:
      return machine.lose_power();
    case Loss::kPause:
      return machine.pause(3s);
    case Loss::kCutOff:
      return rig.world.network().isolate(leader);
    case Loss::kMute:
      for (const NodeSpec& peer : rig.cluster.nodes) rig.world.network().cut(leader, peer.name);
      return;
    case Loss::kStalledDisk:
      machine.conditions.lanes_stalled = true;
      return;
    case Loss::kLeave:
      return rig.gateways[leader].lock()->gateway.leave(
          [&] { rig.world.after(0s, [&] { machine.kill(); }); });
  }
}

TEST(Heartbeat, WaitsForAQuoteThatTheCallerHasAnnounced) {
  Rig rig(5);
  Producer& producer = rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.run_to_next_close(900ms);
  const UnixNanos stamp = rig.world.true_time();
  const std::int64_t version = count(std::chrono::ceil<std::chrono::seconds>(stamp));
  producer.quoting = false;
  producer.client.expect(stamp);
  rig.world.run_for(500ms);
  EXPECT_LT(watcher.steps.back().version(), version);

  producer.send(stamp);
  producer.client.expect(stamp + 1min);
  rig.world.run_for(50ms);
  EXPECT_EQ(watcher.steps.back().version(), version);
  rig.world.run_for(2s);
  EXPECT_EQ(watcher.steps.back().version(), version + 2);
  EXPECT_EQ(rig.finish({&producer}).late, 0);
}

class LeaderLoss : public testing::TestWithParam<Loss> {};

TEST_P(LeaderLoss, SkipsNoVersionAndSealsOutNoQuote) {
  Duration worst{};
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Rig rig(seed);
    Producer& a = rig.produce("a", {.line = "a", .clock_stamped = true});
    Producer& b = rig.produce("b", {.line = "b", .clock_stamped = true});
    const Watcher& watcher = rig.watch("watcher");
    rig.run_to_next_close(rig.world.between(-50ms, 12ms));
    lose_leader(rig, GetParam());
    rig.world.run_for(4500ms);

    const Rig::Stored stored = rig.finish({&a, &b});
    EXPECT_EQ(stored.late, 0);
    for (const wire::Step& step : stored.steps) EXPECT_THAT(step.missing_lines(), IsEmpty());
    EXPECT_GE(watcher.steps.size(), 6U);
    EXPECT_EQ(watcher.steps.back().version() - watcher.steps[0].version() + 1,
              std::ssize(watcher.steps));
    EXPECT_EQ(watcher.results.size(), watcher.steps.size());
    worst = std::max(worst, watcher.worst_delay);
  }
  RecordProperty("worst_ms", static_cast<int>(to_millis(worst)));
  EXPECT_LT(to_millis(worst), GetParam() == Loss::kLeave ? 100 : 800);
}

TEST_P(LeaderLoss, SealsOutNoQuoteOfLinesThatLagWithJitter) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Rig rig(seed);
    std::vector<Producer*> producers;
    for (const Duration lag : {20ms, 150ms, 900ms}) {
      const std::string name = fmt::format("lag{}", lag / 1ms);
      Producer& producer = *producers.emplace_back(&rig.produce(name, {.line = name}));
      producer.ticker = producer.env.every(10ms, [&rig, &producer, lag] {
        if (producer.quoting)
          producer.send(rig.world.true_time() - rig.world.between(lag, lag + 50ms));
      });
    }
    rig.world.run_for(rig.world.between(5s, 6s));
    lose_leader(rig, GetParam());
    rig.world.run_for(4500ms);

    const Rig::Stored stored = rig.finish(producers);
    EXPECT_EQ(stored.late, 0);
    for (const wire::Step& step : stored.steps) {
      EXPECT_THAT(step.missing_lines(), IsEmpty());
      EXPECT_LE(to_time(step.sealed_at_ns()) - to_version(step.version()), 1510ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Feed, LeaderLoss,
                         testing::Values(Loss::kKill, Loss::kPowerLoss, Loss::kPause, Loss::kCutOff,
                                         Loss::kMute, Loss::kStalledDisk, Loss::kLeave));

TEST(Feed, LargeBatchesKeepTheirOrderThroughAChangeOfLeader) {
  Rig rig(1);
  Producer& producer = rig.produce("a", {});
  for (const auto& [name, node] : rig.gateways) rig.world.machine(name).conditions.lane_delay = 8ms;
  for (int round = 0; round < 40; ++round) {
    rig.world.run_for(97ms);
    for (std::size_t i = 0; i < QuoteLanes::kLargeBatch; ++i) producer.send(rig.world.true_time());
    if (round != 20) continue;
    rig.world.run_for(3ms);
    rig.world.machine(rig.leader()).pause(500ms);
  }
  EXPECT_GE(rig.finish({&producer}).steps.size(), 3U);
}

TEST(Feed, AProducerThatIsCutFromTheLeaderGoesThroughAFollower) {
  for (const auto& [there, back] : {std::pair{true, true}, {true, false}, {false, true}}) {
    Rig rig(1);
    Producer& producer = rig.produce("a", {});
    const std::string leader = rig.leader();
    const auto keeps_up = [&](Duration after) {
      rig.world.run_for(after);
      return producer.client.sent() - producer.client.acked() < 30;
    };
    EXPECT_TRUE(keeps_up(2s));
    if (there) rig.world.network().cut("a", leader);
    if (back) rig.world.network().cut(leader, "a");
    // Real TCP falls silent when its acknowledgements are lost. The simulated one sends none.
    if (!back) rig.world.network().reset_connections("a");
    EXPECT_TRUE(keeps_up(4s));
    EXPECT_EQ(rig.leader(), leader);
    rig.world.network().heal();
    EXPECT_TRUE(keeps_up(2s));
    rig.finish({&producer});
  }
}

TEST(Feed, EachQuoteIsStoredOnceThroughRandomFaults) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Rig rig(seed);
    Producer& a = rig.produce("a", {.line = "a"});
    Producer& b = rig.produce("b", {.line = "b"});
    const Watcher& first = rig.watch("first");
    const Watcher& second = rig.watch("second");
    sim::World& world = rig.world;
    for (int round = 0; round < 12; ++round) {
      sim::Machine& machine = world.machine(rig.cluster.nodes[world.random().below(3)].name);
      const std::array<std::function<void()>, 5> faults{
          [&] { machine.lose_power(); }, [&] { machine.pause(world.between(10ms, 2s)); },
          [&] { world.network().isolate(machine.host()); },
          [&] { world.network().reset_connections("a"); },
          [&] {
            for (const NodeSpec& spec : rig.cluster.nodes) world.machine(spec.name).lose_power();
          }};
      faults[world.random().below(faults.size())]();
      world.run_for(world.between(10ms, 1500ms));
      world.network().heal();
      for (const NodeSpec& spec : rig.cluster.nodes) world.machine(spec.name).reboot();
      world.run_for(world.between(10ms, 1500ms));
    }
    rig.finish({&a, &b});
    world.run_for(3s);
    ASSERT_EQ(first.results.back().version(), first.steps.back().version());
    std::map<std::int64_t, std::uint64_t> digests;
    for (const wire::Result& result : first.results) digests[result.version()] = result.digest();
    for (const wire::Result& result : second.results) {
      EXPECT_EQ(digests.try_emplace(result.version(), result.digest()).first->second,
                result.digest());
    }
  }
}

TEST(Feed, ANewRunFencesTheOldAndIsNotTakenForAResend) {
  Rig rig(1);
  Producer& old = rig.produce("old", {});
  rig.world.run_for(2s);
  Producer& fresh = rig.produce("new", {});
  rig.world.run_for(2s);
  EXPECT_THAT(old.outcome, HasSubstr("fences"));
  fresh.end();
  rig.world.run_for(1s);
  Rig::Stored stored = rig.read_log();
  for (const Quote& quote : fresh.sent) EXPECT_EQ(stored.bids[quote.bid.nanos], 1);
  ASSERT_GT(old.client.acked(), 500U);
  for (const Quote& quote : std::span{old.sent}.first(old.client.acked())) {
    EXPECT_EQ(stored.bids[quote.bid.nanos], 1);
  }
}

/// The leader goes on for a moment, and what it appends then is lost.
void cut_leader_from_followers(Rig& rig) {
  const std::string leader = rig.leader();
  for (const NodeSpec& spec : rig.cluster.nodes) {
    if (spec.name != leader) rig.world.network().cut(leader, spec.name);
  }
}

TEST(Feed, ARunThatIsNeverCommittedFencesNobody) {
  Rig rig(1);
  Producer& old = rig.produce("old", {});
  rig.world.run_for(2s);
  cut_leader_from_followers(rig);
  rig.produce("new", {});
  rig.world.run_for(30ms);
  rig.world.machine("new").kill();
  rig.world.run_for(2s);
  rig.world.network().heal();
  ASSERT_EQ(old.outcome, "");
  rig.finish({&old});
}

TEST(Feed, ARetirementOutlastsTheLossOfItsEndAndOfTheTwinsReturn) {
  Rig rig(1);
  const auto start_twin = [&](const std::string& host) -> Producer& {
    Producer& twin = rig.produce(host, {.twin = "today"});
    twin.quoting = false;
    return twin;
  };
  start_twin("first");
  rig.world.run_for(2s);
  Producer& retirer = rig.produce("operator", {.history = true, .existing = true});
  retirer.quoting = false;
  rig.world.run_for(1s);

  // The retirer must have dialled again before the followers elect another leader.
  rig.world.network().conditions.max_delay = 100us;
  cut_leader_from_followers(rig);
  retirer.end();
  rig.world.run_for(500us);
  rig.world.network().reset_connections("operator");
  start_twin("second");
  rig.world.run_for(5ms);
  rig.world.machine("second").kill();
  rig.world.run_for(3s);
  EXPECT_EQ(retirer.outcome, "ended");

  const Producer& twin = start_twin("third");
  rig.world.run_for(2s);
  EXPECT_EQ(twin.outcome, "");
  EXPECT_TRUE(twin.client.stored_cursor().has_value());
}

TEST(Feed, AnOldRunThatReturnsAfterAPartitionCannotFenceTheNew) {
  Rig rig(1);
  const Producer& old = rig.produce("old", {});
  rig.world.run_for(1s);
  rig.world.network().isolate("old");
  const Producer& fresh = rig.produce("new", {});
  rig.world.run_for(3s);
  rig.world.network().heal();
  rig.world.run_for(5s);
  EXPECT_THAT(old.outcome, HasSubstr("fences"));
  EXPECT_EQ(fresh.outcome, "");
}

TEST(Feed, AQuoteOrHeartbeatFarAheadIsRefusedAndTheLineGoesOn) {
  Rig rig(1);
  Producer& a = rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(1s);
  a.send(rig.world.true_time() + 1h);
  const std::size_t number = a.sent.size();
  a.sent.pop_back();
  a.client.heartbeat(rig.world.true_time() + 1h);
  rig.world.run_for(100ms);
  EXPECT_THAT(a.client.trouble(), HasSubstr("heartbeat was refused"));
  rig.world.machine(rig.leader()).kill();
  rig.world.run_for(3s);
  EXPECT_EQ(rig.finish({&a}).late, 0);
  ASSERT_EQ(a.refusals.size(), 1U);
  EXPECT_EQ(a.refusals[0].first(), number);
  EXPECT_EQ(a.refusals[0].last(), number);
  EXPECT_THAT(a.refusals[0].reason(), HasSubstr("after the cluster's clock"));
  EXPECT_EQ(a.client.refused(), 1U);
  EXPECT_GE(watcher.steps.size(), 4U);
}

TEST(Feed, NoRefusalGoesUntoldHoweverManyOneReceiptCovers) {
  Rig rig(1);
  Producer& a = rig.produce("a", {});
  rig.world.run_for(1s);
  std::vector<std::uint64_t> ahead;
  for (int round = 0; round < 3; ++round) {
    for (int i = 0; i < 500; ++i) {
      const bool is_ahead = rig.world.random().chance(0.4);
      a.send(rig.world.true_time() + (is_ahead ? 1h : 0h));
      if (is_ahead) ahead.push_back(a.sent.size());
    }
    rig.world.run_for(100ms);
  }
  std::uint64_t told = 0;
  for (const wire::RefusedQuotes& range : a.refusals) {
    const auto inside = std::ranges::count_if(
        ahead, [&](auto number) { return range.first() <= number && number <= range.last(); });
    EXPECT_EQ(inside, range.last() - range.first() + 1 - range.stored());
    told += inside;
  }
  EXPECT_EQ(told, ahead.size());
}

TEST(Feed, GatewaysThatCannotKeepUpStopReadingAndDropNothing) {
  Rig rig(1);
  Producer& a = rig.produce("a", {});
  rig.world.run_for(1s);
  const auto stall_disks = [&](bool stalled) {
    for (const NodeSpec& spec : rig.cluster.nodes) {
      rig.world.machine(spec.name).conditions.lanes_stalled = stalled;
    }
  };
  std::size_t taken = 0;
  rig.world.network().inspector = [&](auto&, auto&, const wire::Message& message) {
    taken += message.feed().batch().quotes().symbol_size();
    return true;
  };
  stall_disks(true);
  constexpr std::size_t kFlood = 2'500'000;
  const UnixNanos now = rig.world.true_time();
  for (std::size_t i = 0; i < kFlood; ++i) a.send(now - rig.world.between(0s, 1h));
  rig.world.run_for(400ms);
  const std::size_t taken_at_first = taken;
  rig.world.run_for(400ms);
  EXPECT_GT(taken, 0U);
  EXPECT_LT(taken, kFlood);
  EXPECT_EQ(taken, taken_at_first);

  stall_disks(false);
  rig.world.run_for(3s);
  rig.finish({&a});
  EXPECT_EQ(a.client.acked(), a.sent.size());
}

TEST(Feed, ProducersThatAreHeldBackGetTheRoomInTurn) {
  Rig rig(1);
  std::map<std::string, Producer*> producers;
  for (const char* line : {"a", "b", "c", "d"})
    producers[line] = &rig.produce(line, {.line = line});
  rig.world.run_for(1s);
  const std::string leader = rig.leader();
  for (const NodeSpec& spec : rig.cluster.nodes) {
    rig.world.machine(spec.name).conditions.lane_delay = 3ms;
  }
  constexpr std::size_t kFlood = 1'000'000;
  std::map<std::string, std::size_t> taken;
  std::optional<std::size_t> least_when_one_was_done;
  rig.world.network().inspector = [&](const auto& from, const auto& to, const auto& message) {
    if (to != leader || !producers.contains(from)) return true;
    taken[from] += message.feed().batch().quotes().symbol_size();
    if (taken[from] >= kFlood && !least_when_one_was_done) {
      least_when_one_was_done = std::min({taken["a"], taken["b"], taken["c"], taken["d"]});
    }
    return true;
  };
  const UnixNanos now = rig.world.true_time();
  for (const auto& [line, producer] : producers) {
    for (std::size_t i = 0; i < kFlood; ++i) producer->send(now - rig.world.between(0s, 1h));
  }
  rig.world.run_for(3s);
  EXPECT_GT(least_when_one_was_done.value_or(0), kFlood * 3 / 4);
}

TEST(Feed, ALaggingLineIsWaitedForUpToALimitAndThenNamed) {
  Rig rig(1);
  Producer& a = rig.produce("a", {.line = "a", .clock_stamped = true});
  Producer& b = rig.produce("b", {.line = "b", .clock_stamped = true});
  const Watcher& watcher = rig.watch("watcher");
  rig.run_to_next_close(500ms);
  rig.world.network().conditions.extra_delay["b"] = 400ms;
  rig.world.run_for(3s);
  EXPECT_THAT(watcher.steps.back().missing_lines(), IsEmpty());
  EXPECT_LT(watcher.worst_delay, 450ms);
  EXPECT_EQ(rig.read_log().late, 0);
  for (const Duration delay : {1200ms, 2000ms}) {
    rig.world.network().conditions.extra_delay["b"] = delay;
    rig.world.run_for(4s);
  }
  EXPECT_THAT(watcher.steps.back().missing_lines(), ElementsAre("b"));
  EXPECT_LT(watcher.worst_delay, 1550ms);
  rig.world.network().conditions.extra_delay.clear();
  rig.world.run_for(3s);
  EXPECT_THAT(watcher.steps.back().missing_lines(), IsEmpty());
  EXPECT_GT(rig.finish({&a, &b}).late, 0);
}

TEST(Feed, ABusyLineThatStaysDelayedAfterItsHistoryDoesNotHoldTheOthers) {
  Rig rig(1);
  Producer& timely = rig.produce("a", {.line = "a", .clock_stamped = true});
  Producer& delayed = rig.produce("b", {.line = "b", .history = true});
  delayed.ticker = delayed.env.every(2ms, [&] {
    if (delayed.quoting) delayed.send(rig.world.true_time() - 12s);
  });
  Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(15s);
  EXPECT_GE(rig.world.true_time() - to_version(watcher.steps.back().version()), 12s);

  delayed.client.go_live();
  rig.world.run_for(8s);
  watcher.worst_delay = {};
  rig.run_to_next_close(-10ms);
  rig.world.machine(rig.leader()).pause(1s);
  rig.world.run_for(3s);
  EXPECT_LT(watcher.worst_delay, 100ms);
  EXPECT_LT(rig.world.true_time() - to_version(watcher.steps.back().version()), 1100ms);
  EXPECT_THAT(watcher.steps.back().missing_lines(), ElementsAre("b"));
  rig.finish({&timely, &delayed});
}

TEST(Feed, TheLeadersWrongClockChangesNothing) {
  for (const Duration error : {30s, -30s}) {
    Rig rig(1);
    Producer& a = rig.produce("a", {.clock_stamped = true});
    const Watcher& watcher = rig.watch("watcher");
    rig.world.run_for(2s);
    rig.world.machine(rig.leader()).conditions.clock_error = error;
    rig.world.run_for(5s);
    rig.finish({&a});
    EXPECT_LT(watcher.worst_delay, 50ms);
    EXPECT_GE(watcher.steps.size(), 7U);
  }
}

TEST(Feed, HistoryLinesOfDifferentSpeedsAreMergedWithNoLateQuote) {
  Rig rig(1);
  Producer& fast = rig.produce("fast", {.line = "fast", .history = true});
  Producer& slow = rig.produce("slow", {.line = "slow", .history = true});
  fast.quoting = slow.quoting = false;
  rig.world.run_for(200ms);
  // More prices than the book may hold, so the fast line is pushed back.
  constexpr int kSymbols = 2000;
  constexpr int kSeconds = Sealer::kMaxOpenPrices / kSymbols + 200;
  const UnixNanos start = rig.world.true_time() - 1h;
  for (int second = 0; second < kSeconds; ++second) {
    for (int i = 0; i < kSymbols; ++i) fast.send(start + second * 1s, std::to_string(i));
  }
  rig.world.run_for(2s);
  EXPECT_LT(fast.client.acked(), fast.client.sent());
  for (int second = 0; second < kSeconds; ++second) {
    slow.send(start + second * 1s);
    rig.world.run_for(10ms);
  }
  const Rig::Stored stored = rig.finish({&fast, &slow});
  EXPECT_EQ(stored.late, 0);
  EXPECT_EQ(std::ssize(stored.steps), kSeconds);
}

TEST(Feed, RunAfterRunCannotOverfillTheBookOrLeaveItStuck) {
  Rig rig(1);
  constexpr int kSymbols = 2000;
  const UnixNanos start = rig.world.true_time() - 1h;
  Producer& slow = rig.produce("slow", {.line = "slow", .history = true});
  slow.quoting = false;
  slow.send(start);
  int second = 0;
  std::uint64_t stored = 0;
  Producer* run = nullptr;
  for (int runs = 0; runs < 40; ++runs) {
    run = &rig.produce(fmt::format("run{}", runs), {.line = "fast", .history = true});
    run->quoting = false;
    const int until = second + (runs == 0 ? Sealer::kMaxOpenPrices / kSymbols : 4);
    for (; second < until; ++second) {
      for (int i = 0; i < kSymbols; ++i) run->send(start + second * 1s, std::to_string(i));
    }
    rig.world.run_for(runs == 0 ? 2s : 50ms);
    slow.send(start);
    stored += run->client.acked();
  }
  EXPECT_GT(stored, Sealer::kMaxOpenPrices + kMaxBatchQuotes);
  EXPECT_LE(stored, Sealer::kMaxOpenPrices + 2 * kMaxBatchQuotes + run->sent.size());

  // No run that passed these windows is left, and the last is still held back.
  slow.end();
  run->end();
  rig.world.run_for(kHistoryPatience + 2s);
  EXPECT_EQ(run->outcome, "ended");
}

}  // namespace
}  // namespace comove
