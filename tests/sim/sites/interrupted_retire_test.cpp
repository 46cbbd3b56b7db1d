// `retire` opens a run and then ends it. If it dies in between, the line is only dead again.
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

class InterruptedRetire : public testing::TestWithParam<std::string> {};

TEST_P(InterruptedRetire, HoldsNoVersionAsABackfillWould) {
  SiteWorld sites(1);
  start_lines(sites);
  sites.kill_producer(GetParam());
  sites.world.run_for(5s);
  const Version from = sites.now();
  sites.run(
      {.options = {.line = GetParam(), .history = true, .existing = true}, .stays_past = true});
  sites.world.run_for(100ms);
  sites.kill_producer(GetParam());
  sites.world.run_for(10s);
  expect_timely(sites, from, from + 8s, 1s, {GetParam()});
}

TEST_P(InterruptedRetire, NorIfTheLeaderChangesJustThen) {
  SiteWorld sites(1);
  start_lines(sites);
  sites.kill_producer(GetParam());
  sites.world.run_for(5s);
  const Version from = sites.now();
  sites.run(
      {.options = {.line = GetParam(), .history = true, .existing = true}, .stays_past = true});
  sites.world.run_for(100ms);
  sites.kill_producer(GetParam());
  sites.world.machine(sites.leader(GetParam() == "home" ? "" : GetParam())).kill();
  sites.world.run_for(10s);
  expect_timely(sites, from, from + 8s, 2s, {GetParam()});
}

INSTANTIATE_TEST_SUITE_P(Lines, InterruptedRetire, testing::Values("home", "east"));

}  // namespace
}  // namespace comove::sim
