// No single fault delays an acknowledgement or a step by more than a few tens of milliseconds. Each
// safeguard is also sabotaged, to show that the bound depends on it. Times are simulated.
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

using Inspector = decltype(sim::Network::inspector);

/// A cluster whose leader has passed its trial, with one line and one judge.
struct Stage {
  Stage(std::uint64_t seed, const Inspector& inspector, bool quiet = false)
      : rig(seed),
        producer(rig.produce("a", {.line = "a", .clock_stamped = true})),
        watcher(rig.watch("watcher")) {
    rig.world.network().inspector = inspector;
    rig.world.run_for(2s);
    producer.quoting = !quiet;
    rig.run_to_next_close(rig.world.between(-25ms, 10ms));
    watcher.worst_delay = {};
  }

  /// Runs on, and returns the longest wait for a receipt, a step or a result, in milliseconds.
  double worst_wait_ms(Duration duration) {
    Duration worst{};
    for (Duration spent{}; spent < duration; spent += 1ms) {
      rig.world.run_for(1ms);
      const UnixNanos now = rig.world.true_time();
      if (producer.client.acked() < producer.sent.size()) {
        worst = std::max(worst, now - producer.sent[producer.client.acked()].time);
      }
      worst = std::max(worst, now - (to_version(watcher.results.back().version()) + 1s));
    }
    return to_millis(std::max(worst, watcher.worst_delay));
  }

  void cut(const std::string& a, const std::string& b) {
    rig.world.network().cut(a, b);
    rig.world.network().cut(b, a);
  }

  std::string follower() const { return rig.leader() == "g1" ? "g2" : "g1"; }

  Rig rig;
  Producer& producer;
  Watcher& watcher;
};

struct Fault {
  const char* name;
  void (*inflict)(Stage&);
  double bound_ms;
  /// Turns off the safeguard against this fault, if it needs one.
  void (*sabotage)(const std::string& from, wire::Message&) = nullptr;
  bool quiet = false;
};

void hide_patience(const std::string& /*from*/, wire::Message& message) {
  if (message.log().has_append()) message.mutable_log()->mutable_append()->clear_patience_ns();
}

void hide_deafness(const std::string& /*from*/, wire::Message& message) {
  hide_patience({}, message);
  if (message.log().has_resignation()) message.mutable_keepalive();
}

void refuse_to_forward(const std::string& /*from*/, wire::Message& message) {
  if (message.feed().has_forward()) message.mutable_keepalive();
}

void keep_proposals(const std::string& from, wire::Message& message) {
  const bool is_passed_on = message.archive().has_result() && from.starts_with('g');
  if (is_passed_on && message.archive().result().decided_at_ns() == 0) message.mutable_keepalive();
}

void cut_leader_one_way(Stage& stage, bool outward) {
  const std::string leader = stage.rig.leader();
  for (const char* other : {"g1", "g2", "g3", "a", "watcher"}) {
    if (other == leader) continue;
    outward ? stage.rig.world.network().cut(leader, other)
            : stage.rig.world.network().cut(other, leader);
  }
}

sim::Machine& leader(Stage& stage) { return stage.rig.world.machine(stage.rig.leader()); }

const Fault kFaults[] = {
    {"LeaderKilled", [](Stage& s) { leader(s).kill(); }, 50},
    {"LeaderWithoutPower", [](Stage& s) { leader(s).lose_power(); }, 65, hide_patience},
    {"LeaderPaused", [](Stage& s) { leader(s).pause(1s); }, 65, hide_patience},
    {"LeaderUnheard", [](Stage& s) { cut_leader_one_way(s, true); }, 65, hide_patience},
    {"LeaderDeaf", [](Stage& s) { cut_leader_one_way(s, false); }, 65, hide_deafness},
    {"LeaderFarAway",
     [](Stage& s) { s.rig.world.network().conditions.extra_delay[s.rig.leader()] = 125ms; }, 65,
     hide_patience},
    {"FollowerPaused", [](Stage& s) { s.rig.world.machine(s.follower()).pause(1s); }, 35},
    {"LinkBetweenGateways", [](Stage& s) { s.cut(s.rig.leader(), s.follower()); }, 35},
    {"ProducerCutFromLeader", [](Stage& s) { s.cut("a", s.rig.leader()); }, 40, refuse_to_forward},
    {"ProducerUnheard", [](Stage& s) { s.rig.world.network().cut("a", s.rig.leader()); }, 40,
     refuse_to_forward},
    {"QuietProducerCutFromLeader", [](Stage& s) { s.cut("a", s.rig.leader()); }, 35,
     refuse_to_forward, true},
    {"JudgeCutFromLeader", [](Stage& s) { s.cut("watcher", s.rig.leader()); }, 50, keep_proposals},
};

class SingleFault : public testing::TestWithParam<Fault> {};

TEST_P(SingleFault, IsNotNoticed) {
  double worst_ms = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Stage stage(seed, nullptr, GetParam().quiet);
    GetParam().inflict(stage);
    const double fault_ms = stage.worst_wait_ms(1100ms);
    stage.rig.world.network().heal();
    stage.rig.world.network().conditions = {};
    worst_ms = std::max({worst_ms, fault_ms, stage.worst_wait_ms(1100ms)});
    ASSERT_LE(worst_ms, GetParam().bound_ms);
    EXPECT_EQ(stage.rig.finish({&stage.producer}).late, 0);
  }
  fmt::print("the longest wait was {:.0f} ms\n", worst_ms);

  if (GetParam().sabotage == nullptr) return;
  const auto saboteur = [](const std::string& from, const std::string&, wire::Message& message) {
    GetParam().sabotage(from, message);
    return true;
  };
  Stage stage(1, saboteur, GetParam().quiet);
  GetParam().inflict(stage);
  EXPECT_GT(stage.worst_wait_ms(1500ms), 100);
}

