#pragma once

#include "sim/gateway/rig.hpp"

namespace comove {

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
       const std::string& name, const std::string& line = "nyse", bool history = false)
      : world(world_in),
        exchange(exchange_in),
        client(env, cluster, {.line = line, .history = history, .twin = name},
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

  /// It lacks the places that meet the condition, and may know that it does.
  void lose(const std::function<bool(std::int64_t)>& is_lost, bool notices) {
    tamper = [=, this](auto&, auto&) {
      if (is_lost(next) && notices) client.note_gap();
      return !is_lost(next);
    };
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

}  // namespace comove
