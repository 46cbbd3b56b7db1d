// Whatever fails while a line moves, each run starts where the line's stored quotes end.
#include "sim/sites/expectations.hpp"
#include "sim/world/seeds.hpp"

namespace comove::sim {
namespace {

using WanderingLine = testing::TestWithParam<std::uint64_t>;

void disturb(SiteWorld& sites) {
  Random& random = sites.world.random();
  const std::string& log = SiteWorld::kLogs[random.below(3)];
  const std::uint64_t kind = random.below(6);
  if (kind < 2 && !log.empty()) {
    sites.cut_off(log);
  } else if (kind == 2) {
    sites.world.network().heal();
  } else if (const std::string host = sites.leader(log); kind == 3 && !host.empty()) {
    sites.world.machine(host).kill();
    sites.world.machine(host).reboot();
  } else if (kind == 4) {
    sites.world.network().reset_connections(sites.hosts(log)[random.below(3)]);
  }
}

TEST_P(WanderingLine, NeverOpensWithAnOldCursor) {
  SiteWorld sites(GetParam());
  Random& random = sites.world.random();
  sites.produce("home");
  std::string cursor;
  int opened = 0;
  for (int round = 0; round < 40; ++round) {
    disturb(sites);
    if (round % 4 == 0) sites.world.network().heal();
    sites.world.after(sites.world.between(0ms, 200ms), [&] { disturb(sites); });
    const std::string& log = SiteWorld::kLogs[random.below(3)];
    SiteProducer& producer =
        sites.run({.options = {.line = "nyse", .history = true}, .stays_past = true, .log = log});
    const auto is_open = [&] { return producer.client().stored_cursor().has_value(); };
    if (!sites.world.run_until(is_open, 3s)) {
      sites.world.network().heal();
      ASSERT_TRUE(sites.world.run_until(is_open, 30s)) << producer.client().trouble();
    } else {
      ++opened;
    }
    ASSERT_EQ(producer.client().stored_cursor(), cursor) << "round " << round << " at " << log;
    producer.send(sites.world.true_time(), "A");
    cursor = std::to_string(count(sites.history.runs.back().quotes.back().time));
    producer.end();
    ASSERT_TRUE(sites.world.run_until([&] { return producer.has_ended(); }, 30s));
    sites.kill_producer("nyse");
    sites.world.run_for(sites.world.between(0ms, 1s));
  }
  EXPECT_GT(opened, 10);
}

INSTANTIATE_TEST_SUITE_P(Seed, WanderingLine, seeds(4));
// A lost leader's list of holds arrives after that of its successor.
INSTANTIATE_TEST_SUITE_P(LateHolds, WanderingLine, testing::Values(114, 123));

}  // namespace
}  // namespace comove::sim