INSTANTIATE_TEST_SUITE_P(Unnoticed, SingleFault, testing::ValuesIn(kFaults),
                         [](const auto& fault) { return fault.param.name; });

TEST(Unnoticed, AProducerSendsEachQuoteOnceWhileNothingIsWrong) {
  std::size_t quotes_on_the_wire = 0;
  Stage stage(1, [&](const std::string& from, const std::string&, wire::Message& message) {
    if (from == "a") quotes_on_the_wire += message.feed().batch().quotes().symbol_size();
    return true;
  });
  for (const auto& [name, node] : stage.rig.gateways) {
    stage.rig.world.machine(name).conditions.lane_delay = 200us;
  }
  stage.rig.world.run_for(1s);
  quotes_on_the_wire = 0;
  const std::size_t before = stage.producer.sent.size();
  stage.rig.world.run_for(10s);
  EXPECT_NEAR(quotes_on_the_wire, stage.producer.sent.size() - before, 3);
}

TEST(Unnoticed, TheSpareWayIsStillUsedOnceTheStalledLinkIsFull) {
  Stage stage(1, nullptr);
  stage.cut("a", stage.rig.leader());
  for (int round = 0; round < 100; ++round) {
    for (int i = 0; i < 8000; ++i) stage.producer.send(stage.rig.world.true_time());
    ASSERT_LE(stage.worst_wait_ms(12ms), 50) << "round " << round;
  }
}

TEST(Unnoticed, ASpareWayFollowsTheLeadToAGatewayThatTheProducerCannotReach) {
  Stage stage(1, nullptr);
  const std::string first = stage.rig.leader();
  std::string spare;
  stage.rig.world.network().inspector = [&](const std::string& from, auto&,
                                            wire::Message& message) {
    if (from.starts_with('g') && message.feed().has_batch()) spare = from;
    return true;
  };
  stage.rig.world.run_for(1100ms);
  ASSERT_NE(spare, "");
  for (const auto& [name, node] : stage.rig.gateways) {
    if (name != first && name != spare) stage.cut("a", name);
  }
  // The spare gateway misses the last entries, so that the third has the longest log, and wins.
  stage.cut(first, spare);
  stage.rig.world.run_for(12ms);
  stage.rig.world.machine(first).lose_power();
  EXPECT_LE(stage.worst_wait_ms(1s), 100);
  EXPECT_NE(stage.rig.leader(), spare);
}

/// A way is announced again, and an answer that was given before then comes after it.
TEST(Unnoticed, AnOvertakenReceiptByAWayThatHasBegunAgainIsHarmless) {
  std::optional<wire::Message> announcement;
  std::optional<wire::Message> old_receipt;
  std::string spare;
  int step = 0;
  Stage stage(1, [&](const std::string& from, const std::string& to, wire::Message& message) {
    if (to != "a") return true;
    if (message.feed().leadership().forwarded() && !announcement) {
      announcement = message;
      spare = from;
    } else if (from == spare && message.feed().has_receipt() && step == 0) {
      old_receipt = message;
    } else if (from == spare && (step == 1 || step == 2)) {
      message = step++ == 1 ? *announcement : *old_receipt;
    }
    return true;
  });
  stage.rig.world.run_for(500ms);
  ASSERT_TRUE(old_receipt);
  step = 1;
  stage.rig.world.run_for(1s);
  EXPECT_EQ(step, 3);
  stage.rig.finish({&stage.producer});
}

TEST(Unnoticed, AReceiptThatGoesBackByItsOwnWayEndsTheRun) {
  Stage stage(1, nullptr);
  stage.rig.world.network().inspector = [](auto&, const std::string& to, wire::Message& message) {
    if (to == "a" && message.feed().has_receipt()) {
      message.mutable_feed()->mutable_receipt()->set_through(1);
    }
    return true;
  };
  stage.rig.world.run_for(100ms);
  EXPECT_THAT(stage.producer.outcome, testing::HasSubstr("the gateway has 1 quotes"));
}

/// Word that a producer is idle is held up on one way, while its next quotes take the other.
TEST(Unnoticed, AStaleWordOfIdlenessClosesNoWindow) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    Rig rig(seed);
    Producer& producer = rig.produce("a", {});
    producer.quoting = false;
    const Watcher& watcher = rig.watch("watcher");
    const std::string leader = rig.leader();
    rig.world.run_for(1s);
    producer.send(rig.world.true_time());
    rig.world.run_for(5s);
    rig.world.network().cut("a", leader);
    rig.world.run_for(100ms);
    producer.send(rig.world.true_time());
    rig.world.run_for(8ms + 100ms);
    ASSERT_EQ(producer.client.acked(), 2U);
    // From here on only the stale words can arrive, as if the producer had died holding a quote.
    rig.world.network().inspector = [&](const std::string& from, auto&, wire::Message& message) {
      return !(from == "a" && message.feed().batch().first() == 3);
    };
    rig.run_to_next_close(-300ms);
    const std::int64_t sealed = watcher.steps.back().version();
    rig.world.run_for(700ms);
    rig.world.network().heal();
    rig.world.run_for(300ms);
    EXPECT_EQ(watcher.steps.back().version(), sealed) << "seed " << seed;
  }
}

}  // namespace
}  // namespace comove
