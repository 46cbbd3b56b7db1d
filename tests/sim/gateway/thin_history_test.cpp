#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// Each checkpoint copies every open window on the log's loop, and a million cost the lead.
TEST(Feed, AThinMarketsHistoryIsNotReadFarAheadOfItsSeals) {
  Rig rig(1);
  const UnixNanos start = rig.world.true_time() - 200h;
  Producer& slow = rig.produce("slow", {.line = "slow", .history = true});
  Producer& thin = rig.produce("thin", {.line = "thin", .history = true});
  slow.quoting = thin.quoting = false;
  slow.send(start);
  for (int second = 0; second < 200'000; ++second) {
    thin.send(start + second * 1s, "A");
    if (second % 2000 == 0) rig.world.run_for(10ms);
  }
  rig.world.run_for(1s);
  EXPECT_THAT(thin.client.acked(), testing::AllOf(testing::Gt(30'000U), testing::Lt(100'000U)));
}

}  // namespace
}  // namespace comove
