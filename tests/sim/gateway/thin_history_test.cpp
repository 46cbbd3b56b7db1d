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

TEST(Feed, ALineThatIsHeldBackIsToldSoWhileVersionsAreSealed) {
  Rig rig(1);
  const UnixNanos start = rig.world.true_time() - 200h;
  Producer& slow = rig.produce("slow", {.line = "slow", .history = true});
  Producer& thin = rig.produce("thin", {.line = "thin", .history = true});
  slow.quoting = thin.quoting = false;
  slow.send(start);
  for (int second = 0; second < 60'000; ++second) thin.send(start + second * 1s, "A");
  for (int second = 1; second <= 10; ++second) {
    slow.send(start + second * 1s);
    rig.world.run_for(1s);
  }
  rig.world.run_for(1s);
  const std::uint64_t holds = thin.client.holds();
  EXPECT_GE(holds, 5U);
  rig.world.run_for(2s);
  EXPECT_EQ(thin.client.holds(), holds);
}

}  // namespace
}  // namespace comove
