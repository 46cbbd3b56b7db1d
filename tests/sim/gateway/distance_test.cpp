// A judge that is cut off from the leader, and reaches only a follower that is far away.
#include "roles/gateway/sealing/stall_watch.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

class DistantFollower : public testing::TestWithParam<int> {
 protected:
  DistantFollower() {
    rig.produce("a", {.line = "a", .clock_stamped = true});
    rig.world.run_for(5s);
    sim::Network& network = rig.world.network();
    const std::string far = leader == "g1" ? "g2" : "g1";
    network.conditions.extra_delay[far] = GetParam() * 1ms / 2;
    for (const auto& [name, node] : rig.gateways) {
      if (name == far) continue;
      network.cut("judge", name);
      network.cut(name, "judge");
    }
  }

  wire::NodeStatus status() { return rig.gateways.at(leader).lock()->reception.status(); }

  Rig rig{1, [](Cluster& cluster) { cluster.tuning.election_timeout = 2s; }};
  const Watcher& judge = rig.watch("judge");
  std::string leader = rig.leader();
};

TEST_P(DistantFollower, PassesOnEveryResult) {
  rig.world.run_for(5s);
  const std::size_t before = judge.results.size();
  rig.world.run_for(20s);
  EXPECT_EQ(rig.leader(), leader);
  EXPECT_GE(judge.results.size() - before, 19);
  EXPECT_THAT(status().stalled_views(), testing::IsEmpty());
}

TEST_P(DistantFollower, IfItDoesNotTheLeaderNamesTheViewUntilItDoes) {
  rig.world.network().inspector = [](const std::string& from, auto&, wire::Message& message) {
    if (from == "judge" && message.archive().has_result()) message.mutable_keepalive();
    return true;
  };
  rig.world.run_for(StallWatch::kPatience - 1s);
  EXPECT_THAT(status().stalled_views(), testing::IsEmpty());
  rig.world.run_for(3s);
  EXPECT_THAT(status().stalled_views(), testing::ElementsAre("default"));
  rig.world.network().inspector = nullptr;
  rig.world.run_for(3s);
  EXPECT_THAT(status().stalled_views(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(RoundTripMs, DistantFollower, testing::Values(70, 200, 400));

}  // namespace
}  // namespace comove
