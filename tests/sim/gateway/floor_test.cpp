// Runs of one line are killed at random, as are gateways. Each next run must be told the truth.

#include "sim/cluster/replica_audit.hpp"
#include "sim/gateway/rig.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

class Floors : public testing::TestWithParam<std::uint64_t> {
 protected:
  /// Sends quotes at any time of the last hour. A cursor is its quote's bid.
  void send_some(Producer& producer) {
    const bool has_cursors = random.chance(0.5);
    for (std::uint64_t left = random.below(20); left > 0; --left) {
      const Price bid{producer.next_bid += 1000};
      const Quote quote{rig.world.true_time() - rig.world.between(1s, 1h),
                        producer.client.symbol("A"), bid, bid};
      times[bid.nanos] = quote.time;
      producer.client.send({&quote, 1}, has_cursors ? std::to_string(bid.nanos) : "");
      rig.world.run_for(rig.world.between(0s, 5ms));
    }
  }

  /// Bids rise from run to run, so the greatest is of the last quote that was stored.
  static bool is_true(const FeedClient& client, const wire::Floor& floor, UnixNanos newest,
                      std::int64_t last_bid) {
    const bool has_more = last_bid != 0 && client.stored_cursor() != std::to_string(last_bid);
    return to_time(floor.time_ns()) == newest &&
           floor.since_cursor() == (has_more ? wire::Floor::QUOTES : wire::Floor::NOTHING);
  }

  Rig rig{GetParam()};
  Random random{mix(GetParam())};
  std::map<std::int64_t, UnixNanos> times;
};

TEST_P(Floors, AreThoseOfWhatTheLogHolds) {
  for (int run = 0; run < 12; ++run) {
    Producer& producer = rig.produce("producer", {.line = "a", .history = true});
    producer.quoting = false;
    ASSERT_TRUE(rig.world.run_until([&] { return producer.client.is_open(); }, 30s));
    UnixNanos newest;
    std::int64_t last_bid = 0;
    for (const auto& [bid, copies] : rig.read_log().bids) {
      newest = std::max(newest, times.at(bid));
      last_bid = bid;
    }
    wire::Floor floor = producer.client.stored_floor();
    ASSERT_TRUE(is_true(producer.client, floor, newest, last_bid)) << "run " << run;
    floor.set_since_cursor(floor.since_cursor() == wire::Floor::NOTHING ? wire::Floor::QUOTES
                                                                        : wire::Floor::NOTHING);
    ASSERT_FALSE(is_true(producer.client, floor, newest, last_bid)) << "the check must bite";

    send_some(producer);
    const std::string leader = rig.leader();
    rig.world.machine("producer").kill();
    if (!leader.empty() && random.chance(0.4)) {
      rig.world.machine(leader).kill();
      rig.world.run_for(rig.world.between(0s, 1s));
      rig.world.machine(leader).reboot();
    }
  }
  rig.world.run_for(5s);
  EXPECT_THAT(sim::audit_replicas(rig.world, rig.cluster), testing::IsEmpty());
}

TEST_P(Floors, KeepTheKindOfTheFirstPricesThatWereStored) {
  std::map<std::int64_t, wire::PriceKind> kinds;
  for (int run = 0; run < 12; ++run) {
    Producer& producer = rig.produce("producer", {.line = "a", .history = true});
    producer.quoting = false;
    ASSERT_TRUE(rig.world.run_until([&] { return producer.client.is_open(); }, 30s));
    std::set<wire::PriceKind> stored;
    for (const auto& [bid, copies] : rig.read_log().bids) stored.insert(kinds.at(bid));
    stored.erase(wire::PRICES_UNSTATED);
    ASSERT_LE(stored.size(), 1) << "run " << run;
    ASSERT_EQ(producer.client.stored_floor().prices(),
              stored.empty() ? wire::PRICES_UNSTATED : *stored.begin());

    const auto kind = static_cast<wire::PriceKind>(run % 3);
    producer.client.state_prices(kind);
    const Price bid{producer.next_bid += 1000};
    const Quote quote{rig.world.true_time() - 1min, producer.client.symbol("A"), bid, bid};
    kinds[bid.nanos] = kind;
    producer.client.send({&quote, 1}, std::to_string(run));
    rig.world.run_for(rig.world.between(0s, 100ms));
    const std::string leader = rig.leader();
    rig.world.machine("producer").kill();
    if (!leader.empty() && random.chance(0.4)) {
      rig.world.machine(leader).kill();
      rig.world.machine(leader).reboot();
    }
  }
  rig.world.run_for(5s);
  EXPECT_THAT(sim::audit_replicas(rig.world, rig.cluster), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, Floors, sim::seeds(3), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove
