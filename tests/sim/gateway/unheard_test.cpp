// Gateways that the cluster file lists, and that the log cannot count on.
#include <gmock/gmock.h>

#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

TEST(Status, AGatewayThatHearsTheLeaderIsNotReadyUnlessTheLeaderHearsIt) {
  Rig rig(1);
  rig.produce("a", {});
  rig.world.run_for(3s);
  const std::string leader = rig.leader();
  const std::string mute = leader == "g1" ? "g2" : "g1";
  const auto status_of = [&](const std::string& name) {
    return rig.gateways.at(name).lock()->reception.status();
  };
  ASSERT_TRUE(status_of(mute).ready());
  ASSERT_THAT(status_of(leader).unheard(), testing::IsEmpty());

  rig.world.network().inspector = [&](const std::string& from, const auto&, const auto& message) {
    return from != mute || !message.has_log();
  };
  rig.world.run_for(3s);
  EXPECT_EQ(status_of(mute).state(), "no quorum");
  EXPECT_THAT(status_of(leader).unheard(), testing::ElementsAre(mute));

  rig.world.network().inspector = nullptr;
  EXPECT_TRUE(rig.world.run_until([&] { return status_of(mute).ready(); }, 3s));
}

TEST(ClusterTime, TakesNoMajorityOfGatewaysThatHaveYetToBeAdded) {
  Rig rig(1);
  rig.world.run_for(1s);
  rig.world.machine("g3").kill();
  std::vector<Address> listed = rig.cluster.addresses(RoleKind::kGateway);
  listed.insert(listed.end(), {{"g4", 1}, {"g5", 1}});
  const auto& clock = rig.start<ClusterClock>("client", rig.world.machine("client"), listed,
                                              rig.cluster.hello("client", wire::Hello::READ));
  EXPECT_TRUE(rig.world.run_until([&] { return clock.latest().has_value(); }, 2s));
}

}  // namespace
}  // namespace comove
