#include <gmock/gmock.h>

#include "cluster/credentials.hpp"
#include "node/reception.hpp"
#include "sim/world/world.hpp"

namespace comove {
namespace {

struct ReadyRole : Role {
  void accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) override {}
  void describe(wire::NodeStatus& status) const override { status.set_ready(true); }
};

/// What a node says when its certificate has `left` to live.
wire::NodeStatus status_with(Duration left) {
  const Cluster cluster{.credentials = create_credentials({"judge"}, 100)};
  const UnixNanos expiry = find_expiry(cluster.credentials).value_or(UnixNanos{});
  ReadyRole role;
  sim::World world(1);
  wire::NodeStatus status;
  sim::Machine& machine = world.machine("judge");
  machine.boot([&](Env& env) {
    machine.conditions.clock_error = expiry - left - env.wall_clock();
    status = Reception(env, cluster, {"judge", RoleKind::kJudge, {"judge", 1}}, role).status();
    return nullptr;
  });
  world.run_for(1ms);
  return status;
}

TEST(Expiry, ANodeWarnsForThirtyDaysAndThenIsNotReady) {
  EXPECT_EQ(status_with(31 * 24h).detail(), "");
  EXPECT_THAT(status_with(12 * 24h - 1h).detail(), testing::HasSubstr("within 12 days"));
  EXPECT_TRUE(status_with(1min).ready());
  EXPECT_FALSE(status_with(-1min).ready());
  EXPECT_EQ(status_with(-1min).state(), "certificate expired");
}

}  // namespace
}  // namespace comove
