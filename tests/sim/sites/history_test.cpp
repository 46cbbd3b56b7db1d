// History through a site is sealed, paced and named as it is without one.
#include "sim/sites/expectations.hpp"
#include "wire/settings.hpp"

namespace comove::sim {
namespace {

/// Sends a quote for each of `seconds` seconds after `start`.
void send_seconds(SiteProducer& producer, Version start, int seconds, const std::string& symbol) {
  for (int second = 0; second < seconds; ++second)
    producer.send(start + second * 1s + 500ms, symbol);
}

TEST(SiteHistory, StaysPacedAfterItsLineHasEnded) {
  SiteWorld sites(1);
  SiteProducer& file =
      sites.run({.options = {.line = "east", .every_version = true}, .stays_past = true});
  send_seconds(file, sites.now() - 1h, 200, "A");
  file.client().end();
  sites.world.run_for(30s);
  // This world has no judges.
  const auto steps = sites.steps();
  EXPECT_EQ(std::ssize(steps), wire::kMaxInTurnAhead);
  for (const auto& [version, step] : steps) EXPECT_TRUE(step.in_turn());
}

}  // namespace
}  // namespace comove::sim
