// A known issue, whose test is expected to fail.
#include <gtest/gtest-spi.h>

#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using KnownBug = SealBench;

TEST_F(KnownBug, ABriefElectionDoesNotDoubleTheWaitBesideAQuietLine) {
  play({.line = "near", .lag = 20ms, .every = 5s, .from = 3s});
  play({.line = "far", .lag = 900ms, .until = 9250ms});
  run_until(11'300ms);
  change_leader(now + 30ms);
  run_until(20s);
  EXPECT_THAT(step(10).missing_lines(), testing::ElementsAre("far"));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(worst_delay_ms(10, 10), 1500 + 30 + 250), "worst_delay_ms");
}

}  // namespace
}  // namespace comove
