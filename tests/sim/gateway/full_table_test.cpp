#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// Floods the log's table of symbols within one step, which lasts a minute.
class FullTable : public testing::Test {
 protected:
  FullTable() : rig(1, [](Cluster& cluster) { cluster.settings.set_step_s(60); }) {
    rig.world.run_for(61s - rig.world.true_time().time_since_epoch() % 60s);
  }

  Producer& quiet_producer(const std::string& line, bool history = false) {
    Producer& producer = rig.produce(line, {.line = line, .history = history});
    producer.quoting = false;
    return producer;
  }

  /// Sends one quote each for `count` new symbols, and lets the gateways take what they will.
  void flood(Producer& producer, std::size_t count, UnixNanos time, Price price = Price{1000}) {
    for (const std::size_t end = symbols + count; symbols < end; ++symbols) {
      const Quote quote{time, producer.client.symbol(fmt::format("S{}", symbols)), price, price};
      producer.client.send({&quote, 1});
      if (symbols % 20'000 == 0) rig.world.run_for(100ms);
    }
    rig.world.run_for(1s);
  }

  std::size_t count_in_table() {
    const auto summary = rig.query<wire::Summary>(
        [](Archive& archive, auto each, auto done) { return archive.summary(each, done); });
    return std::ranges::count_if(summary.value()[0].symbols(), std::not_fn(&std::string::empty));
  }

  static std::uint64_t count_refused(const Producer& producer) {
    std::uint64_t refused = 0;
    for (const auto& range : producer.refusals) refused += range.last() + 1 - range.first();
    return refused;
  }

  Rig rig;
  std::size_t symbols = 0;
};

TEST_F(FullTable, RefusesJunkFirstAndThenAnyNewSymbolUntilASealMakesRoom) {
  Producer& junk = quiet_producer("junk");
  Producer& real = quiet_producer("real");
  constexpr std::size_t kRoomForJunk = std::size_t{kMaxSymbols} / 4 * 3;
  flood(junk, kRoomForJunk + 5, rig.world.true_time(), Price{0});
  EXPECT_EQ(count_refused(junk), 5U);
  ASSERT_FALSE(junk.refusals.empty());
  EXPECT_THAT(junk.refusals[0].reason(), testing::HasSubstr("symbols are in use at once"));

  flood(real, kMaxSymbols - kRoomForJunk + 7, rig.world.true_time());
  EXPECT_EQ(count_refused(real), 7U);
  EXPECT_EQ(count_in_table(), kMaxSymbols);
  real.send(rig.world.true_time(), "S0");  // A symbol that has a number needs no room.
  rig.world.run_for(1s);
  EXPECT_EQ(count_refused(real), 7U);

  rig.world.run_for(1min);
  flood(real, 100, rig.world.true_time());
  EXPECT_EQ(count_refused(real), 7U);
}

TEST_F(FullTable, HoldsBackALineThatIsAheadInsteadOfRefusingIt) {
  Producer& slow = quiet_producer("slow", true);
  Producer& fast = quiet_producer("fast", true);
  const UnixNanos start = rig.world.true_time() - 24h;
  slow.send(start, "SLOW");
  // Each step of history brings new symbols, more than the table holds in all. Nothing is sealed
  // while the slow line makes progress within the first step.
  for (int step = 0; step < 11; ++step) {
    flood(fast, 50'000, start + step * 1min);
    slow.send(start + (step + 1) * 1ms, "SLOW");
  }
  EXPECT_THAT(count_in_table(), testing::AllOf(testing::Gt(Listings::kMaxListed),
                                               testing::Lt(std::size_t{kMaxSymbols} / 4 * 3)));
  slow.end();
  fast.end();
  ASSERT_TRUE(rig.world.run_until([&] { return !fast.outcome.empty(); }, 1min));
  EXPECT_EQ(fast.outcome, "ended");
  EXPECT_EQ(count_refused(fast), 0U);
}

}  // namespace
}  // namespace comove
