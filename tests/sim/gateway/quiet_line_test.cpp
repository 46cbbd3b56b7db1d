// What a feed client says by itself, as seen on the wire, and what a new run learns of the last.

#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

struct QuietLine : testing::Test {
  QuietLine() {
    rig.world.network().inspector = [this](auto&, auto&, const wire::Message& message) {
      const wire::Batch& batch = message.feed().batch();
      idles += batch.idle() ? 1 : 0;
      vouched = std::max(vouched, to_time(batch.heartbeat_ns()));
      return true;
    };
  }

  Producer& start(const std::string& host, const FeedOptions& options) {
    Producer& producer = rig.produce(host, options);
    producer.quoting = false;
    rig.world.run_for(500ms);
    return producer;
  }

  int idles_in(Duration time) {
    idles = 0;
    rig.world.run_for(time);
    return idles;
  }

  int idles = 0;
  UnixNanos vouched;
  Rig rig{1};
};

TEST_F(QuietLine, VouchesOnlyForWhatItsCallerDoes) {
  Producer& producer = start("a", {.clock_stamped = false});
  const UnixNanos time = rig.world.true_time() - 400ms;
  producer.send(time);
  EXPECT_GT(idles_in(3s), 100);
  EXPECT_EQ(vouched, UnixNanos{});
  producer.client.heartbeat(time + 1s);
  rig.world.run_for(3s);
  EXPECT_EQ(vouched, time + 1s);
}

TEST_F(QuietLine, VouchesForTheClockThatStampsItsQuotes) {
  start("a", {.clock_stamped = true});
  rig.run_to_next_close(2ms);
  EXPECT_GE(vouched, rig.world.true_time() - 2ms);
}

TEST_F(QuietLine, KeepsToTheClustersClockHoweverItsOwnIsSet) {
  const Producer& producer = start("a", {.cluster_stamped = true});
  EXPECT_EQ(producer.client.clock_correction(), 0s);
  for (const Duration error : {2s, -2s, -3600s, 0s}) {
    rig.world.machine("a").conditions.clock_error = error;
    rig.world.run_for(1s);
    EXPECT_LE(std::chrono::abs(producer.client.now() - rig.world.true_time()), 10ms);
    vouched = {};
    rig.run_to_next_close(20ms);
    EXPECT_LE(std::chrono::abs(vouched - rig.world.true_time()), 30ms);
  }
  EXPECT_EQ(producer.client.clock_correction(), 0s);
}

TEST_F(QuietLine, NeverVouchesForAClockThatHasJustBeenSetForward) {
  start("a", {.cluster_stamped = true});
  for (int step = 1; step <= 20; ++step) {
    rig.world.machine("a").conditions.clock_error = step * 2s;
    rig.world.run_for(370ms);
    EXPECT_LE(vouched, rig.world.true_time() + 10ms);
  }
  EXPECT_GE(vouched, rig.world.true_time() - 2s);
}

TEST_F(QuietLine, SaysNothingDuringHistory) {
  Producer& producer = start("a", {.every_version = true});
  EXPECT_EQ(idles_in(2s), 0);
  producer.client.go_live();
  EXPECT_GT(idles_in(100ms), 0);
}

TEST_F(QuietLine, SaysNothingWhileItsCallerIsHeldBack) {
  for (const bool clock_stamped : {false, true}) {
    Producer& producer = start(fmt::format("a{}", clock_stamped),
                               {.max_unacked = 1, .clock_stamped = clock_stamped});
    const auto stall_disks = [&](bool stalled) {
      for (const NodeSpec& spec : rig.cluster.nodes) {
        rig.world.machine(spec.name).conditions.lanes_stalled = stalled;
      }
    };
    stall_disks(true);
    const UnixNanos blocked_at = rig.world.true_time();
    producer.send(blocked_at);
    rig.world.run_for(5ms);
    EXPECT_EQ(idles_in(3s), 0);
    EXPECT_LE(vouched, blocked_at);
    stall_disks(false);
    producer.end();
    ASSERT_TRUE(rig.world.run_until([&] { return producer.outcome == "ended"; }, 10s));
  }
}

TEST_F(QuietLine, ANewRunLearnsTheCursorOfTheLastStoredQuote) {
  constexpr std::int64_t kFirstBid = Price::kOne;
  std::int64_t next = kFirstBid;
  for (int run = 0; run < 30; ++run) {
    const std::string host = fmt::format("run-{}", run);
    Producer& producer = rig.produce(host, {});
    producer.quoting = false;
    FeedClient& client = producer.client;
    ASSERT_TRUE(rig.world.run_until([&] { return client.stored_cursor().has_value(); }, 10s));
    const std::string cursor = client.stored_cursor().value_or("");
    next = cursor.empty() ? kFirstBid : std::stoll(cursor);
    for (int i = 0; i < 20; ++i) {
      const Quote quote{rig.world.true_time(), client.symbol("A"), {next}, {next}};
      client.send({&quote, 1}, std::to_string(++next));
      rig.world.run_for(rig.world.between(0ms, 3ms));
      if (i == 12 && run % 3 == 0 && !rig.leader().empty()) {
        rig.world.machine(rig.leader()).lose_power();
      }
    }
    if (run == 29) client.end();
    if (run < 29) rig.world.machine(host).kill();
    for (const NodeSpec& spec : rig.cluster.nodes) rig.world.machine(spec.name).reboot();
  }
  rig.world.run_for(5s);
  std::map<std::int64_t, int> expected;
  for (std::int64_t bid = kFirstBid; bid < next; ++bid) expected[bid] = 1;
  EXPECT_GT(expected.size(), 200U);
  EXPECT_TRUE(rig.read_log().bids == expected);
}

}  // namespace
}  // namespace comove
